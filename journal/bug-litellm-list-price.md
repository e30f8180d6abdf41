# The plug-in priced streams from LiteLLM's list

**Found by.** An independent tester (a model).

**Symptom.** A stream of `gpt-4o` was recorded at $0.0075, although the firm's prices gave $0.015.

**Cause.** LiteLLM writes its own price into a stream's `usage.cost`, which was taken for the provider's. The tests'
model names were in no price list.

**Fix.** The provider's cost is read from `upstream_usage_cost`, where LiteLLM keeps it. A translation between APIs
drops that field, so a cost that equals LiteLLM's list price is ignored too.

**Cost.** A provider's own cost that equals LiteLLM's list price gives way to the firm's prices.

**Test.** `test_firms_prices_override_litellms` and `test_stream_has_the_providers_own_cost`.
