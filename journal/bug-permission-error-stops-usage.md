# Three seconds of "permission denied" stopped usage recording for good

**Found by** an independent tester (a model).

**How it showed.** The gateway answered, `/readyz` said 200, and the report stood still.

**Cause.** The driver's error was none of the two classes that the loop caught, so its thread ended.

**Fix.** A refused statement counts as an outage, and [one supervisor](background-loops.md) runs the loops' steps.

**Cost.** None.

**Test.** `test_recording_resumes_after_permission_was_denied` and `test_background_loop_resumes_after_any_error` in `tests/unit/integrations/test_usage_recovery.py`.
