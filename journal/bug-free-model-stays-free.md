# A model that was free stayed free after `set-price`

**Found by** a review of the code (by a model), and reproduced by an independent tester (a model).

**How it showed.** A model was registered at `0/0` and then priced at `3/15`. Nodes kept quoting it as free and chose it under a tight `max_cost`. A model at `0/4` never charged for its prompt. A model that was free for a while, or returned from retirement at a price, was too cheap in later rounds.

**Cause.** Tables store costs at the registered price and multiply them by a ratio, which cannot leave 0. The rows of the free period also stay in the uploads and lower the mean.

**Fix.** A new price replaces a registered 0, and the price history keeps the 0. Every published table gives such a model its list price per input token, and at least the answer cost that its list price implies at the other models' median answer length.

**Options not built.** Pricing at decision time would change the replay of old decisions and miss older nodes. Dropping the free rows' costs at the client would change frozen sums, whose differences the ledger must not release.

**Review.** An independent tester (a model) set a price of 0 for one second. The model, whose answers were short, then cost 5.5 times too much in every later table. Clients skip a cost of 0 by default, so a model that had a price before its free period now keeps the cost that its uploads show.

**Open.** A model that was added at a price of 0 stays overpriced if its answers are shorter than the median. A later free period lowers the cost if firms upload its rows through `[default_costs]`. Both need uploads that say which costs were 0, and both have a strict `xfail` case.

**Tests.** The first five in `tests/unit/coordinator/test_published_costs.py`.
