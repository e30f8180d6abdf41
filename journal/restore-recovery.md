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
- Not republishing would keep running nodes on their newer table, but a node with an empty disk would get an older version. Recovery republishes, and accepts that the content is older until the next round.
- During the alarm, polls and firms' status requests fail. A 204 would tell a starting node that the old table is current, and an old ledger number could match an old ledger.
- After recovery each firm may advance once from a number above the stored one. A lower number is still refused. If the firm's ledger and the store are both restored, neither can tell.
- Pool changes are allowed during the alarm but publish nothing. Otherwise `recover` would briefly bring back a model that was retired after the backup.
