# A fast clock at its start renewed a lone gateway's budget

**Found by** a review.

**How it showed.** A gateway on SQLite started with its clock in a later month while the coordinator was down, and served
a spent budget again.

**Cause.** That start looks like the end of a downtime, and the gateway took the side that renews the budget.

**Fix.** The store records the last month that the coordinator, or the uptime of a running worker, has confirmed. In a later
month that nobody has confirmed, that month's spend still counts against each budget. The coordinator's first reply ends this.

Dating the calls in the earlier month was rejected, because a true downtime would leave them in the wrong report for good.
The latest record alone is no witness: after a second start it is from the wrong month too.

**Cost.** A gateway that was stopped over the turn of a month, and starts without a coordinator, has only the last month's
rest until one replies. Its 402 says so. Calls under a fast clock stay in that month's report and spend.

**Tests.** `test_lone_gateway_that_starts_in_another_month_does_not_renew_a_spent_budget` and
`test_budget_is_renewed_after_a_downtime_once_the_coordinator_confirms_the_month`.
