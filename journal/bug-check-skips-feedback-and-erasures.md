# The check of upload differences skipped feedback and erasures

**Found by** a review of the tests (by a model).

**How it showed.** `check_upload_differences_meet_the_floors` skipped the firm that uploads feedback, and never compared two uploads
across an erasure. A client that took one erased row out of a sum, or released one new grade, would have passed on real processes.

**Cause.** The check subtracts totals. When whole groups leave while others arrive, the totals can differ by 1 although 41 queries
differ, so it cannot be applied there. The feedback firm loses rows at each change of the embedder, and was left out altogether.

**Fix.** The totals check now includes that firm, between its erasures and changes of the embedder, and also counts pooled and
expired sums. Across those changes, `tests/faults/test_traced_uploads.py` is exact: real `client` processes upload rows that each have
their own coordinate and power of two, and the test searches all linear combinations of the bytes that a proxy recorded, acknowledged or
not. Its feedback comes from a real node.

**Option not built.** Searching a campaign's differences for a signed sum of at most four known rows. The ledger keeps 24 bits of a
cost, and 600 rows have 10^10 such sums, so chance matches would fail most runs.

**Cost.** None in the product. The stricter checks found no leak.

**Tests.** That file, and `add_feedback_uploads` in `tests/faults/test_checker.py`.
