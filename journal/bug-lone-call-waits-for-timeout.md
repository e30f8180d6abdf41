# A lone request to a hanging provider waited 600 s

**Found by** a review of the code (by a model).

**How it showed.** With release 0.3.1 and no other traffic, a stream and a whole reply both ran into the client's timeout of 600 s, although
another model was healthy.

**Cause.** A stalled call was hedged only once its model's circuit was open, which takes three calls.

**Fix.** A stalled call is hedged after half of `timeout_seconds`, and at least 300 s, unless it continues a tool exchange. Hedging at the stall itself, which can be after 2 s, was
rejected: with little traffic, every unusually long answer would be billed twice, and might come from the second-best model.

**Cost.** An answer that takes longer than that to begin, while its model answers nobody else, may be billed twice.

**Test.** `test_lone_stalled_call_is_hedged_without_an_open_circuit`.

**Found in the fix,** by an independent tester (a model). The first version hedged a stream after a fixed 120 s. A model that reasoned for
130 s lost its tool exchange, and each such call counted as two failures. The limit now follows `timeout_seconds`, a tool exchange waits
for a real failure (`test_tool_exchange_keeps_its_model_when_every_model_is_skipped`), and a call that loses to its hedge counts once.

**A tool exchange.** With `timeout_seconds = 15` and a hanging provider, a lone tool result was answered by the next model after 15.0 s, and after 2.2 s beside three other requests. The first case stays, since an
earlier hedge is the fault above. A caller's own timeout must therefore be longer than `timeout_seconds`.

## A lost machine, and what remains

A provider's machine or a link that is lost after the request has arrived sends nothing more, and the call waited for its timeout. Someone knows the difference from a slow answer: the provider's kernel, which answers TCP keep-alive probes however long
the model takes. The gateway's connections now send them, and fail after 60 s of unanswered ones (`test_call_fails_if_its_server_is_lost_but_not_if_it_is_slow`). That costs four system calls per new connection, and an answer that a partition of over 40 s would have spared.
`TCP_USER_TIMEOUT` would also cover an unacknowledged request, but it ends the call to a busy server that has not yet read a large body. The plug-in's connections are LiteLLM's.

The rest is argued as inherent. In both histories, a tool's result is the provider's only call, its server handles one request at a time, and its kernel acknowledges everything:

| History | Until second 599 | Right answer |
|---|---|---|
| The model reasons, and answers at second 599 | No byte of a reply | Wait. Another model would break the promise about a tool's result, and both calls would be billed |
| The server has deadlocked | No byte of a reply | Move the call early |

A probe with a dummy prompt does not separate them: in the first it queues behind the call, and in the second it hangs. Only the firm knows how long its models may take, and states that as `timeout_seconds`, or LiteLLM's `timeout`.
`test_slow_answers_move_no_tool_result` and `test_tool_result_leaves_a_hanging_model_at_its_timeout` check the safe side, as does
`test_lone_tool_result_stays_with_a_silent_model_until_its_timeout`.

**Verdict** of an independent tester (a model), who did not write the argument: **agreed for a tool's result.** Both histories have the same bytes until the timeout, and a second call breaks a promise in the first.
That limit stands in the guarantees. **Not agreed for the plug-in's other calls.** A second call beside the first serves both histories, as in the gateway, and keep-alive probes tell a lost machine apart.
The plug-in [now does both](bug-litellm-lone-call-waits.md).
