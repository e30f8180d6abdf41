# One firm's wrong clocks blocked every price cut

**Found by** an independent tester (a model), on real processes. It is a regression of the [check against the nodes' clocks](coordinator-clocks.md#the-nodes-clocks).

**How it showed.** One firm's three nodes were 2 days ahead, and two other members' nodes were right. The seal was dated 2 days ahead. An undated cut to a quarter got `ambiguous_time`, one
with `--since` the present got `ambiguous_price`, and with `--confirm` the table kept the old cost.

**Cause.** Each node had a vote, and the operator could neither correct nor overrule those clocks.

**Fix.** Each member has one vote, and `--confirm` dates a price by the operator's clock against the nodes'.

**Cost.** A script that always gives `--confirm` loses the nodes' check. If most members are ahead, the seal still is, so a price with `--since` counts as late until the next round.

**Test.** `test_wrong_clocks_of_one_members_many_nodes_change_no_seal_or_price` and `test_operator_overrules_the_clock_of_the_only_node`.
