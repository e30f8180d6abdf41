# One firm with token counts multiplied everyone's costs by 5

**Found by** an independent tester.

**How it showed.** Eight firms logged dollars. A ninth joined, with counts and prompts of 12 times the usual length.

**Cause.** Its prompts set the typical length, but its share of the prompt only lowered the others' answers.

**Fix.** Dollar sums imply prompts of their own, and the typical length is the median firm's. The prompt's share is a median over the firms with counts and two that have the assumed half. See [bill-model.md](bill-model.md).

**Cost.** None of its own.

**Test.** `test_one_firm_with_tokens_and_long_prompts_changes_no_shared_cost`.
