# Five checks were wider than any limit

**Found by** a review of the tests (by a model). Each exemption had been added to make a run pass, or to match a guess about the product.

| The check allowed | Cause | It now requires |
|---|---|---|
| A tool exchange moved by any reboot, power loss or empty disk | Conversations were only in memory. The simulated reboot did not even erase them, and the provider never issued the call's ID | The provider issues unique IDs and counters, and a reboot erases the memory. A move needs an empty disk, or a reboot together with a counter, an old disk or a full disk |
| An adopted table without a parent or a round | Both were in the lost store | The harness reads each store before it discards it. Its tables must form a chain and come from published rounds with exact counts, and an adopted table must be one of them |
| A recovery that changed the toggled, retired or repriced models in any way | Only the direction of a request was recorded | Each changed price factor, context size and membership is a value that the operator asked for since the backup |
| 150 s for the store to answer, raised from 60 s | Stacked faults themselves last longer than 60 s | 60 s from the end of each fault. The longer wait applies only while faults are in force |
| Any count up to the expected one, if a firm was flagged | A wrong belief that the table omits a flagged firm's samples | The exact count |

An empty disk stays an excuse, because it held the only copy. On separate machines the lost store is not read, so a table that was seen before the
restore is accepted there as before.

**Cost.** None in the product.

**Tests.** Each row but the fourth has violating histories in `tests/faults/test_checker.py`.
