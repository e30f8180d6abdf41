# A gateway key kept an erased client's name

**Found by** a review.

**How it showed.** After `client erase`, the store, `keys.json` and `gateway key list` still had the name, if it was a key's default label.

**Cause.** The keys were no store of the erasure log.

**Fix.** The label becomes the list of its digests, which every restriction, exclusion and erasure matches as it did the name. The matter of an erased client goes too. A running gateway copies the change, and the command updates the files of a stopped one that it is given.

| Other option | Why not |
|---|---|
| Remove the label | The key's requests would lose their client's `allowed_providers`, and be stored and judged as unlabeled ones |
| Revoke the key | It cuts off a user, who may also work for other clients. It remains for a client with more than four digests, which exceed 128 characters |

**Cost.** Each change of a key on SQLite also empties the write-ahead log.

**Test.** `test_erasure_removes_the_labels_of_a_key_and_keeps_their_restrictions`.
