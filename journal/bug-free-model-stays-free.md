# A model that was free stayed free after `set-price`

**Found by** a review of the code (by a model), and reproduced by an independent tester (a model).

**How it showed.** A model was registered at `0/0` and then priced at `3/15`. Nodes kept quoting it as free and chose it under a tight `max_cost`. A model at `0/4` never charged for its prompt. A model that was free for a while, or returned from retirement at a price, was too cheap in later rounds.

**Cause.** Tables store costs at the registered price and multiply them by a ratio, which cannot leave 0. The rows of the free period also stay in the uploads and lower the mean.

**Fix.** A new price replaces a registered 0, and the price history keeps the 0. Every published table gives such a model its list price per input token, and at least the answer cost that its list price implies at the other models' median answer length.

**Options not built.** Pricing at decision time would change the replay of old decisions and miss older nodes. Dropping the free rows' costs at the client would change frozen sums, whose differences the ledger must not release.

**Review.** An independent tester (a model) set a price of 0 for one second. The model, whose answers were short, then cost 5.5 times too much in every later table. Clients skip a cost of 0 by default, so a model that had a price before its free period now keeps the cost that its uploads show.

**Second fix.** The floor still overpriced a model with short answers that had been added as free, and a later free period lowered the cost of a model whose free rows were uploaded. A coordinator cannot tell those two apart, but a client can:

- Once a model's price has changed, a cell with a cost of 0 is uploaded at the mean cost of the other cells of its centroid and model, or at 0 if there is none. Frozen sums stay as they are, and the result is a function of whole cells. The rule does not use the rows' times, which an operator could probe with short free periods. Leaving the cells out would have lost their scores.
- The builder takes a cost of 0 for unknown, and no longer averages such a cell with paid ones.
- A model with one list price of 0 gets the real factor of that period in its history, like any change of one price.
- The floor applies only to estimates from before the price, including those of the round that was unfinished then, and while no upload shows a cost.

An independent tester (a model) then showed that free rows passed for a discount on prompts that all firms have: 0.64 of the true cost after an input price of 0, and 0.30 after a free period under release 0.3.0, which left no entry in the history. The builder now assumes no such discount for a model that was free or has a cell with a cost of 0, and the client's rule covers every model with a list price (`test_*_pass_for_a_discount`).

**Cost.** A client of an earlier release with a cost of 0 in `[default_costs]` still adds free and paid rows of one period together, and the floor no longer hides that.

**Tests.** `test_uploaded_costs_of_a_free_period_do_not_lower_a_later_price`, which runs the client, the builder and the store, and the other tests on free models in `tests/unit/coordinator/test_published_costs.py`.
