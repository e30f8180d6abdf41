# One erasure destroyed what an unfinished one needed

**Found by** an independent tester (a model).

**How it showed.** A firm erased Acme from its ledger only, then Beta from the ledger and a node, and then repeated Acme's erasure with the node. Every command succeeded, and the next upload held
136 of Acme's 200 routed rows. Likewise, after Acme's erasure had stopped for unattributed records, Beta's made its repeat find nothing.

**Cause.** Each erasure also removed the node's records of all earlier ones, but collected decision IDs and embeddings only for its own identifiers. Those records were the only link from Acme to the log's rows.

**Fix.** An erasure removes only its own records from a node. Blends hold no such link, so they still lose the rows of all erasures.

**Cost.** An erasure that named no node must be repeated with it, as its output says. A link that is already lost cannot be restored; those rows need an erasure by `--query-id`.

**Test.** `test_erasure_leaves_the_records_that_an_unfinished_one_needs`.
