# A repeat of an erased row that no upload had read reached the embedder and the judge

**Found by** [the leak test](leak-test.md), with seed 7 on a lone node.

**How it showed.** An upload had only sent its pending bytes again, so the log's latest rows were unread at the erasure. A gateway then got one of those texts without its label. The judge graded it,
and the next upload sent its excerpt to the hosted embedder. No upload held it.

**Cause.** `client erase` reads no log, so its entry lacked that text. The next pass found the labeled row, but compared texts, and a node's row has only an excerpt.

**Fix.** The pass also compares digests, which protects the embedder. For the judge, the pass that reads an erased row adds an entry with its text's keyed digest, which `client run` delivers like any other.

That had been left open because a backup that catches up must repeat each entry. But an entry without identifiers takes no sequence number, and the repeated pass adds the same one. Nodes read no store for it, since a log that keeps getting the client's rows adds one in each round.

Until that pass, no process knows the text: `client erase` is not given the log. The leak test therefore repeats only texts that the ledger or a node has read.

**Cost.** A digest of each text in the first pass over a log that holds an erased row.

**Tests.** `test_feedback_that_repeats_an_erased_row_reaches_no_hosted_embedder`, and `test_erasure_log_for_the_judge_has_the_texts_that_were_unread_at_the_erasure`.

**Open.** `test_judge_knows_the_text_of_an_erased_unread_row_before_the_next_upload` is an expected failure.
