# A restore of PostgreSQL during a build ended the coordinator

**Found by** a developer (a model), as a failure of another test in 1 of 5 runs.

**How it showed.** The coordinator's process exited when the store lost the round that it was building.

**Cause and fix.** Renewing the build's lease raised `NotFoundError`, and a failed background task ends the process. The scheduler now drops that build and continues, at no cost.

**Test.** `test_coordinator_survives_a_restore_that_removes_the_round_of_its_build` in `tests/faults/test_restores.py`.
