# A firm with long requests saw untried models at a fifth of their cost

**Found by** an independent tester.

**How it showed.** A firm logged dollars for three of five models, with requests of 10 times the usual length. Its regret was 0.35, against 0.004 on the tried models.

**Cause.** The shared factors were linear, with a prior deviation of 0.7, so each tried model's own factor took the difference.

**Fix.** The factors are logarithms. What all models share is a length, and a model's own factor stays near 1 unless the data reject that. See [bill-model.md](bill-model.md).

**Cost.** None of its own.

**Test.** `test_dollars_of_long_or_short_requests_price_the_untried_models`.
