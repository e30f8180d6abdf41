# A corrected price stayed in a blend as a surcharge

**Found by** an independent tester.

**How it showed.** The operator typed a fifth of a price and corrected it ten bills later. The firm then expected five times the cost, sent the model nothing, and got no bill to correct that.

**Cause.** The last step in the ratio of bill to list price was taken for a new contract, although the list price had moved and the bills had not.

**Fix.** A run of bills that continues the contract at another of the model's entered prices is taken to be at that price. The first version let a first run choose freely. An unlogged cache that raised its level by 8% then made it a discount on the mistyped price, so levels now have a tolerance of 0.2 before the fit. See [bill-model.md](bill-model.md).

**Cost.** None of its own.

**Test.** `test_corrected_price_leaves_no_trace_in_a_blend`.
