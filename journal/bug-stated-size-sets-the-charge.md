# A caller's stated size decided what its call took from budgets and limits

**Found by** independent testers.

**How it showed.** With `fedrouter.input_tokens = 0` and streams that it closed early, a key of 1 USD sent 11 USD of prompts. With 2^31 - 1 and a timeout, a key of 5 USD recorded 10,737 USD, and the whole firm got 402. So did an abandoned `n = 10**9`. A negative size emptied a token limit's bucket, and 10^12 filled a team's for years.

**Cause.** The stated size replaced the request's own in its profile, from which the reservation, the estimate of an unanswered call and the rate limit were all computed.

**Fix.** The profile keeps three sizes: the one for routing, an estimate from the content, and an upper bound. Only routing reads the first. An estimate ends at the model's context, and `n` at 128, which is OpenAI's limit.
The loose part of a reservation takes at most half of the rest of the key's budget, also from its team's and the firm's, so it cannot stop other callers.
My first version capped the whole reservation at the key's budget. An independent tester then spent 11 USD of a team's 4 through ten keys of 0.25 USD, so the estimated input and the output limit are now always held (`test_first_calls_of_keys_with_tiny_budgets_stay_within_the_firms`).

**Cost.** A request that states a size asks the table once more for its expected cost. A larger `n` gets 400.

**Test.** `test_stated_size_changes_no_estimate_of_a_call`, `test_key_holds_no_more_of_the_firms_budget_than_its_own` and `test_report_and_limits_agree_with_the_providers_bill`.
