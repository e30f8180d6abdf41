# A slow answer moved a tool's result to another model

**Found by** an independent tester.

**How it showed.** A model called tools in 0.5 s and wrote its final answers in 6 s. Three concurrent results went to a second model too, which answered first. Both calls were billed.

**Cause.** A call stalled after twice the recent latency, three stalls opened the circuit, and an open circuit hedged or skipped even a held call.

**Fix.** A tool's result goes to its model whatever the circuit says. Its stall counts as no failure, and it is hedged only if other requests keep the circuit open after half of `timeout_seconds`, at least 300 s. The first fix hedged at that time alone, to end a quiet exchange's hang before the clients' timeout. A tester's healthy answer of 330 s then moved. Until its timeout, a lone call that hangs and one that will be answered look the same, and only the first may move, so `timeout_seconds` decides. A separate latency for tool results fails on the first of them, and a count of unanswered calls fails on a batch of agents that finish together. A probe with a dummy prompt would tell a hanging model from a slow one, but costs money under no request.

**Cost.** If a model really hangs, its tool exchanges wait for 300 to 600 s, where a busy gateway moved them after 2 s. If it returns errors, each exchange makes one failed call.

**Test.** `test_slow_answers_move_no_tool_result`, `test_tool_result_leaves_a_hanging_model_at_its_timeout` and `test_tool_exchange_keeps_its_model_when_every_model_is_skipped`.
