# A coordinator sometimes stopped a build process that had just published its table

**Found by** CI, on a busy machine.

**How it showed.** After a published round, the coordinator had no build process, so the next round would have started a new one.

**Cause.** Publishing ends the build's lease. If the renewal of each second fell between that commit and the process's reply, the coordinator took the lease for lost.

**Fix.** After a failed renewal, it waits one more second for the reply.

**Cost.** A build that has really lost its lease runs one second longer.

**Test.** `test_one_process_builds_successive_rounds_and_a_dead_one_is_replaced` showed it by chance. `test_build_process_is_kept_if_it_replies_just_after_its_lease_has_ended` forces that order, with a mock of the process, and fails without the fix.
