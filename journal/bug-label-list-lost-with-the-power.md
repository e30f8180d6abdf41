# After a power loss, an erasure missed records with a list of labels

**Found by** an independent tester (a model).

**How it showed.** After eight power losses on ext4, `client erase --client Acme` left 147 records of requests labeled like `Acme; Beta`.

**Cause.** A record could reach the disk before the line that links its label to the entries.

**Fix.** That line is flushed before the record is written. The same run then left none.

**Test.** `test_record_is_on_the_disk_before_its_reply`.
