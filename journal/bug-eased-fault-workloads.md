# Fault workloads had been eased after failures

**Found by** a review of the tests' history (by a model).

**Cause.** In each case the harness had failed for lack of activity or time, and the hard case was dropped instead of getting its own test.

| What was dropped | Its scenario now |
|---|---|
| Rounds that end before a slow client's upload | `test_client_that_is_slower_than_every_round_is_never_counted_and_leaks_nothing` closes nine rounds just before the upload. `campaign --short-rounds` never extends a round after the first fault |
| 96 senders for 400 firms | `test_96_senders_upload_for_400_firms_while_coordinators_fail`, on both stores. It uses no recording proxies, which were the bottleneck |
| A crash at every step, however many | `test_crash_at_each_step_from_accept_to_publish` again runs until no step is left. `test_crash_at_each_step_of_a_lease_renewal` forces the steps of a slow build |
| Faults before the first upload or erasure | `test_fault_during_the_first_upload_and_the_first_erasure` and `test_erasure_follows_a_first_upload_without_a_receipt` |

**Cost.** None in the product, which passed all of them unchanged.

## Two more, before release 0.4.0

| What was dropped | Its scenario now |
|---|---|
| A conversation keeps its prompt cache at the weights 10 and 50. Once stated prices steered routing, the old prices made leaving right, so the follow-up got a weight of 100,000 | The prompt has 160,000 tokens, so the cache is worth 0.118 USD, or 1.18 at a weight of 10. That exceeds any difference in quality, and without its cache the model loses by 2.5. The short prompt at the high weight stays too. A run fails without a hold at an ordinary weight |
| An append in each attempt of a client. A third of the attempts skipped it, to upload by digest | Both clients append in every attempt again. A third client has the unchanged log and its own schedule of faults. A run fails without an upload by digest |

The first runs lost 7 and 147 holds, because the blend priced a prompt at 5% to 11% of its list price. My first guess was a fault of the blend alone. But the harness had
graded each answer of the plug-in with the decision's own estimate, capped at 0.03 USD, so the blend learned its own error. Those grades now state the provider's bill, and no hold is lost.
A model that did not write this change accepts it: the old grades were false bills, and no check changed. Dollar grades with only `input_tokens` have left this loop, and keep their tests in `tests/unit/evaluation/test_blend.py`.

## Why `--short-rounds` timed out under load

At a load average of 150, one client had no success for 150 s. Confining the campaign to one core reproduced it: attempts took 47 to 101 s, and rounds were open for at most 7 s.
Each attempt ended with `no_open_round` and exit status 75, which is right. The harness had demanded progress that no client can make. A short round now waits for a client
only after four misses, and only if its last attempt took longer than any round can stay open, which is 8 s. The first version had 3 s, which also
excused a client that could have met a round.
