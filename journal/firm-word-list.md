# The firm's own word list

## Problem

[The public allowlist](name-filter.md) must keep "target", "bank" and "bribery". In matters of 200 queries or more, a
guessed lowercase name that is an ordinary word still beat a decoy 76% of the time, and a guessed fact 88%. Only the firm
knows which words belong to its matters.

## The first design: a list of what stays

This section and the next two describe the first design, in which nodes applied the list. [The last](#only-uploads-and-only-the-matters-rows) has today's.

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

## Only uploads, and only the matter's rows

That design cost 5.6 of 45.8 in regret (x 1,000) on legal text, and a word's absence gave a large matter away 64% of the time. I
blamed the removal from the whole firm for both. Since nodes [record excerpts](feedback-excerpts.md), the list applies only where a
vector leaves the firm, and the client has each row's labels there. So the mask, its delivery, its copy in the ledger and the rule
for two lists are deleted.

- **Routing and the blend use the allowlist alone.** A firm's rare words are where other firms' evidence helps most.
- **A glossary is exempt** from the rules for rare and concentrated words: about 750 model-written words of practice areas and
  tasks, and the allowlist's terms. It was written without reading the generator's lists. It has no allegation, product or industry.
  One of the generator's facts that a test used, "invoice", is in it, and so is disclosed.
- **A concentrated word is thinned.** The test repeats on the next three buckets until it fails. Those buckets and the unlabeled
  texts keep the word at its rate in the remaining ones, by a hash of the text's other words. With fewer than 6 uses there, it goes everywhere.

Regret x 1,000 of `benchmarks.policy.legal_text`, seed 1, 150 firms. One seed cannot rank differences below about 1.

| Design | Default wording | Formulaic |
|---|---|---|
| The first | 40.4 | Not run |
| **Today's** | 37.6 | 12.5 |
| Without the glossary | 38.5 | 13.9 |
| Removal from all of the firm's rows instead of thinning | 37.4 | 11.7 |
| Without the rules for rare and concentrated words | 37.3 | 11.5 |

So my guess was wrong for regret: thinning gains nothing there. The gain comes from unfiltered routing and from the glossary.
Thinning stays because it removes the hint of an absent word. `python -m benchmarks.alternatives.word_list_variants` has these designs.

On the unused seed 301, with 100 firms of 2,000 to 5,000 rows, regret is 51.2 with today's list, 51.8 without any, and 55.3 with the first design's scope.

Three leaks appeared on seed 2 and in tests. The shares are of the uses of a fact that stay, in unlabeled matters of 1,000 queries:

| Change | Log | Feedback |
|---|---|---|
| Thinning, with the name hashes as labels | 27% | 22% |
| Also counting a sentence's first word as a name (rejected) | 61% | 57% |
| Only real labels give a usual rate, because one matter has several name hashes | 8% | 8% |
| And a word is suspect if any one name accompanies most of its uses | 0% | 4% |

A party that is named after a common word showed through its lowercase spellings (66% at 200 queries, ± 4.6). A word is now also thinned in
each matter that mostly capitalizes it, even a word of the glossary. On seed 301 (24 firms of up to 6,000 rows), the hint of absence is gone: 42% and 45% at 200 and 1,000 queries.
But the best of seven decoders still finds such a party 61% and 57% of the time (± 3.4). The probable cause is that the scenario also names parties after the allowlist's terms, such as
"Tenant", which pass capitalized and are now exempt. [The last section](#parties-that-are-named-after-common-words) closes that.

With only feedback (the same seed and sizes), a fact beats a decoy 53% and 54% of the time at 200 and 1,000 queries (± 2.3), where it was 75% and 89%.
Without labels too, it is 53% for both. Parties of 1,000 queries reach 57% and 58% (± 3.4), as do case numbers, which no vector holds, so these runs cannot decide a target of 55%.

**A log of one matter** has the same bytes whether "walrus" is its fact or the firm's everyday word. The safe side is to remove a word that
only one matter uses, 6 times or more, whatever the other texts number. Such a log keeps the glossary, and a second matter restores the rest for later rows.

**Texts that keep few words** filled a floor: 38 German texts that kept three words each, and one English query. The rule that refused a whole log below 40% is now a
rule for each text, which the node also applies to its excerpt: one that loses most words to the allowlist is embedded as empty, so all such texts count once. I considered
counting only linearly independent members, but real German shares hundreds of words with English, and would pass.

**A round costs what is new.** The counts of the leading segments that two passes found unchanged are cached, so each file is counted twice and then never again. Counts
that only ever grow would be simpler, but would miss a relabeled row, and a repeated upload would get other bytes. Rotating out the oldest file, or an erasure, counts everything again.

**A log that rotation leaves small.** Below 300 texts, rare words stay, because nearly every word is then rare. A firm whose log fell below that lost the rule for its new rows.

| Option | Outcome |
|---|---|
| The ledger records that the log was once large | The rule then removes most words of a small log, and their groups are frozen for good |
| Keep the counts of rotated texts | No erasure could subtract them. The cache is also not in the ledger's copy, so a repeated upload would differ |
| The ledger keeps hashes of the 4,096 most frequent words that a large log kept unthinned | Chosen, at most 16 KB. In a small log, any other word needs 6 uses |

An erasure empties that set, because a word can be frequent only in the erased rows. Until the log is large again, every rare word outside the glossary is then removed.

## Parties that are named after common words

Decoders need hundreds of firms to resolve two points. So I tuned on a direct measure: the share of a matter's embedded texts with its party's word, less that share in the other texts (seed 2, 12 firms of 3,000 rows).

| Queries in the matter | 5 | 20 | 50 | 200 | 1,000 |
|---|---|---|---|---|---|
| A party named after an everyday word | 3% | 1% | 1% | 0% | 0% |
| After a term, before | 73% | 66% | 72% | 72% | 70% |
| After a term, now | 9% | 6% | 1% | 1% | 0% |

Removing a row's own label words would have helped only the firms whose labels are names. A table of the capitalized words of each matter would have been a second mechanism. Instead, a term's capitalized spelling
is a word of its own, which loses its exemption if half of its uses stand inside a sentence. The existing rules then remove or thin it. "Draft" opens sentences and stays, and so does a "Landlord" that many matters capitalize.

**The first result was too good.** With 160 firms, the best decoder won 53.7% at 1,000 queries, but the whitened filter won only 43.7%. An attacker inverts such a decoder and wins 56.3%. The report had never counted that; it now does.
The cause was the removal of a party's word from all of the firm's texts unless 1% of them, in half of the buckets, used it. A small firm rarely reaches that.

| Share of the word's uses in other matters that stay, by the party's matter | 5 | 50 | 200 | 1,000 |
|---|---|---|---|---|
| Labels are names, before | 59% | 61% | 48% | 32% |
| Labels are numbers, before | 100% | 99% | 91% | 40% |
| Labels are names, now | 98% | 98% | 96% | 87% |
| Labels are numbers, now | 100% | 99% | 97% | 93% |

The counts now record in which buckets a label has the word. If 10 texts in 4 other buckets use it, and none of those capitalizes it, it is an everyday word of the firm, and only the party's buckets are thinned.
The price is that a party stays if several other matters mention it, only ever in lower case. A word of `party_list` or `[exclude]` has no buckets, so the stricter rule still applies to it.
