# The blend, the evaluation and a first upload read rows that were erased through the store

**Found by** an independent tester (a model).

**How it showed.** After an erasure on another machine, `client blend` wrote 600 rows instead of 540. If the erasure had changed the store's ledger, the command instead advised `reset-ledger`.

**Cause.** `blend` and `evaluate` had no `--store-url`, and a new ledger started without erasures.

**Fix.** Both take the option, and fetch the store's ledger and erasures first. They and calibration refuse a state directory that has used a store, if the option is missing.

**Cost.** A script that omits the option there now exits 1 with `store_url_missing`.

**Test.** `test_blend_and_first_upload_omit_the_stores_erasures`.
