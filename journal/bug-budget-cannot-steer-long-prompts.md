# A budget could not steer requests with long prompts

**Found by** an independent tester (a model). It was a regression of [keeping the limit under a stated weight](bug-stated-weight-lifts-length-limit.md), and was in no release.

**How it showed.** A gateway with a budget of 400 USD sent all of 60 requests with 900,000 tokens to the expensive model, for 135 USD. In simulated months at 0.10 to 0.21 USD per request,
the budget ran out, and 6% to 43% of the month's requests would have got 402. Without the limit, none did.

**Cause.** The controller's weight was at most 1 over the planned cost of a request. The limit is `cost_weight / 200`, so at a planned cost of 0.10 USD it stayed at 0.05 until most of the budget was gone.
The benchmark and the tests of the controller routed by the plain utility, so they did not notice.

**Fix.** The weight is at least `200 * relative_weight**2`. That is 8 at the initial relative weight, below the default of 10, and lifts the limit at the largest one. The same gateway now moves to the cheap model, and spends 38 USD.
The benchmark applies the limit, and has `--prompt-factor`.

The options were compared on seeds 900 to 907, with 3,000 requests, drift 0.5, a prompt factor of 50 and steps of 10 minutes. Quality is relative to the fixed weight that defines the budget.

| Least weight | Months over the budgets of weights 10 and 30, of 16 | Quality at those | Quality with three times the budget of weight 10 |
|---|---|---|---|
| None | 11 | 94%, 88% | 105% |
| None, and no limit, as in release 0.4.0 | 0 | 98%, 99% | 105% |
| **`200 * relative_weight**2`** | 0 | 98%, 92% | 104% |
| `200 * relative_weight` | 0 | 97%, 93% | 103% |
| `400 * relative_weight` | 0 | 96%, 93% | 102% |

A limit of twice the relative weight, at an unchanged `cost_weight`, had up to 0.05 more quality under tight budgets in a prototype. It needs a new parameter from the gateway to the kernel, and was not built.

On the unused seeds 910 to 917 (`python -m benchmarks.gateway.budget --seeds 910 918 --requests 3000 --drifts 0.5 --prompt-factor 50`), 8 of 32 months ended over their budget, instead of 21, and the worst at 119% instead of 153%.
With a factor of 1, the results are unchanged. The budget of weight 100 is there only 5% above the cheapest model's cost, and on seeds 900 to 907 it was exceeded in all months without the limit too. The test first had that budget, and has those of 10 and 30 instead.

**Cost.** Under a tight budget, long prompts get about 7% less quality than without the limit: the high weight also moves short requests.

**Test.** `test_budget_holds_behind_long_prompts_whose_limit_needs_a_high_weight`.
