# `1.234` among decimal commas was read as a fraction

**Found by** a review of the docs (by a model), and then reproduced.

**How it showed.** A cost column in micro-dollars holds `987,5` and `1.234`. The second means 1,234 there, and was read a thousand
times too low.

**Cause.** Each cell was parsed alone, and only `1,234` counted as ambiguous.

**Fix.** If a batch of the column has a decimal comma, `1.234` stops the read with its location, as `1,234` does. Guessing the
locale was rejected, because merged exports mix both.

**Cost.** None for columns without commas. A batch without any decimal comma gives no sign of the locale, and is read with
decimal points.

**Test.** `test_point_among_decimal_commas_is_ambiguous` in `tests/unit/logs/test_misreads.py`.
