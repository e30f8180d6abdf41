# After one timeout, an AsyncRouterClient kept losing calls

**Found by** an independent tester (a model), on real processes.

**How it showed.** 1,500 tasks routed in a closed loop at 34,000 calls a second. After one call timed out, 1,431 later ones failed within 45 s, on a healthy node.

**Cause.** A timeout made the queue start its newest call first until it was empty. With more callers than the 512 active calls it never is, so the oldest starved, and each expiry began the
state again.

**Fix.** That order now also ends once as many calls have started, without a further timeout, as are waiting. In a real overload calls expire all the time, so the count never gets there.

**Cost.** None measured.

**Test.** `test_one_timeout_starves_no_caller_of_a_closed_loop`. The test of a lasting overload is unchanged.
