# The advice for a held round did not end the incident

**Found by** an independent tester (a model).

**How it showed.** The console, `round close` and the alert suggested `round reject`, after which the next round was
held again. A refused round named no next command. Reused uploads, discarded periods and replaced tokens were not
marked, a price change showed a bare factor, and "Compare with" listed equal timestamps.

**Cause.** Each place had its own text, from before `--discard-periods` existed.

**Fix.** One function gives the next step to the console and the command. The pages mark the rest, and each compared
table has its cause and version.

**Cost.** None.

**Test.** `test_held_and_refused_rounds_name_the_command_that_ends_the_incident` and
`test_reused_uploads_replaced_tokens_and_prices_are_labeled`, in Chromium.
