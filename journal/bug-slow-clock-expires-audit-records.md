# The store dropped the audit records of a new node with a slow clock

**Found by** an independent tester (a model).

**How it showed.** The clock was 40 days behind and the coordinator down. The store replayed none of 200 decisions, without a gap.

**Cause.** The expiry came from the file's time, and was corrected only by an offset to the coordinator's clock.

**Fix.** On a node that has never heard a coordinator, the offset to the store's clock counts instead. The first fix used it on every node. A tester then showed that a brief step of
the store's clock kept records for 400 more days (`test_fast_clock_of_the_store_extends_no_retention`).

**Cost.** One read a minute.

**Test.** `test_store_keeps_the_records_of_a_node_with_a_slow_clock_and_no_coordinator`.
