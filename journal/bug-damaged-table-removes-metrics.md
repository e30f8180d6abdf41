# A damaged latest table removed the federation's metrics

**Found by** a review of the code (by a model), and reproduced on real processes.

**How it showed.** With one changed byte in the stored table, `/metrics` lacked the series of the restore alarm, the rounds and the nodes, while the store was readable. Their alerts could not fire.

**Cause and fix.** The table's header is read for two series, and its error counted as an unreadable store. Now only those two are left out.

**Test.** `test_damaged_latest_table_removes_only_the_metrics_of_its_models`.
