# LiteLLM's fallbacks bypassed a spent budget

**Found by.** An independent tester (a model).

**Symptom.** With a fallback to a group without mapped models, that group answered every request once the budget was
spent.

**Cause.** LiteLLM falls back after any error, and the last hook refused an undecided call only for a restriction.

**Fix.** That hook also applies the budget to every call that began in a routed group.

**Cost.** None measured.

**Test.** `test_spent_budget_stops_the_fallback_to_another_group`.
