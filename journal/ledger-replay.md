# Bringing a backup of the ledger up to date

## Problem

A ledger that was one upload old was refused, even with an unchanged log. The only way on was a reset, after which one firm's credit fell from 4,500 to 99, and rounds were refused.

The refusal is right in general: the lost uploads held sums that the backup does not know, and it would cut their rows into other groups.

## The proof

A pass is deterministic. If the backup and the log give the exact bytes of each lost upload again, then every value that has left the firm is a sum of this ledger's groups and cells. That is the whole invariant, so it does not matter whether the original cut them in the same way.

| Option | Outcome |
|---|---|
| Compare only the latest receipt | Wrong with two or more lost uploads. Equal final totals do not show that the earlier uploads are sums of the same cells |
| Keep a copy of the ledger at the coordinator | Per-query records may not leave the firm, not even encrypted |
| Compare every lost upload with its receipt | Chosen. `GET /v1/receipts` lists them with each round's pool and table |

The number of receipts must equal the number of missing sequence numbers, and this is checked before the log is read. Any other number may be an erasure, and a hosted embedder must not get that client's text. Each proven upload is committed by itself, so a failure or a kill leaves a ledger that is less old, and still refused.

The log as it was in a lost round is taken to be the directory's files that were last modified before that round ended, or else the whole log. A wrong choice only fails the comparison.

## Limits

A file that has grown since a lost upload, which includes a node's current feedback file, a changed setting, or a price change after that round, gives other bytes. Nothing records where such a file ended, and a search over its prefixes costs one pass each. A copy of the ledger inside the firm is the cure for those cases.

## The fault harness still demanded a refusal

The fault `client:old_disk` waited for the client to refuse its restored ledger. In one campaign the log had not changed since the copy, so the client repeated its
two lost uploads and went on, and the harness timed out. Earlier runs had happened to change the log. The fault now also accepts a client that has every lost
acknowledged upload again, byte for byte. An empty disk, and an old one after an erasure, must still be refused.
