# A formerly free model's prompt had no price in a table of release 0.3.0

**Found by** an independent tester (a model), before the release.

**How it showed.** After an upgrade and `model set-price`, a prompt of 100,000 tokens cost 0.004 instead of 0.302, until the next round.

**Cause.** The code tested for the newest table format, where it meant any format with input costs. Raising the format to 4 excluded format 3.

**Fix.** It compares with `EXTENDED_FORMAT_VERSION`.

**Test.** `test_prompt_of_a_formerly_free_model_is_priced_in_every_table_with_input_costs` in `tests/unit/policy/test_prices.py`.
