# A prompt's hash stayed in the shared store after an erasure

**Found by** an independent tester.

**How it showed.** After `client erase`, `conversation_turns` still confirmed an exact guess of the erased prompt.

**Cause.** A turn had no label, and expired after a day.

**Fix.** A turn whose key depends on a prompt now has its decision's ID. An erasure already resolves each client or matter to decisions, and deletes their turns. A turn that arrives after its decision's erasure is dropped.

The column has no index, because the table is the busiest and an erasure is rare: it scans a day's turns once for each 100,000 decisions. Deleting every such turn would cost all conversations their prompt cache.
A label's digest in the turn, or as the hash's seed, would miss an erasure by decision ID.

**Cost.** About 25 bytes in a turn. An erased conversation may change its model on another gateway. A request that is made after the erasure keeps its hash for a day, or its tool calls could not be continued.

**Test.** `test_erasure_removes_the_hash_of_a_prompt`.

**Open.** `test_request_of_an_erased_client_leaves_no_hash_of_its_prompt` is an expected failure.
