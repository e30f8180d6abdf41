"""Decides which query each row is: by its declared key, else by the digest of its text, else by its vector.

A text's vector changes with the firm's word list, and texts that differ only in a name share one. See
journal/row-identity.md and journal/row-conservation.md.
"""

from collections.abc import Callable
from concurrent.futures import Executor
from functools import cached_property  # noqa: TID251
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.key_index import KeyIndex, find_first_keys
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE, MAX_SAME_ID_DISTANCE, NEW_QUERY
from fedrouter.client.identity.missing_queries import MAX_MISSING_DISTANCE, MissingQueries
from fedrouter.client.identity.query_index import QueryIndex, find_earlier_rows
from fedrouter.client.identity.similar_rows import HAS_KEY, HAS_TEXT, IS_LOGGED, Matches, SimilarRows
from fedrouter.client.ledger.state import NO_INDEX, SIGNATURE_WORD_COUNT, GrowableArray, Ledger, WithholdReason
from fedrouter.client.log_source import LogBatch
from fedrouter.client.summarize.windows import Window
from fedrouter.embedders.text_digest import apply_digest_key
from fedrouter.errors import InvalidLogError
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import extend_keys

_CONTENT_DTYPE = np.dtype([("word", "<u8"), ("text", "<u4"), ("model", "<u2"), ("values", "<u2")])


def key_text_digests(ledger: Ledger, digests: Array) -> NDArray[np.uint64]:
    """Return the values that `ledger.text_digests` holds for results of `compute_text_digest`. 0 stays 0."""
    return apply_digest_key(digests, ledger.header.text_key)


def find_text_queries(ledger: Ledger, digests: Array) -> NDArray[np.int32]:
    """Return the query of each result of `compute_text_digest`, or NO_INDEX."""
    return KeyIndex(ledger.text_digests).find_queries(key_text_digests(ledger, digests))


def create_declared_index(ledger: Ledger) -> KeyIndex:
    return KeyIndex(_get_declared_keys(ledger))


def _get_declared_keys(ledger: Ledger) -> GrowableArray:
    return ledger.row_times if ledger.header.row_identity == "timestamp" else ledger.query_ids


def select_declared_keys(ledger: Ledger, id_hashes: Array | None, timestamps_ms: Array) -> NDArray[np.uint64]:
    """Return each row's value of the declared column, or 0."""
    if ledger.header.row_identity == "timestamp":
        return np.asarray(np.maximum(timestamps_ms + 1, 0), np.uint64)
    if ledger.header.row_identity == "query_id" and id_hashes is not None:
        return np.asarray(id_hashes)
    return np.zeros(len(timestamps_ms), np.uint64)


def describe_contents(rows: Window | LogBatch, signatures: Array) -> Array:
    """Return what `count_shared_keys` compares: parts of the signature and the text's digest, the model and values."""
    contents = np.empty(len(signatures), _CONTENT_DTYPE)
    contents["word"], contents["model"] = signatures[:, 0], rows.model_indices
    contents["text"] = 0 if rows.text_digests is None else rows.text_digests >> 32
    quality, cost = (values.astype(np.float32).view(np.uint32) for values in (rows.quality, rows.cost))
    contents["values"] = extend_keys(quality.astype(np.uint64), cost) % 2**16
    return contents


def count_shared_keys(keys: Array, contents: Array) -> int:
    """Return the number of `keys` whose rows hold different queries.

    Those have distant vectors, or on one model different texts and values. A copy with an edited text keeps its values.
    """
    words = contents["word"]
    is_shared = np.bitwise_count(words ^ words[find_first_keys(keys)]) > MAX_SAME_ID_DISTANCE // SIGNATURE_WORD_COUNT
    if len(rows := np.flatnonzero(contents["text"])):
        own, first = contents[rows], contents[rows[find_first_keys(extend_keys(keys[rows], contents["model"][rows]))]]
        is_shared[rows] |= (own["text"] != first["text"]) & (own["values"] != first["values"])
    return len(np.unique(keys[is_shared]))


def _hash_signatures(signatures: Array) -> Array:
    return extend_keys(extend_keys(*signatures[:, :2].T), extend_keys(*signatures[:, 2:].T))


def _add_new_queries(search: Callable[[Array, bool], None], queries: Array, leaders: Array, known_count: int) -> None:
    """Give each row the query of its leader, and each leader with NEW_QUERY the next index."""
    while (leaders[leaders] != leaders).any():
        leaders = leaders[leaders]
    is_new = (queries == NEW_QUERY) & (leaders == np.arange(len(leaders)))
    queries[:] = np.where(is_new, known_count - 1 + np.cumsum(is_new), queries)[leaders]
    queries[is_new] = NEW_QUERY
    search(queries, True)


class IdentifiedRows(NamedTuple):
    """Per row of a window. A row that lacks its own vector was rewritten to that of another query."""

    queries: Array
    has_new_key: Array
    has_own_vector: Array
    is_doubtful: Array


class RowIdentifier:
    """One pass. `has_kept_row` marks the queries with a row in a segment that the pass does not read."""

    def __init__(
        self, ledger: Ledger, expected_row_count: int, has_kept_row: NDArray[np.bool_], executor: Executor | None
    ) -> None:
        self._ledger, self._has_kept_row, self._is_missing = ledger, has_kept_row, ~has_kept_row
        self._index = QueryIndex(ledger, expected_row_count, self._is_missing, executor)
        self._texts, self._declared = KeyIndex(ledger.text_digests), create_declared_index(ledger)
        self._query_ids = KeyIndex(ledger.query_ids) if ledger.header.row_identity == "timestamp" else self._declared
        self._is_keyed = ledger.header.row_identity in ("query_id", "timestamp")
        self._similar = SimilarRows(ledger, has_kept_row, _get_declared_keys(ledger) if self._is_keyed else None)
        self._has_text = np.zeros(ledger.queries.count, np.bool_)
        self._has_text[ledger.text_digests.values["query"]] = True
        self._log_keys: list[tuple[Array, Array]] = []
        # Whether a key was the only link to a query with a kept row. Only a full read shows if that key is unique.
        self.needs_full_read = False

    def identify_rows(self, window: Window, signatures: Array) -> IdentifiedRows:
        """A new query's signature is appended."""
        ledger, no_keys, is_logged = self._ledger, np.zeros(len(signatures), np.uint64), ~window.is_feedback
        digests = no_keys if window.text_digests is None else key_text_digests(ledger, window.text_digests)
        keys = select_declared_keys(ledger, window.query_id_hashes, window.timestamps_ms)
        queries, key_queries = np.full((2, len(signatures)), NO_INDEX, np.int32)
        if window.text_digests is not None:
            queries = self._texts.find_queries(digests)
        if self._is_keyed:
            self._log_keys.append((keys[is_logged], describe_contents(window, signatures)[is_logged]))
            # A node's timestamps are not the firm's keys.
            keys = keys * (is_logged | (ledger.header.row_identity == "query_id"))
            key_queries = self._declared.find_queries(keys)
        has_new_key, is_open = (keys != 0) & (key_queries == NO_INDEX), queries == NO_INDEX
        is_new_text, search = is_open & (digests != 0), self._index.prepare_search(signatures, window.query_id_hashes)
        search(queries, False)
        has_own_vector = self._follow_keys(signatures, digests, keys, key_queries, is_new_text, queries)
        is_open &= key_queries == NO_INDEX
        row_facts = np.uint8(HAS_TEXT) * (digests != 0) | (np.uint8(HAS_KEY) * (keys != 0) | IS_LOGGED) * is_logged
        leaders = np.arange(len(signatures))
        for values, is_selected in ((keys, has_new_key), (digests, is_new_text)):
            rows = np.flatnonzero(is_selected)
            firsts = rows[find_first_keys(values[rows])]
            is_follower = is_open[rows] & (firsts < rows)
            leaders[rows[is_follower]], is_open[rows[is_follower]] = firsts[is_follower], False
        is_doubtful = self._identify_open_rows(window, signatures, row_facts, is_open, queries, leaders)
        _add_new_queries(search, queries, leaders, ledger.signatures.count)
        self._index.mark_present(queries)
        self._similar.record_rows(queries, row_facts)
        if len(rows := np.flatnonzero(is_new_text)):
            rows = rows[find_first_keys(digests[rows]) == np.arange(len(rows))]
            self._texts.add_keys(digests[rows], queries[rows])
        if ledger.header.row_identity == "timestamp":
            self._declared.add_keys(keys[has_new_key], queries[has_new_key])
        return IdentifiedRows(queries, has_new_key, has_own_vector, is_doubtful)

    def _follow_keys(
        self, signatures: Array, digests: Array, keys: Array, key_queries: Array, is_new_text: Array, queries: Array
    ) -> Array:
        """Set `queries` of the rows with a known key to that key's query. Return which rows have their own vector.

        A key may have had several queries before it was declared. A row then stays the query that it introduced.
        """
        ledger, has_own_vector = self._ledger, np.ones(len(queries), np.bool_)
        if not len(rows := np.flatnonzero((key_queries != NO_INDEX) & ((queries != key_queries) | is_new_text))):
            return has_own_vector
        records, matches = _get_declared_keys(ledger).values, np.where(is_new_text[rows], NO_INDEX, queries[rows])
        records = records[np.isin(records["query"], matches)]
        records = records[np.unique(records["query"], return_index=True)[1]]
        reasons = ledger.queries.values["withhold_reasons"][records["query"]]
        records = records[reasons & WithholdReason.SUSPECTED_DUPLICATE.value == 0]
        is_linked = ~np.isin(extend_keys(keys[rows], matches), extend_keys(records["hash"], records["query"]))
        rows, matches = rows[is_linked], matches[is_linked]
        queries[rows] = linked = key_queries[rows]
        distances = np.bitwise_count(signatures[rows] ^ ledger.signatures.values[linked]).sum(axis=1)
        first_rows = find_first_keys(np.where(digests[rows], digests[rows], _hash_signatures(signatures[rows])))
        is_first = (matches == NO_INDEX) & (linked == linked[first_rows])
        has_own_vector[rows] = is_first | (distances <= MAX_MISSING_DISTANCE)
        self.needs_full_read |= bool(self._has_kept_row[linked[linked < len(self._has_kept_row)]].any())
        return has_own_vector

    def _identify_open_rows(
        self, window: Window, signatures: Array, row_facts: Array, is_open: Array, queries: Array, leaders: Array
    ) -> Array:
        """Decide about the rows that `is_open` marks, whose `queries` are the index's. Return the doubtful ones.

        Each gets a known query, or NEW_QUERY, or an earlier row of the window as its entry in `leaders`.
        """
        known_count, is_doubtful = self._ledger.signatures.count, np.zeros_like(is_open)
        if window.previous_embeddings is not None:
            rows = np.flatnonzero(is_open & window.previous_embeddings.any(axis=1))
            rows = rows[self._similar.find_unidentified_texts(queries[rows])]
            matches = self._link_previous_embeddings(window.previous_embeddings[rows])
            rows, matches = rows[matches != NO_INDEX], matches[matches != NO_INDEX]
            queries[rows], is_open[rows] = matches, False
        if window.query_id_hashes is not None and window.text_digests is not None and self._is_missing.any():
            # Of several texts with one vector, the index finds the oldest. An edit belongs to the one with its ID.
            rows = np.flatnonzero(is_open & (queries != NO_INDEX) & (window.text_digests != 0))
            matches = self._query_ids.find_queries(window.query_id_hashes[rows]) if len(rows) else rows
            is_known = (matches != NO_INDEX) & (matches < len(self._has_kept_row))
            rows, matches = rows[is_known], matches[is_known]
            distances = np.bitwise_count(signatures[rows] ^ self._ledger.signatures.values[matches]).sum(axis=1)
            is_edit = (distances <= MAX_DUPLICATE_DISTANCE) & ~self._has_kept_row[matches]
            queries[rows[is_edit]] = matches[is_edit]
        is_leader, is_indexed = leaders == np.arange(len(leaders)), queries != NO_INDEX
        queries[~is_leader] = NEW_QUERY
        self._index.match_missing_queries(signatures, queries)
        rows, id_hashes = np.flatnonzero(queries == NO_INDEX), window.query_id_hashes
        id_hashes = np.zeros(len(rows), np.uint64) if id_hashes is None else id_hashes[rows]
        first_rows = rows[find_earlier_rows(signatures[rows], id_hashes)]
        queries[rows], is_indexed[rows] = known_count + first_rows, True
        is_open[rows[first_rows == rows]] = False
        if len(rows := np.flatnonzero(is_open)):
            identified = np.where(is_open, NO_INDEX, queries)
            is_same, is_doubtful[rows] = self._similar.classify_matches(
                window, signatures, row_facts, Matches(rows, queries[rows], known_count), identified, is_indexed[rows]
            )
            rows = rows[~is_same]
            queries[rows] = known_count + rows
            rows = rows[row_facts[rows] & HAS_TEXT == 0]
            queries[rows] = known_count + rows[find_first_keys(_hash_signatures(signatures[rows]))]
        rows = np.flatnonzero(queries >= known_count)
        leaders[rows], queries[rows] = queries[rows] - known_count, NEW_QUERY
        return np.asarray(is_doubtful & (leaders == np.arange(len(leaders))))

    def verify_keys(self) -> None:
        """Raise InvalidLogError if the rows of this pass contradict the declaration."""
        if not self._log_keys:
            return
        (keys, contents), column = (
            map(np.concatenate, zip(*self._log_keys, strict=True)),
            self._ledger.header.row_identity,
        )
        if missing_count := np.count_nonzero(keys == 0):
            problem = f"{missing_count} rows have no {column}"
        elif shared_count := count_shared_keys(keys, contents):
            problem = f"{shared_count} values of {column} each belong to several different queries"
        else:
            return
        raise InvalidLogError(
            f"row_identity={column!r} states that this column identifies each row, but {problem}; correct those rows, "
            "or remove row_identity",
            "invalid_row_identity",
        )

    def _link_previous_embeddings(self, previous_embeddings: Array) -> Array:
        """Return the queries that have the signature of these whole cells, and not of their questions alone.

        After an upgrade to the name filter, return those that have only the signature of these unfiltered texts.
        """
        if not len(previous_embeddings):
            return np.empty(0, np.int32)
        origin, search = self._known_queries
        # Under a long system prompt, the whole cells of different questions are near each other.
        # An unfiltered signature may be that of feedback's int8 vector.
        max_distance = MAX_MISSING_DISTANCE if self._ledger.header.find_unfiltered_space() else 0
        return search.find_nearest_queries(compute_signatures(previous_embeddings, origin), max_distance)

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
