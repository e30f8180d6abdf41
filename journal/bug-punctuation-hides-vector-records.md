# Removing the punctuation of names hid a node's records from an erasure

**Found by** an independent tester (a model), on real processes.

**How it showed.** An application embedded its texts with the default embedder, and routed the vectors without labels. Its log had the texts, with names such as "Smith-Jones". `erase
--client` then found 11 of that client's 100 audit records and feedback rows, and 71 requests were uploaded twice, from the log and from feedback.

**Cause.** A regression of [an attempt against another leak](bug-default-embedder-counts-name-punctuation.md). A record of a vector has no text digest, so only its signature links it to the
ledger's query. The ledger's was now of the text without that punctuation.

**Fix.** The attempt was undone, because this leak was the worse one. Embedding the erased texts again at the erasure would have helped with neither deleted rows nor the double upload.

**Cost.** The other leak was open again, until it got a fix that changes no vector.

**Test.** `test_vector_of_an_erased_text_is_recognized_despite_the_punctuation_of_its_names`.
