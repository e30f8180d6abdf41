# A text that was erased before the name filter is not recognized in feedback

**Found by** a review.

**How it showed.** A text with a name was erased and deleted under release 0.3. Someone asks it again through a node, without its label. That feedback is uploaded, without the name.

**Cause.** The ledger has only the signature of the whole text, and the feedback has only the filtered text and a digest. Neither can be computed from the other.

**Attempt.** I measured whether a wider search radius links the two, with 100 erased and 3,900 other texts of one generated firm (`LegalWorld`, seed 7).

| Radius, in bits of 256 | Repeats found | Other texts withheld |
|---|---|---|
| 24 | 34% | 0% |
| 40 | 69% | 0% |
| 62 | 91% | 0.1% |
| 87 | 100% | 15% |

The present radius is 12. None separates them, and the share of other texts grows with the erasure. A false link would also give the erased query a wrong digest, which ends the search for the right one.
Built as a hold with the radius 87, it caught none of the test's short texts, which are 88 to 113 bits from their excerpts. Storing the unfiltered vector in feedback would put names back on every node's disk.

**Fix.** Neither the client nor the firm knows which row is a repeat, so the client takes the safe side reversibly. While the ledger has an erased query from before the filter without a text digest, it holds each new row that has no label and whose excerpt lacks a word of its text.
A text that lost no word is compared exactly, as before. The answer `--new` releases the rows, and ends such holds, because the firm could not answer the next one any better.

**Cost.** Such a firm uploads no unlabeled feedback with names until it answers. A repeat under another client's label is still uploaded, as that client's query.

**Tests.** `test_text_that_was_erased_before_the_filter_is_withheld_from_later_feedback` and `test_only_unlabeled_excerpts_are_held_for_such_a_text_and_only_until_the_firm_answers`.
