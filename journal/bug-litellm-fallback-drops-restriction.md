# A LiteLLM fallback dropped the restriction

**Found by** an independent tester.

**How it showed.** The only allowed model failed. A fallback with its own `metadata` or `extra_body`, or a deployment's `fallbacks`, then sent the text to an unmapped model.

**Cause.** Each hook read the restriction and the plug-in's marks from the attempt's fields, which a fallback replaces.

**Fix.** The wrapper of the Router's call records both, and they bind every call that LiteLLM makes while that runs. A first version marked the call again in the plug-in's `run`, but LiteLLM replaces the metadata only after that.

**Cost.** A guardrail or semantic cache that calls an unmapped model inside a restricted call is refused too.

**Test.** `test_fallback_keeps_the_restriction` and the two tests after it.
