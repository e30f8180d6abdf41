# A restored store did not get back the rows of a process without a node

**Found by** a review.

**How it showed.** After a restore of the shared store, the report no longer listed a client's hosted embedder as a recipient.
A calibration outside a node's data directory lost its grades and its recipients.

**Cause.** The client deleted each entry once the store had it. The calibration wrote no sent log, because only a node's follower
would send, erase and expire one.

**Fix.** Both write [sent logs](resending-after-a-restore.md) to `store-grades/sent/` in the state directory, and the client follows
them with the node's own code. The store already knows each state directory, so `client erase` waits for it or lists it as silent.
The directory has its own erasure log. An erasure appends to that before it redacts, so a row that the store confirmed
just before the erasure cannot be written after it. An upload resends first, or its ledger would take the lost grades for deleted.

| Rejected | Why |
|---|---|
| Keep the embedder's entries, and send them again | They would need their own erasure, expiry and rule against counting twice |
| Sent logs in the calibration's data directory | The store does not know it, so no erasure would reach the excerpts. It may also be temporary |
| Refuse a data directory without a node | The client's machine often runs no node |

**Cost.** Once the directory exists, each command that reads the log and each poll of `client run` makes about five more reads
of the store. The copies expire after 30 days or `feedback_retention_days`, but only when the client runs.

**Tests.** `test_restored_store_gets_back_the_records_of_a_clients_embedder` and `test_restored_store_gets_back_a_calibration_without_a_node`.
Both also erase a client, and restore the store to before that. `test_upload_after_a_restore_has_the_calibrations_grades` has the order.
