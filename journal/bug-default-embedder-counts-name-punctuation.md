# With the default embedder, one question about different parties filled a floor

**Found by** an independent tester (a model), on real processes. Release 0.4.0 has it too.

**How it showed.** A log with only "Can {} sue {} in case {}?", with names such as "O'Brien" and "Smith-Jones" and numbers such as "17/2024", uploaded 2 centroids.

**Cause.** The [earlier fix](bug-punctuation-fills-a-floor.md) left out the static model, on the guess that punctuation hardly moves its vectors. That model raises the weight of punctuation on purpose,
so short copies fell below the cosine at which they count once.

**First attempt.** The word list removed that punctuation for every embedder. That closed this leak, and was undone because it [hid records from an erasure](bug-punctuation-hides-vector-records.md).
`python -m benchmarks.alternatives.punctuation_for_every_embedder` shows the second effect.

| Option | Result |
|---|---|
| The same regular expressions | 14 µs for a text of 90 characters, against 19 µs for a whole row |
| A kernel with the same rules | 1.6 µs for a legal text of 209 bytes |
| That kernel, which first skips lowercase words | 0.9 µs. It gave their output for all 5,000 legal texts and for 29,999 of 30,000 random strings |

Nodes keep the punctuation, so I feared a worse table, and measured only that: with 40 firms of legal text, regret went from 44.3 to 43.3 (two seeds). I missed that the ledger's
signatures must also match the nodes' vectors.

**Fix.** The vectors and signatures stay as they are. Each query also has a 32-bit `word_digest` of its filtered text, without punctuation, case, single letters and the number placeholder. Members with one digest count once
toward the floor of a group and of a cell, and toward the merge of [repetitive clusters](bug-repeated-questions.md). A second signature would have cost another embedding and 32 bytes for each query.
My first digest ignored all digits, so a log whose allowlist has numbers released nothing. Six existing tests showed that.

In generated logs of 154 questions about varying parties, every one of 168 groups had fewer than 20 different questions, and 1,091 of 1,251 cells had fewer than 5. Now none has.

**Cost.** The ledger has format version 9, and 4 more bytes for each query. The digest takes 0.18 µs for a text of 89 bytes, beside 1.0 µs for its embedding.
Six simulated legal logs of 3,352 to 42,717 rows release as many centroids, queries and evaluations as before.
A log of so few questions has fewer centroids: 3 or 4 in place of 33 to 37, which hold 3,081 evaluations on average in place of 2,643. Sums that an earlier release has frozen stay as they are, and a query that waits at the upgrade has no digest.

**Tests.** `test_each_group_and_cell_has_its_floor_of_different_questions`, `test_one_question_about_many_parties_fills_no_floor_with_the_default_embedder` and `test_ledger_of_format_version_8_keeps_its_sums`.
