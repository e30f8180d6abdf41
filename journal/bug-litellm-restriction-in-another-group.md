# A misplaced restriction was ignored in a call to another LiteLLM group

**Found by** an independent tester (a model), and reproduced on LiteLLM's proxy.

**How it showed.** A call to a group that the plug-in does not route had `allowed_models` at its top level. That group's provider got the text.
The same call to `auto` was refused.

**Cause.** The plug-in looked for misplaced parameters only in routed calls, and in calls with an object `fedrouter`.

**Fix.** Every other call is refused if it has `allowed_models`, `min_quality` or `max_cost` at its top level, in its metadata or in `extra_body`,
or a restriction in an object `fedrouter` under another field. Applying all of a routed call's checks was rejected: they would also refuse
names that a program may log, such as `embedding_space` and `fedrouter_client`.

**Cost.** One search of each unrouted call's fields. A program that uses one of the three names for its own metadata must rename it.

**Test.** `test_misplaced_restriction_in_a_call_to_another_group_is_refused`, and `test_refusal_applies_to_chat_and_responses` on the proxy.

**Found in the fix,** by a second tester (a model). A call that LiteLLM translates passes the hook again without its object, and the check then found the proxy's copy of it. A valid restricted call
to `/v1/messages` for another group with a mapped model got 400. A call that has a decision now skips the check (`test_translated_call_to_another_group_keeps_a_valid_restriction`).
