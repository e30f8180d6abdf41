# A cost correction at the upgrade retired a repriced model's cells

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** A model's price had changed. The firm added reasoning tokens to each row's cost between its last upload
with 0.3.0 and its first with 0.3.1. 91 of 800 evaluations stayed, where 0.3.0 keeps 785.

**Cause.** An earlier ledger has no logged cost of a frozen cell. After a price change, the client attributed every
difference to the price factor, scaled the cell by one ratio, and left it out if that fitted badly.

**Fix.** The cause of a difference need not be known, because the current cost is right for both. The first pass offers it as a
correction, under the usual rules, as 0.3.0 did. Only a cell that may not take it follows its price factors, so the cells that 0.2.1
froze with other factors still stay. In 12 seeded histories with two rounds on 0.3.0 and 19,200 rows, the last uploads lacked 7,481
rows before and 3,658 after. Without an upgrade they lack 3,668.

**Cost.** A cell that 0.2.1 froze with other factors may use up its one independent cost correction at the upgrade.

**Test.** `test_cost_correction_at_the_upgrade_applies_after_a_price_change`, `test_upgrade_corrects_costs_as_a_current_ledger_does` and
`test_prices_that_are_backdated_at_the_upgrade_give_no_row_its_own_weight` in `tests/unit/client/test_ledger_upgrade.py`.
