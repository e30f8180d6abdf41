# One stray quote in a TSV merged 101 rows

**Found by** an independent tester (a model), with the real client and a mock embeddings endpoint.

**How it showed.** `psql` and `mysql` write TSV without quoting. One query began with `"`, and the next quote came 100 rows later. The rows between became
one query, which carried 10 excluded texts to the embedder. `client check` reported the log as ready.

**Cause.** PyArrow accepts text after a closing quote, and the merged row had the header's field count.

**Fix.** `client/logs/csv_quotes.py` follows the quotes just ahead of the parser. A quoted cell that spans lines must end at a delimiter or a line break, or the
read stops with the row's number. Both read the same leading bytes of one open file, so an appending writer cannot get between them.

| Option | Why not |
|---|---|
| Python's `csv` with `strict=True` | It also refuses `"As is" means`, which loses only its quotes, and cells above 128 KiB unless a global limit is changed |
| Inspect the parsed cells | The merged cell may be in a column that is not read |
| Refuse a cell with a line that looks like a row | Prompts contain pasted tables |

If the second stray quote is the last character of a cell, the file is valid CSV, and no reader can tell.

**Cost.** A CSV of 162 MB took 0.94 to 0.98 s to read, against 0.54 to 0.60 s (5 runs each, on a busy machine). A compressed file is decompressed twice.

**Test.** `test_unclosed_quote_does_not_merge_rows` in `tests/unit/logs/test_withheld_text.py`.
