# The upload of a blend held the blend's lock

**Found by** a review.

**How it showed.** While a node sent a blend over a slow link, an erasure and every other publication waited for the lock, and failed after 15 s. The
upload itself had only 20 s, in which 10 MB need 4 Mbit/s.

**Cause.** The transaction took the exclusive lock first, and then sent the content. An erasure also downloaded the blend under it.

**Fix.** The transaction inserts the content under a key of its own, which nobody else sees. It then takes the lock, checks the blend's version and
the erasure log again, and replaces the old row. An erasure takes the lock only to wait for such a writer. Both transfers have 60 s. Staging the
content in a transaction of its own was rejected, because a crash would leave rows that no erasure finds.

**Cost.** A writer that is paused with the lock keeps it for 20 s instead of 7. On a paused store, a publication fails after 60 s instead of 20.

**Test.** `test_upload_of_a_blend_delays_no_erasure_and_no_other_blend`, on PostgreSQL with a delayed statement. It was not run over a real slow link.
