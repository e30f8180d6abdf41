"""Finds the stored queries that a partial ledger must load for a log's new rows, in one scan of each array."""

from collections.abc import Iterator

import numpy as np

from fedrouter.client.identity.encoding import compute_signatures, encode_rows
from fedrouter.client.identity.key_index import KeySet, create_key_filter
from fedrouter.client.identity.key_table import MAX_CHAIN_LENGTH, compute_word_keys
from fedrouter.client.identity.missing_queries import MissingQueries
from fedrouter.client.identity.row_identifier import key_text_digests
from fedrouter.client.ledger.partial import PartialLedger
from fedrouter.client.ledger.state import SIGNATURE_WORD_COUNT
from fedrouter.client.log_source import DescribedLogSource, ExcludedQueries, LogSource
from fedrouter.client.summarize.segments import LogRead
from fedrouter.client.summarize.windows import Window
from fedrouter.numerics.arrays import Array

# The fixed-point embeddings of a partial pass are in memory at once. These take 512 MiB.
MAX_BUFFERED_VALUE_COUNT = 1 << 28
_NO_KEYS = np.empty(0, np.uint64)


def buffer_windows(ledger: PartialLedger, log_read: LogRead) -> list[Window]:
    """Encode and return the windows of `log_read`, which then yields them again and removes each from the list."""
    windows = []
    for window in log_read.windows:
        if not log_read.max_row_count and log_read.pending_row_count * ledger.origin.count > MAX_BUFFERED_VALUE_COUNT:
            ledger.require_all_records("the log has many new rows")
        windows.append(window._replace(encoded_rows=encode_rows(window.embedding_parts, ledger.origin.values)))
        window.embedding_parts.clear()
    log_read.windows = (windows.pop(0) for _ in range(len(windows)))
    return windows


def find_related_queries(
    ledger: PartialLedger, windows: list[Window], source: LogSource, log_read: LogRead
) -> Iterator[Array]:
    """Yield the stored queries that a row of a later round may be, copy or contradict."""
    if isinstance(source, DescribedLogSource) and source.get_excluded_hashes():
        assert ledger.header.embedding_space is not None
        log_read.excluded_queries = list(source.read_excluded_queries(ledger.header.embedding_space, is_new=True))
    excluded_queries, times = log_read.excluded_queries or [], _list_times(windows)
    yield from _find_neighbors(ledger, _list_signatures(ledger, windows, excluded_queries))
    yield from _find_identified_queries(ledger, windows, source, excluded_queries)
    times = times[times <= ledger.totals.header.max_time_ms + 1]
    if len(times) and ledger.header.row_identity in (None, "timestamp"):
        has_time = create_key_filter(times)
        yield ledger.find_queries("evaluations", lambda part: has_time(part["time_ms"] + 1))


def find_step_queries(
    ledger: PartialLedger, windows: list[Window], source: LogSource, log_read: LogRead
) -> Iterator[Array]:
    """Yield the queries of earlier steps that a row of a first log may be.

    No row of a first log has left it or rewrites another. So only the query index compares vectors, but a row
    may also be the other record of an earlier request from another source.
    """
    signatures = _list_signatures(ledger, windows, [])
    yield _find_indexed_queries(ledger, signatures)
    has_other_source = np.array([bool(log_read.finished_sources - {source}) for source in range(4)])
    rows = np.flatnonzero(np.concatenate([has_other_source[window.get_sources()] for window in windows]))
    yield from _find_neighbors(ledger, signatures[rows])
    yield from _find_identified_queries(ledger, windows, source, [])


def _list_signatures(ledger: PartialLedger, windows: list[Window], excluded_queries: list[ExcludedQueries]) -> Array:
    embeddings = [entry.embeddings for entry in excluded_queries]
    for previous in (window.previous_embeddings for window in windows if window.previous_embeddings is not None):
        if ledger.header.find_unfiltered_space():
            ledger.require_all_records("a row may be known only by its vector from before the name filter")
        embeddings.append(previous[previous.any(axis=1)])
    parts = [window.encoded_rows.signatures for window in windows if window.encoded_rows]
    parts += [compute_signatures(part, ledger.origin.values) for part in embeddings if len(part)]
    return np.concatenate([ledger.signatures.values, *parts])


def _list_times(windows: list[Window]) -> Array:
    """Return the timestamps of the firm's own rows, as `Ledger.row_times` holds them."""
    parts = (window.timestamps_ms[~window.is_feedback & (window.timestamps_ms >= 0)] for window in windows)
    return np.concatenate([_NO_KEYS, *((part + 1).astype(np.uint64) for part in parts)])


def _find_neighbors(ledger: PartialLedger, signatures: Array) -> Iterator[Array]:
    if len(signatures):
        search = MissingQueries(signatures, np.ones(len(signatures), np.bool_), None)
        yield ledger.find_queries("signatures", search.create_neighbor_filter())


def _find_indexed_queries(ledger: PartialLedger, signatures: Array) -> Array:
    """Return the queries that the query index of the whole ledger has under the words of `signatures`."""
    new_keys = KeySet(compute_word_keys(signatures).ravel())

    def select_chains(keys: Array, queries: Array) -> tuple[Array, Array]:
        """Keep the first MAX_CHAIN_LENGTH of the ascending `queries` of each key."""
        order, is_kept = np.argsort(keys, kind="stable"), np.ones(len(keys), np.bool_)
        is_kept[order[MAX_CHAIN_LENGTH:]] = keys[order[MAX_CHAIN_LENGTH:]] != keys[order[:-MAX_CHAIN_LENGTH]]
        return keys[is_kept], queries[is_kept]

    def search_block(start: int, known: Array) -> tuple[Array, Array]:
        positions, keys = new_keys.find_members(compute_word_keys(known).ravel())
        return select_chains(keys, start + positions // SIGNATURE_WORD_COUNT)

    parts = ledger.stored.map_blocks("signatures", ledger.signatures.buffer, search_block)
    return select_chains(*map(np.concatenate, zip(*parts, strict=True)))[1]


def _find_identified_queries(
    ledger: PartialLedger, windows: list[Window], source: LogSource, excluded_queries: list[ExcludedQueries]
) -> Iterator[Array]:
    """Yield the queries with the ID, the text or the declared timestamp of a new or an excluded row."""
    id_hashes = [window.query_id_hashes for window in windows if window.query_id_hashes is not None]
    if isinstance(source, DescribedLogSource) and source.get_excluded_hashes() and hasattr(source, "report"):
        id_hashes.append(np.array(source.report.excluded_query_id_hashes, np.uint64))
    digests = [window.text_digests for window in windows if window.text_digests is not None]
    digests += [entry.text_digests for entry in excluded_queries]
    keys_by_name = {
        "query_ids": np.concatenate([_NO_KEYS, *id_hashes]),
        "text_digests": key_text_digests(ledger, np.concatenate([_NO_KEYS, *digests])),
        "row_times": _list_times(windows),
    }
    for name, keys in keys_by_name.items():
        if keys.any() and ledger.stored.get_count(name):
            yield _find_keys(ledger, name, keys[keys != 0])


def _find_keys(ledger: PartialLedger, name: str, keys: Array) -> Array:
    has_key = create_key_filter(keys)
    return ledger.find_queries(name, lambda identifiers: has_key(identifiers["hash"]))
