# An erasure missed the unlabeled vectors of texts that lose a word

**Found by** an independent tester (a model), on real processes, after a [related regression](bug-punctuation-hides-vector-records.md).

**How it showed.** An application embedded its texts with the federation's embedder, and routed the vectors without labels. Its log had the texts, with names such as "Smith-Jones".
With all-MiniLM-L6-v2, `client erase --unattributed erase` found none of an erased client's 100 audit records, and all 100 requests counted twice in the ledger.
With the default embedder, two words that the firm's list removes had the same effect in a test.

**Cause.** The record of a vector has no digest of a text, so it is matched by its signature. The ledger's signature is of the text after the firm's list, and the application's vector is not.

**Fix.** If such a record matches nothing else, the command reads the erased texts from the log, and embeds them as the application did. It now finds all 100.
A hosted embedder must not get those texts, so this is done only with the federation's pinned embedder. It cannot help once the rows have left the log.

**Open.** The request still counts twice in an upload. Nothing records that the row and the feedback are one request.

| Option | Result |
|---|---|
| Let `FeedbackCopies` accept 64 differing bits in place of 12 | The test still fails |
| Pair a feedback row with the nearest logged row that has its score and cost, within 96 bits | `python -m benchmarks.alternatives.feedback_pairs_by_values`. Of 640 requests, 40 are in both sources, and today 680 evaluations are uploaded. With it, 583 are, and 440 if scores are 0 or 1: it takes other requests for copies |
| Store a second signature for each text | Not built: every text is embedded twice, and the ledger's format changes. It would also cover deleted rows |
| The firm logs the short decision ID as `query_id`, and declares it | The test passes, so this is the advice in the README |

**Cost.** One more read of the log, and one embedding for each erased row. A firm whose requests are all texts or all labeled pays nothing.

**Test.** `test_erasure_finds_the_unlabeled_vectors_of_its_texts`, and the strict `xfail` `test_request_with_a_logged_text_and_feedback_on_its_vector_counts_once`.
