"""Moves a ledger to the federation's new embedding space, so that its evidence is released there too.

Cells hold no embedding and stay as they are. Each group keeps exactly its members and gets their new mean: any other
set of members could be subtracted from the old sum, as far as one space predicts the other. See
journal/embedder-change.md, and journal/name-filter-upgrade.md for the noise.
"""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np
import xxhash

from fedrouter.client.identity.encoding import compute_origin, compute_signatures, encode_rows
from fedrouter.client.identity.key_index import KeyIndex
from fedrouter.client.identity.key_table import MAX_DUPLICATE_DISTANCE
from fedrouter.client.identity.missing_queries import MissingQueries
from fedrouter.client.identity.row_identifier import create_declared_index, key_text_digests, select_declared_keys
from fedrouter.client.ledger.discarded_rows import NO_PERIODS, Periods, assign_periods
from fedrouter.client.ledger.groups import compute_group_mean
from fedrouter.client.ledger.holds import apply_declarations, get_ledger_sizes, hold_new_queries
from fedrouter.client.ledger.registration import find_present_queries
from fedrouter.client.ledger.renamed_models import move_renamed_cells
from fedrouter.client.ledger.retirement import withdraw_queries
from fedrouter.client.ledger.state import FIXED_POINT_SCALE, NO_INDEX, EarlierSpace, Ledger, WithholdReason
from fedrouter.client.log_source import UNKNOWN_TIMESTAMP, DescribedLogSource, LogBatch, LogSource
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.ingestion import ingest_log
from fedrouter.client.summarize.segments import register_free_models
from fedrouter.embedders import Embedder
from fedrouter.errors import LedgerError
from fedrouter.formats.embedder import adds_default_allowlist
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, get_time_ms
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import create_membership_matrix
from fedrouter.numerics.hashing import extend_keys

# The standard deviation per query, as the norm of a unit embedding's noise.
REEMBEDDING_NOISE = 3.2
_MIN_DISTINCT_SHARE = 0.95
# With fewer changes between consecutive scores, a log in another order can have the same sequence by chance.
_MIN_SCORE_CHANGE_COUNT = 16


def follow_embedding_space(
    ledger: Ledger,
    source: LogSource,
    pool: Sequence[ModelSpec],
    space: EmbeddingSpace,
    settings: ReleaseSettings,
    periods: Periods = NO_PERIODS,
) -> None:
    """Convert `ledger` in memory if it is in another space than `space`, and record the source's embedder."""
    if ledger.header.embedding_space not in (None, space):
        ledger.require_all_records("the embedding space has changed")
        register_free_models(ledger.header, source, pool)
        apply_declarations(ledger, source, settings)
        _convert_ledger(ledger, source, pool, space, settings, periods)
    if isinstance(source, DescribedLogSource) and source.embedder_spec:
        ledger.header.embedder = source.embedder_spec


def get_text_embedder(source: LogSource) -> Embedder | None:
    embedder = getattr(source, "embedder", None)
    return embedder if isinstance(embedder, Embedder) else None


def _convert_ledger(
    ledger: Ledger,
    source: LogSource,
    pool: Sequence[ModelSpec],
    space: EmbeddingSpace,
    settings: ReleaseSettings,
    periods: Periods,
) -> None:
    header, sizes = ledger.header, get_ledger_sizes(ledger)
    header.models += [model.name for model in pool if model.name not in header.models]
    was_present = find_present_queries(ledger)
    ledger.drop_waiting_queries(np.ones(ledger.waiting_queries.count, np.bool_))
    is_filtered = bool((embedder := get_text_embedder(source)) and embedder.word_filter)
    is_found = _replace_embeddings(ledger, _link_rows(ledger, source, space), space.dimension, settings, is_filtered)
    is_known_by_vector = ~is_found
    is_known_by_vector[ledger.text_digests.values["query"]] = False
    if is_known_by_vector.any() and (old_space := header.embedding_space) and adds_default_allowlist(old_space, space):
        header.earlier_spaces[-1] = msgspec.structs.replace(header.earlier_spaces[-1], unfiltered_name=old_space.name)
    header.embedding_space, header.embedder, header.segments, ledger.rows.count = space, None, [], 0
    withdraw_queries(ledger, np.flatnonzero(~is_found), WithholdReason.ABSENT_AT_EMBEDDER_CHANGE)
    ingest_log(ledger, source, pool, settings, get_time_ms())
    assign_periods(ledger, sizes.evaluation_count, periods)
    move_renamed_cells(ledger, sizes.evaluation_count)
    hold_new_queries(ledger, sizes)
    hold_ids = ledger.evaluations.values["hold_id"][_select_log_rows(ledger)[0]["evaluation"]]
    unlinked_count, lost_count = int(np.sum(hold_ids > sizes.hold_count)), int(np.sum(was_present & ~is_found))
    if 2 * min(unlinked_count, lost_count) > min(len(hold_ids), int(was_present.sum())):
        raise LedgerError(
            f"the federation now uses embedding_space={space.name!r}, but {unlinked_count} of {len(hold_ids)} rows "
            "cannot be linked to the ledger's queries; keep each row's query_id and set row_identity, or keep the rows "
            "in their order, or run `fedrouter client reset-ledger --force` to release only later rows",
            "embedding_space_changed",
        )


def _select_log_rows(ledger: Ledger) -> tuple[Array, Array]:
    """Return `ledger.rows` without the label copies, and the query of each."""
    rows = ledger.rows.values[~np.isnan(ledger.rows.values["quality"])]
    return rows, ledger.evaluations.values["query"][rows["evaluation"]]


def _link_rows(ledger: Ledger, source: LogSource, space: EmbeddingSpace) -> Iterator[tuple[Array, Array]]:
    """Yield embeddings in `space` and their queries, or NO_INDEX: by text, declared key or `_link_columns`."""
    columns: list[tuple[Array, ...]] = [tuple(np.empty(0, dtype) for dtype in (np.float32, np.float32, np.uint64))]
    columns += (_select_columns(batch) for batch in _read_batches(ledger, source, space))
    log_columns = [np.concatenate(parts) for parts in zip(*columns, strict=True)]
    linked_queries, start = _link_columns(ledger, *log_columns), 0
    search = MissingQueries(ledger.signatures.values, np.ones(ledger.queries.count, np.bool_), None)
    texts, declared = KeyIndex(ledger.text_digests), create_declared_index(ledger)
    for batch in _read_batches(ledger, source, space):
        rows, row_count = slice(start, start := start + len(batch.quality)), len(batch.quality)
        queries = linked_queries[rows]
        if not all(map(np.array_equal, _select_columns(batch), (column[rows] for column in log_columns))):
            # The log has changed since the first read.
            queries = np.full(row_count, NO_INDEX)
        times_ms = np.full(row_count, UNKNOWN_TIMESTAMP) if batch.timestamps_ms is None else batch.timestamps_ms
        keys = select_declared_keys(ledger, batch.query_id_hashes, times_ms)
        queries = np.where((matches := declared.find_queries(keys)) == NO_INDEX, queries, matches)
        if batch.previous_embeddings is not None:
            known_rows = np.flatnonzero(batch.previous_embeddings.any(axis=1))
            signatures = compute_signatures(batch.previous_embeddings[known_rows], ledger.origin.values)
            matches = search.find_nearest_queries(signatures, MAX_DUPLICATE_DISTANCE)
            queries[known_rows] = np.where(matches == NO_INDEX, declared.find_queries(keys[known_rows]), matches)
        if batch.text_digests is not None:
            matches = texts.find_queries(digests := key_text_digests(ledger, batch.text_digests))
            # Different texts can share a vector in the new space, where only their digests tell them apart.
            new_rows = np.flatnonzero((matches == NO_INDEX) & (queries != NO_INDEX) & (digests != 0))
            new_rows = new_rows[np.unique(digests[new_rows], return_index=True)[1]]
            texts.add_keys(digests[new_rows], queries[new_rows])
            queries = np.where(digests == 0, queries, texts.find_queries(digests))
        yield batch.embeddings, queries


def _read_batches(ledger: Ledger, source: LogSource, space: EmbeddingSpace) -> Iterator[LogBatch]:
    header = ledger.header
    assert header.embedding_space is not None
    if isinstance(source, DescribedLogSource):
        return source.read_in_two_spaces(header.models, space, header.embedding_space, header.embedder)
    return source.read_batches(header.models, space)


def _select_columns(batch: LogBatch) -> tuple[Array, ...]:
    """Return copies of the scores, costs and query ID hashes. A view could keep the embeddings in memory."""
    id_hashes = np.zeros(len(batch.quality)) if batch.query_id_hashes is None else batch.query_id_hashes
    return batch.quality.astype(np.float32), batch.cost.astype(np.float32), id_hashes.astype(np.uint64)


def _link_columns(ledger: Ledger, quality: Array, cost: Array, id_hashes: Array) -> Array:
    """Return the query of each row, or NO_INDEX: by its ID, else by its exact values, else by its position."""
    (rows, old_queries), query_ids = _select_log_rows(ledger), ledger.query_ids.values
    count, queries = min(len(rows), len(quality)), np.full(len(quality), NO_INDEX)
    if np.array_equal(rows["quality"][:count], quality[:count]) and _has_random_order(quality[:count]):
        queries[:count] = old_queries[:count]
    else:
        pairs = (rows["quality"], rows["cost"]), (quality, cost)
        old_keys, keys = (np.column_stack(pair).view(np.uint64).ravel() for pair in pairs)
        # Among rounded values, a new row can have the only such pair of the old log by chance.
        if len(np.unique(old_keys)) >= _MIN_DISTINCT_SHARE * len(np.unique(rows["evaluation"])):
            queries = _link_unique_keys(old_keys, old_queries, keys)
    id_queries = _link_unique_keys(query_ids["hash"], query_ids["query"], id_hashes)
    # Row numbers shift when the oldest rows are dropped. Their rows then keep no more scores than by chance.
    is_linked, linked_queries = np.isin(old_queries, id_queries), id_queries.astype(np.uint64)
    old_pairs = extend_keys(old_queries.astype(np.uint64), rows["quality"].view(np.uint32))[is_linked]
    lost_count, chance_count = (
        np.count_nonzero(~np.isin(old_pairs, extend_keys(linked_queries, scores.view(np.uint32))))
        for scores in (quality, np.random.default_rng(0).permutation(quality))
    )
    if 2 * lost_count > chance_count:
        return queries
    return np.where(id_queries == NO_INDEX, queries, id_queries)


def _link_unique_keys(old_keys: Array, old_queries: Array, keys: Array) -> Array:
    """Return the only one of `old_queries` that has each of `keys`, or NO_INDEX. The key 0 has none."""
    values, positions, indices = np.unique(old_keys, return_index=True, return_inverse=True)
    is_unique = np.bincount(indices, old_queries != old_queries[positions][indices], len(values)) == 0
    values = np.append(np.uint64(0), values[is_unique])
    queries = np.append(NO_INDEX, old_queries[positions[is_unique]])
    positions = np.searchsorted(values, keys, "right") - 1
    return np.where(values[positions] == keys, queries[positions], NO_INDEX)


def _has_random_order(scores: Array) -> bool:
    """Return whether `scores` rise and fall often enough. In a sorted log, the ties may be in another order now."""
    steps = np.diff(scores)
    rise_count, fall_count = np.count_nonzero(steps > 0), np.count_nonzero(steps < 0)
    return bool(min(rise_count, fall_count) >= max(_MIN_SCORE_CHANGE_COUNT / 2, (rise_count + fall_count) / 4))


def _replace_embeddings(
    ledger: Ledger,
    linked_rows: Iterator[tuple[Array, Array]],
    dimension: int,
    settings: ReleaseSettings,
    is_filtered: bool,
) -> Array:
    """Replace every array that depends on the space, after the last row. Return which queries had a row."""
    groups, is_found = ledger.groups.values, np.zeros(ledger.queries.count, np.bool_)
    # No row matches a random signature.
    signatures = np.random.default_rng(0).integers(0, 2**64, ledger.signatures.values.shape, np.uint64)
    means, origin = np.zeros((len(groups), dimension), np.int16), None
    sums, masses = np.zeros((ledger.cluster_masses.count, dimension)), np.zeros(ledger.cluster_masses.count)
    complete_count = 0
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
                    complete_count += 1
                    if is_filtered and groups["first_sequence"][group] and means[group].any():
                        means[group] = _add_noise(means[group], member_rows)
    groups["is_erased"] = ~means.any(axis=1)
    if is_filtered and 2 * (kept_count := int(np.sum(groups["is_erased"] == 0))) < complete_count:
        raise LedgerError(
            f"only {kept_count} of the ledger's {complete_count} groups stay distinct queries without the words that "
            "the filter removes, and the others would be lost for good. If the log is not in the allowlist's language, "
            "ask the operator for another allowlist. If all rows have one client and no matter, every word counts as "
            "that client's, so add each row's matter. Otherwise run `fedrouter client reset-ledger --force` to release "
            "only later rows",
            "embedding_space_changed",
        )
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


def _add_noise(mean: Array, member_rows: Array) -> Array:
    """The released mean minus the exact new one would be the words that the filter has begun to remove.

    The members' vectors are the seed. It is secret, and the same in a preview and in a repeated conversion.
    """
    generator = np.random.default_rng(xxhash.xxh3_128_intdigest(b"".join(sorted(map(bytes, member_rows)))))
    deviation = REEMBEDDING_NOISE * FIXED_POINT_SCALE / np.sqrt(member_rows.size)
    noisy_mean = mean + generator.normal(0, deviation, len(mean))
    return np.asarray(np.trunc(noisy_mean * min(FIXED_POINT_SCALE / float(np.linalg.norm(noisy_mean)), 1)))
