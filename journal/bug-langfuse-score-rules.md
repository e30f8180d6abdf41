# Two rules for scores did not apply to Langfuse exports

**Found by** an independent tester (a model), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With `score_range = [1, 0]`, a Boolean score `hallucination` gave a mean quality of 0.1 in place of 0.9 | Boolean scores were read with a fixed range of 0 to 1 | They keep the direction of `score_range`, as [other Booleans](bug-boolean-score-rescaled.md) do |
| With `[scores] key = "trace_id"`, a model that wrote titles was credited with the 200 grades of another's answers | The search for IDs that several models answered never ran with the preset | It runs if `key` or `log_key` is set, and those rows are skipped as `ambiguous_score` |

**Rejected.** Skipping every trace with several generations under such a key would also drop logs in which one model answers all turns, and the firm has chosen that join itself.

**Cost.** With such a key, each pass reads the log's IDs and models once more.

**Tests.** `test_boolean_langfuse_score_has_the_direction_of_the_range` and `test_langfuse_score_with_a_custom_key_is_not_credited_to_several_models`.
