# `client evaluate --budget` omitted the limit for long prompts on a log without tokens

**Found by** an independent tester (a model). It was a regression of [keeping the limit under a stated weight](bug-stated-weight-lifts-length-limit.md), and was in no release.

**How it showed.** For a text log with dollars alone and prompts of 20,000 tokens, `--budget 0.01` predicted 0.0033 USD per query. At the recommended weight, a gateway spent 0.029.

**Cause.** The prediction applied the limit only to rows with `input_tokens`. A text request always has a length.

**Fix.** If the table has an embedder, the limit applies to every row, at the typical length where the log has none.

**Cost.** A firm that sends vectors without lengths to such a federation gets a higher weight than it needs. If its prompts are far longer than the table's typical ones, dollars [do not show that](cost-limits.md), and the prediction is still too low.

**Test.** `test_recommended_weight_allows_for_the_length_of_a_text_request_if_the_log_has_no_tokens`.
