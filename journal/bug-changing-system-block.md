# A changing first system block moved a conversation on every turn

**Found by** an independent tester.

**How it showed.** A client put a new value in its first system block, before the cached prefix. No turn was recognized.

**Cause.** The hash covered that block.

**Fix.** The first of several blocks is left out, unless it has `cache_control`. Leaving out the whole system prompt would join the conversations of different applications.

**Cost.** Conversations that differ only in that block share a hash.

**Test.** `test_changing_first_system_block_keeps_the_conversation`.
