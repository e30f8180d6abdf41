# A waiting request was sent under its key's old grant

**Found by** an independent tester.

**How it showed.** Requests waited for a token limit or a budget. Meanwhile their key was revoked, or its `allowed_models` or those of its team were
narrowed. 21 or 22 of 30 were first sent over 3 s after the change, to the forbidden model or under the revoked key. A revocation also removed the
key's budget, so all waiting requests left at once, and spent 1.11 USD of 0.25.

**Cause.** The gateway read the grant once, when the request arrived.

**Fix.** Each selection of models, each decision and the judge ask for the key's present models, and a last check follows the wait for the records. A
revoked key's request gets 401. So its budget need not outlast it.

**Cost.** Three lookups in a dictionary for each attempt. A request of a revoked key whose call fails gets no fallback.

**Test.** `test_waiting_request_follows_a_change_of_its_key`.
