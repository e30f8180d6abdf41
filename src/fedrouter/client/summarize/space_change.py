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
from fedrouter.client.identity.relocated_rows import find_relocated_queries, hash_values, record_waiting_values
from fedrouter.client.ledger.groups import compute_group_mean
from fedrouter.client.ledger.retirement import withhold_queries
from fedrouter.client.ledger.state import FIXED_POINT_SCALE, NO_INDEX, EarlierSpace, Ledger
from fedrouter.client.log_source import DescribedLogSource, LogSource
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.ingestion import ingest_log
from fedrouter.errors import LedgerError
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, get_time_ms
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import create_membership_matrix


def follow_embedding_space(
    ledger: Ledger, source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace, settings: ReleaseSettings
) -> None:
    """Convert `ledger` in memory if it is in another space than `space`, and record the source's embedder."""
    if ledger.header.embedding_space not in (None, space):
        _convert_ledger(ledger, source, pool, space, settings)
    if isinstance(source, DescribedLogSource) and source.embedder_spec:
        ledger.header.embedder = source.embedder_spec


def _convert_ledger(
    ledger: Ledger, source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace, settings: ReleaseSettings
) -> None:
    header, old_query_count = ledger.header, ledger.queries.count
    record_waiting_values(ledger)
    old_keys, old_queries = _compute_value_keys(ledger)
    ledger.drop_waiting_queries(np.ones(ledger.waiting_queries.count, np.bool_))
    is_found = _replace_embeddings(ledger, _link_rows(ledger, source, space), space.dimension, settings)
    header.embedding_space, header.embedder, header.segments, ledger.rows.count = space, None, [], 0
    withhold_queries(ledger, np.flatnonzero(~is_found))
    ingest_log(ledger, source, pool, settings, get_time_ms())
    # A row that seems new, but has the values of a query that was not found, may be that query.
    keys, queries = _compute_value_keys(ledger)
    is_unlinked = (queries >= old_query_count) & np.isin(keys, old_keys[~is_found[old_queries]])
    if 2 * np.count_nonzero(is_unlinked) > len(keys):
        raise LedgerError(
            f"the federation now uses embedding_space={space.name!r}, but {np.count_nonzero(is_unlinked)} of "
            f"{len(keys)} rows cannot be linked to the ledger's queries; keep each row's query_id, or keep the rows in "
            "their order, or run `fedrouter client reset-ledger` to release only later rows",
            "embedding_space_changed",
        )
    withhold_queries(ledger, np.union1d(queries[is_unlinked], find_relocated_queries(ledger, old_query_count)))


def _compute_value_keys(ledger: Ledger) -> tuple[Array, Array]:
    """Return a hash of the model, quality and cost of each of `ledger.rows`, and its query."""
    rows, evaluations = ledger.rows.values, ledger.evaluations.values
    keys = hash_values(evaluations["model"][rows["evaluation"]], rows["quality"], rows["cost"])
    return keys, evaluations["query"][rows["evaluation"]]


def _link_rows(ledger: Ledger, source: LogSource, space: EmbeddingSpace) -> Iterator[tuple[Array, Array]]:
    """Yield embeddings in `space` and their queries, or NO_INDEX: by text, else by position, else by query ID."""
    header, evaluations, query_ids = ledger.header, ledger.evaluations.values, ledger.query_ids.values
    assert header.embedding_space is not None
    if isinstance(source, DescribedLogSource):
        batches = source.read_in_two_spaces(header.models, space, header.embedding_space, header.embedder)
    else:
        batches = source.read_batches(header.models, space)
    search = MissingQueries(ledger.signatures.values, np.ones(ledger.queries.count, np.bool_), None)
    # An ID of several queries is a reused one, such as a row number after a rotation.
    hashes, positions, counts = np.unique(query_ids["hash"], return_index=True, return_counts=True)
    hashes = np.append(np.uint64(0), hashes[counts == 1])
    id_queries = np.append(NO_INDEX, query_ids["query"][positions[counts == 1]])
    remaining_rows = ledger.rows.values
    for batch in batches:
        queries = np.full(len(batch.quality), NO_INDEX)
        if batch.query_id_hashes is not None:
            positions = np.searchsorted(hashes, batch.query_id_hashes, "right") - 1
            queries = np.where(hashes[positions] == batch.query_id_hashes, id_queries[positions], NO_INDEX)
        rows, remaining_rows = np.split(remaining_rows, [len(queries)])
        has_same_models = np.array_equal(evaluations["model"][rows["evaluation"]], batch.model_indices[: len(rows)])
        if has_same_models and np.array_equal(rows["quality"], batch.quality[: len(rows)].astype(np.float32)):
            queries[: len(rows)] = evaluations["query"][rows["evaluation"]]
        else:
            remaining_rows = remaining_rows[:0]
        if batch.previous_embeddings is not None:
            known_rows = np.flatnonzero(batch.previous_embeddings.any(axis=1))
            signatures = compute_signatures(batch.previous_embeddings[known_rows], ledger.origin.values)
            queries[known_rows] = search.find_nearest_queries(signatures, MAX_DUPLICATE_DISTANCE)
        yield batch.embeddings, queries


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
    ledger.header.earlier_spaces.append(EarlierSpace(ledger.origin.values.tolist(), len(signatures)))
    ledger.earlier_signatures.extend(len(signatures))[:] = ledger.signatures.values
    ledger.signatures.replace(signatures)
    ledger.origin.replace(np.empty(0) if origin is None else origin)
    ledger.group_means.replace(means)
    ledger.waiting_embeddings.replace(np.empty((0, dimension)))
    ledger.cluster_masses.replace(np.maximum(masses, 1))
    ledger.cluster_centers.replace(sums / (FIXED_POINT_SCALE * ledger.cluster_masses.values[:, None]))
    return is_found
