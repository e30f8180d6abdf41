# An audit stream that was rotated out whole left no gap

**Found by** a review of the docs (by a model).

**How it showed.** After a worker had been replaced and its segments deleted, `audit replay` showed no sign of its decisions.

**Cause.** Gaps were derived from the segments that remained.

**Fix.** Before it deletes a stream's last segment, the node appends the stream's ID to `audit/rotated-streams.1` and syncs it.
The replay lists it as `rotated`.

**Cost.** 21 bytes for each process that has made a decision, for good.

**Test.** `test_stream_that_is_rotated_out_whole_is_a_gap`.
