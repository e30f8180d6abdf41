"""Keeps a last CSV row without a line break in the ledger if an earlier pass has read the same row.

It may be cut, so it introduces nothing. But skipped, it would seem to have left the log.
"""

import numpy as np

from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.identity.row_identifier import find_text_queries
from fedrouter.client.ledger.cells import count_current_rows
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.log_source import LogBatch
from fedrouter.formats.period_sums import TOKEN_FIELDS


def keep_known_row(ledger: Ledger, row: LogBatch, segment_id: int) -> None:
    """Append the single `row` to `ledger.rows` if an evaluation without a row has its query, model and values."""
    evaluations = ledger.evaluations.values
    is_match = (evaluations["model"] == row.model_indices[0]) & (count_current_rows(ledger) == 0)
    for name, values in (("logged_quality", row.quality), ("logged_cost", row.cost)):
        is_match &= evaluations[name] == np.float32(values[0])
    if not len(indices := np.flatnonzero(is_match)):
        return
    if row.text_digests is not None and row.text_digests[0]:
        indices = indices[evaluations["query"][indices] == find_text_queries(ledger, row.text_digests)[0]]
    else:
        signatures = ledger.signatures.values[evaluations["query"][indices]]
        distances = np.bitwise_count(signatures ^ compute_signatures(row.embeddings, ledger.origin.values)).sum(axis=1)
        indices = indices[distances <= MAX_DUPLICATE_DISTANCE]
    if len(indices):
        record = ledger.rows.extend(1)
        record["evaluation"], record["segment"], record["price_factor"] = indices[0], segment_id, 0
        record["quality"], record["cost"] = row.quality, row.cost
        for name in TOKEN_FIELDS:
            counts = getattr(row, name)
            record[name] = np.nan if counts is None or counts[0] < 0 else counts
