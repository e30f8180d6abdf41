# The ledger's layout had changed within version 6

**Found by** an independent tester.

**How it showed.** A 0.4.0 client read a newer ledger and left new evaluations waiting, or called its header invalid.

**Cause.** A flag and a hold's cause were added as if 0.4.0 were unreleased.

**Fix.** The ledger is version 7. Its migration also marks the earlier queries that have neither an ID nor a text. The fixture `ledger-v6` was written by 0.4.0.

**Cost.** 0.4.0 refuses a converted ledger.

**Test.** `test_ledger_of_release_0_4_0_opens_whole_and_takes_a_late_price_once`.
