# A routing client returned a lower version than before

**Found by** a review of the docs (by a model), and measured by an independent tester (a model): under kills and pauses of nodes,
24 of 1,962 calls of one `RouterClient` had a lower table version than an earlier call.

**How it showed.** An application saw a retired model come back, or two tables alternate. It also got `no_allowed_model` for a model
that had just been added, when the call happened to reach a node that did not have the new table yet.

**Cause.** Two deliberate rules. A client used a lagging node's reply if the other nodes failed or stayed silent, and a busy
`AsyncRouterClient` accepted the previous version for 10 s, to shorten the latency tail of a publication
([routing-client.md](routing-client.md)). Error replies carry no version, so a lagging node's 400 or 422 ended the call.

**Fix.** Both rules are gone. A client sends the highest version that it has returned as `min_table_version`, and discards a reply that
a concurrent call has overtaken. A node checks that parameter before anything else that depends on its table, so it replies 503 and not
an error from the old table. The mark for silent nodes served only the first rule. It went with it, and so did the chance that a
recovered node kept the mark.

**Cost.** If the only nodes with the new table fail, calls wait until another node has it, and fail after `timeout_seconds` if the
coordinator is unreachable too. No client can avoid that: its only other choice is the lower version. While a table spreads, the first
nodes that have it carry all traffic. That was measured earlier as `highest-version-only`: at 300,000 decisions a second on eight nodes,
p99.9 was 553 ms instead of 49 ms in the 5 s after a publication. Each request is 34 bytes longer.

**Tests.** `test_version_never_falls_when_the_only_current_node_fails`, `test_busy_client_returns_no_lower_version_than_it_has_returned`
and `test_lagging_node_neither_answers_nor_refuses_for_a_current_one`. The history checker now applies
`check_node_version_never_falls` to the clients, and excuses a failed call only if every running node was below the client's version.

**On a quiet machine,** `python -m benchmarks.routing.throughput --seconds 10` gave one worker a median of 61,880 checked decisions a second (61,500 to 66,420) with the nodes'
fixes of this release, against 65,290 (49,870 to 76,240) for 0.3.0, in five alternating runs each. Its load generator sends no `min_table_version`.
