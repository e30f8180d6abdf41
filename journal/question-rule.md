# Finding the question in a prompt

Release 0.2.1 embedded the first 256 tokens of the last user message. Two unrelated questions had cosine 0.14 alone and
1.0 behind 1,300 shared characters. Every request behind a house-style notice then went to one model, and the ledger
saw one query. A follow-up such as "yes, go on" went to the cheapest model.

## Options

The share of the gain over mixing single models that remains on RouterBench, with the paper's 10 firms and 4 seeds. The
logs hold plain questions, so no log held the surrounding text.

| What is embedded | After a preamble | Before a document |
|---|---|---|
| The whole text | 32% | -33% |
| The last paragraph | 101% | -118% |
| The best run of sentences | 99% | 100% |
| The same with context and fingerprint (chosen) | 99% | 100% |

Learning a firm's templates from its log was not tried. It cannot know a new preamble, and a vector would depend on the
firm.

## The score of a run

A run gains for a question mark, an opening word such as "Draft", lettered options, words that occur nowhere far away
in the text, and the last position. It loses for each cut, each paragraph that it crosses, long lines, and words that
are typical of standing instructions. The constants came from a coordinate search on 5,000 prompts, which maximized the
overlap with the true question. The prompts combined RouterBench's questions with model-written preambles, generated
documents, software licences and manuals.

Each set of held-out preambles showed a fault, joined the tuning set, and was replaced by new ones:

| What failed | Change |
|---|---|
| An unrecognized preamble of one paragraph was kept whole, because that saved a cut | Long lines cost points |
| A preamble of imperatives beat the question. The word list had been fitted to the first preambles | Only a line's first imperative adds. Half of the tuning prompts now have the list's weight cut to a quarter. With the line cost, overlap after a preamble rose from 0.91 to 0.96 |
| Rhetorical questions drew their paragraphs in | A question mark in the middle of a long line counts less |

The line cost caused a worse fault. For half of HellaSwag it dropped the question and kept only the closing instruction,
which is the same for all. The score still kept 89%, so only a comparison of the ranges showed it. Options now hold
their lines together, which gave 98%. A cheaper cut for a question in the middle of a text lowered the overlap from
0.91 to 0.88 and was dropped.

The word list first held "agreement", "party" and "client". It then removed the facts from a short legal question.

What remains weak is a short question that only a space separates from plain narrative text, where 80% of the gain was
left, and a short request without a question mark before a notice full of imperatives.

## Distinct queries and near copies

If only the question counted, "Summarize this contract" would be one query for all contracts, and a firm with ten
templates could release nothing. Adding the document's own vector would move every decision toward its topic. The
remainder is therefore hashed into a pseudorandom direction with a fifth of the question's length. A changed ticket
number changes little of it, so near copies stay near.

| Median cosine of one request about different documents | Contracts from one template | Software licences |
|---|---|---|
| Without a fingerprint | 0.987 | 0.965 |
| Sequences of 3 words | 0.985 | 0.937 |
| Sequences of 8 words (chosen) | 0.965 | 0.933 |

The ledger's limit is 0.985. The 500 bytes next to the question also count, with the weight of one word. That is meant
for requests such as "Fix this:", and RouterBench cannot show whether it helps.

## Follow-ups

Joining a follow-up to the earlier question would let twenty turns of one conversation count as twenty queries, so it
is left out. A turn is a follow-up if it has few words that name a topic, which needs no list of phrases. In doubt it
is a follow-up: routing a new short question like the one before costs less than sending the rest of a hard one to the
cheapest model. Of 20 model-written phrases that played no part in the word lists, 18 were recognized. The misses were
"Would you mind spelling out the logic?" and "Noted. Kindly wrap up."
