# A clock that was behind pushes versions into the future

**Found by** an independent tester (a model), on real processes.

**How it shows.** A sole coordinator's clock was an hour behind during one publication. After its correction, the next version was 30 minutes in the future. Store and node then rebooted on disks from before the step, and the node's version fell. Coordinators whose clocks differ add half of that difference each time that the slower one publishes before the faster.

**Cause.** A version that is ahead of the clock grows by half of the time since the last one, so that a restored store outruns the versions that it lost. The correction passes for elapsed time.

| Attempt | Result |
|---|---|
| The stored time of the last version never falls | Does not fix it, and a restored store reuses a version in 1 of the 3 cases of `test_unnoticed_restore_publishes_above_lost_versions_after_a_clock_step` |
| That, and no growth until the clock has passed that time | Fixes it, but 2 of those 3 cases fail |
| Within one boot, the elapsed time comes from the monotonic clock | On a store with simulated clocks, it fixes the case unless the correction comes with a reboot. But with versions ahead of the clock, a machine that resumes from a memory snapshot then publishes below a lost version, which it does not otherwise |

The wall clock gives the same readings in two histories: it was behind and has been corrected, or it was ahead, was corrected, and an hour has passed. The second needs the growth. The monotonic clock only moves the ambiguity. An hour on the wall clock and a second on the monotonic one is a correction, or else the resume of a snapshot that is an hour old, and again the second needs the growth. A PostgreSQL server's clock can be the wrong one too, and SQLite has none. A slower growth would shorten the error, but a restored store would then fall behind the versions that an earlier release has issued.

**What limits it.** One node or shared firm store that holds the lost table raises the alarm, and `admin recover` publishes above it. The lead over the clock is half of the time since the last publication before the slow clock's reading, which can be much more than the step: 2.6 days in the test, whose store is 5 days old.

**Status.** It is one way in which the clock can be behind a lost version, and stands with that limit in `docs/guarantees.md`. A second model agrees: either answer lets a version fall in one of the two histories, and only once every copy of it is lost. The safe side is `test_version_from_after_a_slow_clock_raises_the_alarm_on_a_store_that_has_lost_it`.
