# The callers' token decrypted decision IDs

**Found by** a review of the docs (by a model).

**How it showed.** Every application holds the node's bearer token. With it, anyone who saw a decision ID, for example in a log,
could recover the query's embedding, client and matter.

**Cause.** The key was derived from the token alone, so that a firm's nodes would share it without setup.

**Fix.** The key also depends on the federation's root public key. It is in every member's credentials, survives a key rotation,
and is in no reply to a caller. Nodes still accept IDs under the earlier key. A key from the node's own credential was rejected:
nodes with different credentials would refuse each other's IDs, and the operator issues credentials.

**What remains.** The public key is known to all members, so the token together with any member's credentials still decrypts. No
derivation can do better: two nodes that share only the token and the federation must arrive at the same key. IDs that were given
out earlier stay readable with their token.

**Cost.** During a rolling upgrade, a node of release 0.3.0 answers feedback on a new node's ID with 404. The Python clients then
ask the next node.

**Test.** `test_callers_token_alone_does_not_decrypt_a_decision_id` and `test_id_of_release_0_3_0_is_accepted_with_the_token`.
