# Shadow mode gave a cache discount to a model without a cache

**Found by** an independent tester.

**How it showed.** The answering model reported 99,000 cached tokens of 100,000. The routed model had `cache_seconds = 0`, and its cost was still computed with that discount, at a ninth of the true one.

**Cause.** The discount depended only on whether the conversation would have stayed on that model.

**Fix.** It also needs a cache that lasts from the previous turn.

**Cost.** None.

**Test.** `test_shadow_gives_no_cache_discount_to_a_model_without_a_cache`.
