# A large audit log slowed grades by short ID

**Found by** an independent tester, before the release. It followed from [the new default size](bug-default-audit-size-shortens-retention.md).

**How it showed.** A lone node's default log had about 64 segments, and can now have 58,000 (930 GB). With that many files, a real node took 22 grades by short ID a second instead of 486.
The files were hard links to one small segment. Each rate is one run of 400 grades from 16 threads, on a busy AMD EPYC.

**Cause.** Each such grade listed the whole audit directory.

**Fix.** The feedback log keeps each stream's listing, and repeats it only if that does not lead to the record. The rates are then 559 with 58,000 files and 670 with 64.
Larger segments were the other option. Each worker's open segment could then take 256 MiB of a small disk.

**Cost.** The listings of the graded streams stay in memory. [Another fix](bug-unknown-short-id-lists-the-audit-log.md) covers the IDs that the node lacks or has erased.

**Test.** `test_grade_by_short_id_lists_the_audit_directory_only_for_a_new_segment`.
