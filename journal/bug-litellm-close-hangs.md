# Closing a Messages stream sometimes hung

**Found by** a timeout in the test suite.

**How it showed.** Two tests of the plug-in hung now and then. Repeated alone, one hung within 33 runs in each of four processes, two of them with
release 0.3.1.

**Cause.** The task waited in LiteLLM's native code, which did not finish closing a stream whose provider was silent. The plug-in waited for that
without a timeout, and recorded the stream's cost only afterwards.

**Fix.** The plug-in waits 5 s, then records the cost and returns. LiteLLM's close continues in the background. The same test then passed
450 of 450 runs.

**Test.** `test_stream_is_recorded_if_litellm_never_finishes_closing_it`.
