# A confirmation of the ledger also covered the next restore

**Found by** an independent tester.

**How it showed.** After a restore of the coordinator, the firm confirmed on machines A and B, and only A uploaded. Later the coordinator and the firm store returned from backups that lacked A's last upload. B uploaded without a question, and released those rows in other groups.

**Cause.** The confirmation was an empty file, which only a later command on that machine deleted.

**Fix.** The coordinator's status names its latest recovery, and the confirmation holds that identifier. Rejected: keeping the confirmation in the firm store, whose backup could bring it back; and naming only the ledger, which a restore can return to.

**Cost.** One more field in `GET /v1/federation`. A confirmation still holds only on its machine, until the next upload of any.

**Test.** `test_confirmation_does_not_cover_a_later_restore`.
