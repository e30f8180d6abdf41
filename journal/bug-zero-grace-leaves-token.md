# `--grace-hours 0` left an earlier token valid

**Found by** an independent tester (a model), on real processes.

**How it showed.** A token was replaced with the default grace period, and its successor with `--grace-hours 0`. The first token still downloaded new tables.

**Cause.** A replacement gave an expiry to the current token only.

**Fix.** The grace period limits all earlier tokens of the member, also if the request repeats the current token. Without a grace period the expiry is 0 and not the present time, which a coordinator with a slower clock took for the future, as another tester (a model) showed.

**Cost.** A short grace period now also ends an earlier, longer one.

**Tests.** `test_grace_period_limits_every_earlier_token` and the one after it, in `tests/unit/coordinator/test_store_members.py`.
