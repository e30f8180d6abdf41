# An idle distant gateway delays the budgeted requests of all others

**Found by** an independent tester. It is open.

**How it shows.** An idle gateway had 16 workers and a round trip of 0.12 s to the store. At a gateway beside the store, 10 requests a second
from keys with budgets had a median of 3.5 s and a maximum of 9.0 s, against 0.1 s and 0.4 s. No request failed. These are single runs on a busy machine.

**Cause.** Each worker renews once a second, and holds the firm's exclusive lock of the leases for several round trips.

**Attempt.** A worker whose last renewal had no due lease read the signals without the lock, and took it only if one was due.
The median was 3.3 s and the maximum 9.1 s, so this was not shipped. By the code, the near gateway's waiting requests are signals, which make the
idle workers' leases due, and a wait of over 5 s for the lock makes all of a worker's leases due. That was not measured.

**What a fix needs.** A renewal that holds the lock for one round trip, [which is not built](bug-lease-lock-times-out.md).

**Test.** `test_idle_writer_takes_no_lock_while_another_one_spends` is expected to fail.
