# Cells with several labels were split too little, and others too much

**Found by** a review of the code and the docs (by a model), and then reproduced.

**How it showed.**

- With `Acme, Inc.` excluded, a row labeled `Acme, Inc., Beta` was uploaded.
- Erasing `Acme`, `Closed` or `Holdings` took a row labeled `[Closed] Acme Holdings`.
- A request labeled `['Acme Ltd', 'Beta']` had one label on a node, and two in a log. Erasing `Beta` missed the node's records.

**Cause.** Logs and nodes each had their own splitter. The log's fell back to single words for any text that began with a
bracket, and one list of candidates served both exclusion, where a false match costs a row, and erasure, where it destroys
another client's records.

**Fix.** `formats/identifiers.py` has the only splitter. `split_label` gives the labels that a text certainly names, for
erasure and exclusion. `list_possible_labels` adds every run of up to four parts between commas or brackets, for exclusion only.

The first version joined parts across brackets with commas, and took `(Closed) Acme (UK)` for a list, so names with brackets escaped. An
independent tester (a model) found that; `test_exclusion_finds_a_name_with_brackets` covers it.

Splitting at commas for erasure was rejected, because erasing `Smith` would take `Smith, John`.

**Cost.** Excluding `Smith` now also withholds the rows of `Smith, John`. Labels are hashed twice per distinct cell. Records that
an earlier node wrote hold only the hash of the whole list, so they are erased by that whole text.

**Tests.** In `tests/unit/logs/test_misreads.py`: `test_exclusion_finds_a_label_between_commas`,
`test_erasure_does_not_take_a_longer_name` and `test_label_of_a_request_is_split_like_that_of_a_log`.
