# An alias's `*` took a size for a revision

**Found by** a review of the docs (by a model), and then reproduced.

**How it showed.** With the alias `llama3*`, rows of `llama3-8192` and `llama3-405` counted for the pool's model without a message.

**Cause.** Any three to eight digits passed for a date or a revision.

**Fix.** The digits must be a date in one of the providers' spellings, or a revision with a leading zero such as `-002`. Any other
name stops the read and asks for its own alias.

**Cost.** `-1024` is a valid month and day, so it still passes; `client check` lists it under `aliased_models`.

**Tests.** `test_wildcard_does_not_stand_for_a_size` and `test_wildcard_stands_for_a_date_or_a_revision` in
`tests/unit/logs/test_misreads.py`.
