# A question behind a preamble, or within a long text, is not embedded (open)

**Found by** a review.

**How it showed.** The embedder of an `[embedder]` table reads the start of the last user message, so requests with one long preamble have nearly one vector.
The default embedder reads 4,000 characters at each end of a text above 10,400, and the middle only around a question mark.

**Cause.** Each rule is a part of its embedding space's name, and was fixed before the case was known.

**Attempt.** `python -m benchmarks.alternatives.question_for_configured_embedders` runs both changes, on model-written texts.

| Change | Before | After |
|---|---|---|
| A configured embedder gets the result of `find_questions`: questions within the first 1,200 bytes, which is about 256 tokens | 0 of 400 | 400 of 400 |
| The same, under the old name of the space: an erased client's vectors that a ledger from before the change recognizes | 50 of 50 | 0 of 50 |
| The default rule searches all of a text of 30,000 characters: requests without a question mark that it finds | 0 of 50 | 50 of 50 |

The second row uses a mock endpoint, whose vector changes entirely with its input. The purpose of the change is that a real model's does too.

**Why neither was kept.** Under the old name, an erasure misses the records of vectors, as after [an earlier change of vectors](bug-punctuation-hides-vector-records.md). That trades a worse route for a leak.
Under a new name, each upgraded client and gateway with an `[embedder]` table has another space than its federation, and is refused until all members have changed.

**What a fix needs.** A second text rule beside each present one, which the operator selects with a change of the embedder. `EmbedderSpec.text_rule` can record that for a pinned embedder, and an `[embedder]` table needs a setting.
The excerpts, the word counts and the embedding cache must then follow the rule of their space.

**Tests.** The strict `xfail` tests `test_configured_embedder_gets_the_question_behind_a_long_preamble` and `test_request_without_a_question_mark_in_the_middle_is_found`.
