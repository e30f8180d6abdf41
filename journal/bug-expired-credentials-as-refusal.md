# Expired credentials counted as a missing capability

**Found by** an independent tester.

**How it showed.** Bedrock answered 403 for an expired token. `/readyz` listed no failing model, and each new kind of request tried the model again.

**Cause.** Every 403 was a refusal.

**Fix.** A 403 that names credentials, permissions or billing is the provider's failure. Counting every 403 would let one caller's moderated prompts skip a model for everybody.

**Cost.** A wording that is not listed stays a refusal, which still falls back.

**Test.** `test_expired_credentials_are_a_failure_of_the_provider`.
