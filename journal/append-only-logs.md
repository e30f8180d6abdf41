# Added rows wait for a declaration

## Problem

A redacted copy with a new ID, a new timestamp and new values has the bytes of a new row. With default settings, 281 of 2,000 generated histories released such a copy again
([the bug](bug-rewritten-copies-are-released-again.md)). Only the firm knows whether its log ever gets one.

## Design

After the ledger's first release, each new query of a logged row is held with the cause `undeclared`, unless the firm has stated `append_only` or `row_identity`. The upload goes on with the
earlier sums and the nodes' feedback. The row is withheld before it is grouped, so the hold needs neither the whole ledger nor a second read. A later declaration ends all such holds at once,
and the rows then pass the checks that they would have passed on arrival.

| Option | Result |
|---|---|
| Require `row_identity` | A log without keys could not go on, and the statement switches off the search for copies |
| Release rows whose vector is far from every earlier query's | 84 of the 281 leaking histories have copies with unrelated vectors. Their scores and costs are in two cells all the same, and the difference of those isolates the other members |
| Refuse an undeclared log | Also stops its feedback and its coverage, and its erasures would not reach the table |
| Hold, with one hold that grows | An answer would cover rows that arrived after the firm had listed it. Each pass has its own |
| Delete the search for repeated values, which `append_only` replaces | Not done. A firm sets the option once and may anonymize its log years later. With a wrong `append_only`, the search still stops the copies of 1,719 of the 2,000 histories |
| **Hold until one of two statements (chosen)** | 0 of 2,000 histories release a copy |

The tests and benchmarks state `append_only` through `FEDROUTER_APPEND_ONLY`, so their histories with copies still test those checks alone. `test_undeclared_logs.py` has the default.

## What remains

An original and its rewritten copy that are both in the first upload are two queries toward a floor. No difference of uploads shows them.
