# Feedback that added a label was acknowledged, and the label dropped

**Found by** an independent tester (a model).

**How it showed.** A grade was sent again with a `matter`, and got 200. `erase --matter` then found nothing.

**Cause.** A repeat was compared on `quality` and `cost` only.

**Fix.** A label or token count that the stored row lacks or contradicts is a conflict.

**Test.** `test_repeat_with_another_label_or_token_count_is_a_conflict`.
