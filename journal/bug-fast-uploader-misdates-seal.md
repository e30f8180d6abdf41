# One uploader's fast clock dated a seal in the future

**Found by** an independent tester (a model), on real processes. It was a regression of [the uploads' clocks](coordinator-clocks.md#the-uploads-clocks), and in no release.

**How it showed.** The only uploader of a round was 2 days ahead, while the coordinator, the operator and a node agreed. A price cut with `--since` after the seal was
refused, and with `--confirm` left the cost four times too high until the next round.

**Cause.** The seal took the later of the nodes' time and the senders', so a majority of one sender outvoted all nodes.

**Fix.** The members' nodes vote together with the senders. Ignoring the senders whenever a node polls was rejected, because one node on the coordinator's machine
would then hide that machine's slow clock.

With no polling node, fast senders and a slow coordinator give the same readings. The seal then takes the later time, which can overstate a cost but applies no cut twice.

A review (by a model) agrees that this limit is inherent, with one addition: the operator's clock decides nothing either, because it may be the coordinator's. In one history, the only sender is 2 days fast, and a cut
starts a day after the seal. In the other, one machine with the coordinator and the operator is 2 days slow, and the upload already holds that cut. The times in all requests are equal, but only the first history needs the cut applied.
On real processes, a fast sender and a slow coordinator both got a refusal, and with `--confirm` an unchanged cost. A rise by a factor of 4 applied in full.

**Cost.** [A tie of the votes](bug-tied-clocks-hide-late-price.md) keeps the coordinator's time.

**Tests.** `test_senders_move_a_seal_only_if_they_outnumber_the_members_whose_nodes_disagree` and `test_price_cut_before_the_senders_time_of_a_seal_lowers_no_cost_without_any_node`.
