# A node on a slow coordinator's machine hides a late price from one uploader (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** The coordinator and the only node were 2 days slow, and the only uploader was right. After the clocks were corrected, a cut to a quarter with `--since` a day before the seal was accepted without a warning.
It lowered the uploaded cost by that factor, although the upload could already hold it. Without the node, the command was refused.

**Cause.** [The senders and the members' nodes vote](bug-fast-uploader-misdates-seal.md) on a seal's time, and only a majority moves it.

**Why it is open.** One fast uploader beside a right coordinator and node gives the same readings. Letting the senders win a tie would restore that earlier bug, in which a cut did not apply until the next round.
This is no inherent limit, because the default is not the safe side. A fix would store both times of a disputed seal, refuse a price that starts between them, and let the operator state which clock was right. It was not built.

**Test.** `test_late_price_is_refused_after_a_slow_seal_with_one_sender_and_one_slow_node` is a strict `xfail`.
