"""Finds a column that the firm could declare as `row_identity`."""

import numpy as np

from fedrouter.client.identity.encoding import compute_origin, compute_signatures
from fedrouter.client.identity.row_identifier import count_shared_keys, describe_contents
from fedrouter.client.log_source import LogBatch
from fedrouter.client.settings import RowIdentity
from fedrouter.numerics.arrays import Array


class RowKeyCheck:
    """Collects the query IDs and timestamps of the firm's own rows."""

    def __init__(self) -> None:
        self._origin: Array | None = None
        self._parts: list[tuple[Array, Array, Array]] = []

    def add_rows(self, rows: LogBatch) -> None:
        if not len(missing_keys := np.zeros(len(rows.quality), np.uint64)):
            return
        self._origin = compute_origin([rows.embeddings]) if self._origin is None else self._origin
        id_keys = missing_keys if rows.query_id_hashes is None else rows.query_id_hashes
        time_keys = missing_keys if rows.timestamps_ms is None else (rows.timestamps_ms + 1).astype(np.uint64)
        self._parts.append(
            (id_keys, time_keys, describe_contents(rows, compute_signatures(rows.embeddings, self._origin)))
        )

    def suggest_row_identity(self) -> RowIdentity | None:
        """Return a column that every row has, and of which no value belongs to two queries."""
        if not self._parts:
            return None
        id_keys, time_keys, contents = map(np.concatenate, zip(*self._parts, strict=True))
        columns: dict[RowIdentity, Array] = {"query_id": id_keys, "timestamp": time_keys}
        return next(
            (name for name, keys in columns.items() if keys.all() and not count_shared_keys(keys, contents)), None
        )
