# A repeated key with an escape lifts a restriction

**Found by** an independent tester (a model).

**How it showed.** A body had `"fedrouter": {"allowed_models": ["small"]}` and then `"fedr\u006futer": {}`. The gateway accepted it, and `large` answered.

**Cause.** `RepeatedKeyCheck` parses a body only if the plain bytes of a key occur twice. The decoder keeps the last value.

**Open.** No fix was tried. It needs one more search of each body, for an escaped letter, in this check and in the gateway's searches for a misplaced object. The usual encoders escape no ASCII letter, and
the restrictions of a key, team or node do not depend on the body.

**Test.** `test_repeated_key_is_refused_in_any_spelling` is expected to fail for the escaped key.
