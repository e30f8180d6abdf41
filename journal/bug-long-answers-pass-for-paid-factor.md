# A model's long answers in other topics were removed as a surcharge

**Found by** an independent tester, in the first version of [the bill model](bill-model.md).

**How it showed.** Five firms logged only dollars, in topics of their own, where one model's answers were five times as long. It was expected at 0.29 of its cost there; 0.4.0 had 0.71.

**Cause.** Every deviation of a source's dollars from the token sums was taken for a price. Keeping it exposed three more faults. The excess raised the implied prompts of all models. The firms' lengths drifted by a
factor of 14, because medians and means alternated on disjoint topics. And screening took the token sources for discounted ones.

**Fix.** What a source always pays beyond the billed price stays. Its implied prompts are limited to 1.3 times its firm's median. Regions and firms are fitted to the same residuals. Sources without a common
region do not contradict each other's costs, as was already so for quality.

**Cost.** A model's short answers in such topics still pass for a discount, which is the higher cost.

**Test.** `test_long_answers_of_one_model_in_topics_without_tokens_are_no_surcharge`.
