# An erasure shortened another client's list of providers

**Found by** an independent tester (a model).

**How it showed.** After the erasure of a matter, `gateway report --client` listed fewer providers for its client, and did not say so.

**Cause.** An erasure removes both labels of a call, so the call moves to "(none)".

**Fix.** The list now says that it may be incomplete, and names the other providers of calls without a client. Keeping the second label would be exact, but a matter's label often names the erased client.

**Cost.** After any erasure, a client's list can name possible recipients that never got its text.

**Test.** `test_list_of_a_client_names_the_providers_whose_calls_an_erasure_has_unlabeled`.
