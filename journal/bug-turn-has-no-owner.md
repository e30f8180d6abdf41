# A key read another key's stored conversation, or confirmed its prompt

**Found by** an independent tester.

**How it showed.** With another user's `previous_response_id`, a key got that user's text back. A follow-up to a guessed prompt had the reason `held_for_cache` only if somebody had sent it.

**Cause.** All keys share one account at the provider, and a turn recorded no caller.

**Fix.** See [whose turn it is](conversations.md#whose-turn-it-is).

**Cost.** A user's new key cannot continue the old key's responses, and no key can continue one from outside the gateway. With a shared store, that refusal takes 10 s.

**Test.** `tests/integration/gateway/test_turn_owners.py`.
