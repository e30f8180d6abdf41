# `rotate-admin` during an enrolment deleted valid credentials

**Found by** an independent tester (a model), on real processes.

**How it showed.** The reply to `firm import` was lost, and the admin token was rotated before the retry. The command deleted the files of 400 enrolled firms.

**Cause and fix.** The 401 counted as a refusal, but it precedes the lookup of the request ID and says nothing about an earlier attempt. A token that fails after the command's first request now gives exit status 75, and the files stay for a repeat.

**Test.** `test_credentials_stay_if_the_admin_token_is_rotated_before_a_retry`.
