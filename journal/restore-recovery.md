# Detecting a restored store, and recovering

## Problem

A restored store does not know the latest tables, receipts and ledger numbers. It could hand a node with an empty disk an older version than that node has served, publish a round without uploads that it acknowledged, or accept a firm's outdated ledger.

## Detection

| Evidence | Catches | Misses |
|---|---|---|
| A node's signed table in a poll | Any restore that lost a table, at the next poll | Restores that lost only uploads |
| A firm's signed receipt in its next upload | Lost uploads | In practice, everything: see below |
| The same receipt in the ledger request | Lost uploads | Firms that do not come back |
| A running coordinator's own last table | A database replaced under it | Restarts |
| The alarm written into every backup | Every restore from `coordinator backup`, before the first request | Disk snapshots |

The design began with the first two rows. The second never fires alone: a firm whose upload was lost also has a ledger number ahead of the store, so its compare-and-set fails before it uploads. The ledger request therefore carries the receipt too. A ledger number alone is unsigned and raises no alarm, since one firm could otherwise stop the federation.

Marking backups was the cheapest and strongest step. A backup is a row-by-row copy through the store's own procedures, not SQLite's backup API or `pg_dump`, so one implementation covers both databases and converts between them. Only the small mutable tables are copied under the exclusive lock.

## Recovery

- Clearing the alarm is not enough, because members present the same lost proofs again. Recovery records an identifier (the highest of the clock, the store and every proof seen) and ignores unknown proofs up to it. It refuses the unfinished round, so every later receipt has a higher round ID, and a second restore is still detected.
- Not republishing would keep running nodes on their newer table, but a node with an empty disk would get an older version. Recovery republishes the latest estimates that it has or that a node returns.
- During the alarm, polls and firms' status requests fail. A 204 would tell a starting node that the old table is current, and an old ledger number could match an old ledger.
- After recovery each firm may advance once from a number above the stored one. A lower number is still refused. If the firm's ledger and the store are both restored, neither can tell.
- Pool changes are allowed during the alarm but publish nothing. Otherwise `recover` would briefly bring back a model that was retired after the backup.

## Catching up

Detection alone left five reproduced faults: a retired model and a revoked token came back after `recover`; the version fell when store and node were both restored; a block was lost when a node rebooted on an old disk; and a version ahead of the clock could get two contents.

| Option | Verdict |
|---|---|
| The operator repeats every lost change | The earlier design. It fails silently when one is forgotten |
| Adopt the pool from the highest table | A table names no firm, so it proves no revocation. And a restored store that has published once has the highest version with the oldest pool |
| One signed document of all settings and revocations | Two diverged documents cannot be merged. At about 100 bytes per revocation, 1,000 of them sent to 8,000 nodes are 800 MB per change |
| A log of signed changes, merged as a set, in which the latest entry of each key counts | Chosen. The merge is independent of order, so evidence may arrive before or after `recover`. A poll carries one digest, and the reply only the new entries |

The store derives the entries by comparing its state before and after each update, so a new procedure cannot forget to log. The admin command keeps a copy too, because a federation may have no running node.

### Enrolments

At first, entries only revoked tokens, and the operator repeated lost enrolments. A firm whose token had been replaced was even locked out, because the revocation came back and the new token did not.

| Option | Verdict |
|---|---|
| Enrolments in the log that all members hold | Not built. It would name every firm and its weight to all others, and 4,000 entries of 300 bytes to 8,000 nodes are 10 GB |
| Each member presents its own signed enrolment | Not built. The store does not know its token, so the endpoint needs no authentication. A leaked signing key could then enrol any number of firms, and a revoked member could withhold its revocation |
| Entries that only the admin reads and returns | Chosen. It grants no new authority, and `recover` already presents that copy |

A revocation also overwrites the member's entry with `null`. Otherwise a lost new token, returned late, would undo a revocation made after the restore, which names only the old token. The admin's copy holds the latest entry for each token of a member, so repeated imports of weights do not grow it.

### The start-up rule

A node already distrusted its disk until a floor in memory-backed storage or a coordinator confirmed it. The coordinator now has the same floor. Without it, the store cannot know whether a later version exists, so it issues a new one from the clock before it answers a starting node.

- Republishing at every start was simpler, but every restart would add a table and make every node prepare it.
- Republishing only for a starting node, without the floor, still changed the version after a plain restart of both, and raised no alarm for a store restored without a reboot. An existing fault test showed the first.
- With PostgreSQL the floor can raise the alarm but cannot confirm, because a coordinator on another machine may have published since.

### Versions ahead of the clock

Such versions used to be congruent to the clock modulo 10,007, so a restored store reused a lost one with a chance of 1 in 10,007, and fell below it about half the time. A random step only lowers the first number. A constant offset from the clock makes the version a rising function of time on every branch of history, but never returns to the clock. Half the elapsed time keeps that property, and the clock catches up after twice the step. After the clock is set back, time counts from the latest stored publication that has passed.

### Blocks

The later of two whole files used to count, so a change on a stopped node needed a pointer file to find the other copy. With one timestamp per model, any copy is a valid start and the pointer is gone. The third copy is at the coordinator. Its key is derived from the node's name and path: a random ID in the data directory would be lost with an empty disk, and shared by cloned ones.
