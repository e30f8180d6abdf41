# The upgrade from 0.3.4 forgot a late price

**Found by** an independent tester.

**How it showed.** A price was entered with `--since` after a firm's last upload with 0.3.4. From the upgrade on, that model's costs were three times too high.

**Cause.** The migration assumed that the frozen costs knew today's price history.

**Fix.** A logged cost over its frozen one is the factor that was applied. The first pass uses it where it equals a factor of the history, which also repairs ledgers that 0.4.0 has converted or merged. Feedback keeps the recorded or assumed factor, because its cost may be computed from list prices.

**Cost.** One more step in the first pass after the upgrade.

**Test.** `test_price_that_was_entered_just_before_the_upgrade_from_release_0_3_4_applies_once`.
