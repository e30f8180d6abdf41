# A LiteLLM upstream's list price replaced the firm's prices in chat streams

**Found by** a review. The docs had only told users to set `uses_stated_cost = false`.

**How it showed.** With default settings, the same call was recorded at 0.005 USD whole, and at 0.0000016 USD streamed.

**Cause.** LiteLLM adds its own list price to a chat stream's usage, and a stated cost took precedence.

**Fix.** The proxy names itself in a reply's headers. Its cost in a chat stream now counts only for a model without prices.

**Cost.** None.

**Test.** `tests/integration/gateway/test_litellm_upstream.py`, whose upstreams no longer have that setting.
