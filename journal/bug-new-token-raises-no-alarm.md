# A node whose token was newer than the old disk raised no alarm

**Found by** an independent tester (a model), on real processes.

**How it showed.** A coordinator rebooted on a snapshot from before the enrolment of every running node. The nodes held a later revocation, but got 401, so the revoked token worked.

**Cause.** The coordinator checks a token before it reads a body, and the signed changes are in the body.

**Fix.** A header of each poll holds the node's latest signed change or table proof. If the token is unknown, and the store lacks that statement of a trusted key, the alarm is raised. That stops uploads and polls, and this alarm also stops members' table downloads. `recover` then returns the revocation and the node's token from the admin's copy. No body is read without a valid token.

**Limits, by design.** The store adopts nothing from such a node, because a leaked signing key would then suffice to change prices and floors. The header counts only for 60 s after a coordinator's start, or that key could keep the alarm set and prevent its own rotation. A change of over about 1.4 KB does not fit, and the statement before it is sent. Nodes of release 0.3.2 or earlier send no header.

**Open, and no fix is possible.** If the admin's copy is lost too, the revocation does not return. In one history the unknown token is a node's, and its changes are genuine. In another, someone with a leaked signing key has made up the token and signed the same changes. The restored store holds nothing that tells them apart, and in the second, adopting would let an outsider remove every firm and delete its uploads. The alarm reports the loss, and `recover` lists what it cannot verify. This is the strict `xfail` case of the first test below.

**Cost.** About 330 bytes for each poll, and at most 2 KiB.

**Tests.** `test_revocation_returns_from_a_node_whose_token_is_newer_than_the_old_disk`, and the two `test_unknown_token_raises_...` in `tests/unit/coordinator/test_server.py`. The first expected 401 without an operator while it was an `xfail`. It now requires 503 until `recover`, and 401 afterwards.

**Fixed after all, for revocations.** The two histories differ in one thing that the argument missed: a signing key alone does not reveal a valid token's digest. See [the commands](change-log-commands.md#revocations-from-a-node-with-a-lost-token).
