# A cost correction at the upgrade retires a repriced model's cells (open)

**Found by** an independent tester (a model), in a check of the fixes for this release.

**Symptom.** A model's price had changed. The firm added reasoning tokens to each row's cost between its last upload
with 0.3.0 and its first with 0.3.1. 91 of 800 evaluations stayed, where 0.3.0 keeps 785.

**Cause.** An earlier ledger has no logged cost of a frozen cell. After a price change, the client attributes every
difference to the price factor, scales the cell by one ratio, and leaves it out if that fits badly.

**Why it is open.** Attributing the difference to an edit would again retire the cells that 0.2.1 froze with other
factors, or whose price was backdated. A version 2 ledger does not record which release froze a cell. No fix was built.
Upload once with 0.3.1 before correcting costs.

**Test.** `test_cost_correction_at_the_upgrade_applies_after_a_price_change` in
`tests/unit/client/test_ledger_upgrade.py`, which is expected to fail.
