# A prompt's hash stays in the shared store after an erasure

**Found by** an independent tester.

**How it showed.** After `client erase`, `conversation_turns` still confirmed an exact guess of the erased prompt.

**Cause.** A turn has no label, and expires after a day.

**Fix.** Open. Deleting every such turn at an erasure would cost all conversations their prompt cache. A label's digest in each turn needs a scan of a day's turns or an index on the busiest table, and a check at each write. Starting the hash from the label's erasable secret looks best, and was not built.

**Cost.** None so far.

**Test.** `test_erasure_removes_the_hash_of_a_prompt`, an expected failure.
