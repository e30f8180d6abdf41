# Feedback that outlives the audit log

## Problem

A feedback row needs the query's embedding, which the node took from the decision's audit record. At 54,000 decisions/s
the default log holds 58 s, and above 38/s it holds less than a day. People grade days later, so their grades got 404.
They were also lost whenever the deciding machine was.

## Where the query waits for its grade

The first three options were rejected by arithmetic, and not built.

| Option | Result |
| --- | --- |
| Keep 30 days of records | 25 TiB at 30,000 decisions/s, and still tied to one machine. |
| The caller sends the embedding or text again | Every program must change and must store the query. The node cannot trust the other columns. |
| A separate token in the reply, which our clients remember by ID | The memory is lost when the application restarts, and programs that store only `decision_id` gain nothing. |
| **The ID carries the record** | Existing programs get the guarantee unchanged, and the node stores nothing. The ID grows from 23 to about 540 characters. |

Applications write IDs to logs and headers, so the record is encrypted. It must also be authenticated: a checksum inside a
stream cipher would let a caller decrypt someone's ID bit by bit, by observing which altered IDs the node accepts.

We first planned to store only the model's index, and to keep every table for 30 days. But a replacement machine has no
old tables, and fetching one would put the coordinator on the path of feedback. The names of the model and the embedding
space add about 60 characters and remove that dependency. Only a fallback's estimates still need the table.

The key comes from the bearer token, the one secret that all nodes behind a client already share. A random key would need
distributing, and nodes of one firm can have different credentials. An in-process `Router` has no bearer token. It first used
its credential's token, but the operator issues that, and could decrypt an ID quoted in a support request. It now has a
random key, so Routers on several machines must be given one `feedback_secret` to accept each other's IDs.

## The cost of encrypting

`python -m benchmarks.alternatives.token_encryption` compares the options. These are minimum times on a busy Zen 5 core.

| Method | µs per ID |
| --- | --- |
| One library call: AES-GCM-SIV, ChaCha20-Poly1305, AES-OCB3, AES-GCM | 2.3, 1.3, 0.71, 0.58 |
| AES-GCM with its nonce, slicing and base64 | 1.05 |
| **AES-OCB3, with the blocks of 64 records in one library call** | 0.25 |
| The same for a single record | 2.4 |

A request costs 10 to 14 µs, so a call per record would by itself have taken up to a tenth. OCB needs only XOR around
independent AES blocks, which a kernel can prepare. The library's own OCB decrypts every ID, so a mistake in ours cannot go
unnoticed, and a property test covers all lengths.

## What it costs elsewhere

| Path, on Zen 3 | Before | After |
| --- | --- | --- |
| Vectors over HTTP, with blend and exploration, against commit 4cf0bb3 in 12 alternating pairs | 1 | 0.92 (0.74 to 1.20) |
| `Router.route`, which encrypts one record per call and has gained other features too; not alternated | 15 µs | 31 µs |
| A raw batch over HTTP, per row; not alternated | 1.5 µs | 2.8 µs |

An ID can bring back an erased query, so an erasure leaves the hashes of its identifiers on each node, and feedback is
checked against them.

Since any node accepts any ID, a repeat must reach the node that has the original. A map from audit streams to nodes would
be unknown to a new client process. A hash of the ID over the sorted URLs needs no state.
