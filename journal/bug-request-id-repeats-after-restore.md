# A repeated admin request took effect again after a restore

**Found by** an independent tester (a model).

**How it showed.** A script set a price under a `request_id`. The operator corrected the price, and moved the store with
a backup. The script's repeat undid the correction.

**Cause.** A backup omitted the stored replies. The same held for a request after the backup, whose commands return from
the change log.

**Fix.** A backup has the replies. A command of the pool, the settings or a rollback also carries the digest of its
request's ID, and a repeat of a returned one answers with the present state. A request that changes a member runs again,
because nodes return only its revocations, and the new token would stay invalid.

**Cost.** 52 bytes for each such command in the change log. Earlier releases ignore the field.

**Test.** `test_repeated_request_has_no_second_effect_after_a_restore`.
