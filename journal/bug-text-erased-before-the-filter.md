# A text that was erased before the name filter is not recognized in feedback

**Found by** a review. It is open.

**How it shows.** A text with a name was erased and deleted under release 0.3. Someone asks it again through a node, without its label. That feedback is uploaded, without the name.

**Cause.** The ledger has only the signature of the whole text, and the feedback has only the filtered text and a digest. Neither can be computed from the other.

**Attempt.** I measured whether a wider search radius links the two, with 100 erased and 3,900 other texts of one generated firm (`LegalWorld`, seed 7).

| Radius, in bits of 256 | Repeats found | Other texts withheld |
|---|---|---|
| 24 | 34% | 0% |
| 40 | 69% | 0% |
| 62 | 91% | 0.1% |
| 87 | 100% | 15% |

The present radius is 12. None separates them, and the share of other texts grows with the erasure. A false link would also give the erased query a wrong digest, which ends the search for the right one.
So it was not built. Storing the unfiltered vector in feedback would put names back on every node's disk.

**Remedy.** An exclusion of that client with `unlabeled_rows = "exclude"` withholds all unlabeled rows.

**Test.** `test_text_that_was_erased_before_the_filter_is_withheld_from_later_feedback` is a strict `xfail` for a text with names.
