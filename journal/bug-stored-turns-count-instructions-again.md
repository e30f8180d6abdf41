# A chain of stored responses counted its instructions in every step

**Found by** an independent tester (a model), on real processes.

**How it showed.** An agent loop used `previous_response_id` with 6,000 tokens of instructions. Its estimated size grew by that much in each step. At step 15, a tool's result went to a model with a
larger context, and at step 33 the request was refused, although the real prompt had about 7,000 tokens.

**Cause.** The previous request's whole size was added. The Responses API does not carry over instructions, tools or the format, so each request repeats them.

**Fix.** Under its IDs, a turn is remembered with its size less those parts. The tester's loop now ends at 6,459 tokens on its first model.

**Failed attempt.** The first version subtracted the new request's parts from the previous size. A second tester (a model) added 5,000 tokens of instructions in the second turn, which then hid the
stored document, and the request went to a model that could not hold it.

**Cost.** The instructions of each Responses request are encoded once more. A chain that began under an earlier release keeps its excess.

**Test.** `test_instructions_and_tools_count_once_in_a_chain_of_stored_responses` and `test_stored_turns_keep_their_size_when_the_instructions_change`.
