# A row counted once per label

**Found by** a review of the code (by a model).

**Symptom.** A query had the scores 0 and 1 on one model, and the first row listed two clients. The upload did not have their mean, 0.5,
and `row_count` was too high.

**Cause.** The reader repeats a row for each further label, so that the ledger records the label. The copies counted as repeats.

**Fix.** A copy has no score, and counts neither in a mean nor in the statistics. See also
[bug-label-count-blocks-corrections.md](bug-label-count-blocks-corrections.md).

**Test.** `test_row_with_several_labels_counts_once` in `tests/unit/client/test_withdrawn_rows.py`.
