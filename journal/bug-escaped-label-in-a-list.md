# A no-break space in a list of labels defeated the exclusion

**Found by** an independent tester (a model), with the real client.

**How it showed.** A Parquet column `list<string>` held `Acme Corp` with a no-break space. All 40 of its texts were sent to the hosted embedder.

**Cause.** A list becomes its Python `repr`, as it does when pandas writes CSV. That spells such characters as `\xa0`, and nothing decoded them.

**Fix.** The splitter decodes the escapes of each quoted entry, which covers Parquet and CSV alike. A Parquet map is read as an object.

**Cost.** None measured.

**Tests.** `test_exclusion_finds_an_escaped_label_in_a_list` and `test_exclusion_finds_a_label_in_a_parquet_map` in `tests/unit/logs/test_withheld_text.py`.
