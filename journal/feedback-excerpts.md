# What a node records of a text

## Problem

A node kept only a query's vector, made under the firm's word list of that moment. Three bugs followed.

- The list changes, so for 1% to 12% of texts the node's vector differed from the log's. An erasure then missed an unlabeled
  record, and a request in both the log and the feedback counted twice.
- A firm with a gateway and no text log had nothing to count. A guess at a large matter's fact beat a decoy 89% of the time.
- The nodes needed the list, so it also filtered routing, which [cost regret](firm-word-list.md).

The node had the text in each case. It now records two facts about it, routes on the allowlist alone, and has no list.

## The digest

Eight bytes in the audit record, the decision ID and the feedback row. It is the value by which the ledger already knew a
logged text, so no linking code was added, and an erasure zeroes it.

It is not keyed on the node. A key would have to reach every node before its first decision, and would lie on the same disk as
the records, which also hold the vector and unkeyed digests of labels. The ledger keys it, and a decision ID encrypts it.

The earlier definition used two Unicode passes and a pattern. Now the ASCII codec skips to each non-ASCII run, and a kernel
collapses the separators. With `bytes.split` in place of the kernel, a text of 132 KB took 6.7 times its embedding, and with it
1.8 times. We did not hash only a long text's ends, because two questions between the same preamble and document would be one query.

## The excerpt

| Option | Why not |
|---|---|
| Nodes count words in the firm store | Counts give a list, but the first feedback's vectors already hold the facts. An erasure could not subtract a matter |
| Decode each feedback vector | A guess, and only for a static model |
| Word indices in the audit record | 128 bytes more for every decision, and the ID must work without that record |
| The raw question in the ID, filtered when a grade arrives | Cheapest, but IDs are stored outside any erasure's reach |
| **The allowed words in the ID** | |

The excerpt is the filtered text, or above 1,024 bytes its question. It is encrypted in the decision ID, which grows by 4
characters for 3 bytes, and is written only if a grade arrives, into the row that an erasure blanks. The client reads it like a
logged text, so the word list, the floors and a change of the embedder treat both alike. For a short text the two vectors are equal.

It has two additions. One symbol, chosen by the greatest count of the remainder's fingerprint, keeps "Summarize this" about
different documents from being one query. A last word holds hashes of the names, of 6 to 8 bits each, which stand in for a missing label.

## Cost

The filter and both records take 11.4 of a node's 52 µs per legal query (22%), and 24 of 77 µs on RouterBench (32%), on a machine with two runnable processes per core. The
filter alone took 1% and 5%, so the target of 10% is missed. The excerpt already shares the embedder's filter pass. The rest is Python for each row (formatting, slicing, writing
the context), and a second search for the question above 1,024 bytes. One kernel from the filtered bytes and the embedder's ranges to the contexts is the next step.

## What went wrong

- The first excerpt had one name hash, as the log did. The process test then decoded a word at a score of 21 (threshold 7): its
  300 unlabeled chats named one party among changing others, so the greatest hash was seldom that party's. The earlier design had
  passed only because nodes removed every unseen word. Now each name has a bit.
- A property test found "ord" in an excerpt of "landlord": the question rule can cut a long sentence inside a word.

## Limits

- A grade on a short ID has a digest and no excerpt. It enters the blend, and no upload.
- A client without an embedder cannot filter an excerpt, and refuses the feedback.
- **A text that was erased and deleted under release 0.3.4** is in the ledger only as the signature of its unfiltered vector. I
  expected the digest to link its repeat through a node, but that ledger has no digests. The excerpt links it if it has no name or
  number. Otherwise the client cannot tell the erased text from the same words about another party, which must be released. The
  node could, by embedding every text a second time with its names, for good. We chose not to, so this stays a known issue and
  is not inherent.

## Privacy review

A model that did not write this design looked for leaks. Its tests are in `tests/unit/router/test_text_record_leaks.py`.

| Question | Result |
|---|---|
| Do the name hashes or the digest reach the coordinator? | No. Feedback that differed only in names and numbers gave equal centroids, and a summary has no field for a digest |
| Does an erasure remove the excerpt and the digest from a node? | Yes, from every file of its data directory |
| Is a feedback row free of names? | **No.** The excerpt gives the other words, so the unkeyed digest confirms a guess, at the cost of one fast hash each. |
| Does an erasure reach a stored decision ID? | **No.** The node's key stays, so the ID gives the labels and the excerpt, and by the row above the names. That was the reason against putting the raw question there |
| Does the retention cover every copy? | **No.** The files of a node that has joined a shared store never expire, and their rows' retention starts again in the store |
| `.fedrouter-uploads/` | It has sizes and unkeyed hashes of file names, and no erasure changes it. It stays in the firm |

The three leaks are known issues. Leaving the excerpt and the digest out of the ID, for the audit log alone, would close the second, at the price of grades that outlive their audit record.

Two of the three stay open. Files now expire on a joined node. These options were considered for the others, and none was built:

| Leak | Option | Obstacle |
|---|---|---|
| Digest | Key it with the federation's public key | That would pass the test, but every member has that key |
| Digest | Key it with the key of the decision IDs | A client that reads copied feedback lacks that key, and could no longer link a row to its logged text |
| Digest | A secret for each firm, which reaches its client and its nodes with their credentials | It would protect copies of feedback, though not a whole data directory. The name hashes need the key too, and it must survive a new token. This is the next step |
| ID | The excerpt only in the audit log | Clients send a grade to the node that a hash of the ID names, so with n nodes only one grade in n would enter an upload |
| ID | A key for each client, which an erasure deletes | Nodes that share only a token derive their key, so it cannot be deleted. It needs the firm store, and a write before each new client's first decision |
