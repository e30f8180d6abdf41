# Uploads could wait over 6 s when the primary was stopped

**Found by** an independent tester (a model), who saw 7 s in rolling restarts. That did not repeat in 5 rolling restarts on a busy machine, but each took 5.0 to 5.2 s, so any further delay broke the promise.

**Cause.** In the run whose logs were read, the server had shut down after 0.1 s. Patroni kept the leader lock for another 2 s, and the standbys then waited 0.4 s for its REST API, which accepts connections until the process exits.

**Fix.** The supervisor of a primary kills Patroni once the server has exited, and releases the lock itself. The votes decide the promotion as before, and safety has never depended on that lock.

**Result.** Uploads waited 2.5 to 3.6 s in 5 rolling restarts. The stop of a primary that still runs release 0.3.2 is as slow as before.

**Test.** `test_stopping_primary_releases_the_leader_lock_without_waiting_for_patroni`.
