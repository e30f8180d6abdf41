# The coordinator inferred erasures, and missed revoked firms

**Found by** independent testers and a review (models). Each case was reproduced on real processes.

| How it showed | Cause |
|---|---|
| After a failed or late upload from a log that drops rows, absent firms lost their carried regions (a regression of 0.3.1) | A skipped sequence number with fewer samples passed for an erasure |
| Erased evidence was carried if late rows replaced it | No count had decreased |
| Likewise if the earlier upload was no longer retained | There was nothing to compare with |
| Likewise if the rows were deleted from the log one round before the erasure | Only the latest upload was compared, and a carried region can rest on the two before it |
| A firm that missed a round and was then revoked stayed in carried regions | Only the uploaders of the previous round were checked. A *removed* firm was never affected, because its removal discards the previous table |

**Fix.** The client states what it has withdrawn: for each upload that a table can still carry, the indices of that upload's centroids which had a sum that is now
erased or excluded. It derives the statement from the ledger in every run, so a failed upload loses nothing. The coordinator looks up those centroids, and all
centroids of a revoked firm, in the uploads and tables of the last 3 published rounds. For an absent firm, it also reads the statement that went to a refused round. If an earlier upload is deleted, it takes the regions that the client has computed from its own copy. Without those, as for a revoked firm, it carries no region that is old enough to hold the upload.

The statement is in the safetensors metadata, which earlier coordinators ignore, so it needs no negotiation, and the receipt's digest covers it.

**Privacy.** The difference of two uploads already shows the mean of each group that left. The statement adds that the cause was a withdrawal, which the
sequence number showed in most cases. It has no vector and no count. Its regions follow from centroids that were already released, and the next table shows them by not carrying them.
If the erased query's sums had already left with a rotation, no difference shows its subject, and only the statement names its centroid. On real processes, it named one of 69 queries. The coordinator needs that
to end the carry-over of just that region. Naming none would end it for all of the upload's regions at each such erasure.

**Attempts.**

- What the coordinator learns during `erase` does not suffice. Without `--credentials` it learns nothing, and with them it gets the same request as before an upload.
- The first version marked centroids of the *current* upload, which needs no new ledger field. But a small cluster disappears with its only group, and is merged into
  another topic's cluster in the next pass. The mark was first missing and then wrong.
- At first the client named no regions. An independent tester showed that one erased query after three refused rounds then ended the carry-over of all regions.

**Cost.** Summary format 3 and ledger format 4. A build now reads the earlier uploads only of firms that have withdrawn something. An exclusion now ends the carry-over of
its regions too. With `--retained-rounds` below 3, or after refused rounds, a ledger reset or a revocation can end the carry-over of unrelated regions, and an erased topic that of its nearest one. Clients up to 0.3.1 state
nothing, so the inference and its faults remain for them, and for builds by a coordinator of 0.3.1. An erasure from an upload that such a client sent is located by the firm's losses.

**Why no coordinator can fix this for earlier clients.** An erasure and a failed upload each use one sequence number. For both, the coordinator gets at most the same request, with
that number and an opaque digest of the ledger.

| The next upload has | History without an erasure: carry the regions | History with one: do not |
|---|---|---|
| A skipped number, and fewer samples | The oldest rows were rotated out, and an upload failed | Those rows were erased |
| A skipped number, and no fewer samples | An upload failed, and waiting rows joined the sums | A cell was erased, and more waiting rows joined the sums |
| A skipped number, and no retained predecessor | An upload failed | Rows were erased |

Treating every skipped number as an erasure would end the leak, but any failed upload would then take the firm's regions from the absent firms. Waiting brings no further information.
Refusing such clients would break the upgrade in any order, and can put a round below its coverage. A coordinator of 0.3.1 runs released code, which no change reaches.

**Tests.** `tests/integration/test_withdrawals.py`, and those on erasure in `tests/unit/policy/test_carry_over.py`. For a client up to 0.3.1,
`test_erasure_that_late_rows_of_the_same_period_offset_ends_the_carry_over` and `test_failed_upload_of_a_rotated_log_does_not_end_the_carry_over` are expected to fail.
