# A resumed coordinator sealed a new round early

**Found by** an independent tester (a model), on real processes.

**How it showed.** One coordinator was paused for 31 s. Another, an hour behind, opened a round of 30 s. The first resumed and sealed it at once.

**Cause and fix.** The wall clock dated the opening anywhere between two reads, and only a starting coordinator asked [the other witnesses](bug-wrong-clock-seals-rounds.md). After any gap of over 2 s, the PostgreSQL server's clock and the opener's monotonic clock, if it is the same machine's, now limit the age.

**Failed attempt.** Treating such a coordinator like a starting one kept it from giving the age to a rebooted peer, and the test of that reboot failed once.

**Test.** `test_coordinator_that_resumes_with_its_clock_ahead_does_not_shorten_a_new_round`.
