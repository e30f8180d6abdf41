# After a second restore, old estimates outranked a later round's

**Found by** an independent tester (a model), on real processes. **Partly open.**

**How it showed.** One backup was restored twice while the only holder of a later round's table was down. Another node returned the first recovery's table, which has the backup's estimates. When the later round's table came back, it was adopted but not put in force.

**Cause.** A table does not state why it was published, so every adopted one counted as new estimates, and the highest version won.

**Fix.** An adopted table that has the manifest of its parent ranks as that parent does. The cost is reading those ancestors during an adoption or a recovery.

**What remains.** If the parent is lost too, as after two publications on the first restored store, the table is the same as one from `table republish` whose parent is lost. That one must outrank the round, which the operator has rejected. A new table format could state the origin, but not for the tables of released versions; it was not built. The older estimates stay until the next round.

**Test.** `test_table_of_an_earlier_recovery_does_not_outrank_a_later_round` in `tests/unit/coordinator/test_lost_history.py`. Its case with two recoveries is a strict `xfail`.
