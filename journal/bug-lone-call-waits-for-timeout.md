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
