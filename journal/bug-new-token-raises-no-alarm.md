# A node whose token is newer than the old disk raises no alarm (open)

**Found by** an independent tester (a model), on real processes.

**How it shows.** A coordinator reboots on a snapshot from before the enrolment of every running node. The nodes hold a later revocation, but get 401, so the revoked token works.

**Cause.** The coordinator promises to check a token before it reads a body, and the signed changes are in the body.

**Why it stays open.** Reading the bodies of unknown tokens breaks that promise. An unknown token alone is no evidence, because anyone could then stop the rounds. A signed proof in a header would do, but needs a new protocol on the nodes and lets anyone cause signature checks; it was not built.

**What limits it.** One node with an older token suffices. So does the operator's next command that adds to the change log, opens or closes a round, or recovers.

**Test.** `test_revocation_returns_from_a_node_whose_token_is_newer_than_the_old_disk` in `tests/faults/test_restores.py`, a strict `xfail`.
