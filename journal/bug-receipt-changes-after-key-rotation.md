# A repeated upload gets another signature after a key rotation (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** The same bytes, sent before and after `rotate-key`, got receipts that differ in `signature` alone. Round, firm, digest and weight are equal, and both verify.

**Cause.** The store keeps what a receipt states, and each reply signs that with the current key.

**Fix.** None yet. The store could keep the first signature.

**Cost.** None.

**Test.** `test_receipt_keeps_its_signature_after_a_key_rotation`, expected to fail.
