# An unentered price of the most used model moved every model's cost

**Found by** an independent tester. It was a regression of [the bill model](bill-model.md), and in no release.

**How it showed.** Five of 12 firms logged tokens. After an unentered threefold price, all costs became 1.3 to 1.4 times too high. After a cut to 0.3, honest firms were flagged in every round.

**Cause.** For a firm without tokens, the builder took most rows to be at the list prices. Once most were at the new price, that became the firm's length of requests.

**Fix.** Those rows are taken to be at the price that the other firms' bills show for that model and period. In the tester's world, all costs stay within 2% over four rounds.

**Cost.** None measured.

**Test.** `test_unentered_price_of_most_rows_of_dollar_logs_moves_no_other_cost`.
