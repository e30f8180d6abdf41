# First logs that spanned an earlier cut showed a price rise

**Found by** an independent tester.

**How it showed.** A model had cost three times its registered price until 30 days before. The first table reported and applied a rise.

**Cause.** A first log is one period, and its mean bill stood for the latest price.

**Fix.** A first log shows a price only if all of its cells agree within 10%. Marking recent cells in the client would not help, because a cell of a small cluster spans weeks. See [bill-model.md](bill-model.md).

**Cost.** A wrong list price beside fees or an unlogged cache is learned one round later.

**Test.** `test_first_logs_show_a_price_only_if_all_their_bills_do`.
