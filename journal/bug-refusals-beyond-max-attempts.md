# A bad request went to every provider

**Found by.** A review of the docs (by a model).

**Symptom.** A malformed or content-filtered request was sent to every allowed model, whatever `max_attempts` was.

**Cause.** No refusal counted, because the next model may have a feature that this one lacks.

**Fix.** A content filter's refusal counts. For a malformed request no fix exists that keeps valid requests answered:
`temperature=7`, which no model accepts, and `temperature=1.5`, which only the last accepts, get the same replies until
the last model is asked. The first attempt counted all refusals once a model that had answered that kind of request
refused. An independent tester (a model) showed that 10 of 10 valid requests with `temperature=1.5` then failed, so it
was undone.

**Cost.** A request that three content filters refuse no longer reaches a fourth model.

**Test.** `test_content_filter_counts_toward_max_attempts`, `test_value_that_only_the_last_model_accepts_is_answered`
and `test_content_filter_ends_after_three_models_with_its_own_status`.
