# Rounds in the store: exactly once, and published by anyone

## Problem

An acknowledged upload must be counted exactly once across retries and crashes, and a round must publish one table or none, with several stateless coordinators and no leader election. One implementation has to serve SQLite and PostgreSQL.

## Locks

An earlier spike on replicated PostgreSQL sealed a round under 16 writers in 0.10 to 0.44 s with an advisory lock (9 runs), and in 0.24, 0.26 and 3.55 s with a `FOR SHARE` row lock, which new sharers can overtake. So there is one federation-wide lock: uploads share it, and everything rare (seal, publish, every admin change) takes it exclusively. On SQLite both are `BEGIN IMMEDIATE`. A procedure declares its lock next to its code, and the dialects differ only in `begin_transaction`.

The frozen weights and the manifest are one table, `participants`: opening inserts a row per firm, and an upload fills in its digest. The bytes are in a separate table, so retention and firm removal delete them without touching a manifest, and an old retry still gets its receipt. Receipts are not stored: Ed25519 is deterministic, so signing the row again gives the same bytes.

The deadline is not checked on upload; only the round's state is. With a clock check, one coordinator could answer `round_closed` while another with a slower clock accepts the same bytes.

## Publishing

| Option | Outcome |
|---|---|
| The builder signs, then compares and sets the parent version and the pool; on a mismatch it derives again | Not built. It needs a retry loop in five callers |
| Assign the version, apply the current pool and sign inside the exclusive transaction | Chosen. It took 8 ms for a small table. One function publishes everything, so a round that was open during a retirement cannot bring the model back |

The build runs in a child process. A thread would share the GIL with uploads, and an out-of-memory kill would take the coordinator down and repeat on the next one. A cold child cost 1.1 s of imports on a build of 0.14 s, so the child starts while the round is open and exits after it. The 3 s lease only stops three coordinators from building the same table. An owner that loses it builds on, because otherwise two slow coordinators could take it from each other for ever.

## Mistakes found before they shipped

- **Rejections are answers too.** Rolling back on a conflict skips the replicated commit, so a deposed primary could give a final 409 from stale data. A procedure now runs in a savepoint, and its rejection is raised after the commit.
- **Only successes were recorded per request ID.** A `round open` that was rejected on one coordinator could succeed later, when a paused coordinator woke up with its copy. Rejections are recorded now.
- **SQLite has PostgreSQL's "visible but not durable" hazard.** A process killed between the WAL write and the fsync leaves a commit that recovery adopts. The retry finds the row and writes nothing, so nothing is synced before the receipt leaves. Each new connection now syncs the WAL. This was found by reasoning, not reproduced.
- **SQLite's WAL-reset bug.** A review pointed out that, up to SQLite 3.51.2, a checkpoint in one process can lose another process's concurrent commit. A file lock now spans each write including its checkpoint. This was not reproduced either.
- **Server-generated tokens cannot be retried** when only digests are stored: a lost reply loses the token. The operator's client generates it, writes the file, and sends the digest.
- **The frozen pool must not freeze prices.** Clients divide logged costs by the price history and freeze the sums in their ledgers, so a stale history would be permanent. A round freezes only the names.

## Reading uploads before the seal

On one machine, reading 400 uploads took 0.5 s of the time from seal to publication. With three coordinators and the
replicated store on separate machines it took 2.2 to 3.9 s, and the whole time was 5.9 to 8.7 s against a target of 5 s.

| Reading 139 MB from the primary | Seconds, two runs |
|---|---|
| One connection, text results | 2.5, 2.3 |
| One connection, binary results | 2.6, 3.1 |
| Four connections, text | 1.8, 2.1 |
| Four connections, binary | 1.2, 1.5 |

No variant removed the transfer, so we moved it. The build worker already starts when a round opens; it now reads new
uploads once a second and keeps them by digest. The sealed manifest still decides which ones count. The read after the
seal fell to 0.02 to 0.04 s when the seal came 5 s after the last upload, and to between 0.02 and 1.6 s when it followed a burst of
all uploads at once. The price is that every coordinator reads each upload and holds it in memory while the round is open.
On one idle machine it gains little (3.4 to 3.7 s against 3.6 to 3.7 s, with the curvature test added in between), and a burst
of uploads ran at 358 to 405 per second against 412 to 457.

### Keeping up with a burst

A seal right after 400 uploads still left reading to do. Two suspects were switched on and off from round to round, on
three 8-core store machines with a coordinator each and an 80 ms round trip to the firms. The table has the rounds that a
coordinator away from the primary built. The primary's own coordinator had at most 18 uploads left in 16 rounds.

| Prefetch | Uploads left at the seal | Seconds of reading them |
|---|---|---|
| A pause of 1 s after each pass, text results | 209 | 4.5 |
| No pause after a pass that found an upload | 202, 100 | 3.5, 2.0 |
| Binary results | 102, 92, 216 | 1.0, 1.0, 1.7 |
| **Both** | 0, 0, 0 | 0.05 to 0.08 |

Text results gave 47 to 58 uploads per second, which is below their arrival rate of 60 to 94, and binary ones 89 to 130. So
neither change is enough alone. The earlier comparison above had found no gain from binary results on one connection;
why it differs was not examined. These are few rounds, because the lease decides which coordinator builds. What remains
is the build, which took 3.0 to 5.8 s on these machines.

## A year of 5-minute rounds

`python -m benchmarks.rounds.history` runs the store's own procedures on a simulated clock, with the default retention, two firms and random tables of about 30 KB.
The store grew until day 35, and then stayed between 336.3 and 336.7 MB. I stopped the run on day 319, after 91,900 rounds. A round took 19 ms of CPU time on the first day, and about 35 to 60 ms once the history was full, on a busy machine.

## Against release 0.3.4

Three alternating runs of `benchmarks.rounds.rounds --rounds 2` on an otherwise idle machine, with 400 firms of vectors. Uploads ran at 224 to 333 a second, against 269 to 330. **The build is slower:** 6.4 to 6.6 s for the
first table and 7.8 to 8.3 s for the second, against 4.7 to 5.3 and 5.4 to 5.6 s. An upload has 292 KB instead of 355.
