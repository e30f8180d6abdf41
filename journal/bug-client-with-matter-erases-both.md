# `erase --client A --matter 001` erased other clients and matters

**Found by** an independent tester (a model), from reading the code, and then reproduced.

**How it showed.** The command took all of A's records, and matter 001 of every client.

**Cause.** The options form a union, but read like one client's matter. An erasure cannot be undone.

**Fix.** The command refuses that combination and changes nothing.

**Cost.** Erasing a client and a matter takes two commands.

**Test.** `test_client_with_a_matter_is_refused_as_ambiguous` in `tests/unit/router/test_erase_command.py`.
