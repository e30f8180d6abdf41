# A short withheld answer counted at its whole limit

**Found by** an independent tester, in the fix of [the truncated tool calls](bug-truncated-answer-escapes-its-repeat.md).

**How it showed.** A key of 5 USD sent 80 streams with tool calls of 30 tokens, 16 at a time, to a server that states no usage. The provider billed
0.04 USD, and the report and the budget counted 0.68.

**Cause.** A discarded answer without usage counted at the [imposed limit](imposed-limit.md). That was right while only answers with a length stop were
discarded. The fix also discarded unproven tool calls and cancelled streams. Each one then doubled the key's limit, and so the next one's cost.

**Fix.** Only a length stop shows that the limit was billed. Any other answer counts at the estimate from its content, as it does without a limit.
The same run now counts 0.09 USD for a bill of 0.05. The rest is the estimate's own error, which calls with `max_tokens` have too.

**Cost.** More of such a server's tool calls are repeated, because they use up the share for discarded answers more slowly.

**Test.** `test_discarded_answer_without_usage_or_a_length_stop_counts_by_its_content`.

**Outcome.** The imposed limit was [withdrawn](imposed-limit.md#why-it-was-withdrawn) before any release, and with it this fault and its tests.
