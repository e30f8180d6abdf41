# Some arguments raised Python's own errors

**Found by** an independent tester (a model).

**How it showed.** `RouterClient(timeout_seconds=math.inf)` raised `OverflowError` on the first slow reply. So did
`quality=10**400`, and a 0-dimensional array as `allowed_models` raised `TypeError`.

**Cause.** The remaining time went to `poll` unbounded, and two conversions lacked a case.

**Fix.** A client's times are capped at 23 days. The other two raise `InvalidInputError`.

**Test.** `test_infinite_timeout_outlasts_a_pause` and `test_odd_values_raise_the_errors_of_the_package`.
