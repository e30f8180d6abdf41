# Fault workloads had been eased after failures

**Found by** a review of the tests' history (by a model).

**Cause.** In each case the harness had failed for lack of activity or time, and the hard case was dropped instead of getting its own test.

| What was dropped | Its scenario now |
|---|---|
| Rounds that end before a slow client's upload | `test_client_that_is_slower_than_every_round_is_never_counted_and_leaks_nothing` closes nine rounds just before the upload. `campaign --short-rounds` never extends a round after the first fault |
| 96 senders for 400 firms | `test_96_senders_upload_for_400_firms_while_coordinators_fail`, on both stores. It uses no recording proxies, which were the bottleneck |
| A crash at every step, however many | `test_crash_at_each_step_from_accept_to_publish` again runs until no step is left. `test_crash_at_each_step_of_a_lease_renewal` forces the steps of a slow build |
| Faults before the first upload or erasure | `test_fault_during_the_first_upload_and_the_first_erasure` and `test_erasure_follows_a_first_upload_without_a_receipt` |

`--short-rounds` was at first not in CI, and now is. It fails on an overloaded machine. No client can upload to rounds that are all shorter than its attempt, so that campaign's progress depends on the machine's speed.

**Cost.** None in the product, which passed all of them unchanged.
