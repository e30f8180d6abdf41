# Reset connections ended in a permanent 503

**Found by** an independent tester.

**How it showed.** Callers with `Expect: 100-continue` reset their connections while a worker was paused. Each kept one of `max_open_requests` for good.

**Cause.** The request's task was cancelled before its first step, so its `finally` never ran.

**Fix.** The task's done callback releases the slot.

**Cost.** One callback per request.

**Test.** `test_reset_connections_leave_no_request_open`.
