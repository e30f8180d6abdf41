# A restored store does not get back the rows of a process without a node

**Found by** a review. It is open, and no fix was built.

| What is lost | Cause | What a fix needs | Expected to fail |
|---|---|---|---|
| A client's records of a hosted embedder | `send_recipients` deletes each entry once the store has it | Keeping the entries is not enough. An erasure must then remove their client hashes, and one older than 31 days would count twice in the totals | `test_restored_store_gets_back_the_records_of_a_clients_embedder` |
| The grades and spend of a calibration outside a node's data directory | It writes no sent log, because no follower would send, erase or expire it | The client must do those three for that directory, or else the calibration must refuse it | `test_restored_store_gets_back_a_calibration_without_a_node` |

A calibration's rows hold excerpts, so a copy that no erasure reaches would be worse than the loss.
