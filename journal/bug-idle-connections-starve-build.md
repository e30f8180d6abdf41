# Idle connections kept a round from being built

**Found by** an independent tester (a model), on real processes.

**How it showed.** Four workers shared a role with a limit of 22 connections. After one burst of requests, a round stayed sealed and `backup` failed with "too many connections".

**Cause and fix.** Each pool kept every connection of a burst. It now reuses the latest one, and closes those that have been idle for 5 s. A smaller pool would instead reconnect for most transactions of a burst.

**Cost.** Each burst opens its connections again. At the limit, a build waits for those 5 s.

**Test.** `test_connections_of_a_burst_are_closed_once_they_are_idle`.
