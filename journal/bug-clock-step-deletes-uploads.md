# A clock step deleted an absent firm's upload

**Found by** an independent tester (a model).

**How it showed.** A coordinator whose clock was 5 days ahead for a few seconds deleted an upload that was minutes old.

**Cause.** Retention compared stored times with the wall clock. Old rounds and the list of nodes did so too.

**Fix.** All three count the coordinators' uptime. See [the design](coordinator-clocks.md).

**Cost.** Time without any running coordinator does not count, and a restart can lose a minute more, so data stays that
much longer. One exclusive transaction a minute.

**Test.** `test_clock_step_deletes_no_upload_round_or_node`, `test_uptime_counts_once_with_several_coordinators`,
`test_running_coordinator_records_its_uptime`.
