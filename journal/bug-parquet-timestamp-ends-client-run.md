# One date in a nested Parquet column ended `client run`

**Found by** an independent tester.

**How it showed.** A member of the struct `client` had the timestamp `infinity`. The client ended with a traceback.

**Cause.** PyArrow raises `OverflowError` for it, which was not translated.

**Fix.** It is now an invalid log, with the file and the cause, and `run` retries. Reading the row without that cell was rejected, because the cell holds its label.

**Cost.** The error names no row.

**Test.** `test_infinite_date_in_a_nested_column_is_refused_with_its_cause`.
