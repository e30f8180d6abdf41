"""Recognizes a query that the ledger already knows, whatever the format, order or numeric noise of the log.

A signature holds the signs of 256 random projections, so two signatures differ in a fraction angle / pi of their
bits. Each of its four words is a key of one hash table, which finds every signature within 3 bits and most within 6.
A row is the oldest query found. Older queries never change, so reading a row again gives the same answer.
"""

from collections.abc import Callable
from concurrent.futures import Executor
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity import key_table
from fedrouter.client.identity.key_table import MAX_LOAD_FACTOR, MAX_QUERY_COUNT
from fedrouter.client.identity.missing_queries import MissingQueries
from fedrouter.client.ledger.state import NO_INDEX, SIGNATURE_WORD_COUNT, Ledger
from fedrouter.errors import InputTooLargeError
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.ordered_tasks import map_row_ranges

ResultT = TypeVar("ResultT")

_MAX_FILTERED_WINDOW_COUNT = 8
_TASK_ROW_COUNT = 1 << 17


def find_earlier_rows(signatures: NDArray[np.uint64], id_hashes: NDArray[np.uint64]) -> NDArray[np.intp]:
    """Return, for each row, the first row of the query that an empty index would give it."""
    queries, keys = np.full(len(signatures), NO_INDEX, np.int32), key_table.compute_keys(signatures, id_hashes)
    table = key_table.allocate_table(2 * keys.size, None)
    key_table.identify_rows(table, np.empty_like(signatures), 0, signatures, keys, queries, True)
    return np.flatnonzero(np.diff(np.maximum.accumulate(queries), prepend=NO_INDEX))[queries]


class QueryIndex:
    """The hash table, rebuilt from the ledger in each pass that reads rows."""

    def __init__(
        self, ledger: Ledger, expected_row_count: int, is_missing: NDArray[np.bool_], executor: Executor | None = None
    ) -> None:
        """`is_missing` marks the known queries that have no row so far in this pass."""
        self._ledger, self._expected_row_count, self._executor = ledger, expected_row_count, executor
        self._table = np.zeros(0, np.uint64)
        self._entry_count = self._filtered_window_count = 0
        self._is_missing = is_missing
        self._missing_queries: MissingQueries | None = None

    def identify_rows(self, signatures: NDArray[np.uint64], id_hashes: NDArray[np.uint64] | None) -> NDArray[np.int32]:
        """Return each row's most similar query. A new query gets the next index, and its signature is appended."""
        search, queries = self.prepare_search(signatures, id_hashes), np.full(len(signatures), NO_INDEX, np.int32)
        if self._is_missing.any():
            search(queries, False)
            self.match_missing_queries(signatures, queries)
        search(queries, True)
        return queries

    def prepare_search(
        self, signatures: NDArray[np.uint64], id_hashes: NDArray[np.uint64] | None
    ) -> Callable[[NDArray[np.int32], bool], None]:
        """Return a function of `query_indices` and `is_inserting`, as in `key_table.identify_rows`, for these rows."""
        known = self._ledger.signatures
        if (count := known.count + self._ledger.totals.unloaded_counts["queries"]) + len(signatures) > MAX_QUERY_COUNT:
            raise InputTooLargeError(f"the ledger has query_count={count}, expected <= {MAX_QUERY_COUNT}")
        keys_per_row = SIGNATURE_WORD_COUNT + (id_hashes is not None and bool(id_hashes.any()))
        id_hashes = np.zeros(len(signatures), np.uint64) if id_hashes is None else id_hashes
        table, keys = (
            self._prepare_table(signatures, id_hashes, keys_per_row),
            key_table.compute_keys(signatures, id_hashes),
        )
        known.reserve(len(signatures))

        def search_rows(query_indices: NDArray[np.int32], is_inserting: bool) -> None:
            known.count, added_count, _ = key_table.identify_rows(
                table, known.buffer, known.count, signatures, keys, query_indices, is_inserting
            )
            self._entry_count += added_count

        return search_rows

    def mark_present(self, query_indices: Array) -> None:
        self._is_missing[query_indices[(query_indices >= 0) & (query_indices < len(self._is_missing))]] = False

    def _prepare_table(self, signatures: Array, id_hashes: Array, keys_per_row: int) -> Array:
        """Return a table that has every known key of the rows, and room for their new ones."""
        known_count, key_count = self._ledger.signatures.count, keys_per_row * len(signatures)
        is_small = known_count > 4 * len(signatures) and self._filtered_window_count < _MAX_FILTERED_WINDOW_COUNT
        # For a few new rows, scanning the ledger for their keys is ten times faster than indexing all of it.
        if is_small and not len(self._table):
            self._filtered_window_count += 1
            key_filter = key_table.create_filter(signatures, id_hashes)
            entries = np.concatenate(self._map_entries(np.asarray, key_filter, self._executor))
            table = key_table.allocate_table(len(entries) + key_count, None)
            key_table.insert_entries(table, entries)
            return table
        if self._entry_count + key_count > MAX_LOAD_FACTOR * len(self._table):
            stored_count = SIGNATURE_WORD_COUNT * known_count + self._ledger.query_ids.count
            expected_count = max(keys_per_row * self._expected_row_count, stored_count + stored_count // 2)
            del self._table
            self._table = table = key_table.allocate_table(expected_count + key_count, self._executor)
            counts = self._map_entries(lambda part: key_table.insert_entries(table, part)[0], key_table.NO_FILTER, None)
            self._entry_count = sum(counts)
        return self._table

    def _map_entries(
        self, function: Callable[[Array], ResultT], key_filter: Array, executor: Executor | None
    ) -> list[ResultT]:
        """Apply `function` to consecutive parts of the ledger's entries that pass `key_filter`."""
        signatures, query_ids = self._ledger.signatures.values, self._ledger.query_ids.values

        def map_signatures(rows: slice) -> ResultT:
            queries = np.arange(rows.start, rows.stop, dtype=np.int32)
            return function(key_table.list_entries(signatures[rows], 0, queries, key_filter))

        def map_query_ids(rows: slice) -> ResultT:
            hashes, queries = query_ids["hash"][rows, None].copy(), query_ids["query"][rows].copy()
            return function(key_table.list_entries(hashes, SIGNATURE_WORD_COUNT, queries, key_filter))

        results = map_row_ranges(map_signatures, len(signatures), _TASK_ROW_COUNT, executor)
        return results + map_row_ranges(map_query_ids, len(query_ids), _TASK_ROW_COUNT, executor)

    def match_missing_queries(self, signatures: NDArray[np.uint64], query_indices: NDArray[np.int32]) -> None:
        """Fill the NO_INDEX entries of `query_indices` that the wider search finds."""
        known, unmatched = self._ledger.signatures.values, np.flatnonzero(query_indices == NO_INDEX)
        self.mark_present(query_indices)
        if len(unmatched) and self._is_missing.any():
            self._missing_queries = self._missing_queries or MissingQueries(
                known, self._is_missing, self._executor, self._ledger
            )
            query_indices[unmatched] = self._missing_queries.match_rows(signatures[unmatched])
