# A power loss hid a flushed usage record

**Found by** an independent tester (a model), who shut down a real ext4 file system without flushing its journal.

**How it showed.** Five of five answers that cost $1.00 were reported at their estimate of $0.005.

**Cause.** ext4 kept the size of the next, unflushed append, but not its data. A spool's lines start with their line feed, so the zeros
became part of the flushed line, and the reader skipped it. The campaigns' power loss only truncates files.

**Fix.** The reader takes a zero byte for the end of a line. JSON holds none.

**Test.** `test_flushed_record_survives_the_zeros_of_a_later_unflushed_write`.
