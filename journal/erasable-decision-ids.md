# Decision IDs that an erasure reaches

## Problem

A [decision ID](self-contained-decision-ids.md) is an encrypted copy of its query, and applications store it. One key encrypted all IDs, so after an erasure a node's files or the store still gave the erased client's
labels, vector, digest and excerpt. The only remedy destroyed the key, and every other client's open grades with it.

An erasure selects by client, by matter or by decision. An ID must stay valid at any age, also after its audit record and its machine are gone.

## Options

| Option | Outcome |
|---|---|
| The ID is a handle for the audit record | A grade would end with that record: after 30 days, or 58 s at the highest rate |
| Rotate the key at each erasure | The IDs are with the applications, so none can be wrapped again. All open grades would be lost |
| A random key for each label | A new label needs a durable write to the store before its first decision, and an erasure by decision has no key |
| A key for each decision, from a tree | An erasure by label would miss the decisions whose audit record has expired. A cipher setup per ID also costs more than the whole request |
| A cipher for each pair of labels | A batch with mixed labels needs one library call per row, which [cost a tenth of a request](self-contained-decision-ids.md#the-cost-of-encrypting) |
| **One cipher, whitened by seeds for the decision and for each label, from a puncturable tree** | Chosen |

## The design

A key has a tree of 16-byte seeds with 16 children per level. A label's path is its digest, and a decision's is its stream and sequence number. An erasure stores the siblings along each path in place of the ancestors.
The result depends only on the set of erasures, so every copy of the key applies the erasure log by itself, like any other erasable store. A node that returns on an old disk catches up in the same way.

OCB already XORs an offset into each block before and after AES. The XOR of an ID's seeds joins that offset, which costs nothing per block. To someone who has the AES key and lacks one seed, each block is then
an Even-Mansour encryption under a 128-bit secret. The library still verifies and decrypts every ID, between two XORs. The composition is ours, and no cryptographer has reviewed it.

Two details were wrong in my first sketch:

- **The tag.** It is AES of the XOR of the blocks, so the key's holder could invert it and test a guess of the whole record. It is now whitened too, and the number of whitened blocks is odd, so that the secret does not cancel in that XOR.
- **The hint.** A node must know the labels to find their seeds, so their digests precede the record. In counter mode, a caller could have turned one digest into an erased one, and read a guess from the error `erased`. Each block of the hint now passes through AES.

With a shared store, a node takes the store's key in its first poll. So the loss of its disk invalidates no ID. Until its disk holds that key, it derives one from its token as before, which no erasure reaches.

I had assumed that no table is served before that poll, and changed the key only with a table. A review (by a model) showed that a node without that key which starts during an outage of the store serves its last table, and issued
such IDs until the next round, also after the store had returned. The thread that watches the blocks and the blend now also notices the key.

## Cost

µs of CPU in `encode_tokens` and `decrypt_token` at dimension 256: the best of three alternating runs, on a machine with two runnable processes per core. The worst were up to 1.8 times as high.

| | Before | Seeds from SHAKE128 | **Seeds from AES** |
|---|---|---|---|
| One ID per call | 1.55 | 1.45 | 1.55 |
| Per ID in a batch of 64, with one pair of labels | 0.15 | 0.28 | 0.22 |
| The same with 5,000 pairs in random order | 0.14 | 0.44 | 0.39 |
| The first ID of a new matter | | 41 | 48 |
| Decrypting one ID | 2.9 | 9.9 | 9.5 |

A request over HTTP costs 10 to 14 µs, so that is 0.5% to 2.5%. A caller that gives every request a new label pays the fourth row each time. SHAKE128 took one call for 16 seeds, and AES under a fixed key takes one for 2,048.

An erasure of 1,000 decisions, one in a hundred of four streams, adds 0.4 MB to the key and takes 7 ms. One of 100,000 adds 39 MB and takes 0.7 s. Most of those decisions are also covered by their label, but an entry does
not record which, and a grade can label a decision whose request did not. The hint lengthens an ID by 21 characters on average.

## What remains

- Nodes that share only a token must derive their key. That limit is [inherent](privacy-limits.md#a-stored-decision-id-decrypts-after-an-erasure).
- IDs of release 0.3 have no seeds. They are still accepted, which was checked with IDs and directories that 0.3.4 wrote.
- The key's holder can read an erased ID's label digests, and sometimes its time and table version.
- A running process keeps the earlier tree in memory, and backups and PostgreSQL's dead rows keep it as they keep erased records.

Tests: `tests/unit/router/test_key_erasure.py`, and on real processes `test_erasure_reaches_stored_ids_in_every_copy_of_the_key_and_other_grades_outlive_their_node`.
