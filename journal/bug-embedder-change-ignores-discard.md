# The upload after a change of the embedder held discarded rows

**Found by** an independent tester.

**How it showed.** Two firms missed a held round, and their next upload was the first in a new space. It held their faulty rows, and the table was published.

**Cause.** The conversion read the new rows before the pass that assigns periods, and without a table of the new space they got the period of a first log.

**Fix.** The conversion assigns periods with the same function, and the version of the table in force counts in any space.

**Cost.** None.

**Test.** `test_no_discarded_row_is_in_an_upload_until_its_period_is_restored`.
