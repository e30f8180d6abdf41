# Sharing a gateway worker between streams and requests

**Problem.** At 300 chats a second on two cores, the added p99 was about 500 ms. The event loop read every ready socket in each iteration, so an iteration took 15 to 20 ms once the cores were saturated, and a request needs about 18 of them.
