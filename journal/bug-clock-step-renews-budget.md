# A step of a gateway's clock gave it a second monthly budget

**Found by** an independent tester, and by the firm's fault campaign.

**How it showed.** After a budget was spent, one gateway's clock stepped into the previous month. It answered until that month's budget was spent too, and the report lacked those calls.

**Cause.** Each worker chose a call's month by its own wall clock.

**Fix.** The wall clock, the store's and the coordinator's vote, as [the clock that dates a call](usage-clock.md) describes. The store's clock alone would move every gateway at once when it steps. A node that has never heard the coordinator had trusted its wall clock, and now follows a shared store. A lone gateway that starts in a later month than the coordinator states now keeps to the earlier one.

**Cost.** One query a second for each worker.

**Test.** `tests/unit/integrations/test_usage_clock.py`.
