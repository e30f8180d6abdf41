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

The filter alone took 1% of a node's CPU time per legal query, and 5% on RouterBench. With both records written in Python, row by row, that became 11.4 of 52 µs (22%)
and 24 of 77 µs (32%). The node filtered only once. Its largest cost on RouterBench was a second question search, with its own arrays, for each of the 17% of texts above
an excerpt's size. `Router` and the gateway did filter twice.

µs of CPU per text beyond the unfiltered embedding (6.1 and 13.0 µs in batches of 32), as the median and range of 7 runs:

| Variant | Legal | RouterBench | Legal, one text per call | RouterBench, one text per call |
|---|---|---|---|---|
| The filter without records | 0.9 (0.7 to 1.1) | 3.0 (2.3 to 3.2) | 2.8 | 7.0 |
| Records in Python | 7.5 (6.8 to 8.5) | 17.9 (16.0 to 18.6) | 23.6 | 51.0 |
| Only the excerpt kernel, on the embedder's search | 5.0 (4.3 to 5.6) | 8.8 (7.9 to 9.5) | 20.7 | 36.8 |
| Only the kernel that writes contexts | 6.6 (5.6 to 7.7) | 16.3 (15.1 to 18.1) | 24.0 | 51.7 |
| **Both kernels** | 4.3 (3.6 to 5.0) | 7.7 (6.8 to 8.4) | 20.7 | 36.3 |
| The excerpt kernel, no contexts, filtering twice | 6.3 (5.3 to 7.0) | 12.4 (11.2 to 13.7) | 25.0 | 42.5 |
| **The same, filtering once**, as `Router` and the gateway now do | 3.3 (2.8 to 3.7) | 6.6 (5.7 to 7.4) | 14.6 | 26.4 |

The variants alternated after every batch, on a machine with two to three runnable processes per core. Alternating whole passes gave ranges wider than the gains.

Three runs of `benchmarks.privacy.rate`, with one load generator, give medians of 10.4%, 10.3% and 10.8% on legal queries, and 11.1%, 14.8% and 11.6% on RouterBench. Single
repetitions ranged from 4% to 21%. So the target of 10% is still missed. What remains is mostly two passes over every byte: the filter, and the digest (1.2 and 1.7 µs), which
cannot share the filter's pass because it also reads what sampling drops. The filter's word splitter without its store of start offsets would save at most 0.1 to 0.3 µs, so it is unchanged.

The embedder's search was not reusable as it was, because the excerpt's search had differed in two ways:

- Its fingerprint counts sequences of 8 words, and the embedder's 16. The question kernel now counts both from one split.
- It stripped and sampled the filtered text again. A long text for which that could matter, such as one that ends with a removed name, is searched again, in one call per batch.
  None of 8,192 texts of either kind was.

Packed contexts, token counts and vectors were compared with the Python version's on 71,457 cases, and none differed. They covered RouterBench, legal queries, generated texts
in four scripts, some above 100 KB, an allowlist with unspaced words, no allowlist, and a node that is still compiling.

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

Files now expire on a joined node. [A later entry](privacy-limits.md) shows the ID's leak to be inherent without a firm store, and [another](feedback-keys.md) closes the digest's. These options were considered for the others, and none was built:

| Leak | Option | Obstacle |
|---|---|---|
| Digest | Key it with the federation's public key | That would pass the test, but every member has that key |
| Digest | Key it with the key of the decision IDs | A client that reads copied feedback lacks that key, and could no longer link a row to its logged text |
| Digest | A secret for each firm, which reaches its client and its nodes with their credentials | It would protect copies of feedback, though not a whole data directory. The name hashes need the key too, and it must survive a new token. This is the next step |
| ID | The excerpt only in the audit log | Clients send a grade to the node that a hash of the ID names, so with n nodes only one grade in n would enter an upload |
| ID | A key for each client, which an erasure deletes | Nodes that share only a token derive their key, so it cannot be deleted. It needs the firm store, and a write before each new client's first decision |

## Capitalized words that an excerpt had dropped

A party that is named after an everyday word shows through its lowercase uses. In a text log, the client thins those in each matter that mostly capitalizes the word. An excerpt has no capitalized form, so in feedback the client
never learned that. With the vector decoders and 200 firms, such a party in a matter of 1,000 queries beat a decoy 59.5% of the time.

| Option | Outcome |
|---|---|
| Test the word's bit among the 60 name bits | Not built. With three names per text, every bit is set in 5% of a matter's texts, which is more than most words' rate |
| Append the capitalized words themselves | Not built. IDs would hold names, and a short question about a long document would lose most of its words and count as empty |
| **Append 24-bit hashes of up to 8 removed words whose lower case is allowed** | Chosen. They are [encrypted](feedback-keys.md) with the name hashes, and the client counts them as it counts a logged text's capitals |

The filter looks up only the removed words that start with an ASCII capital. It records every removed word that starts with another script, and the client ignores the hashes that its allowlist lacks.

Exact word counts, in the scenario `feedback-shared-words` with seed 2 and 32 firms. A win rate has an error of about 3 points, but the three rows share their texts.

| | Uses of a decoy | Of a party, 200 queries | 1,000 queries | Best of three scores' win rate at 50 | 200 | 1,000 |
|---|---|---|---|---|---|---|
| Feedback, before | 101.2 | 101.6 | 121.9 | 55.2% | 53.5% | 56.9% |
| **Feedback, now** | 101.2 | 97.2 | 100.8 | 52.0% | 50.2% | 52.1% |
| A text log | 123.3 | 123.3 | 118.6 | 52.6% | 48.8% | 52.7% |

Embedding and recording a legal query took 4.10 µs before and 4.13 µs after, as the best of three alternating runs. Of more than 8 such words in one text, some are lost, and which depends on the text.
