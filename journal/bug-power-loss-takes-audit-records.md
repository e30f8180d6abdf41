# A power loss takes the last second of audit records (open)

**Found by** a review of the docs (by a model).

**How it showed.** Decisions that were answered in about the last second before a power loss have no record. The replay lists the
gap.

**Cause.** The log is flushed once a second, in the background.

**Fix.** None. The only fix is a flush before each reply, and it was tried. On a virtual disk of a busy machine, in three
alternating runs of 3 s, `Router.route` fell from 34,000 to 42,000 decisions a second to 270 to 370, and its median from 18 µs to
2 to 4 ms. An event loop could no longer call it, and a stalled disk would stop routing. A server could share one flush among many
requests, but each reply would still wait for the disk. That variant was not built.

**Test.** `test_record_is_on_the_disk_before_its_reply`, which is expected to fail.
