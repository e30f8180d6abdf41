# One spelling for a label

**Problem.** Excluding `1042-0003` uploaded `001042-0003`, a second space in a team's name escaped its limits, and the client `none` was no placeholder. Labels, teams and
placeholders each had a folding of their own. Stores hold digests of labels, which cannot be recomputed.

| Option | Verdict |
|---|---|
| Expand an exclusion or erasure into its spellings | Two numbers with up to 10 digits give some hundred digests, and three give thousands |
| Store a second digest with each such label | A matter such as `2027-014` becomes a set, which lengthens its decision IDs and leaves the fast path of the audit log |
| **Hash one canonical spelling, and match the earlier digest too** (chosen) | A record has one digest, as before |

`canonicalize_label` drops every space that separates no two digits, and the leading zeros of a word's only number. A first draft dropped the zeros of every number,
which made the hexadecimal IDs `01a1` and `1a01` one client.

An erasure or exclusion holds both digests, so it finds old records. A new request or row computes both, so an old erasure finds it. An old record in another spelling is found only where
its text is still there: in logs, which clients read again once, in feedback and in usage records. A report still keeps `007` and `7` apart, because a bill must.
