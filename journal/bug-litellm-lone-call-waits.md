# A lone call of the plug-in waited for LiteLLM's timeout

**Found by** a review.

**How it showed.** With no other traffic, a call to a provider that hung, or whose machine was lost, moved to another model only at LiteLLM's
`timeout`.

**Cause.** One call cannot open a circuit, and the plug-in could only cancel a call, which would lose a slow answer. LiteLLM's connections send no
keep-alive probes by default.

**Fix.** At the gateway's time for a hedge, the wrapper of the Router's method starts a second call beside the first, among the untried models. That
has its own metadata and logging object, because the hooks find an attempt by them. If it answers first, the caller's metadata gets its decision. The
plug-in also gives LiteLLM's keep-alive settings the gateway's values, unless the environment sets them.

**Cost.** Both calls can be billed. A partition of over 40 s now ends a call of LiteLLM, also one to a group that is not routed.

**Test.** `test_lone_call_to_a_silent_model_gets_a_hedge_and_the_first_answer_wins` and `test_lone_call_leaves_a_provider_whose_machine_is_lost`. The
hedge was also run in the real proxy, in all three APIs, whole and streamed.
