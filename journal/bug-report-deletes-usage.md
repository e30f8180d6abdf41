# `gateway report` deleted a running gateway's usage

**Found by** an independent tester (a model).

**How it showed.** With `FEDROUTER_STORE_URL` set, a report on a lone gateway's directory moved its usage into the store. The gateway then spent its budget a second time.
Under traffic, the records between the copy and the deletion were lost for good.

**Cause.** Every reader ran the migration, and a store URL beside a directory was taken to mean that the directory had joined.

**Fix.** Commands check [the marker](store-membership.md). Only a member's own processes and an erasure move its usage, and lone and member processes exclude each other.
A report creates no store in an empty database. It still converts the files of release 0.3, but not while a process of that release runs.

**Cost.** Such a command exits 1 instead of reporting.

**Test.** `test_commands_refuse_a_directory_that_does_not_belong_to_their_store` in `tests/integration/router/test_store_membership.py`, and
`test_join_counts_each_record_once_and_is_a_gap_until_then`.
