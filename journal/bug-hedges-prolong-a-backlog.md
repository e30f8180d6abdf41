# After a pause, hedges overloaded two healthy nodes for good

**Found by** an independent tester (a model), with a transformer embedder.

**How it showed.** Two nodes ran at 65% of their capacity, and one paused for 3 s. In two runs, 3,080 of 5,721 and 806 of 5,452 calls then timed out. The nodes had not recovered after 77 s.

**Cause.** While every node is slow, the client held back a hedge for only 12 hedge intervals, 240 ms. Once the backlog exceeded that, each call went to both nodes, so 65% became 130%.

**Fix.** In that state the client also waits 2.5 times the mean duration of its recent calls. Waiting for as long as the node answers other calls was rejected: it loses a call whose own connection is dead.

**Cost.** While every node is slow, a call on a dead connection is hedged later. One rerun of the tester's case, on a busy machine, lost none of 6,598 calls. The nodes still made 9,549 decisions, about 800 of them to measure their capacity.

**Test.** `test_hedges_do_not_prolong_the_backlog_of_a_pause`.
