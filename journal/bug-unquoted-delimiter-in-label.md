# An unquoted comma in a CSV label escaped its exclusion

**Found by** an independent tester (a model), on real processes.

**How it showed.** With the columns `...,client,notes` and empty notes, the rows of `Smith, John` were read with the client `Smith`.
All 100 were uploaded and sent to a hosted embedder, although `Smith, John` was excluded.

**Cause.** The reader took any empty extra cell for a trailing delimiter, also where the file's other rows had none.

**Fix.** A row that is longer than most other rows is malformed, which stops the read. The first attempt applied that to every file,
and refused an existing test's log. It now applies only if the last column is optional: otherwise the row would have no usable value there anyway.
The second compared with any regular row. Another tester (a model) showed that one repeated header or line of totals then invalidated 400 rows with trailing delimiters.

**Cost.** A file in which only some rows end with an extra delimiter is refused if its last column is optional. A file in which most rows
have such labels resembles one with trailing delimiters, and is read that way.

**Tests.** `test_csv_row_with_an_unquoted_delimiter_in_its_label_is_refused` and `test_one_line_without_a_trailing_delimiter_invalidates_no_other`.
