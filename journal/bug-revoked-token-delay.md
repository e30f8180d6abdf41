# A revoked token worked for another second

**Found by** a review of the docs (by a model), which admitted it for uploads.

**How it showed.** Uploads were in fact refused at once, because their transaction reads the member. But another coordinator or worker let a revoked token download a table, and a replaced admin token change the federation, until its next read of the store. An admin request with a slow body was checked only before that body.

**Cause.** Authentication uses a snapshot that may be a second old.

**Fix.** Table downloads and admin changes check the token again on a read that begins after the request has arrived. A waiting poll also ends at the token's expiry. The history checker now allows no delay after a revocation.

**Cost.** One shared read of the store for each such request.

**A superseded key.** A node with a credential from before a rotation and an empty disk accepts a table from the old key, if the sender also passes TLS. No fix exists. In one history the key was never rotated and the coordinator sends that table; in another it was rotated and the holder of the leaked key sends the same bytes. The node has the same credential and no other state in both. A credential from after the rotation ends this.

**Test.** `test_revocation_by_another_process_applies_at_once`, in `tests/unit/coordinator/test_http_api.py`.
