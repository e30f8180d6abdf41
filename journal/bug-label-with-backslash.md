# A shared store changed a label with the characters `\u0000`

**Found by** an independent tester (a model).

**How it showed.** The user `FIRM\u0000123` appeared as `FIRM\ufffd123`.

**Cause.** The replacement of NUL in the encoded JSON also matched after an escaped backslash.

**Fix.** Escaped backslashes are respelled first.

**Cost.** None: only a batch with those characters is rewritten.

**Test.** `test_bulk_insert_keeps_backslashes`.
