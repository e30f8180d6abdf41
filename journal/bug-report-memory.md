# A large firm's monthly report took 1.4 GiB

**Found by** a review of `benchmarks.gateway.store_join`.

**How it showed.** `gateway report` needed 2 KB for each of a month's totals, of which a large firm has 600,000.

**Cause.** Each total existed as a database row, three structs and a dictionary entry, each with its own copy of the labels. The command then converted all rows for JSON, also when it printed text.

**Fix.** One query's pages go into an array with 96 bytes for a total, and each label is held once. NumPy computes the sums. The finest rows become objects a page at a time, as the CSV file or the JSON is written.
A query for each grouping would need even less memory, but on a live store the tables of one report would not add up to the same total.

| 600,000 totals on SQLite, 484,000 rows, one run each | Before | After |
|---|---|---|
| Text | 32 s, 1,202 MiB | 10 s, 309 MiB |
| `--csv` and `--json` | 40 s, 1,317 MiB | 17 s, 309 MiB |

Both include the interpreter and its libraries. The text and the CSV file were byte-identical, with several spellings, non-ASCII labels and a baseline model. In the JSON, savings differ by up to 2e-13, from the order of one sum.

**Cost.** Memory still grows with the month's totals, by about 300 bytes each.

**Test.** `tests/unit/integrations/test_large_report.py`.
