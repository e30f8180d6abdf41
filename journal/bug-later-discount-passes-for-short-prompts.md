# A discount in later dollars passes for shorter prompts (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** A firm's log lost its token columns, and it later got 40% off every model. Requests that state `input_tokens` were priced 1.66 times too high.

**Cause.** A regression of the rule that explains a change common to all models by the lengths. Without it, longer prompts passed for a rise of every price, in the shared table too, so it
stays.

**Fix.** None yet. Dollars alone hardly tell the two apart.

**Cost.** None.

**Test.** `test_discount_on_all_models_in_later_dollars_applies_to_a_stated_length`, expected to fail.
