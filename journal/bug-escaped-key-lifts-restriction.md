# A repeated key with an escape lifted a restriction

**Found by** an independent tester (a model).

**How it showed.** A body had `"fedrouter": {"allowed_models": ["small"]}` and then `"fedr\u006futer": {}`. The gateway accepted it, and `large` answered.

**Cause.** `RepeatedKeyCheck` parsed a body only if the plain bytes of a key occurred twice. The decoder keeps the last value.

**Fix.** A body that may have an escaped ASCII letter takes the exact path, in this check and in the gateway's searches for a misplaced object. Refusing such a body, or rewriting it, would have changed
valid requests.

**Cost.** One more search of each body that has a backslash, at about 1 ns for each byte.

**Test.** `test_repeated_key_is_refused_in_any_spelling` and `test_misplaced_object_is_refused_in_any_spelling`.
