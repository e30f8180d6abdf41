# Longer prompts in later dollar rows passed for a price rise

**Found by** an independent tester, in the first version of [the bill model](bill-model.md).

**How it showed.** Six firms logged tokens, and then only dollars for prompts of three times the length. Requests that stated their length cost 1.8 times their bill, in the table and in the blend.

**Cause.** Each model's later dollars were compared with its own earlier tokens alone.

**Fix.** A step that all of a firm's other models show too is its lengths. The builder subtracts it before it forms a bill, and the blend gives it to the prompts.

**Cost.** A price change of all of a firm's models at once does not show in dollars that follow tokens. If the answers grew instead, a request that states its length is too cheap, as in 0.4.0.

**Test.** `test_other_prompts_in_later_dollars_are_no_change_of_price`.
