# A CSV file that ended inside a multi-line cell was refused

**Found by** an independent tester.

**How it showed.** The upload failed whenever the writer had flushed a part of such a cell, and the error blamed the quoting.

**Cause.** An open quote with a line break at the end of the file always counted as a stray quote.

**Fix.** It does so only if at least half of its complete lines have a row's number of delimiters. Otherwise it is the incomplete last row. Neither reading uses the text. Judging by the incomplete line too refused ordinary cuts. Requiring all lines was a regression, which an independent tester found: one footer hid a stray quote, and 700 of 1,000 rows counted as one incomplete row.

**Cost.** A text whose lines mostly have that many commas is still refused until its row is complete.

**Test.** `test_csv_that_ends_at_any_byte_of_its_last_row_gives_only_whole_rows`, `test_stray_quote_is_refused_whatever_ends_the_file`.
