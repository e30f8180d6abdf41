# A wrong clock sealed rounds early

**Found by** a review of the docs (by a model), for a forward step. An independent tester (a model) then showed that one coordinator two hours off, in either direction, made the federation refuse every round. With a schedule, two coordinators opened and refused 371 rounds in 45 s.

**Cause.** Each coordinator compared its wall clock with a time that another clock had written, and took a start in the future for elapsed. The worst clock decided.

**Fix.** A coordinator knows that a new round opened between two of its reads, and counts the deadline and the schedule from there on its monotonic clock (`RoundTimer`). The transaction acts on that age only for the round that was measured. A starting coordinator that finds an open round from the future waits one duration.

**A coordinator that starts with its clock ahead** still sealed the open round. The store now holds the round's age with a boot ID and a monotonic time (`RoundClock`), which a restarted coordinator uses. On another machine or after a reboot, it clears that record. Any coordinator that knows the age then writes it again, within the 2.5 s in which a starting one seals nothing.

**On PostgreSQL,** the server's clock is a second witness. The opening is also recorded on that clock, and a coordinator that has no monotonic age takes the lower of the two wall clocks' ages. A server's clock that is set back during the round can thus delay the seal, by at most one duration. The cost is one query at each opening and one at a start. `test_sole_coordinator_that_reboots_with_its_clock_ahead_of_postgresql_does_not_seal_the_round` fails without it.

**What no fix can reach.** A sole coordinator on SQLite reboots, and its clock shows two days later. Either it was down for two days, and must seal the overdue round, or for a minute, and must not. Its disk and its clocks are the same in both. Waiting one more duration after each reboot would miss real deadlines, and repeated reboots would keep a round open for ever. The members' clocks are no evidence, because one firm could then move a deadline. The early seal loses no upload: the round publishes or is refused by the usual rule.

**Cost.** Two small writes when a coordinator starts during a round on another machine than the record's.

**Review.** A second tester (a model) showed that a clock which was behind at the start, and corrected a second later, delayed the seal by a whole duration. The timer now takes the first plausible reading.

**Tests.** `test_round_lasts_its_duration_whatever_the_wall_clock_says` in `tests/unit/coordinator/test_round_logic.py`, and `test_forward_clock_step_does_not_seal_the_round` in `tests/faults/test_round_scenarios.py`, with the restart in its last test. `test_coordinator_that_reboots_with_its_clock_ahead_does_not_seal_the_round`, in `test_restores.py`, is a strict `xfail` for a sole coordinator on SQLite. `test_rebooted_coordinator_seals_an_overdue_round_at_once` is the other of the two histories.

**A weakened test.** A review of the history (by a model) found that the last of these had been changed to a backdated round and a limit of 60 s, which would pass a coordinator that waits 25 s after every reboot. The commit gave the machine's speed as the reason, and recorded no failure. The limit starts only once the coordinator answers. With 12 busy processes on its 2 cores, the start took 20 to 26 s, and the seal followed within 0.4 s on SQLite and 3.0 s on PostgreSQL. The original test, with its real wait and limit of 9 s, is back.
