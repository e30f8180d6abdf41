# A stopped Responses stream lost its tokens and its model

**Found by.** An independent tester (a model).

**Symptom.** After a caller stopped a stream at event 300, the usage record had 0 output tokens, and
`previous_response_id` went to another model.

**Cause.** Text and IDs were read only from the last event. In all three APIs, streamed tool arguments and reasoning did
not count toward the estimate either.

**Fix.** The reader takes IDs from `response.created` and `response.output_item.added`, and counts every streamed delta
but audio.

**Cost.** None measured.

**Test.** `test_stopped_responses_stream_keeps_its_usage_and_its_model`.
