# A blend invented a preference from scores that vary less than predicted

**Found by** an independent tester. Release 0.4.0 has it too.

**How it showed.** A firm had 10,000 rows each of two models, with mean scores of 0.83 and 0.96. Its scores followed a query's difficulty half as strongly as the table said.
The blend expected 0.475 of the first model, and the share of the 17 times dearer one rose from 30% to 100%.

**Cause.** The regression had no slope on the predicted log-odds. It flattened the predictions with a leniency of 3.5, which saturates the link, and restored the two means with preferences of -1.9 and 2.3. Decisions use the preferences without the leniency.

**Fix.** If the preferences exceed their prior, a second fit has a slope within each model. It counts if it halves their squared norm. The tester's firm now gets 0.811 and a share of 32%.
We first fitted that slope always. It then competed with the grader's factor, and a compressed scale of scores moved estimates by up to 0.39 logits.

**Cost.** A second binned regression for a firm that differs from the others. Audit logs have format version 7, and version 6 replays without the slope.

**Test.** `test_scores_that_vary_less_than_predicted_keep_each_models_mean`.
