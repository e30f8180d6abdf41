# The ledger in the firm store

## Problem

The ledger lived on one disk. Its loss needed a reset, after which one firm's credit fell from 4,500 to 99. A backup [catches up](ledger-replay.md) only if no erasure and no change of a setting came after it.

## Design

The ledger was already a manifest that names immutable blocks of 2 MiB. A commit now sends the blocks that the store lacks, compares and sets the manifest there, and only then replaces the local one. Taking the directory's lock first fetches a later ledger. So the store is the commit point, and the directory is a cache.

| Question | Choice | Why not the alternative |
|---|---|---|
| Copy before or after the local commit | Before | With a copy afterwards, the loser of a race has a local upload that the store lacks, and nothing shows whether it was ever sent |
| One transaction, or one for each few blocks | Eight blocks at a time, then the manifest | The first copy of 20 million rows is about 4 GB. Each batch checks the manifest too, or a slow client could add a block again that an erasure has deleted |
| A lease against two clients | None | The comparison of the manifest is needed anyway. The loser wastes one pass |
| The bytes of uploads | Not copied; receipts are | Another machine makes a new upload from the same cells. Copies would add up to gigabytes a year |
| An erasure on a machine without a state directory | Through a temporary one | The ledger holds the embeddings of waiting queries, which would stay in the store until the client's next run |
| SQLite | No copy | It is on the same machine |

A ledger of 300,000 rows has 29 blocks and a manifest of 9 MB, 70 MB in all. Each of three rounds that added 3,000 rows changed no block, and had a manifest of 11 to 12 MB, which holds the last partial block of each array. Smaller blocks would shrink that; not tried.

## Runs without the store

A command can be run without `store_url`, so the two ledgers can differ in both directions. Their lists of releases decide. One with an upload that the other lacks wins, and if each has one, the client refuses and changes neither. Erasures do not decide, because the erasure logs apply them again to the winner.

That was not enough at first. An erasure got a random digest, which the coordinator records. A second client that applied the same entry from the store's log got another digest, and would have been refused as a fork. The digest is now derived from the previous one and the entry, under the ledger's key.

A client reads the store and then the coordinator. Another's upload between the two made its ledger look old, which ends `client run` for good. Such a refusal is now a retry if the store's manifest has changed meanwhile.
