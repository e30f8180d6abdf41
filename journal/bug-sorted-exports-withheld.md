# New rows of a sorted export were withheld for good

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** Each month's file had 600 new rows, sorted by a cost with 4 decimals or a score with 2. Up to 437 of them were withheld as
redacted copies. Release 0.3.0 released them.

**Cause.** A run of values that an earlier file has too counted as proof. The chance of that was estimated from repeats within the earlier
log. One sorted file has few, but two sorted samples share long runs.

**Fix.** A value is predictable if it lies in a stretch of at least 8 rises or falls, within 100 units of its last digit from the value
before. A run with such a value counts only inside 16 consecutive values that also have equal numbers of ties. With many ties,
as few as 6 suffice: a tester found that a redacted log with 11 grades on two models was otherwise released twice.

The same mistake let a change of the embedder link the reordered ties of a log that is sorted by score to the wrong queries. If the
scores' sequence is unchanged, IDs now come first there.

**Comparison.** Each order had 16 seeded logs with 26,400 rows in all, without IDs or timestamps.

| Sorted by | New rows withheld before | After | Redacted and rounded rows missed before | After |
|---|---|---|---|---|
| Nothing | 0 | 0 | 0 | 0 |
| Cost | 3,255 | 0 | 0 | 0 |
| Score | 1,211 | 0 | 0 | 0 |
| Score, then cost | 4,826 | 0 | 162 | 3,643 |

The first attempt missed 1,315 and 4,973 rounded rows in the two middle cases. So the unsorted column is now also searched alone.

**Cost.** A log that is sorted by both values has no order of its own. A [histogram](bug-reordered-rows-released-twice.md) has since
found those 3,643 rows. A log that is sorted by a score with few levels needs IDs or timestamps if it is redacted and gets new
costs: 12,600 such rows were missed, as before. No row was missed that was only redacted, or also regraded.

**Test.** `test_new_exports_that_are_sorted_by_a_rounded_value_are_released` and `test_sorted_export_*` in
`tests/unit/client/test_relocated_rows.py`, and `test_reordered_ties_of_a_log_that_is_sorted_by_a_rounded_score_keep_their_groups` in
`test_space_change.py`.
