# Finding an erasure's records in the firm store

## Problem

An erasure searched the store six times: for links, for the erased vectors, for unattributed records, for the report, for new links, and to redact. Each search loaded every
audit segment, grade and usage record, hashed every decision ID and decoded every query. The firm campaign saw 15 to 131 s for one matter, and 300 million decisions would take hours.

The root cause was that an entry held its decisions only as digests. No store can look up a digest of a position, so each had to hash all of its IDs. The process that made the digest had the ID.

## Options

| Option | Outcome |
|---|---|
| A table row for each audit record | Not built. It would turn one insert a second into 30,000, with three random indexes |
| Hash all IDs in a kernel, without loading records | Not built. It needs our own XXH3, stays linear, and helps neither grades nor usage |
| Infer that a linked decision has the erased label or none | Not built. It holds today, but a wrong inference leaves a query in the store unnoticed |
| **The entry records the short IDs, and each store indexes labels** | Chosen |

The IDs only locate records; the digests still decide. If an entry has a digest without its ID, as one of release 0.3 does, the store reads everything. So a missing ID costs time, and never an erasure.
The IDs are part of the entry's identity, because nodes and the store compare logs by their entries and their count.

| Store | Index |
|---|---|
| Audit | A row for each distinct label of a chunk, and for each combination of missing labels. A redaction deletes the keys that the chunk no longer has |
| Grades | Three columns of digests. A grade with several clients or matters is read by every erasure |
| Usage | The starts of both labels. The distinct pairs come from a skip scan, because the totals lack the records of an unfinished import |
| A node's files | None. Labels and sequence numbers are compared first, so only selected records are hashed and decoded |

The search for a request's other attempts read its whole stream twice, in Python. It now reads the records with that request's label.

## Measurements

`python -m benchmarks.privacy.erasure`, at a load average of 30 to 60 on 32 cores. The two versions ran in overlapping periods, and were not alternated. The node stays up, and redacts its own files.

| Decisions | Erased | Before | After |
|---|---|---|---|
| 100,000 | A matter of 1,000, three times | 13.7, 13.6, 11.1 s | 6.2, 6.5, 7.2 s |
| 100,000 | One decision | 11.6 s | 5.2 s |
| 1,000,000 | A matter of 1,000, three times | 55.1, 58.4, 67.3 s | 11.0, 10.0, 10.5 s |
| 1,000,000 | One decision | 92.5 s | 7.6 s |

About 5 s are the command's start and its two waits for the nodes.

## Two costs that the first benchmark hid

It had no unlabeled record, and only full chunks. A quiet node stores one record per chunk, so small chunks are now joined before they are decoded.
With `--decisions 400000 --chunk-rows 25 --unlabeled 0.3`, a matter takes 10.7 to 13.8 s in place of 22.2 to 24.5, and one decision 9.2 s in place of 29.8.

Each unlabeled record was also compared with every erased query. Two signatures within 8 bits agree in one of 9 parts, so the erased queries are now sorted by each part of 3 bytes.
On generated legal text, with equal matches, a record takes 2.6 µs in place of 3.2 beside 1,000 erased queries, and 4.6 µs in place of 170 beside 100,000. The ledger's index of text digests had been built again for every 4,096 records.

## What stays linear

- A record without a label of the erased kind may be unattributed. Only the ledger's signatures can tell, and they depend on its origin, so no index in the store can.
- A chunk is read and rewritten whole. It holds a second of one process's decisions, up to 4,096. The benchmark fills the store as fast as it can, which is the worst case.
- A node scans its own audit log, which `--audit-size-mib` bounds, and a lone node its feedback files.

## The duration in release 0.4.0

In a firm store, an erasure reads the erased records, those without a label of the erased kind, and the audit records that were uploaded in the same second as either. Each node also
scans its own files. `python -m benchmarks.privacy.erasure` took these times on a busy 32-core AMD EPYC:

| Decisions in the store | A matter of 1,000 decisions | One decision |
|---|---|---|
| 100,000 | 6 to 7 s | 5 s |
| 1,000,000 | 10 to 11 s | 8 s |
