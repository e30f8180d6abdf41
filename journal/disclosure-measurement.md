# Measuring what uploads disclose

**Problem.** The docs said that a word in a centroid can only be guessed. A decoder read parties' names from one upload of release 0.3.4. No test could have
shown that, because the privacy tests count the queries in a sum and never look at words. We need a measurement that a confidentiality officer would accept,
and that does not rely on how the filter works.

**Targets.** Blind decoding finds no more names or matter-specific words than in a control, and a guessed name beats a decoy at most 55% of the time at
every matter size. Regret does not rise, RouterBench loses at most 0.002, and text routing loses at most 10% of its rate.

## Method

`python -m benchmarks.privacy.disclosure` takes firms from the [generator](legal-text-generator.md), and calls `summarize_log` with default settings for ten
rounds. Each firm has two planted matters of each size, one in its first upload and one in a later round. The operator decodes the first upload's
centroids, and for each later round the mean of what each cluster gained. It has the public model and the uploads of 16 other firms.

The control is decoys: words from the secrets' distribution that the log lacks. A second log without the matters would double the time, and decoys are free.
The blind decoders get the guesses added to their dictionary, so they can output an invented name whole. That raises the control too.

## Decoders

We chose them on uploads of 0.3.4 (12 firms, seed 1). This is how often a party, place or fact beat a decoy, over all sizes, and in matters of 1,000 in the
first upload.

| Decoder | All | 1,000 | CPU seconds per firm | Kept |
|---|---|---|---|---|
| Cosine, less the firm's mean | 58% | 77% | 0.0 | Yes |
| Matched filter, whitened by other firms' centroids | 57% | 87% | 0.01 | Yes |
| The same, by the firm's own | 59% | 82% | 0.03 | Yes |
| Orthogonal matching pursuit, 40 words, whitened by the dictionary (4 firms) | 63% | 95% | 4.3 | Yes; the preview uses it |
| The same with 80 words (4 firms) | 62% | 94% | 6.6 | No |
| Pursuit after subtracting and whitening by other firms' centroids (4 firms) | 64% | 99% | 4.4 | Yes |
| Non-negative lasso on 1,200 common words and the guesses | 63% | 84% | 1.6 | Yes |
| Matched filter on the lasso's residual | 57% | 72% | 1.3 | No |
| Iteratively reweighted least squares, with the generator's word frequencies as prior | 57% | 74% | 17 | No |
| Summing a matched filter over 8 neighboring centroids | 55% | 78% | 0.02 | No |
| Pursuit on pools of 4 and 16 centroids | 55% | 63% | 2.1 | No |

We expected pooling to help, because a matter is spread over clusters. It hurts: a larger mean has more distinct words, and the limit is sparsity, not noise.
A seventh decoder looks for a word's *absence*. A word counts as decoded from a score of 7. At 5, 12% of decoy facts did, and at 7, 3.5%.

## Results

[Privacy](../docs/privacy.md#which-words-are-removed) has the table for default settings on seed 301. Over six sizes and seven decoders, a party beat a decoy 47.4% to
53.3% of the time. With only the first 56 of its 96 firms, two of those 42 figures were above 55% (55.4% and 55.8%, standard error 2.2), so a smaller run
cannot decide this target.

Each part's own gain, in matters of 1,000 queries, with the best decoder:

| Filter | Parties beat a decoy | Places and facts | Firms |
|---|---|---|---|
| None (release 0.3.4) | 100% | 99% | 32, of up to 20,000 rows |
| The allowlist | 61% | 89% | The same |
| The allowlist and the firm's list | 50% | 52% | 96, of up to 200,000 rows |

Larger firms dilute a matter: with up to 200,000 rows, 0.3.4 had 99% and 91%.

| Cost | Without | With | Target |
|---|---|---|---|
| Regret x 1,000, 100 firms of 2,000 to 5,000 rows, seeds 301 and 302 | 57.6, 46.2 | 55.4, 46.5 | No rise |
| RouterBench, 10 firms, 20 seeds, allowlist only | 0.7319 | 0.7313 (-0.0006 ± 0.0003) | -0.002 |
| RouterBench, 60 firms, 8 seeds, allowlist only | 0.7362 | 0.7359 (-0.0003 ± 0.0006) | -0.002 |
| Embedding a legal query, of a node's 48 µs | 3.5 µs | 4.1 µs: 1.4% of the rate (0% to 2.3%) | 10% |
| Embedding a RouterBench question, of a node's 38 µs | 8.3 µs | 10.2 µs: 4.8% (-0.5% to 12.8%) | 10% |

The times are medians of five alternating runs on a busy machine. An ideal filter had lowered regret by 33% to 48% with 400 firms; we measured 2% with 100 small ones,
and one seed rose by 0.6%. The first version of the firm's list had 51.7 and 43.4, so the fixes below cost 7%. We did not isolate which.

## What the stronger tests found

Each is for 24 firms of up to 12,000 rows on seed 2, with the first version of the firm's word list, in matters of 200 and 1,000 queries. The standard error is 2 to 4 points.

| Log | Names beat a decoy | Places and facts | Outcome |
|---|---|---|---|
| Default, all lower case, half with a pasted document, or matters spread over ten rounds | Within noise of 50% | Within noise of 50% | |
| Later rounds as feedback, from a node with the first log's list (16 firms, seed 301, final list) | Within noise | Within noise | The node removes words that the log has not seen |
| No labels | Within noise | 76%, 88% | The names in a text now stand in for its label. Then 54%, 55% (16 firms, seed 301) |
| Half of each matter's rows without labels | Within noise | 64%, 72% | Unlabeled uses diluted the concentration. It is now also tested among labeled texts alone |
| Parties named after common words ("Brewery"), and facts shared with other matters | 52%, 64%, by the **lower** score | 58%, 61%, likewise | Open. The word leaves all of the firm's queries, so it is rarer than in other firms |
| Only the allowlist, as for a firm whose log is only feedback (32 firms, seed 301) | 55%, 61%; ordinary words 76% | 75%, 89% | Open. Feedback has no text to count |

**A swap test is stronger than any decoder.** Two logs that differ only in four matters' words must give the same centroids, bit for bit. It found that
`$1,200,000` became `$0,0,0`, which shows the magnitude, and which no decoder had noticed. It now passes with lower case, pasted documents and a transformer
(`tests/unit/privacy/test_name_invariance.py`). It needs numeric labels on every matter row: a name that serves as a label is hashed into a bucket, which can
change the removal of other words. Our decoders read almost nothing from a transformer, so the swap test is the only evidence there.

**Changes of the firm's list** give no difference to decode, because a frozen group is not embedded again. Its old words stay in the uploads, and the preview warns of them.

**The upgrade** does embed groups again (`--scenario one-round --upgrade`). These are the shares decoded blindly above the control, in points:

| Source | Names, 20 queries | 50 | Places and facts, 50 | 200 |
|---|---|---|---|---|
| The upload of 0.3.4 alone | 22 | 57 | 8 | 76 |
| Less its exact filtered version | 36 | 64 | 28 | 84 |
| Less its filtered version with [noise](name-filter-upgrade.md), as released | 17 | 51 | 6 | 56 |

So the difference alone now shows no more than the old upload did. We did not combine the two.

## The preview

The first page of `client preview` uses the same pursuit, on the centroids and on their change since the last upload.

- With the model's whole vocabulary as dictionary, 3% to 9% of absent words are decoded over ten rounds, many of them names. A lawyer cannot use such a list. With
  the log's own words it had no false word at a score of 7, in logs of 300, 3,000 and 40,000 rows with the allowlist.
- Removed words stay in the dictionary, because released groups can hold them. With the firm's list, that raised a false warning in 9 of 10 logs, mostly for "mention"
  beside a kept "mentions". We now decode control means from the filtered texts, and require twice their score. Subtracting their score hid 2 of 4 true words.
  A first upload of texts cannot hold a removed word, so it skips them.
- For words that only ready vectors hold, the dictionary is the whole allowlist, where synonyms share a score: four facts of a large matter scored 3.2 to 8.4. A further
  pass with the 2,000 best candidates gives 8.1 to 28.0.

**Not measured:** real legal text, trained decoders, hosted embedders, and decoding of tables with the linear term. Tables of 0.3.4 disclosed no single firm's matter
above the control, with 5 to 100 firms.

## After the last change to the filter

The default scenario on the unused seed 302 gave 16.7% to 20.1% of names decoded blindly, against 18.0% in the control, and 6.5% to 9.4% of places and facts, against
8.1%. The best of seven decoders beat a decoy at most 54.4% of the time at any matter size. By kind, in matters of 200 or more, names in other scripts reached
56.8% ± 2.5%, the highest of 49 such figures.

## Deciding 55%

With 24 firms the standard error was 3 points, and the best of seven decoders reached 56% on words that no vector holds. About 200 firms bring it to 1.1. The report now gives each cell's greatest one-sided 95% limit over all decoders.
If that is below the target, so is the best decoder's rate, so choosing the best needs no correction. It also counts each decoder inverted, which [found a leak](firm-word-list.md#parties-that-are-named-after-common-words).

An eighth decoder is for an operator with many firms. It subtracts each word's usual score in other firms, and combines the seven by a discriminant that is fitted to three quarters of the firms and applied to the rest.
It gained only for parties named after common words, at 1,000 queries: 53.5% against 53.0%. That moves the limit from 54.8% to 55.1%, so this one cell is undecided. It was written by the model that last changed the word list, so it is no independent attack.

`docs/privacy.md` has the results on seed 301. `feedback-only`, with 160 firms and the seven decoders, gave at most 52.5% (limit 54.7%) just before that leak's fix, and was not repeated.
`lowercase`, with only 64 firms, gave 52.9% to 55.5% (limits up to 58.8%), highest at one query, and so decides nothing. The other scenarios were not run again.

## On a running cluster

`python -m benchmarks.privacy.cluster` runs ten firms of 3,000 texts through a round, 2,000 chats through two gateways with a firm store, their grades, and a second round. One matter of 300 queries is in the first firm's log,
and one only in its chats. A fifth of their texts name it in lower case. These are the highest blind scores; a word counts as decoded from 7.

| Texts | Vectors | Gallagher | Subpoena | gondola | Campbell | Falcon | walrus |
|---|---|---|---|---|---|---|---|
| Generated | The matters' unfiltered means | 49.4 | 36.8 | 63.9 | 39.9 | 37.7 | 52.4 |
| | The firm's uploads | 1.2 | 8.5 | 4.8 | 1.9 | 2.0 | 2.0 |
| | Another firm's | 1.2 | 10.0 | 3.4 | 2.0 | 2.0 | 2.5 |
| RouterBench | The matters' unfiltered means | 29.0 | 50.6 | 38.6 | 33.6 | 40.9 | 35.7 |
| | The firm's uploads | 1.5 | 2.1 | 3.2 | 2.4 | 2.1 | 1.8 |
| | Another firm's | 1.5 | 3.1 | 3.2 | 2.2 | 1.9 | 1.3 |

Every generated log uses "subpoena" as a word. The second uploads held 990 and 1,081 more queries than the first.

## The figures of release 0.4.0

We planted matters in generated logs, and ran eight decoders on ten rounds of uploads and their differences. A cell is the percentage of cases in which the best
decoder, or its inverse, scores a party above a similar word that the log lacks, with its one-sided 95% upper limit. Chance is 50, and without a filter a matter of 1,000 queries gives over 90.

| `--scenario` | `--firms`, `--max-rows` | 1 query | 5 | 20 | 50 | 200 | 1,000 |
|---|---|---|---|---|---|---|---|
| `default` | 192, 200,000 | 51.5 (53.3) | 52.3 (54.1) | 52.4 (54.3) | 51.5 (53.3) | 51.9 (53.7) | 51.7 (53.5) |
| `feedback-unlabeled` | 160, 8,000 | 51.7 (53.9) | 51.6 (53.6) | 52.0 (54.1) | 51.3 (53.3) | 52.8 (54.8) | 53.1 (54.9) |
| `shared-words`: parties named after the queries' everyday words and legal terms | 224, 8,000 | 52.0 (53.6) | 51.6 (53.1) | 51.6 (53.2) | 51.3 (53.1) | 51.9 (53.7) | 53.5 (55.1) |

For places and facts, every limit is below 53. By default, blind decoding outputs 18% to 20% of the parties, and 18% of the words that no query has. Real legal text is untested.

| Measurement | Result | `python -m benchmarks.privacy.` |
|---|---|---|
| The table above | | `disclosure OUTPUT` |
| Regret x 1,000 on generated text, for 100 firms | 43.8, against 50.9 without a filter | `regret --max-rows 5000 --seeds 301 302` |
| RouterBench's score with the allowlist | -0.0003 with 10 firms, and -0.0002 with 60 | `routerbench DATA TEXTS` |
| The share of a node's CPU time per text for the filter, the digest and the excerpt, on a shared Intel Xeon | 10% to 11% on legal queries, and 11% to 15% on RouterBench's | `rate TEXTS` |

## Stronger decoders, by a model that did not write the filter

All runs have ten rounds and firms of up to 6,000 rows, because a small firm dilutes a matter least.

**A better decoder of vectors failed.** `benchmarks.privacy.boosted_decoder` explains each mean by its 48 nearest means in other firms, and matches guesses against the
remainder. Boosted trees combine seven such statistics with the earlier decoders. I expected the neighbors to remove the shared phrases. On uploads of 0.3.4 (32 firms), the
largest match won only 74% at 1,000 queries, and the trees only equaled the best earlier decoder: 62%, 87% and 99.6% at 20, 50 and 200 queries.

**So I skipped the vectors.** `benchmarks.privacy.exact_counts` gives the operator the exact count of every word in each round's filtered texts, which is what a decoder tries
to estimate. It lacks only the word's cluster. Most scores are then ties at 0, so 32 firms give a standard error of 0.1 to 0.6 points, at a fraction of the time.

| Scenario, seed 303 | Firms | The highest win rate of a party, over three scores and six sizes |
|---|---|---|
| `default` | 24 | 51.0% ± 0.7 |
| `lowercase`, `unlabeled`, `slow`, `pasted`, `half-labeled` | 32 each | At most 50.8% ± 0.6 |
| `shared-words`, seed 304 | 400 | 53.0% ± 0.8 |
| `feedback-unlabeled` | 32 | 53.7% ± 1.5 |
| `feedback-shared-words` | 32 | **59.3% ± 2.9** |

The last row was a real leak, in a scenario that nobody had decoded since the word list changed. An excerpt had lost the capitalized uses of "Brewery", so the client never learned
that the matter's "brewery" was a party. Excerpts [now record them](firm-word-list.md). That left a smaller signal: the word stayed at the firm's average rate, in a matter whose
subject rarely uses it. With 110 firms of text logs on seed 2, the whitened filter won 50.1%, 48.1% and 45.2% when the matter kept the word at 1, 0.4 and 0 times that rate.
So presence shows on some seeds at 1, and absence at 0. I chose a half. That is a tuned constant, and seed 305 prompted it. The exact rate, the word's own in that subject, is known to nobody.

Cells are the best of the eight decoders or its inverse, with its one-sided 95% upper limit.

| Scenario | Seed, firms | 1 query | 5 | 20 | 50 | 200 | 1,000 |
|---|---|---|---|---|---|---|---|
| `feedback-shared-words`, before | 303, 200 | 51.7 (53.6) | 52.3 (54.2) | 51.9 (53.8) | 52.6 (54.4) | 53.6 (55.5) | **59.5** (61.4) |
| With the recorded capitals | 305, 200 | 51.9 (53.5) | 51.5 (53.2) | 52.4 (54.2) | 52.7 (54.4) | 52.0 (53.8) | **55.4** (57.1) |
| And half the rate | 306, 240 | 51.1 (52.8) | 51.5 (53.2) | 52.4 (53.9) | 50.7 (52.3) | 51.1 (52.7) | 52.1 (53.8) |
| `shared-words`, with both | 306, 240 | 51.8 (53.4) | 52.4 (54.0) | 52.1 (53.7) | 50.6 (52.3) | 50.9 (52.4) | 51.1 (52.6) |
| `feedback-unlabeled`, with the capitals | 305, 200 | 51.1 (53.0) | 51.5 (53.4) | 52.3 (54.0) | 50.8 (52.8) | 52.2 (54.0) | 52.2 (54.1) |
| `lowercase`, with neither | 303, 200 | 51.9 (53.7) | 51.4 (53.2) | 52.1 (54.0) | 51.2 (52.8) | 52.6 (54.3) | 52.6 (54.4) |

The three first rows have different seeds, so their differences include about 1.5 points of noise. On seed 306, blind decoding output 20% to 24% of the parties, against 22% in the control.
The trees won at most 52.5%, also inverted, in the last four rows.

## What tables reveal

`python -m benchmarks.privacy.tables OUTPUT` decodes a first table of 100 firms, as a member with the public model and 8,000 queries of its own. `atom_vectors` are whitened, but `atom_overlaps` let a member undo that.
Each firm has the planted matters. Some also append a template of six allowed words to 2,000 queries of all matters: 16 templates belong to one firm, 12 to two, 6 to three, and 96 are decoys.

**Matters do not show.** On seeds 301 and 302, before the changes below, the best of seven decoders or its inverse ranked a name above a decoy in 51.6% to 54.3% of cases (± 1.6), in regions and in atoms, with no trend from 1 to 1,000 queries.
Places, facts and numbers gave at most 53.0%. Firms share the word lists, so one's secret is another's decoy, which costs power. Invented names are unique, and gave 52% to 58% (± 3), also without a trend. With `--unfiltered`, a matter of 1,000 queries gave 72%
in regions and 76% in atoms, and 92% and 98% for invented names. So the test can find a leak.

**Templates did show, despite both rules of three firms.** Cells are the percentage of a template's words that are decoded blindly, and its median highest whitened cosine. Decoys have 2% to 5%, and 0.22. Three firms' templates always have 100%.

| Builder | Seed, queries | Regions, one firm | Two firms | Atoms, one firm | Two firms |
|---|---|---|---|---|---|
| The first atoms | 301, 2,000 | 40, 0.59 | 56, 0.65 | 100, 0.94 | 100, 0.99 |
| The learned dictionary | 301, 2,000 | 40, 0.59 | 56, 0.65 | 85, 0.92 | 89, 0.95 |
| The same | 302, 2,000 | 40, 0.50 | 68, 0.66 | 74, 0.90 | 76, 0.88 |
| Without private directions | 302, 2,000 | 1, 0.19 | 1, 0.21 | 4, 0.20 | 3, 0.22 |
| The same | 302, 200 | 4, 0.19 | 28, 0.23 | 50, 0.46 | 65, 0.72 |
| With the rule on products too (built) | 302, 200 | 4, 0.19 | 28, 0.23 | 29, 0.31 | 33, 0.31 |

A template's code is 10 to 19, and unrelated phrases of other firms reached the required 1. The rule also checked the codes from before the update that turned the atom into the template. These repairs of the dictionary alone were tried on seed 301:

| Rule | Atoms, of 443 | Median and highest cosine, one firm | Two firms |
|---|---|---|---|
| The third firm's code is half of the first's, before each update | 360 | 0.80, 0.99 | 0.88, 0.98 |
| No firm weighs more in an update than the third | 436 | 0.47, 0.74 | 0.75, 0.94 |
| After the last update, the third firm's product is 0.3 of the first's (built) | 414 | 0.23, 0.96 | 0.26, 0.99 |

None of them reaches the regions or the features, so **the builder now cleans the centroids first** (`private_directions.py`). Power iteration finds the direction of whose variance a firm has the largest share. On seed 301, the third firm had at most 0.02 of the
first's sum of squares for a template of one or two firms, and at least 0.15 without a template. Below 0.1, the direction is regressed out of those firms' centroids. It must be twice what noise gives, and hold without the largest centroid: the
first version lacked the limit for sampling noise and that last condition, and failed a test with a thin topic.

It also removes a subject that only two firms have. With the first version, regret x 1,000 on legal text went from 36.6 and 51.6 to 38.6 and 53.2 with 40 firms (seeds 1 and 2), from 28.5 and 36.0 to 28.4 and 36.2 with 80, and from 24.3 and 25.5 to 24.7 and 26.0 with 150. With 400,
one table was unchanged, and the other went from 18.3 to 18.1. With the built version, the mean regret of three years of 24 firms changed by -13%, +3% and +6% (`--events worse`, seeds 322 to 324). The rule on products, measured alone, costs 0.1 with 400 firms and 0.4 to 0.7 with 40 to 150.

**What remains** is a known issue. A template of 200 queries is often below the noise limit. With 256 dimensions, so is every template in a federation of under about 1,000 to 2,000 centroids. We did not measure later rounds, the difference of two tables,
or a sequential table, which keeps the regions of its last full fit.

**The cost on the ten families is larger than on text,** because their worlds have topics of one or two firms. On seed 301 with 100 firms, regret x 1,000 rose from 6.7 to 7.0 in `default`, from 17.0 to 18.9 in `nonlinear`
and from 8.9 to 10.0 in `discrete`. With the rule switched off, those three return to their earlier values. Release 0.3.4 had 6.6, 17.9 and 8.9, so all three miss the aim of at most 5% worse. Skipping the rule for ready vectors would meet
it, but every member knows that embedder too, and could decode the same templates. So the rule stays for all spaces. [Most of those topics were shared](bug-template-rule-raises-regret.md), and now return.

A review by reading found three more limits of the rule. A firm with about half of all centroids is never tested, directions beyond a firm's eighth stay, and the shorter centroids overstate their firms' query variance. None was measured.
