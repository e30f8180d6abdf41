# A restored store lost conversations, calibration rows, a join and a killed worker's usage

**Found by** a review. The same search found that the grades of a node that joined later, and a calibration's records of
its recipients, were lost too.

**How it showed.** After a restore, a key got 404 for its own stored response, a joined node's spend was missing without
a gap, and so was up to a second of a killed worker's.

**Cause.** Each of these paths wrote to the store without [the sent log](resending-after-a-restore.md), or before it.

| Lost | Fix | Rejected |
|---|---|---|
| Turns under a provider's ID | They are in the line of their batch. The follower adds those that the store lacks or has in an older form | |
| Turns under a prompt's hash | A worker keeps its last 20,000 in memory, and sends them again when it sees the restore | The sent log: such a hash confirms a guessed prompt, so it stays off the disk |
| A join, and the usage of release 0.3 | Before the source is deleted, its records, turns and pages of totals go to the sent log. The import's cursor in the store makes a repeat harmless | Keeping `firm.sqlite` for 30 days: every erasure would have to reach a second database |
| A joined node's grades | The store records which feedback files it has. `feedback-imported.v1.json` is gone | The sent log, which would restart their retention |
| Calibration rows | They are in the sent log. An erasure records the texts of the unattributed ones, and a node blanks and never sends a row with such a text | Blanking every unlabeled row at each erasure |
| A killed worker's last second | A commit's line is written before its requests end. They wait at most 0.5 s, and only once in a stall | Writing before the commit: the follower would race with each live batch |
| The same after a power loss | The call log is compacted only after the sent log is flushed, and a dead writer's whole log is copied. An exact record replaces an estimate that returned first | |

**A mistake on the way.** An erasure overwrites a line in place, and encoded the decoded batch again. That can be longer:
an integer cost returns as `2.0`, and an omitted field as `[]`. It then damaged the next line. It now edits the untyped JSON.

**What stays.** A killed worker is a gap after a restore, because nothing proves that its stream has no missing end. An
erasure by query ID leaves the labels on the copy of an imported total.

**Cost.** 43 µs of CPU for each commit to a shared store, in place of 1, and one more flush a second. With 1, 16 and 128
callers, `benchmarks.gateway.cpu_per_request` gave 4,765, 1,449 and 696 µs for a request, against 5,285, 1,188 and 780 before.
The machine had twice as many busy processes as cores, and all three ranges overlap.

**Tests.** `tests/unit/integrations/test_restored_usage.py`, and the tests of restores and calibration rows in
`tests/unit/router/test_stored_feedback.py`.
