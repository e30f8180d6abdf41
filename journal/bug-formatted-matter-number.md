# A matter number with a thousands separator escaped its exclusion

**Found by** an independent tester (a model), with the real client.

**How it showed.** With `matters = [1042]`, rows that a spreadsheet had saved as `"1,042"` were uploaded, and their texts embedded.

**Cause.** Matching removed leading zeros and a final `.0`, but no digit grouping.

**Fix.** Exclusion also compares the plain digits, of the cell and of the entry. Folding them in `normalize_label` was rejected: it would change stored hashes,
and firms write `1.042` for client 1, matter 42, which an erasure of 1042 must not take.

**Cost.** Excluding 1042 also withholds a matter that is really named `1.042`. An erasure [takes the other separators](bug-erasure-misses-a-formatted-number.md).

**Test.** `test_exclusion_ignores_the_format_of_a_number` in `tests/unit/logs/test_withheld_text.py`.
