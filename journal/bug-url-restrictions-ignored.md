# A node ignored restrictions in the URL of a JSON request

**Found by** an independent tester (a model), who read the code.

**How it showed.** `POST /v1/route?allowed_models=b` got 200 and any model. The OpenAPI document lists these URL parameters for the batch
endpoint, so a generated client could send them with a JSON body. `?client=` was dropped too, which hid the record from an erasure.

**Cause.** Only the decoder of the raw batch form read the URL.

**Fix.** Any other `POST` with URL parameters gets 400. The check runs when a request head is first seen, and so costs nothing per decision.

**Test.** `test_url_parameters_of_a_json_request_are_refused_and_not_ignored`.
