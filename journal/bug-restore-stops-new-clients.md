# A restore ended `client run` for firms whose token was newer than the backup

**Found by** an independent tester (a model), on real processes.

**How it showed.** Between `restore` and `recover`, such a firm got 401 and exited with 1. `recover` then returned its token, but the firm missed the next round.

**Cause.** The coordinator called an unknown token invalid, although its restore alarm said that enrolments may be missing.

**Fix.** While the alarm is set, a token that the store has never seen gets 503 `restore_detected` on the members' routes. A revoked token still gets 401.

**Cost.** A mistyped token gets its 401 only after `recover`.

**Test.** `test_restored_store_does_not_call_a_token_invalid_that_it_may_have_lost`, in `tests/unit/coordinator/test_server.py`.
