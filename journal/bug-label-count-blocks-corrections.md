# Corrections were ignored once a row's number of labels had changed

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** Rows with an object as their label were uploaded by 0.3.0. After the upgrade, `cost_factor = 0.01` changed
no sum. Adding a label to a row had the same effect in any release.

**Cause.** An evaluation is corrected only while it has as many rows as when it was frozen. That number included the
copies that carry further labels, and the new reader finds fewer labels.

**Fix.** Copies no longer count. For a stored, labeled evaluation that had all its rows in the last pass, the first pass
after the upgrade counts them again.

**Test.** The two tests named `test_correction_applies_*` in `tests/unit/client/test_withdrawn_rows.py`. One uses a
ledger that 0.3.0 wrote.
