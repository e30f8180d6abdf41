# A table states its origin

## Problem

After a restore, a node returns its latest table. The store must know which round built it, when that round was sealed,
and whether an operator chose it, to pick the estimates to republish, to restate a backdated price, and to keep a removed
firm's evidence out. The publisher knew all three and wrote none down. The store inferred them: it decoded the table's
ancestors, recomputed the manifests of up to 400 rounds, parsed `cause` strings, and logged each recovery's source as a
setting. Two histories still had the same bytes: a table from a round before a firm's removal, and one from a round after
it, each followed by a pool change. The second could not be republished.

## Design

The signed header has `TableOrigin(round_id, sealed_ms, built_version, estimates_version)`. A derived table copies it. A
republish sets `estimates_version`. Adoption is an insert, and each question is one query on the table `table_origins`.

| Option | Verdict |
|---|---|
| More inference | No rule separates equal bytes |
| An entry in the change log for each table | The log would grow with every round, and a node could hold one without the other |
| An enumeration of the cause in the origin, as first specified | Not needed: a table is a round's own if `built_version` is its version, and chosen if `estimates_version` is |
| Columns in `routing_tables` | A backup copies those rows from an unmigrated source, outside the transaction that migrates it. The small separate table is copied inside |
| **Four numbers in the header, and a copy in a table of their own (chosen)** | |

## Gains

- The table from after a removal can be republished.
- A price that is dated after a lost round now applies in full. It was refused as ambiguous, because only an upper bound on
  the seal was known. I had not expected this; its test failed by being too pessimistic.
- Eight functions and the recovery's log entry are gone.

## Earlier tables

Their signatures forbid a new header, so the migration infers their origins once, from the `cause` column. An adopted one
that does not repeat its stored parent's manifest counts as built before every removal, which can only refuse a republish.

## The container

Version 6 stores all arrays in one container. Versions 3 to 5 nested theirs as base64 in the JSON header, and stored `costs`
twice, so that release 0.2.1 could read the rest. `format_version` in the header remains, and selects the decision rules: a
retirement republishes old estimates in the new container, and must not change how they are used.
