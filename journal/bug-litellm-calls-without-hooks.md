# Pass-through paths, synchronous calls and label headers bypassed the plug-in

**Found by** an independent tester and a review.

**How it showed.** `/anthropic/v1/messages` of the proxy forwarded a restricted text with its client's name. `litellm.completion` ignored restrictions, and `x-fedrouter-client` was neither recorded nor removed.

**Cause.** LiteLLM runs none of the plug-in's hooks there.

**Fix.** The plug-in wraps the proxy's `pass_through_request` and LiteLLM's `function_setup`. The proxy's own pre-call hook was no option, because it does not see a pass-through request's headers. Label headers are read as in the gateway.

**Cost.** A pass-through request with a label gets 400. Both wrappers depend on LiteLLM 1.116.

**Test.** `test_pass_through_path_refuses_restrictions_and_labels`, `test_synchronous_call_refuses_a_restriction_and_drops_labels` and `test_label_headers_are_recorded_and_reach_no_provider`.
