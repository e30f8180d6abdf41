# Another spelling escaped an exclusion, a team's limits or a key's client

**Found by** an independent tester.

**How it showed.** Excluding `1042-0003` uploaded 100 rows of `001042-0003`. A key of the team `real  estate` could call any model. The client `none` replaced a key's client, and lifted its providers. A cell with JSON's quotes, or `1e+05` for 100000, escaped too.

**Cause.** Three different foldings.

**Fix.** `canonicalize_label` serves all of them. See [the options](label-spellings.md). In a log, a placeholder in any case now counts as no label. The first fix also dropped its digest, and a tester showed that a client named `NAT` could then not be erased. It removed quotes before it made them plain, so `'123 Patent` and its typographic form differed. And it gave a newly erased label its older digests too, so that a full read differed from an incremental one, which failed CI.

**Cost.** Clients read their logs again once. A client named `Nan` or `Na` counts as missing.

**Test.** `tests/unit/formats/test_label_spellings.py` and `test_no_field_names_a_forbidden_recipient`.
