# A chain of stored responses counted its instructions in every step

**Found by** an independent tester (a model), on real processes.

**How it showed.** An agent loop used `previous_response_id` with 6,000 tokens of instructions. Its estimated size grew by that much in each step. At step 15, a tool's result went to a model with a
larger context, and at step 33 the request was refused, although the real prompt had about 7,000 tokens.

**Cause.** The previous request's whole size was added. The Responses API does not carry over instructions, tools or the format, so each request repeats them.

**Fix.** Those parts of the new request are subtracted from the previous size first. The tester's loop now ends at 6,459 tokens on its first model.

**Cost.** If the instructions change within a chain, the estimate is off by that difference.

**Test.** `test_instructions_and_tools_count_once_in_a_chain_of_stored_responses`.
