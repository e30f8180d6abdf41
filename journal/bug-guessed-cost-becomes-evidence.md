# A gateway without prices uploaded the table's guess as a cost

**Found by** an independent tester (a model), on real processes.

**How it showed.** A model was added without list prices. One firm's log had its real cost, $0.0825 a request. Two others graded it through gateways without
prices, and the next table priced it at $0.0051, so `max_cost=0.01` chose it.

**Cause.** Without prices, a usage record holds the decision's `expected_cost`, and feedback without `cost` copies that. For a model without evidence it is a guess.

**Fix.** A node refuses feedback whose cost equals the `expected_cost` of a model that had no evidence in the decision's table. The error names the prices to set. The check is where
the row is made, so it covers the gateway, the plug-in and the judge, and needs no new field in the usage records.

**Cost.** Such grades are refused until the model has prices, or evidence from a firm that knows its cost. Until then it keeps its share of exploration. A node that no longer has the decision's table accepts the row.

**Test.** `test_guessed_cost_of_a_new_model_becomes_no_evidence`.

**Found in the fix,** by a second tester (a model). The judge was called and paid for each of 149 such answers, in every round, and the grades were then refused. It now makes the same check first, and logs
the cause (`test_judge_is_not_called_for_an_answer_whose_cost_is_a_guess`). If no firm knows the model's cost, it still gains no evidence. Undoing the fix would let it win traffic at a sixteenth of its price,
and a cost of 0 is believed once half of the firms report it. So the docs now ask for list prices at `model add`.

**Open.** For a model with evidence and no prices, the row still repeats the table's estimate, which slows the learning of a price change that nobody has entered. No process
of that firm knows the cost, and an upload's quality and cost sums share one count, so the grade can only have an estimate or be dropped. Refusing it, as above, would end all
learning from feedback in a federation without prices, which the docs have always allowed. `test_feedback_on_a_model_without_prices_does_not_repeat_the_tables_cost` is a strict `xfail`.

**Replaced** since by [recording the source of a cost](cost-source.md), which also closes the open case.
