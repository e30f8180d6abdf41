# Where an erasure or exclusion must reach

Walking through a client's withdrawal with the documented commands found five ways in which withdrawn rows were still
used. Each now has a test in `tests/unit/logs/test_erasure.py` or `tests/unit/client/test_retirement.py`.

| Gap | Fix | Rejected |
|---|---|---|
| A cell such as `["Beta", "Acme"]` was hashed whole, so `erase --client Acme` missed it and its sums stayed in every upload | The reader repeats the row once per further label. The ledger averages repeats into one vote and records each label | Several hashes per row: it changes every array of the summarizer for a rare input |
| The embedding cache kept erased vectors, and an erased client's later text still went to the embedder | The cache records identifier hashes, and `erase` deletes by them with SQLite's `secure_delete`. Erased text without a cached vector is skipped | Deleting the whole cache: the whole log would go to the provider again |
| A blend written after an erasure held the erased rows | `blend` and `evaluate` omit the rows erased in `--state-directory` | Editing existing blends: they hold no identifiers, and audit replay needs them unchanged |
| One run without `--log-config` released the excluded rows, which cannot be undone | The ledger records that the latest release had exclusions, and such a run is refused | Making exclusions permanent: consent can be given later |
| A row that got its label after its release was omitted before the ledger saw the label, so its sums stayed | The reader reports the query IDs of excluded rows, and their sums retire | Passing excluded rows to the ledger: it would store their signatures and bar them forever |

The last fix needs a `query_id`. Without one, `erase` works and `[exclude]` does not, because erased rows with a vector
still reach the ledger and are recognized by their signature.

Repeated rows count in `row_count`. If one query was evaluated several times on one model with different numbers of
labels, they also weight that query's mean. Neither changes a floor.
