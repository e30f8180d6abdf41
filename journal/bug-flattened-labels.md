# A label in flattened metadata escaped exclusion and erasure

**Found by** an independent tester (a model), on real processes, with an export built from Langfuse's source.

**How it showed.** Langfuse writes `{"client": {"name": "Acme"}}` as `{"client.name": "Acme"}`. With `unlabeled_rows = "keep"`, an upload
held all 100 excluded rows, and a hosted embedder got their texts. `erase --client` found nothing.

**Cause.** Only the last part of a dotted key could name a label. A column such as `metadata.client.name` likewise matched only nested objects.

**Fix.** The last part also inherits the role of the part before it, as in a nested object, and a column also matches a key with dots. Both
apply only where the earlier rules find nothing. It costs one more lookup per row for a column that is two or more levels deep.

**Regression.** A second tester (a model) showed that OpenTelemetry's `mcp.client.name` then counted as a label, so that `unlabeled_rows = "exclude"`
let 100 unlabeled rows pass. Below another prefix than `metadata`, such a key is now only a possible label, which an exclusion still compares.

**Tests.** `test_flattened_metadata_is_excluded` and `test_flattened_key_below_another_prefix_is_only_a_possible_label`.
