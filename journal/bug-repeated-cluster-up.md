# A repeated `cluster up` returned too early

**Found by** a review of the code (by a model), and reproduced on real processes.

**How it showed.** After an interrupted `cluster up`, a second one returned at once, while the coordinator did not listen yet or the replicated store had no votes.

**Cause and fix.** The launcher waited only for the processes that it had started itself. It now waits for all that are not paused, and always for the store. A store that was already running is awaited last, so that a degraded one does not keep a coordinator from restarting.

**Cost.** On a degraded replicated store, `cluster up` fails after 120 s instead of succeeding. The processes keep running.

**Tests.** The two `test_repeated_start_waits_for_...` in `tests/integration/test_cluster_launcher.py`.
