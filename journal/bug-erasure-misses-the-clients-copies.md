# An erasure through the store left the client's copies, and exited 0

**Found by** an independent tester (a model).

**How it showed.** The state directory kept the erased grades and a blend with their vectors. The command also exited 0 while a node was cut off.

**Cause.** The store knew its nodes, but not its clients. Silent nodes were only listed.

**Fix.** State directories register in the store, and the command exits 75 while one of them or a node lacks the erasure. [The design](erasure-of-client-copies.md) has the options.

**Cost.** A stopped client on another machine makes each erasure exit 75 until it has run.

**Test.** `test_erasure_reaches_the_clients_copies_or_exits_75`.
