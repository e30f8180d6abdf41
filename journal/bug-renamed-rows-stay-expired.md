# Renamed rows stayed in the uploads under their old model

**Found by** an independent tester (a model), on real processes.

**Symptom.** A log had feedback rows, and a corrected alias credited 490 rows to another model. Every later upload held them twice: under the new
model, and as expired sums of the old one.

**Cause.** The old cells were left to retire by absence. With routed rows in the ledger, the absence of the oldest rows counts as a rotation.

**Fix.** An evaluation is not rotated if its row stayed in the log longer under another model. This is derived from the moved cells in each pass, so
it also repairs a stored ledger, and a rename can still be undone.

**Test.** `test_renamed_cells_do_not_stay_as_expired_sums_of_a_log_with_routed_rows` in `tests/unit/client/test_renamed_models.py`.
