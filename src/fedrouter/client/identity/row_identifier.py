"""Decides which query each row is: by the digest of its text, else by its vector, else by its declared key.

A text's vector changes with the firm's word list, and texts that differ only in a name share one. See
journal/row-identity.md.
"""

from concurrent.futures import Executor
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.key_index import KeyIndex
from fedrouter.client.identity.key_table import MAX_SAME_ID_DISTANCE, NEW_QUERY
from fedrouter.client.identity.missing_queries import MAX_MISSING_DISTANCE, MissingQueries
from fedrouter.client.identity.query_index import QueryIndex
from fedrouter.client.ledger.state import NO_INDEX, SIGNATURE_WORD_COUNT, Ledger
from fedrouter.client.summarize.windows import Window
from fedrouter.embedders.text_digest import apply_digest_key
from fedrouter.errors import InvalidLogError
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import extend_keys


def key_text_digests(ledger: Ledger, digests: Array) -> NDArray[np.uint64]:
    """Return the values that `ledger.text_digests` holds for results of `compute_text_digest`. 0 stays 0."""
    return apply_digest_key(digests, ledger.header.text_key)


def find_text_queries(ledger: Ledger, digests: Array) -> NDArray[np.int32]:
    """Return the query of each result of `compute_text_digest`, or NO_INDEX."""
    return KeyIndex(ledger.text_digests).find_queries(key_text_digests(ledger, digests))


def create_declared_index(ledger: Ledger) -> KeyIndex:
    return KeyIndex(ledger.row_times if ledger.header.row_identity == "timestamp" else ledger.query_ids)


def select_declared_keys(ledger: Ledger, id_hashes: Array | None, timestamps_ms: Array) -> NDArray[np.uint64]:
    """Return each row's value of the declared column, or 0."""
    if ledger.header.row_identity == "timestamp":
        return np.asarray(np.maximum(timestamps_ms + 1, 0), np.uint64)
    if ledger.header.row_identity == "query_id" and id_hashes is not None:
        return np.asarray(id_hashes)
    return np.zeros(len(timestamps_ms), np.uint64)


def count_shared_keys(keys: Array, words: Array) -> int:
    """Return the number of `keys` whose rows hold different queries. `words` are the first words of the signatures."""
    _, positions, indices = np.unique(keys, return_index=True, return_inverse=True)
    is_distant = np.bitwise_count(words ^ words[positions][indices]) > MAX_SAME_ID_DISTANCE // SIGNATURE_WORD_COUNT
    return len(np.unique(keys[is_distant]))


class RowIdentifier:
    """One pass. `has_kept_row` marks the queries with a row in a segment that the pass does not read."""

    def __init__(
        self, ledger: Ledger, expected_row_count: int, has_kept_row: NDArray[np.bool_], executor: Executor | None
    ) -> None:
        self._ledger, self._has_kept_row, self._is_missing = ledger, has_kept_row, ~has_kept_row
        self._index = QueryIndex(ledger, expected_row_count, self._is_missing, executor)
        self._texts, self._declared = KeyIndex(ledger.text_digests), create_declared_index(ledger)
        # The last entry stands for the queries of this pass.
        self._has_text = np.arange(ledger.queries.count + 1) == ledger.queries.count
        self._has_text[ledger.text_digests.values["query"]] = True
        self._log_keys: list[tuple[Array, Array]] = []
        # Whether a key was the only link to a query with a kept row. Only a full read shows if that key is unique.
        self.needs_full_read = False

    def identify_rows(self, window: Window, signatures: Array) -> tuple[Array, Array]:
        """Return each row's query, and whether its declared key is new. A new query's signature is appended."""
        ledger, row_count = self._ledger, len(signatures)
        queries, first_rows = np.full(row_count, NO_INDEX, np.int32), np.arange(row_count)
        is_new_text, has_new_key = np.zeros((2, row_count), np.bool_)
        if window.text_digests is not None:
            digests = key_text_digests(ledger, window.text_digests)
            queries = self._texts.find_queries(digests)
            self._index.mark_present(queries)
            rows = np.flatnonzero((queries == NO_INDEX) & (digests != 0))
            _, positions, indices = np.unique(digests[rows], return_index=True, return_inverse=True)
            first_rows[rows], is_new_text[rows[positions]] = rows[positions][indices], True
        key_queries = np.full(row_count, NO_INDEX, np.int32)
        if ledger.header.row_identity in ("query_id", "timestamp"):
            keys = select_declared_keys(ledger, window.query_id_hashes, window.timestamps_ms)
            self._log_keys.append((keys[~window.is_feedback], signatures[~window.is_feedback, 0]))
            # A node's timestamps are not the firm's keys.
            keys = keys * (~window.is_feedback | (ledger.header.row_identity == "query_id"))
            key_queries = self._declared.find_queries(keys)
            has_new_key = (keys != 0) & (key_queries == NO_INDEX)
        is_first = first_rows == np.arange(row_count)
        selection = slice(None) if is_first.all() else np.flatnonzero(is_first)

        def link_rows(matches: Array) -> None:
            queries[selection] = matches
            is_sibling = self._find_siblings(queries, signatures, is_new_text, has_new_key)
            queries[is_sibling] = NEW_QUERY
            if window.previous_embeddings is not None:
                self._link_previous_embeddings(queries, window.previous_embeddings)
            is_linked = is_first & (queries < 0) & (key_queries != NO_INDEX)
            queries[is_linked] = linked_queries = key_queries[is_linked]
            self.needs_full_read |= bool(
                self._has_kept_row[linked_queries[linked_queries < len(self._is_missing)]].any()
            )
            matches[:] = queries[selection]

        id_hashes = None if window.query_id_hashes is None else window.query_id_hashes[selection]
        has_links = is_new_text.any() or window.previous_embeddings is not None or (key_queries != NO_INDEX).any()
        queries[selection] = self._index.identify_rows(
            signatures[selection], id_hashes, queries[selection], link_rows if has_links else None
        )
        queries = queries[first_rows]
        if is_new_text.any():
            self._texts.add_keys(digests[is_new_text], queries[is_new_text])
        if ledger.header.row_identity == "timestamp":
            self._declared.add_keys(keys[has_new_key], queries[has_new_key])
        return queries, has_new_key

    def verify_keys(self) -> None:
        """Raise InvalidLogError if the rows of this pass contradict the declaration."""
        if not self._log_keys:
            return
        (keys, words), column = map(np.concatenate, zip(*self._log_keys, strict=True)), self._ledger.header.row_identity
        if missing_count := np.count_nonzero(keys == 0):
            problem = f"{missing_count} rows have no {column}"
        elif shared_count := count_shared_keys(keys, words):
            problem = f"{shared_count} values of {column} each belong to several different queries"
        else:
            return
        raise InvalidLogError(
            f"row_identity={column!r} states that this column identifies each row, but {problem}; correct those rows, "
            "or remove row_identity",
            "invalid_row_identity",
        )

    def _find_siblings(self, queries: Array, signatures: Array, is_new_text: Array, has_new_key: Array) -> Array:
        """Return the new texts with exactly the vector of another text. One that replaces such a text is its edit."""
        rows = np.flatnonzero(is_new_text & (queries >= 0))
        matches = np.minimum(queries[rows], len(self._is_missing))
        is_equal = (self._ledger.signatures.values[queries[rows]] == signatures[rows]).all(axis=1)
        is_edit = np.zeros(len(rows), np.bool_)
        is_known = matches < len(self._is_missing)
        is_edit[is_known] = self._is_missing[matches[is_known]] & ~has_new_key[rows[is_known]]
        is_sibling = np.zeros(len(queries), np.bool_)
        is_sibling[rows] = is_equal & self._has_text[matches] & ~is_edit
        rows = np.flatnonzero(is_new_text & (queries == NO_INDEX))
        signature_keys = extend_keys(extend_keys(*signatures[rows, :2].T), extend_keys(*signatures[rows, 2:].T))
        is_sibling[np.delete(rows, np.unique(signature_keys, return_index=True)[1])] = True
        return is_sibling

    def _link_previous_embeddings(self, queries: Array, previous_embeddings: Array) -> None:
        """Link the rows whose query has the signature of their whole cell, and not of its question alone.

        After an upgrade to the name filter, link those whose query has only the signature of their unfiltered text.
        """
        if len(rows := np.flatnonzero((queries < 0) & previous_embeddings.any(axis=1))):
            origin, search = self._known_queries
            signatures = compute_signatures(previous_embeddings[rows], origin)
            # Under a long system prompt, the whole cells of different questions are near each other.
            # An unfiltered signature may be that of feedback's int8 vector.
            max_distance = MAX_MISSING_DISTANCE if self._ledger.header.find_unfiltered_space() else 0
            matches = search.find_nearest_queries(signatures, max_distance)
            queries[rows[matches != NO_INDEX]] = matches[matches != NO_INDEX]

    @cached_property
    def _known_queries(self) -> tuple[Array, MissingQueries]:
        """Return an origin, and a search among signatures with it."""
        ledger, count = self._ledger, len(self._is_missing)
        if space := ledger.header.find_unfiltered_space():
            spaces = ledger.header.earlier_spaces
            start = sum(entry.query_count for entry in spaces[: spaces.index(space)])
            signatures = ledger.earlier_signatures.values[start : start + space.query_count]
            return np.array(space.origin, np.int16), MissingQueries(
                signatures, ~self._has_text[: len(signatures)], None
            )
        return ledger.origin.values, MissingQueries(ledger.signatures.values[:count], np.ones(count, np.bool_), None)
