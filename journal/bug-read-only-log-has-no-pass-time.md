# A backup could not repeat an upload of a read-only log with a maximum age

**Found by** an independent tester.

**How it showed.** With `--max-age-days` and a read-only log, a restored backup was refused once a row had passed that age.

**Cause.** The upload depends on the time of its pass, which is recorded only beside the log. The catch-up used today's.

**Fix.** For a read-only log, a maximum age of a day or more now advances in whole hours, and rows leave at the start of the hour in which they reach it. A round then has few possible limits, and the catch-up tries each
against the receipt. Trying only the round's start and end fails for any log in which rows pass the age all the time. Taking the time from the round in the first place would let rows stay too long.

I first rounded the age for every log. A tester's log, whose rows were all within an hour of the limit, then had nothing to release.

**Cost.** A read-only log's evidence leaves up to an hour early. The catch-up takes up to one pass for each hour of the lost round.
A smaller maximum age is not rounded, and a client whose clock was wrong by more than the round's span tries the wrong limits. Both are refused as before.

**Test.** `test_backup_repeats_an_upload_whose_rows_have_since_passed_the_maximum_age`, `test_backup_of_a_read_only_log_finds_the_age_limit_of_a_pass_in_the_middle_of_its_round`, `test_rows_of_a_writable_log_stay_until_they_pass_the_maximum_age`.
