# After a clock was set back, rotation deleted the newest audit records

**Found by** an independent tester (a model).

**How it showed.** A full log had modification times two days ahead. After a restart, 2,800 of the latest 3,000 records were deleted from a log that holds 12,000.

**Cause.** Rotation orders segments by their modification times, and corrected those only within one stream.

**Fix.** Rotation first moves times in the future to just before the present, in their order. Whatever is written afterwards is then newer. In the
tester's script, none of the 3,000 records is now deleted.

**Test.** `test_streams_from_a_clock_that_was_ahead_are_deleted_first_and_in_order`.
