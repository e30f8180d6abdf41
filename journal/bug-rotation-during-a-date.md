# A rotation during a day withheld that day's later rows (open)

**Found by** a developer (a model), as a twin of [reused row numbers](bug-row-numbers-withhold-new-log.md).

**Symptom.** A log had dates as timestamps, few grades and one cost. It was uploaded at noon and then rotated. Every row of the afternoon was
withheld for good as `relocated`.

**Cause.** Each new row had the date and the values of some absent row, which counted as proof. With so few values, every row of that date does.

**Attempt.** The latest shared date is no evidence if its values are common and its first rows have left, unless something shows a redaction:

- Most absent rows of earlier shared dates return too.
- The date's histogram of values differs from that of its absent rows by at most one row.
- Its first or last rows repeat the absent ones in order. Only those are withheld.

In seeded histories with one cost that rotate or slide and have no edit, withheld rows fell from 8,939 to 74, together with the
[fix for sorted exports](bug-binary-sorted-exports-withheld.md).

**Why it was undone.** Rows of a single date with common values were then released twice if they were redacted and either regraded, or shuffled among new rows.
Such a log equals a rotated one, so no rule serves both, and a client that cannot tell whether it has released a row must withhold it.

**Test.** `test_rotation_during_one_date_withholds_no_row_with_a_binary_score_and_a_flat_cost` in `tests/unit/client/test_relocated_rows.py` is expected to fail.
`test_redacted_and_regraded_rows_of_one_date_with_a_flat_cost_are_withheld` failed with the attempt.
