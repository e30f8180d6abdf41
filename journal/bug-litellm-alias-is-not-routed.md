# An alias of the routed group, or a fallback to it, bypassed blocks and the budget

**Found by** an independent tester (a model).

**How it showed.** With a third mapped model outside the group, a blocked model got 11 of 20 requests through an alias, and 13 of 20 through a fallback.

**Cause.** The first hook sees only the requested name, so it recognized the group by its having exactly the mapped models.

**Fix.** The deployment filter also checks the group of the deployments that it is given.

**Test.** `test_group_without_all_mapped_models_is_routed_under_any_name`.
