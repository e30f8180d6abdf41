# A refused round made a rotated log pass for an erasure

**Found by** an independent tester (a model), on real processes, in the unreleased [fix for erased evidence](bug-erased-evidence-in-tables.md).

**How it showed.** Six of 15 firms dropped old rows and uploaded to a round that was refused. Three others missed the next round. No region was carried,
against 11 without the refused round, and the absent firms' main topic went to a model of quality 0.55 instead of 0.95.

**Cause.** The builder takes fewer samples together with a skipped ledger sequence number for an erasure. It compares with the firm's upload to the last
published round, so each upload to a refused or cancelled round left a gap.

**Fix.** The coordinator counts the firm's acknowledged uploads between the two rounds, and only a larger gap is an erasure. An upload that took its number and
never arrived still leaves a gap. The coordinator cannot tell that from an erasure, and then does not carry the regions that the firm's log has dropped rows from.

An upload that arrives after its round has closed does the same. Release 0.3.0 carried those regions, but also the erased ones; we kept the protection of erased rows.

**First attempt.** It counted from the previous table's round. Another independent tester showed that this misses a refused round before it, if the firm was absent
from the published one. The count now starts at each firm's own earlier upload.

**Cost.** One more query per build for each round that holds a firm's earlier upload.

**Test.** `test_upload_to_a_refused_round_neither_passes_for_an_erasure_nor_hides_one` in `tests/integration/test_policy_safeguards.py`.
`test_failed_upload_of_a_rotated_log_does_not_end_the_carry_over` is expected to fail.
