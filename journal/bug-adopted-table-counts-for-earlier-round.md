# A returned table counted for an earlier round

**Found by** an independent tester (a model), on real processes.

A restore loses a round, and a node returns that round's table. The store files it under the last round that it knows.

| How it showed | Cause |
|---|---|
| A backdated cut to a quarter applied twice | The change was after the known round's seal, so no upload seemed to show it |
| Backdated prices of all models took the costs to a third (in the unreleased [fix for common changes](bug-backdated-price-applies-twice.md)) | They were restated from the known round's table |
| An erasure from a lost upload, or its firm's revocation, did not end the carry-over | No known round had that upload |

**Fix.** A table whose manifest digest is that of an adopted table, and not of its round's own, is from a lost round. The adopted version stands for the time of its seal.
A lost upload counts as a deleted one for [erasures and revocations](bug-erasures-were-inferred.md).

**Review.** The same tester showed that a table which was derived long after the lost round made a later price cut pass for a learned one. Dating the round
by a detected cost change [failed too](bug-backdated-price-after-two-lost-rounds.md). Unless the table is the round's own, `set-price` is now refused with `ambiguous_price`
(`test_price_that_followed_a_lost_round_applies_in_full_or_is_refused`).

**Tests.** `test_backdated_price_applies_once_to_the_table_of_a_lost_round`, `test_revocation_reaches_the_regions_that_are_carried_from_a_lost_round` and `test_erasure_from_a_lost_upload_ends_the_carry_over_of_its_table`.
