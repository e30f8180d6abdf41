# A call that broke on a reused connection was sent again without a record

**Found by** an independent tester.

**How it showed.** A provider read a request, worked for 1.5 s and closed the connection. It got two calls, and the audit log and the client's recipients had one.

**Cause.** A close within 2 s was taken as proof that the provider had read nothing.

**Fix.** The second call is an attempt of its own, and the first counts at its estimate. It still goes to the same endpoint, and counts as no failure.

**Cost.** A connection that really was idle adds an estimated cost. The judge loses that grade.

**Test.** `test_request_is_sent_again_if_its_idle_connection_closes`.
