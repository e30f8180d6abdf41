# An upload of a revoked token entered later tables

**Found by** an independent tester (a model).

**How it showed.** A leaked token uploaded false scores. The operator revoked the firm, rolled the table back, and
issued a new credential. The next round that the firm missed reused the false upload.

**Cause.** Reuse asked whether the firm is active now. Nothing recorded which token had made an upload. The approval of
a held round had the same mistake.

**Fix.** The manifest's row records the token's digest. An upload whose token was revoked, or replaced with
`--grace-hours 0`, is not reused and is left out of an approved round. A replacement with a grace period is routine, so
its uploads stay. An upload from before the upgrade counts as made with any such token of its firm.

**Cost.** One more column: 356 to 381 µs of CPU per upload, against 330 to 380.
A firm that has ever had a revoked token is not represented by an upload from before the
upgrade.

**Test.** `test_upload_of_a_revoked_token_is_never_reused`, `test_approved_round_omits_the_upload_of_a_revoked_token`,
`test_store_of_release_0_4_keeps_the_age_of_its_uploads`.
