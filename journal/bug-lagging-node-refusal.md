# A lagging node's 422 ended a call that another node could answer

**Found by** an independent tester (a model).

**How it showed.** With one of two nodes cut off from the coordinator and a model just added, 9 of 400 calls of `RouterClient` and
128 of 400 of `AsyncRouterClient` with `allowed_models=["new"]` failed with `no_allowed_model`.

**Cause.** The clients raised every 4xx at once, although four of them depend on the node's table or blocks.

**Fix.** A client [sends its highest version](bug-client-version-falls.md), so a node below it replies 503. That alone left the
calls of a client that had not yet seen the new table, and a model that only one node blocks. So after such an error a client also
asks the other nodes, for at most 12 hedge intervals. A first version skipped suspended nodes, and the tester showed that a stall
of 60 ms then failed 20 of 3,437 calls.

**Cost.** A request that no node can answer goes to each node once, and takes 12 hedge intervals while one is silent.

**Test.** `test_refusal_that_depends_on_the_table_is_final_only_if_no_other_node_answers`,
`test_refusal_waits_for_a_node_that_another_call_has_suspended` and
`test_lagging_node_neither_answers_nor_refuses_for_a_current_one`.
