# Before the first upload, no command erased a preview's vectors

**Found by** an independent tester (a model), on real processes.

**How it showed.** `preview` filled the cache with a hosted embedder's vectors. `erase` refused the state directory, because it had no ledger. After an exclusion and an upload, the client's 30 vectors were still there.

**Cause.** The command looked at the caches only after it had loaded the ledger.

**Fix.** It deletes those vectors first, and still exits 1, because only an exclusion keeps the rows out of the first upload. It leaves the cache alone if the directory has earlier uploads, whose ledger is then lost.

**Rejected.** Erasing from `--cache-directory` without a state directory would delete the links and text hashes that a later erasure from the ledger needs.

**Test.** `test_erasure_before_the_first_upload_deletes_the_previewed_vectors`.
