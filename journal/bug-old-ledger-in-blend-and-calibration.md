# Blends, evaluations and calibrations accepted a lost or old state directory

**Found by** an independent tester (a model), from reading the code, after reproducing the same fault in `client run`.

**How it showed.** With a state directory from before an erasure, these commands read the erased rows as ordinary ones, and could send their texts.

**Cause.** Only uploads, previews and checks compared the ledger with the coordinator's record.

**Fix.** The three commands do so whenever they have a firm's credentials and a state directory. The first version skipped the check with `--table`, as another tester (a model) showed.

**Cost.** A firm that has uploaded must name its real state directory. With `--table` and no credentials or no reachable coordinator, the directory is taken as it is.

**Test.** `test_lost_ledger_is_refused_until_a_reset_that_each_erasure_then_reports` in `tests/integration/test_ledger_reset.py`.
