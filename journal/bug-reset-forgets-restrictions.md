# A reset forgot erasures and exclusions

**Found by** reviews of the docs and of the code (by models).

**Symptom.** After `reset-ledger` on a damaged ledger, later rows of an erased client were uploaded, and a run without `--log-config`
was no longer refused. With a hosted embedder, rows that were excluded during the reset were released a second time once the exclusion
ended.

**Cause.** The ledger's header held the only record of erasures, and a reset did not copy `has_exclusions`. A reset bars queries by
their embedding, and excluded text must not reach a hosted embedder.

**Fix.** Each commit keeps a second copy of these restrictions in `restrictions.json`, which a reset reads if the header is unreadable.
Exclusions in the reset's own log config count too. An excluded row is barred by its vector if the log has one, and otherwise by a
hash of its text. Barring the excluded labels was rejected: it misses unlabeled rows and tags, and withholds the client's later rows.

A state directory that is lost whole takes its erasures with it, because the coordinator must not learn identifiers.

**Cost.** One small file, and one hash per row of a text log.

**Test.** `test_reset_of_a_damaged_ledger_keeps_erasures_and_exclusions` and
`test_reset_bars_excluded_rows_without_sending_them_to_a_hosted_embedder` in `tests/integration/test_client_uploads.py`.
