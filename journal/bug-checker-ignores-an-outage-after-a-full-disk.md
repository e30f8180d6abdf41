# The replay check refused right decisions after a full disk and a failover

**Found by** CI, in the campaign on the replicated store.

**How it showed.** 57 decisions of one node differed from their replay. All equal the replay without one retired model.

**Cause.** The check was wrong. A model was retired while the node's disk was full, so the node kept its table and omitted that model, as it should. The check allowed that for 10 s after the disk had space again. In
that run the store's primary was lost at the same time, and no coordinator could serve the later table for 12 s. The node took it 0.3 s after they could.

**Fix.** The 10 s count only the time in which the harness could read the latest version and the node was not partitioned. That extension applies only to a model that was retired before the disk had space again.
Extending it for every fault of a coordinator was rejected, because some coordinator has one nearly throughout a campaign.

**Test.** `test_checker.py` has that history as a valid one, and three violations: no outage, a shorter outage, and a retirement after the full disk. The recorded history passes.
