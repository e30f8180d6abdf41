# A wrong clock sealed rounds early

**Found by** a review of the docs (by a model), for a forward step. An independent tester (a model) then showed that one coordinator two hours off, in either direction, made the federation refuse every round. With a schedule, two coordinators opened and refused 371 rounds in 45 s.

**Cause.** Each coordinator compared its wall clock with a time that another clock had written, and took a start in the future for elapsed. The worst clock decided.

**Fix.** A coordinator knows that a new round opened between two of its reads, and counts the deadline and the schedule from there on its monotonic clock (`RoundTimer`). The transaction acts on that age only for the round that was measured. A starting coordinator that finds an open round from the future waits one duration.

**Still open.** A coordinator that starts with its clock ahead seals the round that is open then, once. Alone and after a reboot it cannot tell that from a long outage, after which it must seal. After a plain restart, or beside other coordinators, a stored monotonic time or their heartbeats could tell; neither was built.

**Cost.** None.

**Review.** A second tester (a model) showed that a clock which was behind at the start, and corrected a second later, delayed the seal by a whole duration. The timer now takes the first plausible reading.

**Tests.** `test_round_lasts_its_duration_whatever_the_wall_clock_says` in `tests/unit/coordinator/test_round_logic.py`, and `test_forward_clock_step_does_not_seal_the_round` in `tests/faults/test_round_scenarios.py`, whose last test shows the open case.
