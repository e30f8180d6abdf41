# A bad request went to every provider

**Found by.** A review of the docs (by a model).

**Symptom.** A malformed or content-filtered request was sent to every allowed model, whatever `max_attempts` was.

**Cause.** No refusal counted, because the next model may have a feature that this one lacks.

**Fix.** Refusals count once a content filter, or a model that has answered this kind of request, has refused. Three
such refusals in a row end that model's standing, so a provider that starts to refuse everything cannot block the search
for good. Counting every refusal was rejected: a feature that only the fourth best model has would never be found. For a
kind that no model has answered, no fix exists. A malformed request and one that only the last model supports get the
same replies until that model is asked.

**Cost.** One more write to the shared map for each answer. A valid request can fail up to three times if its usual
model starts to refuse and the next two lack a feature.

**Test.** `test_content_filter_counts_toward_max_attempts`,
`test_malformed_request_of_a_known_kind_stops_at_max_attempts` and
`test_content_filter_ends_after_three_models_with_its_own_status`.
