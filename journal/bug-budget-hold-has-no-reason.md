# Near the end of a budget, a held conversation had no reason

**Found by** CI, in 1 of 2 runs of the TLS closed loop (`check_long_prompts_keep_their_model`).

**How it showed.** A follow-up stayed on its model, but its reply and audit record lacked `held_for_cache`.

**Cause.** If the dearest model does not fit the rest of a budget, a conversation is restricted to its own model. The rule for holds then saw a single model, and so no hold.

**Fix.** The restriction adds `held_for_cache` or `held_for_tool_exchange` itself.

**Cost.** None.

**Test.** `test_conversation_that_the_rest_of_a_budget_keeps_on_its_model_has_the_reason`.
