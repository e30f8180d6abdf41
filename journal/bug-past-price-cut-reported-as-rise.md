# First logs that spanned an earlier cut showed a price rise

**Found by** an independent tester.

**How it showed.** A model had cost three times its registered price until 30 days before. The first table reported and applied a rise.

**Cause.** A first log is one period, and its mean bill stood for the latest price.

**Fix.** A first log shows no price if its cells vary as much as they would with 15% of its rows at the list price. The first fix required all cells to agree within 10%, and a tester found that a tenth of batch rows then hid a tripled price. Marking recent cells in the client would not help, because a cell of a small cluster spans weeks. See [bill-model.md](bill-model.md).

**Cost.** A cut in the last 15% of the first logs still passes for a rise, until the next round's bills.

**Test.** `test_first_logs_show_a_price_only_if_all_their_bills_do`, `test_batch_rows_in_first_logs_do_not_hide_a_price`.
