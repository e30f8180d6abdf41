# A backdated price discarded the measured prompt lengths

**Found by** a developer (a model), from a tester's lead, on real processes.

**How it showed.** One of three models had list prices, and prompts had 200 tokens. After that model's retirement, a backdated price of the second model lowered the
expected cost of the third from 0.020 to 0.011.

**Cause.** A backdated price derives assumed prompt lengths again. It asked the table for the current pool whether the lengths were measured, and only a model with list prices shows that.

**Fix.** It asks the round's own table.

**Cost.** None. Without any list price, uploads carry no lengths, so the next round assumes 2,000 tokens as before.

**Test.** `test_backdated_price_keeps_the_measured_lengths_of_a_retired_model`.
