# The judge got an erased text that was asked again without its label

**Found by** an independent tester (a model).

**How it showed.** After `client erase`, a repeat without the label went to the judge. If only a node had seen the text, the next upload also held the repeat.

**Cause.** An erasure recorded identifiers and decisions. Only the ledger knew texts, and only those that it had read.

**Fix.** Each entry of the erasure log has the digests of the erased texts, from the ledger and from the nodes' feedback. The judge, the hosted embedder and the ledger match them. The first version kept only a part of each digest. The ledger needs the whole one, so a tester's repeat was still uploaded if the erasure came before the first upload.

**Cost.** 8 bytes for each erased text, for good. They confirm a guess of the whole text. A log of ready vectors has no digests, so there a repeat of a query that only a node had seen is still uploaded.

**Test.** `test_judge_gets_no_erased_text_under_another_label` and `test_text_that_only_a_node_knew_as_an_erased_clients_leaves_all_later_uploads`.
