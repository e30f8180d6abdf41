# The default audit size kept a busy node's records for less than their retention

**Found by** a review.

**How it showed.** At 1,000 decisions a second, 1,024 MiB held 50 minutes, and the retention says 30 days.

**Cause.** The size limit applied first, however empty the disk was.

**Fix.** Without `audit_size_mib`, a lone node deletes a record early only if the log is larger than both 1,024 MiB and the disk's free space. With a firm store, the limit deletes only what the store has, and that keeps the whole retention.

No limit at all was the other option. 30 days at that rate are 930 GB, on the disk that also holds usage and grades, and a full disk loses the newest records and refuses grades. Half of the available space leaves room for those, also if several nodes share a disk.

A large log has many segments, and each new one starts a check of all. So a check now waits a second for each 1,000 segments.

**Cost.** A busy lone node uses more of its disk than before, and an erasure reads all of that. A disk that is too small for the retention still shortens it, which `/metrics` and the gap `rotated` show.

**Test.** `test_default_settings_keep_two_hours_of_a_busy_node_if_as_much_space_stays_free`.
