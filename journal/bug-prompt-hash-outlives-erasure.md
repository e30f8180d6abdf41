# A prompt's hash stayed in the shared store after an erasure

**Found by** an independent tester.

**How it showed.** After `client erase`, `conversation_turns` still confirmed an exact guess of the erased prompt.

**Cause.** A turn had no label, and expired after a day.

**Fix.** A turn whose key depends on a prompt now has its decision's ID. An erasure already resolves each client or matter to decisions, and deletes their turns. A turn that arrives after its decision's erasure is dropped.

The column has no index, because the table is the busiest and an erasure is rare: it scans a day's turns once for each 100,000 decisions. Deleting every such turn would cost all conversations their prompt cache.
A label's digest in the turn, or as the hash's seed, would miss an erasure by decision ID.

**Cost.** About 25 bytes in a turn. An erased conversation may change its model on another gateway.

**Later requests.** An erasure names only the decisions before it, so a later request with the label left its hash for a day. A turn now carries its request's labels as far as the transaction that stores it, which already checks the erasures, and drops it.
No label is stored. A check of the node's own log in the request would have cost a `stat` and, after each change, a read of that log in the event loop. The tags in tool calls' IDs keep such a conversation's tool results on their model.

**Tests.** `test_erasure_removes_the_hash_of_a_prompt` and `test_request_of_an_erased_client_leaves_no_hash_of_its_prompt`.
