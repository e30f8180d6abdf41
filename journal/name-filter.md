# Keeping names out of vectors

## Problem

The floors guarantee that a centroid is the mean of 20 queries, not that it hides their words. A static embedding is a
weighted sum of token vectors, and a sparse decoder with the public model recovers the terms of the sum. In release 0.3.4,
a matter of 25 queries among 2,000 decoded to "gallagher meridian bribery ... prosecution tulsa". A party was named in 5 of
20 logs for a matter of one query, and in all 20 from ten queries on.

## Options

Prototypes, with the change in regret for 100 simulated firms and in RouterBench's score, where routing's whole gain is 0.031:

| Cure | Hides | Regret | RouterBench |
|---|---|---|---|
| **An allowlist, and no capitalized word** | Names, not subjects | Lower with an ideal filter | -0.001 |
| Frozen noise of 0.65 per coordinate of a group's sum | Most matters of up to 10 queries | +12% | +0.001 |
| A floor of 200 queries | Matters of 200, not of 1,000 | +62% | -0.002 |
| Projection to 64 dimensions | Blind decoding, not guesses | +14% | -0.001 |
| The nearest public codeword | Names, not subjects | +86% | 0.000 |
| Differential privacy per matter | Names and subjects | +444% | -0.013 |

Only the filter is independent of a matter's size. A named-entity model was not tried: it takes milliseconds where a
decision takes 26 µs, and what it misses is kept, whereas what an allowlist does not know is removed.

## Design

**One pass from text to text, before anything else.** The first plan was a flag in the tokenizer's hash table. But the
question rule and the fingerprint of a pasted document read the text before the tokenizer does, and transformers and
endpoints need text. With a separate pass the invariant is simple, and tested bit for bit for the static and the
transformer embedder: texts that differ only in removed words have equal vectors. Endpoints use a regular expression,
which is also the kernel's reference.

**Case is part of the entry.** The prototype removed capitalized words inside a sentence, and so passed 21 of 201 names
that are ordinary words, when lowercase or first in a sentence. Now a capitalized word stays only if the list has it
capitalized, wherever it stands. The kernel then needs no case folding and no sentence rule, and German nouns work. The
price is a sentence's first noun. A text without any lower case is lowered first.

**The list.** The prototype used BERT's vocabulary, which lacks "estoppel" and "indemnity" and has thousands of names. The
default is SCOWL up to level 50, which separates names. That alone kept "smith", "john", "baker" and "meridian", which are
also words. RoBERTa's vocabulary is cased and ordered by frequency, so comparing the ranks of "Smith" and "smith" removes
about 1,250 such words. Some losses are harmless ("brown", "north"); legal terms are put back by a model-written list. The
words of the legal text generator were not consulted. The list removes 4.5% of RouterBench's words and empties none of its
34,684 texts.

**Numbers** become `0`, because their presence predicts the task. At first each group of digits did, so `$0,0,0` still
showed an amount's magnitude. A swap test found that, and commas and periods now join digits.

**The fingerprint** counts sequences of 16 words instead of 8. Without names and numbers, 40 generated contracts had a
median cosine of 0.973 instead of 0.967, and only 20 of them were released as distinct. With 16 words, all 40 are.

**The space's name** was first the old name and `+words-DIGEST`. That was easy to read, but broke a fault test and scripts
that parse `model@12hex`. The digest is now folded into the 12 digits.

## Measurements

RouterBench, change in score against unfiltered text (12 and 24 tuning seeds):

| | The paper's 10 firms | 10 firms of 500 rows |
|---|---|---|
| The allowlist | -0.0010 ± 0.0003 | +0.0007 ± 0.0010 |
| An unfiltered table that routes filtered vectors | -0.0002 ± 0.0001 | -0.0003 ± 0.0001 |

CPU microseconds per text in batches of 32, the best of 9 alternating runs on a busy machine:

| Text | Unfiltered | Allowlist | With a firm's list |
|---|---|---|---|
| RouterBench question | 8.3 | 10.1 | 9.0 |
| After a preamble of 250 words | 24.6 | 30.0 | 28.8 |
| After 150 KB | 72.3 | 96.8 | 95.7 |

The pass takes 2.9 µs per question and returns 1.1, because names and numbers were the words that the tokenizer split
into pieces. A node's text rate fell by 1.4% on legal text and 4.8% on RouterBench. Fusing the pass into the tokenizer was
therefore not needed.

## Floors and evidence

Texts that differ only in names are distinct queries to the ledger, which knows them by a digest of the unfiltered text,
so their scores fill cells. A group still needs 20 vectors that are no near copies, so one template with 120 names releases
no centroid. RouterBench has 34,516 distinct vectors instead of 34,570, and a legal log of 100,000 rows releases 99,984
queries either way. Texts in another script at first kept their punctuation, so 24 of them and one English query formed a
group whose mean showed that query. A text without an allowed word is now empty; a log of whose words under 40% stay is refused,
because German texts did the same with "die" and "in". Above that share, and in feedback, such texts still padded a floor, so
[the rule now applies to each text](firm-word-list.md#only-uploads-and-only-the-matters-rows).
Without names, groups mix clients more, so erasing one client retires more groups: a test in which
each client had its own words lost every sum.

The empty text's vector was only the length feature, which every region of short questions takes for its own. A pseudorandom word's vector beside that feature was
still familiar. The last column of the words, in which regions differ least, scored 12 to 13 against thresholds of 22 to 47 in tables of 3, 10 and 60 firms.

## Limits

The allowlist alone passes lowercase names that are ordinary words (a guess beat a decoy 76% of the time in matters of 200
queries or more), and a matter's facts (88%). [The firm's own list](firm-word-list.md) removes those.
