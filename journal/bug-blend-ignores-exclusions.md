# `blend`, `evaluate` and `calibrate` ran without the exclusions

**Found by** an independent tester (a model), from reading the code.

**Symptom.** After an upload with exclusions, `client blend` and `client evaluate` without `--log-config` used the excluded rows, although
such a run is documented as refused.

**Cause.** Only `upload`, `preview` and `check` compared the arguments with the ledger.

**Fix.** The function that opens the log for the other commands makes that check, so it also covers `calibrate`. It needs
`--state-directory`.

**Test.** `test_command_without_the_log_config_is_refused_after_a_release_with_exclusions` in `tests/unit/logs/test_erasure.py`.
