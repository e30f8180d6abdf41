# The firm's own word list

## Problem

[The public allowlist](name-filter.md) must keep "target", "bank" and "bribery". In matters of 200 queries or more, a
guessed lowercase name that is an ordinary word still beat a decoy 76% of the time, and a guessed fact 88%. Only the firm
knows which words belong to its matters.

## A list of what stays

The obvious design lists the words to remove. But a node embeds a new matter's queries before any log has them, and a
feedback row keeps only the vector. So the list names the words that stay, and a word that the log has not shown in 6
texts is removed. I expected that to cost routing quality. RouterBench with random matters of about 12 rows, change in
score against unfiltered text (12 and 24 tuning seeds):

| Also removed | The paper's 10 firms | 10 firms of 500 rows |
|---|---|---|
| Nothing | -0.0010 ± 0.0003 | +0.0007 ± 0.0010 |
| Mostly capitalized words | -0.0004 ± 0.0005 | -0.0007 ± 0.0009 |
| And concentrated words, and those in 1 to 5 texts | -0.0001 ± 0.0004 | +0.0005 ± 0.0011 |
| **And unseen words** | -0.0004 ± 0.0004 | -0.0003 ± 0.0010 |
| The same, routed by a node without the list | -0.0007 ± 0.0004 | -0.0015 ± 0.0011 |

Rare words are noise to the router. The list is a mask of 8 KB over the allowlist, in the blend's header, so the blend's
digest in the audit log names it, and it holds no name. `client upload` writes a blend without rows before the first table:
otherwise the feedback between the first two rounds would have had no list.

A log below 300 texts, or in which rare words are half of all uses, keeps its rare words. Without that, a calibration run
of 60 templated queries became one vector.

## Finding a matter's words

Counts per word and matter would be as large as the log. Labels are hashed into 64 buckets instead, which takes constant
memory, and a collision errs toward removal. A word is concentrated if three buckets hold most of its uses at three times
the rate of the rest. The rate keeps "the" when one matter is most of the log. Clients are counted apart from matters,
because a client's name is spread over its matters.

Each further rule answered a measured leak, in matters of 200 queries or more:

| Leak | Guess beats a decoy | Rule |
|---|---|---|
| Half of a matter's rows have no label, and count as other matters | 63% to 71% | Also compare among labeled texts alone |
| No row has a label | 92%, and 59% decoded blindly | The greatest hash of the names in a text stands for its matter: 55%, and 8.6% against a control of 4.3% |

The second rule also removes the words of a prompt template that has a name in it. On unlabeled RouterBench, the score
went from -0.0002 ± 0.0006 to -0.0006 ± 0.0002 (8 seeds).

Counting capitals needs no label and covers lowercase typing. Its first version counted a sentence's first word too, and
removed "audit", "copy" and "due". Removing every word of a label would take "lease" and "employment" from a firm whose
matters are named after their subjects, hence the exception for terms and for widely used words.

The pass over the texts costs 16 µs of CPU per row, half of what a first summary costs, and it reads the whole log in every
round. The counts can be added, so they could be stored per file.

## A list that changes

A released group is never embedded again under a new list, and the ledger knows a text by its digest. Feedback and audit
records have no digest, though, and are linked to a logged row by their vectors. Share of a round's new texts whose vector
is below cosine 0.995 to the node's, when the log grows by a tenth:

| Log | Embedded with the new list | **With the words that both lists keep** |
|---|---|---|
| RouterBench, 2,000 rows | 47% | 6.5% |
| RouterBench, 20,000 rows | 16% | 2.0% |
| Legal, 2,000 rows | 38% | 11.5% |
| Legal, 100,000 rows | 2.5% | 1.1% |

So a removal applies at once, and an addition a round later. The earlier list was first read from the blend's file, but a
ledger that repeats lost uploads then got other bytes, and the list vanished when the text log was rotated out and only
feedback remained. The ledger now records it, and keeps it in force while the log has too few texts. A change of `party_list` embeds the waiting rows again, and the
cached texts that have one of its words; other changes cost a hosted embedder no call. Calibration
rows carry their text's digest: without it, 10 of 20 became second queries after a change of `party_list`.

## Open

- The remaining share above. An erasure misses such a node record if it has no label, and a request that is in both the log
  and the feedback counts twice. The cure is a digest of the text in the node's records.
- A firm that never had a text log has nothing to count, so only its labels and `party_list` apply. Nodes could count words.
- A common word that one large matter dominates is removed from all texts, and is then rarer than in other firms. For
  matters of 1,000 queries, the lower-scoring of two guesses was the secret 60% to 64% of the time. Removing the word only
  from that matter's rows would need the label wherever a text is embedded.
