"""Retires the sums that hold a row which got an excluded client or matter only after its release.

The ledger never records an excluded row, so it finds such a row by its text digest or signature. Only the queries that
lost a row are searched: another client may have asked the same query, and those sums must stay. See
journal/erasure-reach.md.
"""

from collections.abc import Iterable, Sequence

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.encoding import compute_signatures
from fedrouter.client.identity.missing_queries import MAX_MISSING_DISTANCE, MissingQueries
from fedrouter.client.identity.row_identifier import find_text_queries, key_text_digests
from fedrouter.client.ledger.cells import count_current_rows
from fedrouter.client.ledger.retirement import (
    add_feedback_copies,
    erase_frozen_sums,
    find_frozen_sums,
    find_tagged_queries,
    find_unlabeled_evaluations,
    record_erased_digests,
    withdraw_queries,
)
from fedrouter.client.ledger.state import DELETED_BIT, NO_INDEX, Ledger, WithholdReason
from fedrouter.client.log_source import DescribedLogSource, ExcludedQueries, FileLogSource, LogSource
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry
from fedrouter.numerics.arrays import Array

_HASH_MULTIPLIER = np.uint32(0x9E3779B1)
_VALUE_BIT_COUNT = np.uint64(32)
_PART_KEY_COUNT = 1 << 16
_MIN_DISTINCT_ID_SHARE = 0.9


def compute_row_keys(ledger: Ledger) -> NDArray[np.uint64]:
    """Return the sorted keys of `ledger.rows`: the evaluation's index, then a hash of the quality and cost."""
    rows = ledger.rows.values
    keys = rows["evaluation"].astype(np.uint64)
    keys <<= _VALUE_BIT_COUNT
    keys |= (rows["quality"].view(np.uint32) * _HASH_MULTIPLIER) ^ rows["cost"].view(np.uint32)
    keys.sort()
    return keys


def find_excluded_queries(ledger: Ledger, excluded_hashes: Sequence[int]) -> Array:
    """Return the queries that had a row with one of these labels, and the other records of their requests."""
    tables = ledger.clients_and_matters, ledger.possible_labels
    return add_feedback_copies(ledger, np.union1d(*(find_tagged_queries(table, excluded_hashes) for table in tables)))


def has_excluded_sums(ledger: Ledger, excluded_hashes: Sequence[int]) -> bool:
    """Return whether the next pass has anything to retire for the result of `find_excluded_queries`."""
    if not (excluded_hashes and len(queries := find_excluded_queries(ledger, excluded_hashes))):
        return False
    (groups, cells), evaluations = find_frozen_sums(ledger, queries), ledger.evaluations.values
    is_retired = ledger.groups.values["is_erased"][groups].all() and ledger.cells.values["is_erased"][cells].all()
    is_retired &= (evaluations["label_kinds"][np.isin(evaluations["query"], queries)] & DELETED_BIT).all()
    return not is_retired or bool(np.isin(ledger.waiting_queries.values, queries).any())


def retire_omitted_queries(ledger: Ledger, query_indices: Array) -> None:
    """Call `erase_frozen_sums` for queries whose rows the reader omits. Their absence is no sign of a rewrite."""
    erase_frozen_sums(ledger, query_indices)
    evaluations = ledger.evaluations.values
    evaluations["label_kinds"][np.isin(evaluations["query"], query_indices)] |= DELETED_BIT


def retire_excluded_queries(
    ledger: Ledger,
    old_row_keys: NDArray[np.uint64],
    source: DescribedLogSource,
    id_hashes: Sequence[int],
    new_queries: Iterable[ExcludedQueries] | None,
) -> None:
    """Call after a pass, with the `compute_row_keys` from before it and the query IDs of the excluded rows.

    The embeddings of those rows are read only if a row was lost. A partial ledger needs only `new_queries`.
    """
    assert ledger.header.embedding_space is not None
    is_candidate = _find_queries_with_lost_rows(ledger, old_row_keys)
    # IDs can be row numbers. A labeled query is another client's, unless it lost a row and IDs are not reused.
    known_hashes = ledger.query_ids.values["hash"]
    is_attributed = ~is_candidate | (len(np.unique(known_hashes)) < _MIN_DISTINCT_ID_SHARE * len(known_hashes))
    for kind in source.get_exclusion_kinds():
        is_attributed[ledger.evaluations.values["query"][find_unlabeled_evaluations(ledger, kind)]] = False
    tagged_queries = find_tagged_queries(ledger.query_ids, id_hashes)
    if len(tagged_queries):
        ledger.require_all_records("an excluded row has the ID of a known one")
    retire_omitted_queries(ledger, tagged_queries[~is_attributed[tagged_queries]])
    if not (ledger.header.releases and is_candidate.any()):
        return
    candidates, matches = MissingQueries(ledger.signatures.values, is_candidate, None, ledger), [np.empty(0, np.int32)]
    excluded_queries = (
        source.read_excluded_queries(ledger.header.embedding_space) if new_queries is None else new_queries
    )
    for embeddings, text_digests in excluded_queries:
        queries = find_text_queries(ledger, text_digests)
        matches.append(queries[(queries != NO_INDEX) & is_candidate[queries]])
        if len(embeddings):
            queries = candidates.match_rows(compute_signatures(embeddings, ledger.origin.values))
            matches.append(queries[queries != NO_INDEX])
    retire_omitted_queries(ledger, np.concatenate(matches))


def withhold_cut_queries(ledger: Ledger, source: LogSource) -> None:
    """Call after a pass. A last row whose erased label may be cut counts only for a query that has lost a row."""
    if isinstance(source, FileLogSource) and (embeddings := source.take_cut_embeddings()) and ledger.queries.count:
        ledger.require_all_records("a last row with an erased label may be cut")
        is_candidate = _find_queries_with_lost_rows(ledger, np.empty(0, np.uint64))
        candidates = MissingQueries(ledger.signatures.values, is_candidate, None)
        signatures = compute_signatures(np.stack(embeddings), ledger.origin.values)
        queries = candidates.find_nearest_queries(signatures, MAX_MISSING_DISTANCE)
        withdraw_queries(ledger, queries[queries != NO_INDEX], WithholdReason.ERASED)


def withdraw_unembedded_queries(ledger: Ledger, source: LogSource) -> None:
    """Call after a pass. Find the released rows that got an erased label and have no cached vector."""
    if isinstance(source, FileLogSource) and len(digests := source.take_unembedded_digests()):
        ledger.require_all_records("an erased row has no vector")
        record_erased_digests(ledger, key_text_digests(ledger, digests))
        queries = find_text_queries(ledger, digests)
        withdraw_queries(ledger, queries := queries[queries != NO_INDEX], WithholdReason.ERASED)
        retire_omitted_queries(ledger, queries)


def record_erased_texts(ledger: Ledger, source: LogSource) -> None:
    """Call after a pass, so that the texts stay withheld from a hosted embedder once their rows have left the log."""
    if isinstance(source, FileLogSource):
        digests = source.hash_erased_texts() - ErasedSet(ledger.header.erasures).text_digests
        ledger.header.add_erasures([ErasureEntry(text_digests=frozenset(digests))])


def _find_queries_with_lost_rows(ledger: Ledger, old_row_keys: Array) -> NDArray[np.bool_]:
    """A row is lost if the pass before had it, or if its evaluation has none, or fewer than when it was frozen."""
    evaluations, keys = ledger.evaluations.values, compute_row_keys(ledger)
    has_lost_row = count_current_rows(ledger) < np.maximum(evaluations["row_count"], 1)
    for start in range(0, len(old_row_keys), _PART_KEY_COUNT):
        part = old_row_keys[start : start + _PART_KEY_COUNT]
        lost_keys = part[_count_keys(keys, part) < _count_keys(old_row_keys, part)]
        if len(lost_keys):
            ledger.require_all_records("a row that has left the log may be excluded by now")
        has_lost_row[lost_keys >> _VALUE_BIT_COUNT] = True
    is_candidate = np.zeros(ledger.queries.count, np.bool_)
    is_candidate[evaluations["query"][has_lost_row]] = True
    return is_candidate


def _count_keys(sorted_keys: Array, keys: Array) -> Array:
    return np.searchsorted(sorted_keys, keys, side="right") - np.searchsorted(sorted_keys, keys)
