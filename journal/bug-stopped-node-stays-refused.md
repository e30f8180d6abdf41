# A stopped node with a revoked token stayed `refused`

**Found by** a review of the code (by a model), and reproduced in a test of the store.

**How it showed.** `node list` showed the node as `refused` for 7 days, and the alert `RoutingNodesRefused` fired for as long. A refused node that kept running left the list after 7 days.

**Cause.** Refused polls were not recorded, so the state could depend only on the token.

**Fix.** A poll with a formerly valid token renews the time of its nodes, and a node is `silent` after 3 minutes whatever its token. The token is checked before the body is read, so a node also states its ID in a header. A poll of release 0.3.2 or earlier has none, and counts for every node that last used that token, including a stopped one. A first version left out the nodes that had stopped earlier, and an independent tester (a model) showed that one of them then stayed `silent` after its restart.

**Cost.** Refused nodes cause the same batched writes as others. Beside a coordinator of release 0.3.1, a node that polls only there shows as `silent`.

**Tests.** `test_node_with_a_revoked_token_is_refused_until_it_stops_polling`, `test_refused_poll_counts_only_for_the_node_that_sent_it`, and the end of the token test in `tests/integration/test_federation_changes.py`.
