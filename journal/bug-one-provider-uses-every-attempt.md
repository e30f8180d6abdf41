# One provider's outage failed a quarter of the requests

**Found by** an independent tester.

**How it showed.** A provider hosted the three best models. Whenever their probes were due together, they used up `max_attempts`, although a fourth model was healthy.

**Cause.** Attempts counted models, not providers.

**Fix.** The last attempt prefers a provider that has not failed this request. Not counting probes would still fail the first requests of an outage, and one circuit per provider would skip healthy models with a failing one.

**Cost.** After two failures at one provider, its third model loses that request to another provider's.

**Test.** `test_provider_with_the_three_best_models_fails_no_request`.
