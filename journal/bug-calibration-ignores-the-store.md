# Calibration ignored the firm store's erasures and blocks

**Found by** an independent tester (a model).

**How it showed.** With a shared store, `client calibrate` called a blocked model, and sent an erased client's texts to every model.

**Cause.** It read the erasures and blocks of its own data directory, which no node followed. The judge had its own copy of these rules.

**Fix.** `grading/restrictions.py` is the one source of exclusions, erasures and blocks for both. Calibration reads it before each call, so a change stops a running one.

**Cost.** Calibration needs the store to be up.

**Test.** `test_earlier_changes_in_the_store_apply` and `test_change_in_the_store_stops_a_running_calibration`.
