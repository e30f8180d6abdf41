# Three forms of a restriction were misread

**Found by.** An independent tester (a model).

**Symptom.** `allowed_models={"small": true, "large": false}` allowed `large`. An object `fedrouter` inside an unlisted
field was ignored and forwarded. A request for a named model was forwarded with `models`, with which an upstream can
choose another.

**Cause.** An object was read as the collection of its keys, only three fields were searched, and a named model did not
count as a restriction.

**Fix.** All three are refused with 400. Nested objects are searched to a depth of 5, but not arrays, which hold the
messages.

**Cost.** One search of the undecoded fields' bytes for each request.

**Test.** `test_restriction_that_would_be_misread_is_refused` and `test_named_model_with_upstream_fallbacks_is_refused`.
