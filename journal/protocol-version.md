# One protocol version

## Problem

Up to 0.3.4, coordinators, clients and nodes of different releases had to run side by side, in any order of upgrade.
Every format therefore had to stay readable by old code. Three bug files name the right fix and decline it for that
reason. 54 lines in 38 files named a release, and the coordinator had a second copy of its state, a second table of nodes,
a `finish-upgrade` step with five guards, and backdated log entries. Two open bugs came from that step alone.

## Options

| Option | Consequence |
|---|---|
| Keep mixed releases | No writer can record a new fact that a reader needs |
| Negotiate a version for each member | Two encodings and two digests of each table, and every old code path stays |
| A version in the path, `/v2/` | An old member gets 404, which its transport takes for a coordinator of release 0.2, and nobody learns who it is |
| **A header, checked after the token (chosen)** | The refusal names the remedy, and the coordinator knows whom it refused |

Only the last was built.

## Decisions

- A request without the header has version 1. Release 0.3.4 turns 426 into an ordinary error, so its nodes keep serving.
- An upload without the header is judged by its summary's format version, which states the same fact. The first design refused it, which broke programs that make a summary with the library and send it themselves.
- An admin token needs no header, except to poll, so that the documented `curl` commands keep working.
- The coordinator reads the three fields of an outdated poll that every release sends. They list the node, and its table
  still raises the restore alarm. Otherwise a store that is restored during the upgrade could reuse a version.
- The migration marks every member as outdated until it states the new version. The first design recorded only refusals,
  and so would have shown a client that runs once a week as current for up to a week.
- Outdated nodes do not count in a starting coordinator's wait, because they cannot return their change log.
- Revision 0003 drops a column that coordinators of 0.3 read in every transaction. One that was left running therefore
  fails instead of writing the old state.

## Cost

An outdated node gets no retirement and no price, and after a reboot it answers 503 until it is upgraded. An outdated
client earns no coverage.

## Measurement

`python -m benchmarks.upgrade CHECKOUT` runs the documented steps under traffic, with two coordinators, three nodes and four
firms of the real earlier release.

| Earlier release | Store | Decisions | Violations |
|---|---|---|---|
| 0.2.1 | SQLite; PostgreSQL | 7,252; 9,356 | 0 |
| 0.3.0 | SQLite; PostgreSQL | 10,194; 8,954 | 0 |
| 0.3.4 | SQLite; PostgreSQL | 6,853; 9,293 | 0 |
