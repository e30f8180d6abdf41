# A second model was taken for an alias of the first

**Found by** an independent tester.

**How it showed.** 1,000 queries were graded on two models with one price, which passed 96% and 99.5%. The second model lost 213 rows, with all its failures.

**Cause.** Rows that agreed in 95% of their values were a renaming. Each cell with a different score was then withheld for good.

**Fix.** Only a cell whose every score agrees moves. The rows of any other are held as `replaced_model`. Rows with a later timestamp are a renaming only if all agree, and rows with a new declared key never are. My first version judged a cell without the members that return from a merged cell, and lost 12 of 296 rows in an existing test.

**Cost.** A renaming of only some rows of a cell now needs an answer.

**Test.** `test_model_with_the_same_price_and_fewer_failures_loses_no_row`.
