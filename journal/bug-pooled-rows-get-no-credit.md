# Pooled rows gave no credit toward coverage

**Found by** an independent tester (a model), on real processes.

**How it showed.** Five firms added 1,000 routed rows each per round, and the operator kept their weights equal to their logs. Each uploaded 99% of its evaluations. Yet coverage fell from 100% to 83%, 70% and 60.5%, and the fifth round was refused with all five uploads.

**Cause.** Credit is capped at `Summary.summarized_weight`, which counted only the totals. Those omit pooled and expired sums, and most routed rows are pooled. The fault tests' checker had copied that formula.

**Fix.** The weight counts every evaluation that the builder uses. That includes expired sums, so a firm is covered while it repeats the sums of the log for which it was registered. The checker now counts the summary's entries. Coverage in the same run is above 99% in every round.

**Cost.** None. A receipt keeps the credit with which it was issued, and a coordinator of an earlier release still gives the lower one.

**Test.** `test_summarized_weight_counts_each_evaluation_of_the_period_sums_once` in `tests/unit/formats/test_summary.py`.
