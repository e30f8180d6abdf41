# A repeated upload gets another signature after a key rotation

**Found by** an independent tester (a model), on real processes.

**How it showed.** The same bytes, sent before and after `rotate-key`, got receipts that differ in `signature` alone. Round, firm, digest and weight are equal, and both verify.

**Cause.** The store keeps what a receipt states, and each reply signs that with the current key.

**Fix.** None in the code: the new signature is needed. The plan was to store the first one. But after a rotation the store takes no proof by the old key, which may have leaked. With its first
signature, the receipt could no longer raise the restore alarm, and a store that lost the upload would publish its round without it. The guarantee now says that the current key signs.

**Test.** `test_receipt_states_the_same_after_a_key_rotation`, and `test_only_the_repeated_receipt_proves_a_lost_upload_after_a_key_rotation`, which replaces the test that asked for equal signatures.
