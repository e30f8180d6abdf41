# A second client machine accepted a restored ledger

**Found by** an independent tester (a model), on real processes.

**How it showed.** Machine B uploaded, the coordinator and the firm store were backed up, and machine A uploaded 400 more rows. After a restore of both, B uploaded those rows in other groups,
and exited 0. The two uploads' counts of the four models differed by 21, -9, 12 and -5, so neither holds the other's sums whole. A was then refused as a fork.

**Cause.** After a restore of the coordinator, a machine's checkpoint counted as proof of the firm's last upload. With a firm store, it shows only that machine's last one.

**Fix.** With a firm store, a restore of the coordinator needs `confirm-ledger`. A file beside the checkpoint records that until the coordinator's record is current again. A list of the
machines in the ledger was rejected: one that first uploads after the backup is not in it, so B would see the same bytes with and without that upload.

**Cost.** One command for each such firm after a restore of the coordinator, also if its store was not restored.

**Test.** `test_ledger_in_a_firm_store_needs_a_confirmation_on_a_machine_with_an_earlier_upload`.
