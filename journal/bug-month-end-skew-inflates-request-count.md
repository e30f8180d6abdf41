# Clock skew at the turn of a month inflated the budget controller's request rate

**Found by** an independent tester.

**How it showed.** With one of two gateways 5 s behind, the controller's `recent_request_count` rose to 1,200 after 200 requests. In simulation, that sends traffic to cheap models for weeks.

**Cause.** All workers shared one state, and each change of its month counted that month's whole total as new requests. Two workers in different months changed it twice a second.

**Fix.** Each month has its own state, which starts from the latest earlier one. Letting the month only advance was the other option, but one wrong reading would then freeze the controller until that month came.

**Cost.** One small document for each month.

**Test.** `test_controller_counts_each_request_once_while_writers_are_in_different_months`.
