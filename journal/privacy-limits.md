# Which remaining leaks are inherent

A limit is inherent if a process sees the same bytes in two histories that need different answers. We claimed that for three leaks, and a [second opinion](#second-opinion) accepts parts of two. Three others are not inherent, and stay known issues.

## A stored decision ID decrypts after an erasure

Any node with the firm's token accepts a grade, at any age, also on an empty disk and without a store. Release 0.3.4 promised that, so that a grade outlives the deciding machine.

| One history | The other |
|---|---|
| The deciding machine is lost. Its replacement gets the ID, and must write the row, with its vector and labels | The decision was erased before the machine was lost. The ID must give nothing |

The replacement has the token, the credentials and the ID in both. Whoever has those three can do what it does.

| Design | Why not |
|---|---|
| The ID only names a record in the audit log or the store | A grade would need the deciding machine or a store, and would end with the retention. A lost disk would take its last second's grades. It saves little: encrypting costs 0.25 µs per ID in a batch |
| A puncturable key tree over the labels, from which an erasure deletes a path | It needs no write per client, which had been the obstacle. But its root cannot come from the token, so it serves only nodes with a shared store or a random key. An erasure by query ID needs a key for each decision, and so one cipher setup per decision. PostgreSQL's WAL and every backup keep the old root |

So for a firm with a store, or one `Router`, a partial remedy exists and was not built. The safe side is that nodes refuse the ID, and that a firm can destroy all old keys.

## Untyped digests of release 0.3

Client `102` and matter `103` had one digest, in one table. An erasure must find a row by every label that it has had.

| One history | The other |
|---|---|
| The rows always had client 102 and matter X. Erasing matter 103 must keep them | They had matter 103 at their first upload, and were relabeled X before the upgrade. It must withhold them |

The ledgers hold the same pairs of digest and query, as the test asserts, and the logs are equal. The planned fix, replacing the untyped digest when a pass reads the typed label, would release erased rows in the second history.
That the ledger shows no matter for a row is no proof either: 0.3.4 clears that bit when a row is absent around an erasure.

## A crafted table

An [earlier argument](frozen-noise.md) failed, because its crafted table was false about a cost that the client has logged. But the operator need not lie. It can send the known query to the model, and predict its true cost.

| One history | The other |
|---|---|
| Other firms' uploads gave a narrow region with that cost. The offset must reflect the member, or the table keeps its selection bias | The operator wrote the same region, to read from the offset whether the sum holds the query |

The table, the log and the ledger are equal, and only the operator has the uploads that would show how the table arose. Noise does not separate the histories; it gives both a worse answer. For a test that wins 55%,
its standard deviation would be about 5.6 times one member's effect of 0.3, on a logarithmic scale. Without offsets, regret was 20.7 in place of 10.8. The safe side is the limit on each member's offset.

## Not inherent, and not fixed

**A feedback row confirms a guessed name.** The client must tell whether a row and a logged text are one query. So whoever has the client's inputs can run it on a guess, and only a secret among those inputs prevents that.

| Option | Why not |
|---|---|
| Encrypt the digest and the name hashes with a key in the data directory | It protects only a copy of `feedback/` without that key, and then the client cannot read that copy. A backup of the feedback would no longer be enough. The same rows show their labels in plain text |
| A digest that ignores names | Templated queries of different parties would be one query, and an erasure would take all of them. The name hashes would still confirm a guess |
| Key the name hashes with each node's own key | A matter's unlabeled rows would no longer be linked across nodes, and its facts would reach the operator |
| Encrypt both to a public key of the client | This is the fix: it also covers the audit log and the ID. That key must reach every node before its first decision, and nothing but the federation's key does |

**A text that was erased before the filter returns without a label.** The client cannot tell it from the same words about another party, and the upload is the same for both. But a node could, if it got the ledger's old signatures and embedded
each unlabeled text a second time with its names. Withholding every unlabeled grade with a name or a number would cost such a firm most of that feedback, and the firm knows no more than the client.

**Copies at cosine 0.99.** They are at 0.98 to each other, and `test_distinct_queries_of_compact_topics_fill_cells` requires that distinct queries at 0.975 fill cells without a `query_id`. A hold could ask the firm, but
it would have to hold every compact topic of such a log. Widening the limit for copies instead [takes votes for good](bug-noisy-copies-fill-a-cell.md).

## Second opinion

A model that did not write these arguments judged them. What it accepts stands in `docs/guarantees.md`, and the rest has its expected failure again.

| Case | Inherent | Reason |
|---|---|---|
| A stored ID, on nodes that share a secret and have no store | Yes | The replacement node has the same secret and ID in both histories, and nothing else |
| A stored ID, with a firm store or one `Router` with a random key | No | The store or the data directory that holds the key also holds the erasure, so the histories differ. The key tree above is costly, not impossible. Backups limit every erasure, and do not excuse the live key. This was the setup of the removed test |
| Untyped digests of rows that have had both kinds of label, or whose kinds are unknown | Yes | The ledgers and the logs are equal, and withholding is the safe side |
| Untyped digests of rows that never had the erased kind | No | Since ledger format 3, `label_kinds` records the kinds. Release 0.3.4 clears a bit only in the pass after an erasure of that kind, which `passes_since_erasure` records. Without one, a clear bit is proof. The removed test's rows had no matter and no erasure, and its replacement gave them a matter |
| A crafted table | No | The bytes are equal, but the histories do not need different answers. A noisy or withheld offset is right in both and only costs regret, as the limit on a member's offset already does in the honest one. The client leaks in both, which is not the safe side. Declining noise is a defensible trade-off, and so a known issue |
