# Undoing an alias after a raised floor withdrew rows

**Found by** an independent tester (a model), on real processes.

**Symptom.** Rows moved to another model, the cell floor was raised, and they moved back. 117 of 1,024 evaluations were withdrawn for good, and other
cells overlapped those of earlier uploads.

**Cause.** Only the second model's cells had merged. The first model's returned as they were and merged in another way, and the rows that had been
frozen meanwhile seemed to be a part of a cell that moved alone.

**Fix.** A returning cell whose rows are now in a larger cell moves with that whole cell. Its record is merged into the new one, so that an erasure
still lists the earlier uploads.

**Test.** `test_cells_that_merged_under_another_model_return_merged` in `tests/unit/client/test_renamed_models.py`.
