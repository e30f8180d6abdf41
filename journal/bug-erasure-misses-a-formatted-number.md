# An erasure missed a matter number with a thousands separator

**Found by** a model, which saved the sample logs again as a spreadsheet does.

**How it showed.** `client erase --matter 2040` left the rows that had been saved as `2,040`. If other rows had `2040`, it reported success.

**Cause.** [Exclusion ignores digit grouping](bug-formatted-matter-number.md), but erasure did not, because `1.042` can be matter 42 of client 1.

**Fix.** That reason holds only for a period. An erasure of an integer label now also names its spellings with a comma, a space or an apostrophe between groups of three digits.
Stored hashes do not change, so this finds the rows of existing ledgers and nodes. Query IDs are compared as they are.

**Cost.** Up to ten hashes per numeric label. A firm with two different matters `2040` and `2,040` erases both. An earlier erasure must be repeated.

**Test.** `test_erasure_finds_a_matter_number_with_thousands_separators` in `tests/unit/logs/test_withheld_text.py`.
