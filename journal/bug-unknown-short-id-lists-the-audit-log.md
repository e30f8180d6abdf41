# A grade with an unknown short ID listed the audit directory

**Found by** an independent tester.

**How it showed.** Each grade by a short ID that the node lacked or had erased took up to 0.2 s with 58,000 segments, and delayed the other grades of its group.

**Cause.** A miss could mean that the record was in a segment that the cached listing lacked, so every miss listed again.

**Fix.** An erased record is a final answer. Any other miss lists again only if the directory has changed. Two changes within one tick of the file system's clock can leave its time as it is, so a listing is final only if it began a second after that time was first seen.
A counter that each writer raises would be exact, but a writer on a full disk may be unable to raise it, and its decisions would then seem unknown.

**Cost.** The whole listing stays in memory. For a second after each new or deleted segment, a miss still lists the directory.

**Test.** `test_grade_by_short_id_lists_the_audit_directory_only_for_a_new_segment`.
