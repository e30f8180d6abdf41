# A raw batch of another dimension was routed

**Found by** a review of the docs (by a model).

**How it showed.** Without the optional URL parameter `dimension`, one row of 512 values got two decisions from a table of 256.

**Cause.** The raw form has no row boundaries, so the node cannot tell the two requests apart.

**Fix.** `dimension` is required. The Python clients have always sent it.

**Cost.** A program that omits it gets 400 until it adds the parameter.

**Test.** `test_raw_batch_without_its_dimension_is_refused`.
