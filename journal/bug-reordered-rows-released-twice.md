# Redacted rows without IDs, timestamps or their order were released twice (partly open)

**Found by** a developer (a model), as a cost of the [fix for sorted exports](bug-sorted-exports-withheld.md).

**Symptom.** Logs sorted by score and cost were redacted and rounded. 3,643 of 26,400 rows were released again. So were shuffled logs, and logs with
one cost at their second redaction.

**Cause.** Without an ID or timestamp, only runs of neighbors identified rounded rows. Sorting and shuffling destroy those. After a first redaction,
the ledger held each run twice, so that no run seemed rare.

**Fix.** The client compares the histogram of model, score and cost of the new rows with that of the absent ones, at the coarser precision of the
two. It tries five ways of rounding. Two samples of one distribution differ by sampling noise, and a copy does not. Equal histograms count if a
random split of the rows gives them with a probability of at most 1 in 10,000. Others count if they leave at most a tenth of the unmatched rows
of such a split, and 6 standard deviations fewer. Runs of a replaced copy are also searched, at a length chosen from the originals.

| Rows released twice | 0.3.1 | Now |
|---|---|---|
| Sorted, redacted and rounded | 3,643 | 0 |
| Shuffled, redacted and rounded, with as many new rows | 1,590 | 797 |
| Redacted twice | 18,888 | 3,479 |

**Failed attempts.** A limit of a quarter withheld rotated checklists. Splitting all rows withheld a log with one cost that replaced a larger one with
many, so only the smaller set's bins count.

**Cost.** New rows that arrive with a copy and share its values are withheld too, unless they have later timestamps.

**What no rule can fix.** With one model, a binary score and one cost, the histogram is one number. Two exports of 300 rows at a pass rate of
50% have the same number in 1 of 31 rotations, and in every rotation if all rows pass. That log equals a shuffled and redacted one, so withholding or
refusing it stops an ordinary upload. Refusing would not protect the copy either: one round later the log has further rows, and any histogram is then
possible. Rows with a [new model, score and cost](bug-renamed-rows-released-twice.md) keep no value to compare, and refusing them would refuse every
replay of a test set.

**Test.** The tests of fully sorted, shuffled and twice redacted logs in `tests/unit/client/test_relocated_rows.py`.
`test_shuffled_and_redacted_rows_without_ids_timestamps_or_unique_values_are_withheld` is expected to fail.
