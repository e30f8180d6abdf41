# With the default embedder, one question about different parties fills a floor (open)

**Found by** an independent tester (a model), on real processes. Release 0.4.0 has it too.

**How it showed.** A log with only "Can {} sue {} in case {}?", with names such as "O'Brien" and "Smith-Jones" and numbers such as "17/2024", uploaded 2 centroids.

**Cause.** The [earlier fix](bug-punctuation-fills-a-floor.md) left out the static model, on the guess that punctuation hardly moves its vectors. That model raises the weight of punctuation on purpose,
so short copies fell below the cosine at which they count once.

**Attempt.** The word list removed that punctuation for every embedder. That closed this leak, and was undone because it [hid records from an erasure](bug-punctuation-hides-vector-records.md).
`python -m benchmarks.alternatives.punctuation_for_every_embedder` shows both effects.

| Option | Result |
|---|---|
| The same regular expressions | 14 µs for a text of 90 characters, against 19 µs for a whole row |
| Count copies by a digest of their kept words | Not built: leftovers such as the "O" of "O'Brien" would still tell them apart, and each query needs another stored value |
| A kernel with the same rules | 1.6 µs for a legal text of 209 bytes |
| That kernel, which first skips lowercase words | 0.9 µs. It gave their output for all 5,000 legal texts and for 29,999 of 30,000 random strings |

Nodes keep the punctuation, so I feared a worse table, and measured only that: with 40 firms of legal text, regret went from 44.3 to 43.3 (two seeds). I missed that the ledger's
signatures must also match the nodes' vectors.

**What a fix needs.** Two values for each query: the signature of the nodes' vector, by which records are found, and one without the punctuation, by which copies count toward a floor.
That is a second embedding of most rows, and 32 more bytes for each query.

**Test.** `test_one_question_about_many_parties_fills_no_floor_with_the_default_embedder`, expected to fail.
