# A proxy's 404 ended the failover between coordinators

**Found by** an independent tester (a model), on real processes.

**How it showed.** One coordinator stood behind a proxy that answers 404 without a backend. When it stopped, `client run` exited 1, and a node stayed with that URL and kept choosing a model that the other coordinator had retired.

**Cause.** Every 4xx was a final refusal, whoever had sent it.

**Fix.** An error without the coordinator's JSON body counts as an outage of that URL, except 413, which no retry cures. So does an HTML page with status 200.

**Cost.** A URL that names the wrong server is reported after the retry time, with status 75.

**Test.** `test_reply_of_a_proxy_without_a_backend_is_an_outage`, in `tests/unit/coordinator/test_transport.py`.

**Twin in the routing clients.** Another independent tester (a model) stopped one of two nodes behind such a proxy, and 58 to 126 of 200 calls of
`RouterClient` and `AsyncRouterClient` failed. Both now apply the same rule and suspend that node; none of 400 calls failed. A proxy's 401 or 403 still
ends a call once every node has refused. The test is `test_reply_of_a_proxy_without_a_node_is_an_outage`.
