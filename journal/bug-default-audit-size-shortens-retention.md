# The default audit size keeps a busy node's records for less than their retention (open)

**Found by** a review.

**How it showed.** At 1,000 decisions a second, 1,024 MiB hold 50 minutes, and the retention says 30 days.

**Cause.** The size limit applies first.

**Fix.** None for a lone node. With a firm store, the limit now deletes only what the store has, and that keeps the whole retention.

A default that follows the retention needs 930 GB at that rate, on the disk that also holds usage and grades, and each erasure reads the whole log. It was not built.

**Cost.** None.

**Test.** `test_default_settings_keep_two_hours_of_a_busy_node` is expected to fail.
