# Three faults around the repeat of a truncated answer

**Found by** an independent tester, in the first version of the [imposed limit](imposed-limit.md).

| How it showed | Cause | Fix |
|---|---|---|
| A truncated tool call reached the caller, if its reply had no usage, two choices, a few tokens of markup or a last error event | Without the `finish_reason` "length", only a count equal to the limit showed a truncation | A tool call passes only with a count below the limit. A held stream's error event leads to the repeat too |
| The repeat of a tool's result went to another model | The model's open circuit put its endpoint last | A repeat ignores the circuit, because its model has just answered |
| A hedge under a limit ended first, truncated, and closed the long answer that it hedged | The stalled call was closed at the hedge's first content | It is closed only once the hedge has a whole answer, or its repeat has content |

**Cost.** On a server that states no usage, each limited tool call is repeated, until the budget's share for discarded answers is used up.

**Tests.** `test_tool_call_may_be_truncated_unless_its_count_is_below_the_limit`,
`test_repeat_of_a_truncated_answer_keeps_its_model_whose_circuit_is_open` and `test_truncated_hedge_leaves_the_stalled_call_open`.

**Outcome.** The imposed limit was [withdrawn](imposed-limit.md#why-it-was-withdrawn) before any release, and with it this fault and its tests.
