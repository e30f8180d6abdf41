# A replay of a busy node listed rotated records as dropped

**Found by** an independent tester (a model).

**How it showed.** Six replays of a healthy node with a log of 16 MiB listed five `dropped` gaps of 768 to 2,304 records.

**Cause.** The node rotated out further segments while the replay read the oldest. Only a gap at a stream's start counted as `rotated`.

**Fix.** A gap also counts as `rotated` if the listed segment before it is gone by then. The tester's script now lists no dropped record.

**Test.** `test_segments_that_are_rotated_out_during_a_replay_are_not_reported_as_dropped`.
