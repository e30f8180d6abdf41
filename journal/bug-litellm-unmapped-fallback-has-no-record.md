# LiteLLM's fallback to a group without mapped models had no record

**Found by** a review.

**How it showed.** After the routed models had failed, LiteLLM sent the text to a group `backup`. No usage record had that recipient or its cost, so the report for a client omitted it, and no budget counted it.

**Cause.** A usage record was written only for a decision, and that call has none.

**Fix.** The hook that precedes each call writes an open record for a call that it lets pass without a decision, and waits until that is durable. LiteLLM's log object of the call carries the record's ID to the hooks that end it.
The ID starts with that of the request's last decision, so an erasure of that decision finds it. Refusing the fallback would have ended a documented use. An attempt without a decision in all of the plug-in's hooks was the first plan, but such a call needs none of their rules.

A first version took a whole reply's cost from the reply, where LiteLLM has not yet put it. It now asks LiteLLM's calculator.

**Cost.** Such a call waits for one flush. It first reserved the estimate of the failed attempt, and a tester's 40 concurrent calls spent six times the budget. It now reserves its output limit, or 8,192 tokens, at the deployment's prices (`test_fallback_to_another_group_reserves_its_own_price`). A stream's cost is recorded just after its end, and the estimate stands if the process dies first.

**Test.** `test_fallback_to_a_group_without_mapped_models_is_recorded`.
