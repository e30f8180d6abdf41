# A backdated price applied twice

**Found by** an independent tester (a model), on real processes.

**How it showed.** A provider cut a price to a fifth, and a round learned that from the logs. The operator then entered the price with `--since`. The table multiplied the learned cost by a fifth again, so `max_cost` admitted a model above it until the next round.

**Cause.** Clients restate costs at the registered price with the history that they know. A table built before the operator's entry holds an unknown share of rows at the new price, but was treated as wholly at the old one. A round that is unfinished at the entry has the same uploads.

**Fix.** Publishing compares the price history that the uploads could know with the present one. If they differ before the round's seal, the model's cost level comes from the last table sealed before the change, moved as the other models have moved, or else from its list prices. The correction is limited to what the change can explain. Clients restate their rows in the next round.

**Cost.** Nodes download that table whole, not as a delta. Without list prices and without an earlier table, nothing shows the share: logs wholly at an old price of 1 and logs wholly at a new price of 1 give the same uploads. The table assumes the first until the next round.

**Review.** A second tester (a model) showed that the first fix also took an ordinary change in an open round for a backdated one, and so undid it for a new model with long answers. For a round's own table, only a change dated before the opening counts now. The estimate from list prices can still be wrong for such a model, by at most the change's factor, until the next round.

A third tester (a model) showed that this estimate cancelled a threefold increase for a model with long answers, so that `max_cost=0.05` admitted a request of 0.12 USD. Letting it only raise a cost still applied an increase twice.

**Without an earlier table,** no estimate can be right: long answers at the old price and shorter ones at a higher price give the same uploads. The estimate from list prices is gone, and `set-price` is refused with `ambiguous_price`. A refusal alone would leave the logs unrestated for good, so a retired model's price can now be set: the model then returns without evidence, and the next round learns its restated cost. The command is also refused while a round with that model is unfinished, even one without uploads, because a client may be summarizing with the old prices. `table republish` of such a table is refused, and a recovery, which must not fail, drops the model's evidence. The cost is a cancelled round, or a model that is not chosen until the next round.

**Within the open round,** found by a fourth tester (a model): a change that was dated after the opening passed for an ordinary one, and applied twice to the rows uploaded in between. Each price history that was in force during the round is now compared with the present one, up to the moment of its replacement. That moment is the time of the table that the change published. This also covers a mistyped price that is corrected within the round. The earlier table is itself restated, which a second backdated change needs.

**Review of that fix.** A fifth tester (a model) found three more faults on real processes:

| How it showed | Cause | Fix |
|---|---|---|
| The 15th backdated price took 39 s | Restating the earlier tables read 2^n of them | Each is restated once per publication |
| Four of six models doubled their price, and each entry applied twice | Their median change passed for longer requests | Models with a detected cost change are left out of that median. If all have one, longer requests explain that equally well, and all still count. |
| A cut that the table had followed applied twice when entered without `--since` | The command dated it now | It is refused until `--since` gives the time |

**All models together.** If every model doubled its price, each entry took the others' change for longer requests, and all six costs ended at 2.0 times the truth. A model with a backdated price no longer counts in that median. The earlier entries cannot know of the later ones, so the last one restates all models from the round's own table. The costs now end at 1.00 to 1.01 on real processes. Between the first and the last entry they still apply twice: the store is then the same as after longer requests and a price that few rows have paid. A backdated entry reads one more table. The first version then assumed unchanged requests, and an independent tester showed that a 2% rise of one price halved another cost. Each model now bounds the change of the requests by what its own factor leaves unexplained.

**Tests.** `test_backdated_price_applies_once`, `test_price_that_is_backdated_*`, `test_backdated_price_*` and `test_price_change_that_the_table_already_follows_needs_its_time`, in `tests/unit/coordinator/test_published_costs.py`.
