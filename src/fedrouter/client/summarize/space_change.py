"""Moves a ledger to the federation's new embedding space, so that its evidence is released there too.

Cells hold no embedding and stay as they are. Each group keeps exactly its members and gets their new mean: any other
set of members could be subtracted from the old sum, as far as one space predicts the other. See
journal/embedder-change.md.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from fedrouter.client.identity.encoding import compute_origin, compute_signatures, encode_rows
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.identity.missing_queries import MissingQueries
from fedrouter.client.identity.relocated_rows import find_relocated_queries, hash_values
from fedrouter.client.identity.value_runs import find_predictable_values, link_runs, select_run_length
from fedrouter.client.ledger.groups import compute_group_mean
from fedrouter.client.ledger.renamed_models import move_renamed_cells
from fedrouter.client.ledger.retirement import withhold_queries
from fedrouter.client.ledger.state import FIXED_POINT_SCALE, NO_INDEX, BarCause, EarlierSpace, Ledger
from fedrouter.client.log_source import DescribedLogSource, LogBatch, LogSource
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.ingestion import ingest_log
from fedrouter.client.summarize.segments import register_free_models
from fedrouter.errors import LedgerError
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, get_time_ms
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import create_membership_matrix

_MAX_FALSE_LINK_RATE, _MIN_RUN_LENGTH = 1e-9, 4
_COST_TOLERANCE = 1e-3
# With fewer changes between consecutive scores, a log in another order can have the same sequence by chance.
_MIN_SCORE_CHANGE_COUNT = 16


def follow_embedding_space(
    ledger: Ledger, source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace, settings: ReleaseSettings
) -> None:
    """Convert `ledger` in memory if it is in another space than `space`, and record the source's embedder."""
    if ledger.header.embedding_space not in (None, space):
        register_free_models(ledger.header, source, pool)
        _convert_ledger(ledger, source, pool, space, settings)
    if isinstance(source, DescribedLogSource) and source.embedder_spec:
        ledger.header.embedder = source.embedder_spec


def _convert_ledger(
    ledger: Ledger, source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace, settings: ReleaseSettings
) -> None:
    header, old_query_count, old_evaluation_count = ledger.header, ledger.queries.count, ledger.evaluations.count
    header.models += [model.name for model in pool if model.name not in header.models]
    old_keys, old_queries = _compute_value_keys(ledger)
    old_quality = _select_log_rows(ledger)[0]["quality"]
    ledger.drop_waiting_queries(np.ones(ledger.waiting_queries.count, np.bool_))
    is_found = _replace_embeddings(ledger, _link_rows(ledger, source, space), space.dimension, settings)
    header.embedding_space, header.embedder, header.segments, ledger.rows.count = space, None, [], 0
    withhold_queries(ledger, np.flatnonzero(~is_found), BarCause.ABSENT_AT_EMBEDDER_CHANGE)
    ingest_log(ledger, source, pool, settings, now_ms := get_time_ms())
    # A row that seems new, but has the values of a query that was not found, may be that query.
    keys, queries = _compute_value_keys(ledger)
    is_unlinked = (queries >= old_query_count) & np.isin(keys, old_keys[~is_found[old_queries]]).any(axis=1)
    count = min(len(queries), len(old_queries))
    if np.array_equal(_select_log_rows(ledger)[0]["quality"][:count], old_quality[:count]):
        # So may a row at the position of such a query, whatever its cost is now.
        is_unlinked[:count] |= (queries[:count] >= old_query_count) & ~is_found[old_queries[:count]]
    is_unlinked |= np.isin(queries, find_relocated_queries(ledger, old_query_count, now_ms))
    if 2 * np.count_nonzero(is_unlinked) > len(keys):
        raise LedgerError(
            f"the federation now uses embedding_space={space.name!r}, but {np.count_nonzero(is_unlinked)} of "
            f"{len(keys)} rows cannot be linked to the ledger's queries; keep each row's query_id, or keep the rows in "
            "their order, or run `fedrouter client reset-ledger --force` to release only later rows",
            "embedding_space_changed",
        )
    withhold_queries(ledger, np.unique(queries[is_unlinked]), BarCause.RELOCATED)
    move_renamed_cells(ledger, old_evaluation_count)


def _select_log_rows(ledger: Ledger) -> tuple[Array, Array]:
    """Return `ledger.rows` without the label copies, and the query of each."""
    rows = ledger.rows.values[~np.isnan(ledger.rows.values["quality"])]
    return rows, ledger.evaluations.values["query"][rows["evaluation"]]


def _compute_value_keys(ledger: Ledger) -> tuple[Array, Array]:
    """Return hashes [n, 2] of each row's quality with its logged and its divided cost, and each row's query."""
    rows, queries = _select_log_rows(ledger)
    return np.stack([hash_values(rows["quality"], rows[name]) for name in ("logged_cost", "cost")], axis=1), queries


def _link_rows(ledger: Ledger, source: LogSource, space: EmbeddingSpace) -> Iterator[tuple[Array, Array]]:
    """Yield embeddings in `space` and their queries, or NO_INDEX: by text, else by position, else by query ID."""
    columns: list[tuple[Array, ...]] = [
        tuple(np.empty(0, dtype) for dtype in (np.int32, np.float32, np.float32, np.uint64))
    ]
    columns += (_select_columns(batch) for batch in _read_batches(ledger, source, space))
    log_columns = [np.concatenate(parts) for parts in zip(*columns, strict=True)]
    linked_queries, start = _link_columns(ledger, *log_columns), 0
    search = MissingQueries(ledger.signatures.values, np.ones(ledger.queries.count, np.bool_), None)
    for batch in _read_batches(ledger, source, space):
        rows = slice(start, start := start + len(batch.quality))
        queries = linked_queries[rows]
        if not all(map(np.array_equal, _select_columns(batch), (column[rows] for column in log_columns))):
            # The log has changed since the first read.
            queries = _link_query_ids(ledger, _select_columns(batch)[-1])
        if batch.previous_embeddings is not None:
            known_rows = np.flatnonzero(batch.previous_embeddings.any(axis=1))
            signatures = compute_signatures(batch.previous_embeddings[known_rows], ledger.origin.values)
            queries[known_rows] = search.find_nearest_queries(signatures, MAX_DUPLICATE_DISTANCE)
        yield batch.embeddings, queries


def _read_batches(ledger: Ledger, source: LogSource, space: EmbeddingSpace) -> Iterator[LogBatch]:
    header = ledger.header
    assert header.embedding_space is not None
    if isinstance(source, DescribedLogSource):
        return source.read_in_two_spaces(header.models, space, header.embedding_space, header.embedder)
    return source.read_batches(header.models, space)


def _select_columns(batch: LogBatch) -> tuple[Array, ...]:
    """Return copies of the models, scores, costs and query ID hashes. A view could keep the embeddings in memory."""
    id_hashes = np.zeros(len(batch.quality)) if batch.query_id_hashes is None else batch.query_id_hashes
    return (
        batch.model_indices.astype(np.int32),
        batch.quality.astype(np.float32),
        batch.cost.astype(np.float32),
        id_hashes.astype(np.uint64),
    )


def _link_query_ids(ledger: Ledger, id_hashes: Array) -> Array:
    query_ids = ledger.query_ids.values
    # An ID of several queries is a reused one, such as a row number after a rotation.
    hashes, positions, counts = np.unique(query_ids["hash"], return_index=True, return_counts=True)
    hashes = np.append(np.uint64(0), hashes[counts == 1])
    queries = np.append(NO_INDEX, query_ids["query"][positions[counts == 1]])
    positions = np.searchsorted(hashes, id_hashes, "right") - 1
    return np.where(hashes[positions] == id_hashes, queries[positions], NO_INDEX)


def _link_columns(ledger: Ledger, models: Array, quality: Array, cost: Array, id_hashes: Array) -> Array:
    """Return the query of each row of the log by its position or its ID, or NO_INDEX.

    `ledger.rows` has the unchanged segments first, and any file may have grown, so the two orders can differ.
    """
    (rows, old_queries), id_queries = _select_log_rows(ledger), _link_query_ids(ledger, id_hashes)
    old_keys, old_models = rows["quality"].view(np.uint32), ledger.evaluations.values["model"][rows["evaluation"]]
    # Repeated rows are no chance matches.
    first_rows = np.sort(np.unique(rows["evaluation"], return_index=True)[1])
    length = select_run_length(old_keys[first_rows], _MAX_FALSE_LINK_RATE / max(len(rows), 1), _MIN_RUN_LENGTH)
    count, queries = min(len(rows), len(quality)), np.full(len(quality), NO_INDEX)
    if np.array_equal(old_models[:count], models[:count]) and np.array_equal(rows["quality"][:count], quality[:count]):
        queries[:count] = old_queries[:count]
        # The ties of a log that is sorted by score may be in another order now.
        if 2 * np.count_nonzero(find_predictable_values(quality[:count])) > count:
            length = 0
    else:
        queries = link_runs(quality.view(np.uint32), old_keys, old_queries, length)
    if not length:
        # No run of scores identifies a position, as in a log that is sorted by them or has few failures.
        has_other_cost = ~np.isclose(cost[:count], rows["logged_cost"][:count], _COST_TOLERANCE, 0)
        # Reordered rows have the costs of other rows. Corrected costs are new values.
        is_moved = np.isin(cost[:count][has_other_cost], rows["logged_cost"])
        if 2 * np.count_nonzero(is_moved) > len(is_moved) or not _has_random_order(old_keys[:count]):
            queries[:count][has_other_cost] = NO_INDEX
        return np.where(id_queries == NO_INDEX, queries, id_queries)
    has_both = (queries != NO_INDEX) & (id_queries != NO_INDEX)
    # Row numbers shift when the oldest rows are dropped.
    if 2 * np.count_nonzero(has_both & (queries != id_queries)) > np.count_nonzero(has_both):
        return queries
    return np.where(queries == NO_INDEX, id_queries, queries)


def _has_random_order(keys: Array) -> bool:
    """Return whether consecutive `keys` differ at least half as often as in a random order, and often enough."""
    counts = np.unique(keys, return_counts=True)[1]
    expected_count = len(keys) - counts @ counts / max(len(keys), 1)
    return bool(np.count_nonzero(keys[1:] != keys[:-1]) >= max(_MIN_SCORE_CHANGE_COUNT, expected_count / 2))


def _replace_embeddings(
    ledger: Ledger, linked_rows: Iterator[tuple[Array, Array]], dimension: int, settings: ReleaseSettings
) -> Array:
    """Replace every array that depends on the space, after the last row. Return which queries had a row."""
    groups, is_found = ledger.groups.values, np.zeros(ledger.queries.count, np.bool_)
    # No row matches a random signature.
    signatures = np.random.default_rng(0).integers(0, 2**64, ledger.signatures.values.shape, np.uint64)
    means, origin = np.zeros((len(groups), dimension), np.int16), None
    sums, masses = np.zeros((ledger.cluster_masses.count, dimension)), np.zeros(ledger.cluster_masses.count)
    members_by_group: dict[int, dict[int, bytes]] = {}
    group_sizes = np.where(groups["is_erased"], 0, groups["size"]).tolist()
    for values, row_queries in linked_rows:
        queries, rows = np.unique(row_queries, return_index=True)
        is_first = (queries != NO_INDEX) & ~is_found[queries]
        if not len(queries := queries[is_first]):
            continue
        origin = compute_origin([values]) if origin is None else origin
        embeddings, signatures[queries] = encode_rows([values[rows[is_first]]], origin)
        is_found[queries] = True
        # A query that was barred from the start has no cluster.
        has_cluster = ledger.queries.values["cluster"][queries] != NO_INDEX
        labels = ledger.get_query_clusters(queries[has_cluster])
        sums += create_membership_matrix(labels, len(sums), np.ones(len(labels))) @ embeddings[has_cluster]
        masses += np.bincount(labels, minlength=len(masses))
        group_indices = ledger.queries.values["group"][queries].tolist()
        for query, group, embedding in zip(queries.tolist(), group_indices, embeddings, strict=True):
            if group >= 0 and group_sizes[group]:
                (members := members_by_group.setdefault(group, {}))[query] = embedding.tobytes()
                if len(members) == group_sizes[group]:
                    content = bytearray().join(members_by_group.pop(group).values())
                    member_rows = np.frombuffer(content, np.int16).reshape(-1, dimension)
                    min_size = min(settings.min_centroid_size, len(members))
                    means[group] = compute_group_mean(member_rows, signatures[list(members)], origin, min_size)
    groups["is_erased"] = ~means.any(axis=1)
    ledger.header.earlier_spaces.append(
        EarlierSpace(ledger.origin.values.tolist(), len(signatures), ledger.header.embedder)
    )
    ledger.earlier_signatures.extend(len(signatures))[:] = ledger.signatures.values
    ledger.signatures.replace(signatures)
    ledger.origin.replace(np.empty(0) if origin is None else origin)
    ledger.group_means.replace(means)
    ledger.waiting_embeddings.replace(np.empty((0, dimension)))
    ledger.cluster_masses.replace(np.maximum(masses, 1))
    ledger.cluster_centers.replace(sums / (FIXED_POINT_SCALE * ledger.cluster_masses.values[:, None]))
    return is_found
