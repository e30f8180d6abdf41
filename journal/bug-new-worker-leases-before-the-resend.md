# A worker that started after a restore leased spent money

**Found by** a review.

**How it showed.** A store from a backup lacked 2 USD of usage. A new worker with a budget of 1 USD admitted a call.

**Cause.** Only a worker with confirmed entries asked whether a resend was pending. And only a running writer lists its loss, so
after a restart of all gateways nothing in the store showed a resend.

**Fix.** Four facts now hold a new or idle worker's leases back, for at most 60 s:

- Its node's sent log has records that the store lacks. It reads the lines beyond the store's positions, normally 2 s of them.
- Another writer has listed a loss.
- A resent batch has arrived within 6 s. `add_resent_batch` records its time.
- Within 6 s of a moment at which no writer was live, the store still lists a writer that it has not heard. `record_return` records that
  moment. A running writer lists its loss before its next heartbeat, so this covers the time until it notices the restore.

| Rejected | Why |
|---|---|
| The worker resends by itself | It and the follower would keep replacing each other's token for a stream |
| A fixed wait at each start | It delays every restart. A restart beside a live writer, or after an orderly stop, needs none |
| Wait until the positions have reached the logs' ends | Each start beside a busy sibling would wait for the follower's next pass |

**Cost.** Two or three more reads at a worker's start. After a restore, leases return 6 s after the last resent batch. After an outage of over 6 s, or a start of all
gateways, leases wait until each writer that the store lists is heard or closed, and 6 s at most.

**Open.** A worker whose own node has lost nothing can lease while a node that has is stopped, or in the 2 s before that node's resend if
the backup lists no running writer. Leases also resume after 60 s of a longer resend.

Two histories are equal for that worker. In one, the other node has been stopped since the backup, and nothing was restored. In the other,
it ran, spent the budget and stopped, and the disk of the store was reverted. The first must lease, and the second must not. Waiting for each
stopped node would make one lost machine stop all budgets. No second model has judged this argument yet.

**Tests.** `test_new_worker_leases_nothing_until_a_restored_store_hears_its_earlier_writers`, `test_store_that_returns_leases_once_it_hears_its_writers`,
`test_new_worker_leases_nothing_until_its_nodes_usage_has_returned` and `test_new_worker_leases_nothing_while_another_node_resends`.
`test_new_worker_leases_nothing_before_another_node_has_noticed_a_restore` is expected to fail.
