# `firm import` dropped the firms after a stray quote

**Found by** an independent tester (a model), on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| With the note `"see email` in row 3, 3 of 400 firms were enrolled, and the command exited with 0 | The later lines became one cell of an ignored column | A row of several lines must be strict CSV, and must not hold a line that looks like a firm's row |
| `Total:` and `Subtotal` were enrolled | Only four exact spellings were refused | Punctuation is ignored, and subtotals count |
| With the header `Name,Firm`, the contact became the firm | `name` had priority | Such a header is refused |

**Cost.** A file with both columns needs one of them renamed.

**Test.** `test_bad_file_is_refused_with_its_line`, in `tests/unit/coordinator/test_firm_file.py`.
