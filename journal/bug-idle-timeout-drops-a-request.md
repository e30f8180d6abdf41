# A busy server closed a connection whose request had arrived

**Found by** `benchmarks.gateway.lasting_overload`, in which three connections once closed without a reply.

**Cause.** A worker closes a connection after 120 idle seconds, or 10 before its first request. That check is a timer, and the event loop runs timers before it reads its sockets. In an overload an iteration lasts up to a second,
and a request that arrived within it was reset unread. The same held for the idle connections of a worker that stops. The benchmark keeps the connections of its first burst for minutes, so it can meet that timeout.
The failed run left no trace, so this is a cause that reproduces, not a proof. A cancelled future that several requests share was the other suspect, but each request has its own.

**Fix.** A connection with unread input is not idle. A request that is still on the wire can meet the close, as with any HTTP server. The official clients drop an idle connection long before that.

**Cost.** One `ioctl` for each idle connection that is closed.

**Test.** `test_request_that_arrives_before_the_idle_check_is_answered`.
