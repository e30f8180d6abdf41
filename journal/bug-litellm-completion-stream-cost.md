# The proxy recorded 1% of the cost of a text completion stream

**Found by** an independent tester (a model).

**How it showed.** Ten streams that cost $0.075 were recorded as estimates of $0.000675, and a budget of $0.02 refused none.

**Cause.** The proxy asks for the usage itself, and has LiteLLM drop that chunk before the plug-in reads the stream.

**Fix.** The plug-in removes that flag, and hides the chunk itself after reading it.

**Test.** `test_text_completion_stream_has_the_providers_usage`.
