# A restarted gateway answered 503 at first

**Found by.** An independent tester (a model), under load with faults.

**Symptom.** Two runs had 273 and 387 replies of 503. In a third, all 298 said that the node had no table yet, and each
followed one of five restarts.

**Cause.** The workers accepted connections while the node was still loading its stored table.

**Fix.** A new worker leaves connections in the listening socket's backlog until the table is there, for at most 5 s.

**Cost.** A gateway that can get no table answers its first probe 5 s later.

**Test.** `test_first_request_after_a_restart_is_answered`.
