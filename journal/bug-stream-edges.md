# The start or end of a stream was invalid, cut or without its error code

**Found by** an independent tester.

**How it showed.** An event `{}` became `{,"fedrouter":...}`. At a shutdown, a stream that had had only keep-alives was cut without an error. A Responses stream that failed with `context_length_exceeded` gave 400 without that code.

**Cause.** The decision was appended to any event that began with a brace. The shutdown interrupted only calls with content. The failed event was forwarded as the body, where no client looks for `response.error`.

**Fix.** Before the content, only valid objects with a field are forwarded. The shutdown ends every call with an error. The event's error becomes the reply's. A Messages stream that stops without any content now falls back too.

**Cost.** None.

**Test.** `test_event_before_the_content_leaves_the_stream_valid`, `test_stream_that_outlasts_the_shutdown_gets_an_error_event` and `test_failed_responses_stream_keeps_its_error_code`.
