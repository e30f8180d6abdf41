# A node's directory grows without a bound

**Found by** a review.

**How it showed.** Label sets, the IDs of deleted streams and feedback grow for as long as a node runs.

**Cause.** Each process wrote every label set that it saw again. A deleted stream leaves 21 bytes, by which a replay lists it as a gap. Feedback is confirmed data, and
stays unless it has a retention.

**Fix.** A process reads what others have appended, and adds only new sets. Without the IDs, a missing stream would be in no gap, so one gap with the ID `*` now stands for all streams that have expired whole. A stream that the size limit deletes within the retention keeps its own gap,
until that list reaches 1 MiB and starts again. The tables that audit
records need are bounded by the retention, as [before](audit-retention.md).

**Cost.** A process holds the file's distinct lines in memory. A replay no longer names an expired stream.

**Test.** `test_restarts_repeat_no_label_set`, `test_expired_streams_leave_nothing_behind` and `test_list_of_rotated_streams_is_bounded_and_covers_every_stream`.
