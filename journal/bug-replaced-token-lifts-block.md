# A replaced token lifted a running node's block

**Found by** an independent tester (a model).

**How it showed.** A poll with a replaced token, the node's ID and a later `is_blocked: false` made the node choose the
blocked model again.

**Cause.** A replaced token has its member's name, and the copy of a node's blocks was keyed by that name.

**Fix.** A replaced token's lifts are ignored, and its blocks go to a copy under its own digest, which no other token
gets. Ignoring its blocks too would be simpler, but a node in the grace period would then lose a block with its disk.

**Cost.** A node that lifts a block during the grace period, and then loses its disk, gets the block back. A holder of
the old token can still block models on the nodes that use that same token; `--grace-hours 0` ends that.

**Test.** `test_replaced_token_changes_no_block_of_the_current_one`.

The tester's script passed as written. Since the protocol became 3, it passes with only that header changed.
