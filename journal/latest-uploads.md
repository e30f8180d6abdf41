# Absent firms are represented by their latest uploads

## The problem

Release 0.3.4 spliced the previous table's regions into the new one where firms were absent. The two tables had different
features and splits of costs, and about 25 rules chose between them cell by cell. A table cannot give back an erased row, so
clients also named their withdrawn centroids, and the coordinator traced those through three rounds and through restores.
Ten bug files came from it, and three known issues remained: absent firms lost up to 1.3% with unchanged logs, and an old
client's rotation passed for an erasure, or the reverse.

The alternative had been [measured and had won](bug-carried-estimates-replaced.md), 21.5, 20.4 and 22.0 against 23.1, 23.4 and 23.5. We had
set it aside because "an upload is counted exactly once". That promise is about coverage, and about one table.

## Measurements

The first comparison had 36 firms, 7 of them absent for one round, four worlds and three events: 96 cases that are not independent.
Cells are the geometric mean rise in regret over a round with nobody absent.

| | Carry-over | Latest upload | Latest upload is better in |
|---|---|---|---|
| Absent firms | +17.1% (worst +62%) | +7.2% (worst +43%) | 91 of 96 |
| All firms | +13.7% (worst +60%) | +4.0% (worst +37%) | 87 of 96 |

`benchmarks.year.absence` has longer absences. Logs grow by a tenth per round, and there is no blend. In release 0.3.4, its variant
`omitted` is the carry-over. Each row is against its own release's table of all uploads; the same method differs by up to 6 points
between the two runs. Cells are the absent firms' rise in regret, with that of all firms in brackets, in percent.

| 400 firms, 80 absent, a model gets worse (seed 701) | 1 round | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| The largest: carry-over | 2 (3) | 25 (20) | 33 (26) | 84 (60) | 75 (56) |
| The largest: latest upload | 2 (1) | 6 (4) | 12 (8) | 20 (13) | 20 (13) |
| The largest: nothing | 9 (8) | 72 (51) | 78 (52) | 83 (57) | 75 (49) |
| Random: carry-over | 3 (3) | 5 (4) | 4 (3) | 5 (5) | 11 (7) |
| Random: latest upload | 1 (1) | 7 (7) | 2 (2) | 4 (1) | 5 (2) |
| Random: nothing | 3 (2) | 11 (5) | 10 (6) | 13 (6) | 13 (6) |

| 24 firms, the 5 largest absent, no event (seed 701) | 1 round | 2 | 3 | 4 | 6 |
|---|---|---|---|---|---|
| Carry-over | 10 (9) | 18 (14) | 26 (20) | 87 (22) | 92 (35) |
| Latest upload | 11 (5) | 11 (12) | 10 (0) | 2 (-15) | 18 (-1) |
| Nothing | 97 (61) | 102 (45) | 105 (48) | 96 (23) | 96 (36) |

What remains is the absent firms' new rows, which no method has. With unchanged logs, the build's input and the table equal those of a full round.

**A wrong guess.** We expected the old test, at most 0.8% over the *previous* table, to pass at once. One seed had +1.9%. A second build from the
same summaries starts from the first one's regions and moves them, with or without an absence. The test now requires the table of a full round, array by array.

## Decisions

- **Retention.** Three rounds are 15 minutes at the fastest cadence. Keeping all uploads for days would take 400 x 348 KB x 1,152 rounds, so only each firm's
  latest stays for 4 days, a long weekend. `--retained-rounds 0` still means that nothing is kept.
- **No fallback to an earlier upload**, if the latest is not reusable. It may hold rows that the firm erased in between. A restore may have lost
  a later upload, so none from before a recovery is reused.
- **The upload's own bytes decide** on its embedding space and floors, through the check that accepts a new upload. Recording the settings with each round
  would have left migrated rounds without them, just when outdated clients are absent.
- **The manifest gets its reused uploads with the table**, in the publishing transaction, which checks again that each is reusable. A revocation
  during the build thus causes another build. A damaged earlier upload is omitted, and a round whose build failed is never reused, so one bad upload cannot block later rounds.
- **A topic needs three firms now.** Carry-over kept a region for three rounds after one of its three firms had dropped the topic. It now goes, as in a full round.

## A reused upload has its own round's prices

Clients divide costs by the price history that their round froze. An independent test (by a model) entered a tripled price late, with `--since`, and let two of
five firms miss the next round. Their reused uploads still held the tripled costs, so the factor applied twice: 0.0329 instead of 0.012. A rollback of a mistyped
price did the same. The coordinator cannot restate sums, because it does not know their rows' times. So a command that changes past prices ends the reuse of
every round sealed since then, and absent firms are unrepresented until they upload. A price that starts now ends none.

## A change in logs without routed rows

A review of the deleted tests (by a model) found one scenario that carry-over handled and reuse does not. A model's cost doubles and its quality falls, the firms'
logs have no routed rows, and all firms of one topic are absent. Carry-over shifted that topic with the others. The reused uploads still state the old level, so
its cost rose by a factor of 1.02 instead of 2, and its quality stayed at 0.29 instead of 0.14. 

A summary states its round, so the builder knows which are reused. Giving them an earlier period was rejected unbuilt: the detector would record a change at a
version that no row has, and clients would keep that boundary. `incremental/reused_uploads.py` compares both sets with the previous table instead, and
moves the reused sums by the difference if it exceeds five standard errors. The next round finds the same difference from the other side, so nothing is stored.
Cost now doubles, and quality falls to 0.139, and stays at 0.149 in the next round.

The first version shifted unchanged models by 0.45 to 0.68 logits in three of four worlds. The table shrinks a thin topic toward the others, so its sources
differ from it without any change. The table's own variance in those topics is now part of the error, and none of eight worlds is shifted.

## Regret by rounds missed

With unchanged logs, an absence changes nothing. In this run, 80 of 400 firms stay absent while all logs grow and the most used
model gets worse. Cells are the rise in the absent firms' regret over a table of all firms' new uploads
(`python -m benchmarks.year.absence --size hundredth --events worse`, one world, no blend).

| Rounds missed | 1 | 2 | 3 | 6 | 6, upload expired |
|---|---|---|---|---|---|
| A random fifth | 1% | 7% | 2% | 5% | 13% |
| The largest fifth | 2% | 6% | 12% | 20% | 75% |

## When an upload is not reused

An upload is not reused if its firm is revoked or removed, if it has another embedding space or violates the present
floors, if its round was cancelled, rejected, discarded by a rollback or failed to build, if a price of its time has been corrected or rolled back since,
or after a restore of the store.
