# A ledger across a change of the embedder

## Problem

The ledger knows a query only by the signature of its embedding. In a new embedding space every row looks new, so a change
needed a new federation and `reset-ledger`, which bars every existing row for good. Releasing the rows as new is not safe:
their scores would be in two different partitions into cells, and differences of those sums can isolate fewer than 5 rows.

## Options

None of the rejected options was built; each fails on the privacy rule or loses the evidence.

| Option | Result |
|---|---|
| Reset | Safe, but all evidence is lost. |
| Keep the cells, and form new groups | One embedding space predicts another well, and exactly if one is a truncation of the other. The two partitions could then be subtracted. |
| Keep each group, with those of its members that are still in the log | The same fault: a group that lost one member reveals it. |
| **Keep the cells, and release a group only with exactly its members** | Chosen. Every sum in either space is a sum of whole groups. |

`client/summarize/space_change.py` makes one extra pass. It holds a group's new embeddings only until the group is complete,
and applies the rules on near copies again, because a new embedder can merge what the old one told apart.

## Linking a row to its query

| Link | When it works |
|---|---|
| The text's vector in the old space | The ledger records the federation's embedder, and a static one is run again. For a transformer or a hosted embedder the vector is in the embedding cache, so the old service is not needed. |
| The row's position | Every model and score so far equals that of the last pass: a log of vectors that was computed again in place. |
| `query_id` | The ID belongs to one query. |

A link can fail silently, for example after the cache was deleted, and the row would then be released twice. So a row that
seems new, but has the model, score and cost of a query that was not found, is barred. If that is most rows, the upload is
refused and the ledger stays as it was. In `tests/unit/client/test_space_change.py`, all 400 texts of a reversed log without
IDs keep their groups, from a static and from a hosted embedder.

## What it does not solve

- Feedback on a ready vector has no text, so its sums end with the change. Feedback on a text has had an [excerpt](feedback-excerpts.md) since 0.4.0, and is embedded again.
- A row that is absent at the change and returns later is withheld, not linked. See [the privacy check](privacy-check.md).
- The clusters are those of the old space. What that costs in regret was not measured.
- Each change releases one more projection of the same clusters, under a model that the operator chooses. It therefore
  needs the firm's consent.

## What the client releases after a change

When the operator changes the federation's embedder, the next upload moves the ledger to the new embedding space. The firm
keeps its credentials and its evidence: the same groups of queries are released with their new mean, plus noise that
hides the filtered words.

The embedder decides [what a centroid reveals](../docs/privacy.md), so the client sends nothing until
the firm agrees. The error `embedder_not_accepted` names the new model and its embedding space. Run `upload` once with your
usual options and `--accept-embedding-space NAME` or `--approved-digest`. A running `client run` then continues by itself.
In Python, set `ReleaseSettings(accepted_embedding_space=NAME)`.
