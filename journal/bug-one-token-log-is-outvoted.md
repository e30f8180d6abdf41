# One token log among six was outvoted by an assumption

**Found by** an independent tester. It was a regression of [the fix for one unusual token log](bug-one-token-log-sets-all-costs.md), and in no release.

**How it showed.** With six honest firms, requests that stated their length were expected at 0.72 to 0.83 of their bills. After a round of feedback, one model was at 0.55.

**Cause.** Dollars are split by the median of the measured prompt lengths and of two assumed ones, so one firm had no effect. We did not trace why one model then fell further.

**Fix.** Below 30 firms, where no firm counts as a suspect, one or two token logs set the split if their requests cost half to twice as much as the others'. In ten generated worlds with two rounds,
the ratios were 0.58 to 1.19 before, and are 0.83 to 1.21. That model is at 0.86.

**Cost.** In such a federation, one firm with the usual costs but another share of prompts sets that share for all.

**Open.** From 30 firms on, one token log still has no effect, because it may be false.

**Test.** `test_one_usual_token_log_shows_the_prompts_share_of_the_dollar_logs`, whose case with 30 firms is expected to fail.
