# Retiring a model for one round lost its expired sums

**Found by** an independent tester (a model), on real processes.

**Symptom.** A model was retired and added again a round later. Its 282 rotated evaluations were missing from all later uploads.

**Cause.** A sum could expire only if the last release held it, which keeps deleted evidence from returning. But a release also lacks live sums, as of a
retired model or of a cluster without a centroid.

**Fix.** The ledger marks a released cell that is live but unsent, and such a cell can expire too. Sums that 0.3.1 or earlier dropped stay out, because
their ledger cannot tell them from deleted ones.

**Test.** `test_expired_sums_return_with_their_retired_model` in `tests/unit/client/test_renamed_models.py`.
