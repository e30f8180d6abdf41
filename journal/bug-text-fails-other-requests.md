# One caller's text failed other callers' requests

**Found by** an independent tester (a model).

**How it showed.** In a federation without an embedder, one process sent text, which was rightly refused. Another process got
`no_embedder` for up to 1,814 of 2,002 valid requests with an embedding.

**Cause.** The fast decoder cached the shape of a text request without checking that the node can embed it. The error then came
from the step that embeds the texts of a whole event-loop iteration, and went to all of its requests.

**Fix.** A shape is cached through the same checks as a request in the general decoder, which gives each request its own error.

**Test.** `test_text_without_an_embedder_fails_no_request_beside_it`.
