# An exclusion by tag missed calibration rows

**Found by.** A review of the docs (by a model).

**Symptom.** A firm excluded a client that its log names only in a tag or a user name. The grades of an earlier
calibration on those queries were still uploaded, unless the log had query IDs and still held the rows.

**Cause.** A calibration row stored only the client and the matter.

**Fix.** The row also stores the hashes of all values that an exclusion can match, in the column `possible_labels`.
Hashing the excluded rows' texts at each upload was rejected, because it misses rows that have left the log.

**Cost.** 32 bytes for each hash in a row. Rows from release 0.3.0 have no such column.

**Test.** `test_later_exclusion_of_a_tag_reaches_calibration_rows`.
