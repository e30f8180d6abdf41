# A worker that started after a restore leased spent money

**Found by** a review.

**How it showed.** A store from a backup lacked 2 USD of usage. A new worker with a budget of 1 USD admitted a call.

**Cause.** Only a worker with confirmed entries asked whether a resend was pending. And only a running writer lists its loss, so
after a restart of all gateways nothing in the store showed a resend.

**Fix.** Three facts now hold a new or idle worker's leases back, for at most 60 s:

- Its node's sent log has records that the store lacks. It reads the lines beyond the store's positions, normally 2 s of them.
- Another writer has listed a loss.
- A resent batch has arrived within 6 s. `add_resent_batch` records its time.

| Rejected | Why |
|---|---|
| The worker resends by itself | It and the follower would keep replacing each other's token for a stream |
| Wait until the positions have reached the logs' ends | Each start beside a busy sibling would wait for the follower's next pass |

**Cost.** Two or three more reads at a worker's start. After a restore, leases return 6 s after the last resent batch.

**Open.** A worker whose own node has lost nothing can lease in the 2 s before another node notices the restore, or while that node
is stopped. A wait at each start would cover only the first case, and delay every restart. Leases also resume after 60 s of a longer resend.

**Tests.** `test_new_worker_leases_nothing_until_its_nodes_usage_has_returned` and `test_new_worker_leases_nothing_while_another_node_resends`.
`test_new_worker_leases_nothing_before_another_node_has_noticed_a_restore` is expected to fail.
