# An erasure skipped feedback rows that a crash had torn

**Found by** an independent tester (a model), who read the code.

**How it showed.** A row that a kill had cut short, or that a power loss had left with zeros, kept its labels and part of its
embedding after `erase`.

**Cause.** The erasure read only rows that decode.

**Fix.** It blanks every such row, under the writers' lock. No command can use one. An upload still stops at a row with zeros and
names it, because that could also be damage to an acknowledged row.

**Test.** `test_rows_that_a_crash_has_torn_outlast_no_erasure`.
