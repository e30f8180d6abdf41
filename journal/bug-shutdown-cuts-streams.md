# A shutdown cut long streams without an error event

**Found by** an independent tester (a model).

**How it showed.** A stream that outlasted SIGTERM by 60 s lost its connection. Over HTTP/1.0, that could pass for a complete answer.

**Cause.** The worker aborted its connections at the timeout.

**Fix.** It first closes the upstream calls of streams that have begun, which gives their callers the usual error event.

**Cost.** Up to 2 s more for a shutdown.

**Found in the fix.** A second tester showed that three such streams opened a healthy provider's circuit, which moved a tool exchange
after the restart. They now count as cancelled. A stream that began after the timeout was still cut, and now gets the event too.

**Test.** `test_stream_that_outlasts_the_shutdown_gets_an_error_event`.
