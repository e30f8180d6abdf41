# A change of the embedder made the client forget its erased texts

**Found by** an independent tester (a model), from reading the code, and then reproduced with the real client and coordinator.

**How it showed.** A firm erased a client and deleted its rows. The federation then changed its embedding space. An unlabeled repeat of an erased text went to the new hosted embedder.

**Cause.** The hash of an erased text is a part of its cache key, which covers the name of the space. The reader computed it for the current space only.

**Fix.** A list in the state directory records each space, and a text is compared in all of them. A hash without the space was rejected: an erasure has only the
cache's keys and no text, so it cannot compute one. The list lives outside the ledger, so it also outlasts a reset. If the list is missing, the spaces
are read once from the ledger and the stored uploads, which repairs a state directory that has already changed its space.

That covers no static embedder, which has no cache, so an erasure under one stores only signatures of vectors. Another tester (a model) showed that calibration then sent 30 of 30 erased texts after a change.
The ledger now keeps the embedder of each earlier space. Before a text goes to a hosted embedder or to calibration, each earlier embedder with an erased query embeds it locally, and its signature is compared.
A text hash for every query in the ledger was rejected, because it helps no row that is already deleted.

A tester (a model) found two regressions in the first version. It kept the spaces in a version 2 of the list of cache directories, so a mere preview stopped a running client of 0.3.1. And it omitted every text within 8 bits,
which dropped a fifth of other clients' rows from a shared template, uncounted. A labeled row now needs an equal signature, an unlabeled one the ledger's own 6 bits, and the report counts them.

**Cost.** One more file. After an erasure and a change, each text is hashed once per space, and each new text is embedded once per earlier embedder.

**Tests.** `test_erased_text_is_not_sent_to_a_later_hosted_embedder` in `tests/integration/test_embedder_change.py`, the two `test_text_erased_under_*` in `tests/unit/logs/test_withheld_text.py`, and
`test_unlabeled_copy_of_an_erased_query_is_not_sent` in `tests/integration/gateway/test_calibration.py`.

**A reset in another space** starts a new ledger, which in 0.3.2 lost the signatures. It now copies each erased query of a readable old ledger, with its signatures in all
earlier spaces. The format needs a signature in those spaces for every other query too, so they get random ones, which match no row. The test is
`test_erased_text_stays_withheld_after_a_reset_in_another_space`.

**No fix exists for the rest.** If the ledger is damaged, or 0.3.1 or earlier followed the change, or 0.3.0 erased the text, and the erased row is deleted too, no stored byte
depends on the text. A history in which another text was erased leaves the same state, and there the unlabeled row must be embedded. Withholding every
unlabeled row is the only safe answer, and `unlabeled_rows` with an exclusion gives it.
