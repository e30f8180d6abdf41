# Typed identifiers and one erasure log

## Problem

63 of the journal's 368 bug files had one cause (model-labelled): labels were untyped hashes, parsed in several places and erased store by store.

- The three kinds differed only in the seed of XXH3, which for inputs of 3, 7 or 8 bytes is mixed in like the data. Each of the 900 three-digit client IDs collided with a three-digit matter ID, so erasing client `102` withheld matter `103`.
- Erased hashes lived in six sets. The client's steps ran in a fixed order with no record of progress, so a kill between the ledger and the cache left vectors until someone repeated the command.

## Decisions

| Question | Choice | Why not the alternative |
|---|---|---|
| Where the kind goes | A prefix in the hashed bytes, with the byte 0xFF, which no UTF-8 text has. Query IDs have an empty prefix | A prefix on query IDs too would have changed the key of every ledger row, decision and usage record, and the declared row identity with it, for no gain |
| Stored hashes | They cannot be recomputed. A new entry lists, under its own kind, the typed digest and the untyped ones of each spelling. A migrated entry has the kind `untyped` and matches every column | A separate field for aliases was the first sketch. Typing them by column made it needless: no new record holds an untyped digest, so an alias can only match old data |
| A new row under an old erasure | The reader computes a label's untyped digest only if such an erasure exists, and adds it only if it is erased | Storing both for every row doubles the label table for good |
| Retyping old rows when the log is read again | Not done | A row whose label was replaced before the upgrade would lose its old label. So a new erasure can still withhold a row from before the upgrade whose label collides, which is the safe side |
| The log's file | JSON, replaced atomically. Entries only accumulate | An appended file needs a rule to tell a torn last line from damage. Erasures are rare, and readers need one `stat` to see a change |
| An entry's ID | A digest of its content | Two logs then merge by appending, in any order and any number of times |
| Whether the ledger is complete | The ledger's header lists the entries that it has applied | A mark in the log would survive a restore of the ledger alone, and hide that it lacks the entry. The header is also the log's second copy |
| Digests of erased texts | Entries of their own, which nodes do not receive | A node's disk would confirm a guess of the text |

Taking the state directory's lock finishes every incomplete entry, so every command that writes does. `tests/unit/erasure/test_store_contract.py` runs one contract over the six stores.

## What the text digest closed

A row that got an erased label after its release was found by its cached vector, or else by a statistical match of its score, cost and timestamp. The ledger now has each text's digest, so that linker is deleted, and the row is found with no cache at all.

The cache of an earlier embedder was needed to link rows, and an erasure could not reach it if the two embedders chose different text from a request. Linking no longer needs it, so the upload that changes the space deletes that space's vectors from every recorded cache.

## What nobody recorded

A row is uploaded as client A's. Its label is then changed to B and the row is deleted, both between two passes. Later B is erased.

| History | The bytes that the client has read | Right answer |
|---|---|---|
| The row was relabeled to B, then deleted | One row of A, then no such row | Retire its sums |
| The row was only deleted | The same | Keep its sums: deleting a few rows changes nothing, or else every erasure would retire the sums of all rows that were ever rotated out |

The client takes the safe side for deletions between the uploads before and after an erasure. For earlier ones, the firm can state the fact with `--query-id`.

A second model agrees that this is inherent. No process ever reads the new label, and by the erasure the row that held it is gone. Retiring every absent row's sums would lose data for good in the second history.

## An erasure before the first upload with a new embedder

A change of the embedder deletes the earlier one's cached vectors at the first upload, and that was taken to close the known issue of vectors that an erasure
misses. A review (by a model) restored the test's original history, in which the erasure precedes that upload, and the old vector stayed until then.
`test_erasure_deletes_earlier_vectors_of_another_text_or_directory` now passes for both orders.
