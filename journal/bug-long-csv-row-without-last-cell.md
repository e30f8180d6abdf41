# A long CSV row without its empty last cell was malformed

**Found by** an independent tester.

**How it showed.** A row of 200 KB that omitted its last cell stopped the read, although rows may have 4 MiB.

**Cause.** Python's `csv` module splits irregular rows, and refuses a cell of over 128 KiB.

**Fix.** The reader raises that limit to its own.

**Cost.** The limit belongs to the process, so it also rises for a program that imports the client.

**Test.** `test_long_csv_row_may_omit_its_empty_last_cell`.
