# A round that a republish ended said that the new table "stayed in force"

**Found by** an independent tester (a model), in a browser.

**Cause.** The page names the table that was in force when the round ended. A republish or a recovery ends the round and publishes
in one transaction, with one time.

**Fix.** A table published at that time "was published instead". Naming the table before it was rejected, because that one did not stay either.
The page makes one more query.

**Test.** `test_round_that_a_republish_ended_names_the_new_table` in `tests/unit/coordinator/test_console.py`.
