# One price on a restored store overrode a lost change of the other

**Found by** an independent tester (a model), on real processes. Releases 0.3.0 and 0.3.1 have it.

**How it showed.** A model cost 2.5/10. A restore lost a change of its input price to 5, and the operator set the output price to 20 before a node returned that
change. The model then cost 2.5/20 instead of 5/20.

**Cause.** The change log held both prices after a command, and not which of them the operator gave.

**Fix.** A price entry also holds its `command`, and a merge replays that. The entry that a merge writes has `"command": null`; otherwise the next lost change
to return would take it for a command that names both prices. Members do not interpret entries, and earlier coordinators ignore the field, so the format's
version stays 1. The command of an entry without the field is still inferred, with both prices.

**The same mistake elsewhere.** A command that repeated the restored value wrote no entry at all. `round schedule --off` on a store that had lost its schedule
was thus undone when the schedule returned, and so were `configure`, `set-embedder` and `set-context`. Each command now logs the keys that it names.

**Not built.** Replaying only a price that differs from the store's would drop one that the operator did give.

**Cost.** About 110 bytes for each price entry, and one entry for each command that changes nothing.

**Tests.** `test_output_price_on_the_restored_store_keeps_a_lost_input_price` and the three after it, in `tests/unit/coordinator/test_lost_history.py`.
