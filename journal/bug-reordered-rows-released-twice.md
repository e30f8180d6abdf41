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

**Equal histograms with few values.** With one model, a binary score and one cost, the histogram is one number. Two exports of 300 rows at a pass rate of
50% have the same number in 1 of 31 rotations, and in every rotation if all rows pass. That log equals a shuffled and redacted one byte for byte. Release 0.3.2 released both.
A client that cannot tell must withhold, so any equal histogram now counts, unless one of the rows has a new ID or timestamp. In 2,000 seeded histories, this rule alone
released 2,520 fewer rows twice, and wrongly withheld 720 more, in two histories.

**What no rule can fix.** Shuffle such a copy among as many new rows. Nearly every rotation to a log of twice the size contains as many passes and failures, so the same bytes can be
either. Withholding both would withhold the ordinary rows of such logs in most rounds. Rows that get a new text, score and cost at once keep nothing
to compare, so that would hold for every new row of every log. The same applies to a [new model, score and cost](bug-renamed-rows-released-twice.md).

**Test.** The tests of fully sorted, shuffled and twice redacted logs in `tests/unit/client/test_relocated_rows.py`.
`test_shuffled_and_redacted_rows_with_common_values_among_new_rows_are_withheld` is expected to fail.
