# One table for nodes of different releases

## Problem

Prompt lengths, error estimates and the covariance between firms need new arrays. Release 0.2.1 refuses a table with
another container version or one more array. Firms upgrade at different times, and a node that gets no new table keeps
routing to retired models. One version must also have one content, because restores are detected by comparing digests.

## Options

| Option | Consequence |
|---|---|
| A new container version | Old nodes stop updating until their firm upgrades. |
| Two signed encodings, negotiated per node | Two digests per version. The store, the proofs and the version floor must all know both. |
| A second signed file beside the table | A node can hold one file without the other, so its decisions depend on timing. |
| **The new content inside the JSON header (chosen)** | One digest and one signature. Base64 adds a third to the new arrays, and `costs` is stored twice. |

The first three were reasoned about, not built. Release 0.2.1 ignores unknown fields of the header, though not of its
`embedding_space`. The outer `costs` array holds the whole cost at the typical length, which is what that release
expects. `tests/fixtures/table-v3.table` was routed with 0.2.1 itself, and a test holds that decision.

## Consequences

A node on 0.2.1 records decisions from the part of a version 3 table that it understands. After its upgrade, those
records must replay against the same view, which `convert_to_version_2` returns. The audit segment's version says which
view applies. A later addition that changes decisions needs the same step.

The request parameters kept their 40 bytes. `explore` was a 64-bit word that held 0 or 1, so its upper bytes became
`ignores_embedding` and `input_tokens`, and 0 means the earlier behavior in both.

Each array declares its type and axes in one line. Validation, default zeros and reindexing after a pool change follow
from that line. Before, three lists had to agree.
