# A prefill moved a tool exchange to another model

**Found by** an independent tester (a model), on real processes.

**How it showed.** A request ended with a tool's result and an assistant message `{`, which the model was to continue. It went to another model than the one
that had called the tool. A client that prefilled every turn also lost `held_for_cache`.

**Cause.** The final assistant message was taken for the model's last answer, so no result followed it. It was also part of the request's key, which the next
request could not repeat.

**Fix.** Final assistant messages count toward the size and the features only. They can also be an answer that was cut or paused, so the
key of the messages before them is looked up too. A request with `previous_response_id` or `conversation` omits that key, because its keys can reach the disk.

**Cost.** An exact repeat of a prefilled request counts as a later turn, and is not used for exploration.

**Test.** `test_prefill_hides_no_earlier_turn`.

**A paused turn.** A tester (a model) suspected that the continuation after the Messages API's `pause_turn` could change model, and a real gateway did move it. A final assistant message with a
server tool's call now counts as a tool exchange. The call's ID identifies it, since another tester (a model) moved it with a second request that had the same question (`test_paused_server_tool_continues_on_its_model`).
