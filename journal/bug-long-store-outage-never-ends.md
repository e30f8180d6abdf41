# A worker with traffic never caught up after a long outage

**Found by** an independent tester (a model).

**How it showed.** Past 200,000 waiting entries, it read its whole log again and again, and stayed a gap.

**Cause.** The queue stayed full, so each new entry pushed one out during the pass, which asked for another pass.

**Fix.** An overflow removes half of the queue, and a finished pass removes what it has sent. If the log has refused entries that also left the memory, the report now
lists a gap; before, they vanished.

**Cost.** None.

**Test.** `test_writer_catches_up_although_entries_arrive_during_every_transaction` and the next test in `tests/unit/integrations/test_usage_recovery.py`.
