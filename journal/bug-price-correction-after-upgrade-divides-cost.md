# Correcting a backdated price of 0.4.0 halved a model's cost

**Found by** an independent tester.

**How it showed.** A price was backdated under 0.4.0, and corrected after the upgrade. The cost was 0.0027 instead of 0.0055.

**Cause.** The correction divided by the bound that this release applies, but 0.4.0 had applied an estimate.

**Fix.** The scale in force is read from the table and its build's first one.

**Cost.** None of its own.

**Test.** `test_corrected_price_restores_a_cost_that_release_0_4_0_had_scaled_by_an_estimate`.
