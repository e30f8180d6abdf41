# An erasure left the cached vectors of an earlier embedder (partly open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** A firm changed its hosted embedder, then labeled 30 rows, and erased that client. The cache kept the first embedder's 30 vectors.

**Cause.** A pass recorded labels, and deleted erased texts, only under the keys of the present space. After a change to a static embedder, it did not open the cache at all.

**Fix.** It does both for every space that the state directory has used, also under a static embedder if a cache exists. The first upload after the upgrade reads the whole log, so it deletes the vectors of erased rows that are still there.

**Cost.** After a change of the embedder, each identifier of a row that is read costs one lookup per earlier space. If an earlier release erased such rows and they have left the log, nothing names their vectors; delete the cache right after an upload.

**Still open.** A second tester (a model) showed two cases after a move to a static embedder. The old key is computed from the text that the new embedder chooses from a row's messages, which can differ. And only the present `cache_directory` gets the label.
Neither has a fix yet, and none was built. Erasing by the query IDs of the erased queries would reach both, but where IDs are row numbers it would delete other clients' vectors, which link their rows to their sums. The docs tell such firms to delete the old cache.

**Tests.** `test_erasure_deletes_the_vectors_of_an_earlier_embedder`. `test_erasure_deletes_earlier_vectors_of_another_text_or_directory` is expected to fail.
