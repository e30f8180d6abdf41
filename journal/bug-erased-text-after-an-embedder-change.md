# A change of the embedder made the client forget its erased texts

**Found by** an independent tester (a model), from reading the code, and then reproduced with the real client and coordinator.

**How it showed.** A firm erased a client and deleted its rows. The federation then changed its embedding space. An unlabeled repeat of an erased text went to the new hosted embedder.

**Cause.** The hash of an erased text is a part of its cache key, which covers the name of the space. The reader computed it for the current space only.

**Fix.** The list of cache directories also records each space, and a text is compared in all of them. A hash without the space was rejected: an erasure has only the
cache's keys and no text, so it cannot compute one. The list lives outside the ledger, so it also outlasts a reset. If the list is missing or has version 1, the spaces
are read once from the ledger and the stored uploads, which repairs a state directory that has already changed its space.

**Cost.** The list has format version 2. After an erasure, each text is hashed once per space that the firm has used.

**Test.** `test_erased_text_is_not_sent_to_a_later_hosted_embedder` in `tests/integration/test_embedder_change.py`.

**Open.** A static embedder has no cache, so an erasure under one stores only signatures of vectors. After the row is deleted and the embedder has changed, an unlabeled
repeat passes for a new text. Two fixes were considered, and neither was built. A text hash for every query in the ledger helps no row that is already deleted. Embedding each new text
with every earlier embedder needs their files for good. `test_text_erased_under_a_static_embedder_is_not_sent_to_a_later_hosted_one` is a strict `xfail`.
