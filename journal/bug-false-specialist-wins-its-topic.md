# One specialist's false scores won its topic for every firm

**Found by** an independent tester (a model), in the unreleased [fix for specialists](bug-specialists-displace-other-sources.md).

**How it showed.** One of 40 firms worked in one topic, and scored the cheapest model at 0.95 there, against a true 0.38. Its twelve other sources had no query of that topic. Nobody was flagged, and the topic went to that model.

**Cause.** Screening exempted any side that shares no region with the other, even a single source.

**Fix.** The side with fewer regions is exempt only if it has at least three sources.

**Cost.** One or two true specialists have the same uploads, so they can be flagged and excluded, as in release 0.3.2.
That is [inherent](builder-limits.md#second-opinion) if they report a success.

**Test.** `test_false_specialists_are_flagged_and_do_not_win_their_topic`.
