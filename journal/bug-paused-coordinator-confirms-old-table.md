# A coordinator that was paused during a restore confirmed an old table

**Found by** an independent tester (a model), on real processes.

**How it showed.** On PostgreSQL, coordinator B was paused while A published a table. A died, and the store and a node came back on old disks. B resumed and gave the starting node the earlier table, so the node's version fell.

**Cause.** A coordinator distrusted its store's latest table only at its own start. B had never seen the lost table, so it raised no alarm either.

**Fix.** On PostgreSQL, the latest table is also unconfirmed after a failed read, or a gap of over 2 s between reads. It is then republished before a starting node gets it.

**Cost.** After an outage of the store, the first node that starts causes one more version, and waits until 2.5 s after the outage.

**Test.** `test_gap_between_reads_of_a_shared_store_leaves_its_latest_table_unconfirmed`, in `tests/unit/coordinator/test_catch_up.py`.
