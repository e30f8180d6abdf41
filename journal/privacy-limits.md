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

So for a firm with a store, or one `Router`, a remedy exists. It was [built later](erasable-decision-ids.md), with no cipher setup per decision. The safe side is that nodes refuse the ID, and that a firm can destroy all old keys.

## Untyped digests of release 0.3

Client `102` and matter `103` had one digest, in one table. An erasure must find a row by every label that it has had.

| One history | The other |
|---|---|
| The rows always had client 102 and matter X. Erasing matter 103 must keep them | They had matter 103 at their first upload, and were relabeled X before the upgrade. It must withhold them |

The ledgers hold the same pairs of digest and query, as the test asserts, and the logs are equal. The planned fix, replacing the untyped digest when a pass reads the typed label, would release erased rows in the second history.
That the ledger shows no matter for a row is no proof either: 0.3.4 clears that bit when a row is absent around an erasure.

**Rows that seem never to have had the erased kind.** The second opinion below takes a clear bit in `label_kinds` for proof, if the ledger has had no erasure. It is none. Release 0.2 recorded no kinds, so 0.3 marked them as unknown,
and cleared that mark when it read the row again. I ran both histories with the installed releases, on 100 rows:

| One history | The other |
|---|---|
| 0.3.4 read the rows twice with client 102. Erasing matter 103 should keep them | 0.2.1 read them with matter 103 alone, and 0.3.4 with client 102 alone. It must withhold them |

Both ledgers have the same labels, the same `label_kinds` and the same upload digests. They differ in their times and in the order of their cells, and no field records the format in which a ledger began. The proposed fix would
release erased rows in the second history, so it is not made. `test_erasure_of_a_matter_withholds_rows_whose_label_had_an_unknown_kind_in_release_0_2` has the safe side. A [third opinion](#third-opinion) agrees.

## A crafted table

An [earlier argument](frozen-noise.md) failed, because its crafted table was false about a cost that the client has logged. But the operator need not lie. It can send the known query to the model, and predict its true cost.

| One history | The other |
|---|---|
| Other firms' uploads gave a narrow region with that cost. The offset must reflect the member, or the table keeps its selection bias | The operator wrote the same region, to read from the offset whether the sum holds the query |

The table, the log and the ledger are equal, and only the operator has the uploads that would show how the table arose. Noise does not separate the histories; it gives both a worse answer. For a test that wins 55%,
its standard deviation would be about 5.6 times one member's effect of 0.3, on a logarithmic scale. Without offsets, regret was 20.7 in place of 10.8. The safe side is the limit on each member's offset.

## Not inherent, and not fixed

**A feedback row confirms a guessed name.** This was [fixed later](feedback-keys.md), by a variant of the first option below. The client must tell whether a row and a logged text are one query. So whoever has the client's inputs can run it on a guess, and only a secret among those inputs prevents that.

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

## Third opinion

Before release 0.4.0, a model that did not write the arguments judged the later claims, also those of other entries.

| Case | Inherent | Reason |
|---|---|---|
| Untyped digests of rows that seem never to have had the erased kind | Yes | The second opinion overlooked release 0.2. Its `Release` record has the same fields as that of 0.3.4, no header field keeps the first format, and a pass of 0.3 clears the mark. Withholding is the safe side. Only a ledger with a single pass before the upgrade could show more. This verdict rests on the source of both releases and on the test; I did not repeat the run with the installed ones |
| [A sorted export without keys](row-identity.md#sorted-logs-without-keys-are-always-held) | Yes | The logs are equal, the hold is reversible, and one statement ends it |
| [A few rounded copies with new keys](row-identity.md#what-nobody-recorded), in a log without `row_identity` | No | The bytes are equal, but the client releases in both histories, which is not the safe side. A hold until the firm declares its key is right in both, as the sorted export shows. Sparing every appended log that hold is a defensible trade-off, like declining noise for a crafted table, and so a known issue |
| [A rotated log without routed rows](bug-sliding-logs.md) | Yes | A rotation and a deletion give one log, and only the first allows a repeated sum. Omitting it is safe and reversible |
| [Sources that pay more for an unlisted model](token-sums.md#declared-discounts-and-why-the-mixture-stays), or all have a discount elsewhere | Yes | The uploads equal those of an undeclared discount. The higher price cannot pass `max_cost` wrongly |
| A discount that all sources have on one model alone | No | The uploads equal those of shorter answers, but the table takes the lower price, which is not the safe side |
| [A late price](late-prices.md) for dollar costs | Yes | The coordinator has the same tables and commands in both histories. It refuses, and then takes the upper bound. The error of later rounds is the clients', who know their rows' times, so it stays a known issue |
| [A hard subject within one narrow topic](bug-min-quality-ignores-subjects.md) | No | The uploads are equal, and the only bound that is safe in every such history is 0. But the table passes the hard subject, which is not the safe side. Where the subjects' vectors differ, as in the measured texts, the clients' rows also tell the histories apart |
| A text that was erased before the name filter | No | The entry above names a party that can tell the histories apart |
| [A lone gateway that starts with a wrong clock](usage-clock.md) | No | The two clocks are not all that it has. After a step back, its store holds records that are later than its clock, and that agree with the coordinator's. That is fixed. A step forward equals a downtime beside a slow coordinator, but serving it is not the safe side |

The fitted input price of an unlisted model needs five sources. With four, the removed known issue was unchanged, so it has its row again.
