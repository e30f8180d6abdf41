# The judge and calibration spent past their limits

**Found by** an independent tester.

**How it showed.** A judge without prices kept grading at a recorded 0 USD under a team's budget. Calibration billed 0.80 USD under `--max-spend 0.5` if an upstream had `parameters = {max_tokens = 32000}`.

**Cause.** The judge looked only for the firm's `monthly_budget`. Both reserved their own output limit, which an endpoint's parameters replace, and neither its service tier.

**Fix.** The judge asks whether any budget covers the answer's caller. Both take their reservation from one function, which knows the endpoint.

**Cost.** With such parameters, fewer of these calls run at once.

**Test.** `test_judge_without_prices_stops_under_a_keys_budget` and `test_limit_covers_the_output_limit_in_an_endpoints_parameters`.
