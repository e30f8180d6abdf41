# After its clock was set back, a node's `sync_state` was wrong

**Found by** a review of the code (by a model), and reproduced in a unit test only.

**How it showed.** For the length of the step, a refused node showed `current`, and one that was accepted again showed `refused`.

**Cause.** The state compared the wall-clock times of the latest refusal and the latest answer.

**Fix.** An answer clears the refusal, and a refusal is always dated after the latest answer.

**Test.** `test_sync_state_follows_the_latest_poll_after_the_clock_is_set_back`.
