# Billed calls had no usage record

**Found by.** A review of the docs (by a model).

**Symptom.** Hedged, timed-out and cancelled calls were not recorded. A kill lost the calls in progress, and in the
plug-in also a complete stream. A power loss took the last second of records. On a full disk, a kill lost all waiting
records, and a budget never became spent.

**Cause.** A record was written only after an answer, by a background hook in the plug-in, and was not flushed. The only
fallback was the process's memory, and only a successful commit updated the budget.

**Fix.** An estimate is spooled before each call, and is replaced by the record or withdrawn. A process now keeps its
spool files locked and deletes them itself, so an unlocked file shows a dead process, whose open calls are then
recorded. The record is flushed before the reply ends, with one `fsync` for concurrent requests. On a full disk the
spool moves to `/dev/shm`, and the spend is computed without writing. The new lines are ones that release 0.3.0 skips,
so the format keeps version 1. Whether a provider bills a broken call cannot be known, so the estimate errs toward the
budget. A reboot on a full disk still loses records, since no medium can hold them. An earlier campaign had one answer
without a record; [fault-harness.md](fault-harness.md) traces it to a stray TLS alert.

**Cost.** One more write for each attempt, and one shared `fsync` before each reply ends.
In three alternating runs on a heavily loaded machine, one core answered 1,657 (1,420 to 1,959) requests of 1 KB a second
against 3,162 (2,696 to 3,271) for release 0.3.0, and added 5.4 ms against 1.9.

**Test.** `test_calls_that_may_be_billed_are_recorded`, `test_kill_on_a_full_disk_loses_nothing_and_the_budget_applies`,
`test_open_call_outlasts_the_rotation_of_its_spool_file` and `test_answer_ends_only_after_its_record_is_flushed`.

**Found in the fix.** An independent tester (a model) showed that the gateway billed calls that were cancelled while
they connected. It now asks the connection (`test_call_that_is_cancelled_before_it_connects_costs_nothing`). LiteLLM
does not expose that state.

**The simulated full disk.** The campaigns set a file size limit of 0, which also blocks `/dev/shm`. With a check that demanded
a record there, a campaign lost 473 under that fault. The harness now lifts the limit for each write to `/dev/shm`, which is another
file system, and the check excuses no record there. On a really full file system, a gateway refused the eleventh request for its
budget, was killed, and kept 10 of 10 records.
