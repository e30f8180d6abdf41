# A running calibration sent erased text

**Found by.** An independent tester (a model).

**Symptom.** `client erase` confirmed the erasure of a client while `client calibrate` ran. Over 80 of that client's
queries then reached the model and the judge. A model that was blocked during the run was still called.

**Cause.** The command read the erasures, exclusions and blocks once, at its start. The gateway's judge had a smaller
window: it checked before it fetched the rubric, and not before a repeat with other parameters.

**Fix.** `ModelCaller` asks for permission right before each request. The calibration compares the ledger's and the
node's erasures, `[exclude]` and the blocks with those of its plan, and stops with exit status 75 at any difference.
Filtering the remaining jobs instead was rejected, because an exclusion can match tags that the plan does not hold. The
judge now also applies an exclusion to each name of `Acme, Beta`.

**Cost.** One read of the ledger's manifest and the log config for each request. An unrelated erasure also stops the
run, which resumes without repeating graded work.

**Test.** `test_changed_restriction_stops_a_running_calibration`.
