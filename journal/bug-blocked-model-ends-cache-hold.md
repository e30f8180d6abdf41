# A blocked model ended the hold for a prompt cache

**Found by** an independent tester (a model), on real processes.

**How it showed.** With `large` blocked, 10 of 10 long conversations moved from `medium` to `small`. Each gained 0.020 in utility, and lost a cache worth 0.198.

**Cause.** The conversation's model was compared with all capable models, including those that the node blocks or leaves out of its `allowed_models`. The blocked model
won, so nothing was held, and the decision among the others ignored the cache.

**Fix.** The comparison omits the models that the node excludes from that decision.

**Cost.** One set lookup per model in a later turn.

**Test.** `test_model_that_the_node_excludes_ends_no_hold_for_the_cache`.
