# A valid key was refused beside another token

**Found by** an independent tester.

**How it showed.** A client sent its gateway key in `x-api-key`, and its own session token in `authorization`. It got 401.

**Cause.** `x-api-key` counted only without the other header.

**Fix.** It counts whenever `authorization` holds no valid key.

**Cost.** None.

**Test.** `test_key_is_accepted_beside_another_token`.
