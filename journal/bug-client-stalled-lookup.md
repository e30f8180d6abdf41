# A stalled DNS lookup blocked `RouterClient`

**Found by** an independent tester (a model), who read the code.

**How it showed.** While the resolver did not answer for one node's name, a call neither asked another node nor ended at its timeout.

**Cause.** `socket.getaddrinfo` ran on the calling thread, and has no timeout.

**Fix.** A name is resolved in a thread, and the call waits for it as it does for a socket. A node has one lookup at a time, and one that
outlasts its call serves the next, so a slow resolver neither piles up threads nor keeps the node out of use. `AsyncRouterClient` already
resolved in the event loop's executor.

**Cost.** A thread for each new connection to a host name. An IP address needs none.

**Test.** `test_stalled_lookup_blocks_neither_a_hedge_nor_the_timeout`, with a real node and a stalled `getaddrinfo`.
