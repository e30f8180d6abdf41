# A repeat made a provider run its search twice

**Found by** an independent tester.

**How it showed.** 12 concurrent chat requests with `web_search_options` made 23 calls under a key of 5 USD. A request with a tool that the provider
runs should get no [imposed limit](imposed-limit.md).

**Cause.** The check read only `tools` and `conversation`.

**Fix.** It also reads `web_search_options`, and a Responses request's stored `prompt`, whose tools the gateway cannot see. The latter was found by
reading: with the default `context_tokens`, its unknown input already kept the limit away.

**Cost.** Those calls reserve their whole bound, and so wait under a small budget.

**Test.** `test_request_with_a_tool_that_the_provider_runs_is_not_repeatable`.

**Outcome.** The imposed limit was [withdrawn](imposed-limit.md#why-it-was-withdrawn) before any release, and with it this fault and its tests.
