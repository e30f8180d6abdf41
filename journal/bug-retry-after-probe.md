# `Retry-After` kept a recovered model unused for up to an hour

**Found by.** A review of the docs (by a model).

**Symptom.** The guarantees said that a failing model is probed at least every 8 s, but the first probe waited for
`Retry-After`.

**Cause.** The header was followed for up to an hour, although a raised quota ends the condition earlier.

**Fix.** It delays the first probe by at most 8 s. The same review noted that a stream which breaks after its first
content has no fallback. That has no fix short of holding back whole streams, because the caller already has part of
another model's answer.

**Cost.** A provider that asks for a long pause gets one request every 8 s, which then falls back.

**Test.** `test_retry_after_opens_a_circuit_at_once`.
