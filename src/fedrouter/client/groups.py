"""Cuts each cluster's queries, in log order, into frozen groups."""

import numpy as np
from numba import njit

from fedrouter.client.ledger import FIXED_POINT_SCALE, NO_INDEX, WAITING, Array, Ledger
from fedrouter.client.near_copies import compute_max_copy_distance, find_group_copies

# Just below 0.99, so that rounding the stored mean cannot cross it.
MAX_MEMBER_COSINE = 0.9899
# A run that fails the cosine rule or holds copies grows up to this multiple of the floor, and then sheds members.
_MAX_GROWTH_FACTOR = 4


def freeze_groups(
    ledger: Ledger,
    cluster_indices: Array,
    embeddings: Array,
    row_indices: Array,
    query_indices: Array,
    min_size: int,
    *,
    is_final: bool,
) -> None:
    """Group the waiting queries and then `query_indices`, whose embeddings are `embeddings[row_indices]`.

    Until `is_final`, at least `min_size` queries of a cluster keep waiting, so that its last group can take them all.
    """
    queries, waiting_embeddings = ledger.queries.values, ledger.waiting_embeddings.values
    members = np.concatenate([ledger.waiting_queries.values, query_indices])
    # A negative source -1 - i is waiting embedding i.
    sources = np.concatenate([-1 - np.arange(len(waiting_embeddings)), row_indices])
    groups, means = ledger.groups, ledger.group_means
    for array in (groups, means):
        array.reserve(len(members) // min_size)
    groups.count, waiting = _cut_groups(
        (queries, cluster_indices, groups.buffer, means.buffer, groups.count),
        (members, sources, embeddings, waiting_embeddings),
        (ledger.signatures.values, ledger.origin.values),
        min_size,
        is_final,
    )
    means.count = groups.count
    # In log order across clusters, because clusters may merge before these queries are grouped.
    waiting = waiting[np.argsort(members[waiting])]
    gathered = np.empty((len(waiting), embeddings.shape[1]), np.int16)
    _gather_rows(embeddings, waiting_embeddings, sources[waiting], gathered)
    ledger.waiting_queries.replace(members[waiting])
    ledger.waiting_embeddings.replace(gathered)


def freeze_waiting_queries(ledger: Ledger, min_size: int) -> None:
    """End a pass: group the waiting queries of every cluster that has enough."""
    no_embeddings, no_rows = ledger.waiting_embeddings.values[:0], np.zeros(0, np.intp)
    freeze_groups(ledger, ledger.cluster_indices.values, no_embeddings, no_rows, no_rows, min_size, is_final=True)


def sum_groups(ledger: Ledger, group_indices: Array, labels: Array) -> Array:
    """Return, per cluster index in `labels`, the exact fixed-point embedding sum of the groups at `group_indices`."""
    sums = np.zeros((ledger.cluster_masses.count, ledger.group_means.buffer.shape[1]), np.int64)
    _add_groups(sums, ledger.groups.values, ledger.group_means.values, group_indices, labels)
    return sums


@njit(cache=True, nogil=True)
def _add_groups(sums: Array, groups: Array, means: Array, indices: Array, labels: Array) -> None:
    for position in range(len(indices)):
        label, index = np.uint64(labels[position]), np.uint64(indices[position])
        size = groups[index].size
        for column in range(means.shape[1]):
            sums[label, column] += np.int64(size) * means[index, column]


@njit(cache=True, nogil=True)
def _gather_rows(embeddings: Array, waiting_embeddings: Array, sources: Array, output: Array) -> None:
    for position in range(len(sources)):
        source = sources[position]
        if source >= 0:
            for column in range(output.shape[1]):
                output[position, column] = embeddings[source, column]
        else:
            for column in range(output.shape[1]):
                output[position, column] = waiting_embeddings[-1 - source, column]


@njit(cache=True, nogil=True)
def _sort_by_cluster(queries: Array, cluster_indices: Array, members: Array) -> tuple[Array, Array]:
    """Return the stable order of `members` by cluster index, and the offset of each cluster in it."""
    labels, offsets = np.empty(len(members), np.int32), np.zeros(len(cluster_indices) + 2, np.int64)
    for position in range(len(members)):
        labels[position] = cluster_indices[queries[members[position]].cluster]
        offsets[labels[position] + 2] += 1
    for label in range(1, len(offsets)):
        offsets[label] += offsets[label - 1]
    order = np.empty(len(members), np.int64)
    for position in range(len(members)):
        order[offsets[labels[position] + 1]] = position
        offsets[labels[position] + 1] += 1
    return order, offsets[:-1]


@njit(cache=True, nogil=True, fastmath=True, error_model="numpy")
def _find_close_members(rows: Array, mean: Array, is_close: Array) -> int:
    """Fill `mean`, mark the rows within MAX_MEMBER_COSINE of it, and return their count."""
    for column in range(len(mean)):
        mean[column] = 0
    for member in range(len(rows)):
        for column in range(len(mean)):
            mean[column] += np.float32(rows[member, column])
    squared_norm = np.float32(0)
    for column in range(len(mean)):
        mean[column] /= np.float32(len(rows))
        squared_norm += mean[column] * mean[column]
    limit, close_count = MAX_MEMBER_COSINE * FIXED_POINT_SCALE * np.sqrt(squared_norm), 0
    for member in range(len(rows)):
        product = np.float32(0)
        for column in range(len(mean)):
            product += np.float32(rows[member, column]) * mean[column]
        is_close[member] = product > limit
        close_count += is_close[member]
    return close_count


@njit(cache=True, nogil=True)
def _cut_groups(
    state: tuple[Array, Array, Array, Array, int],
    candidates: tuple[Array, Array, Array, Array],
    identity: tuple[Array, Array],
    min_size: int,
    is_final: bool,
) -> tuple[int, Array]:
    """Append groups and set each member's `group`, to NO_INDEX for one that a full run shed.

    Returns the new group count and the positions of the members that wait.
    """
    queries, cluster_indices, groups, means, group_count = state
    members, sources, embeddings, waiting_embeddings = candidates
    signatures, origin = identity
    order, offsets = _sort_by_cluster(queries, cluster_indices, members)
    for query in members:
        queries[query].group = WAITING
    max_size = _MAX_GROWTH_FACTOR * min_size
    run, is_close = np.empty(max_size + 2 * min_size, np.int64), np.empty(max_size + 2 * min_size, np.bool_)
    run_sources, mean = np.empty(len(run), np.int64), np.empty(means.shape[1], np.float32)
    rows = np.empty((min(len(run), len(members)), len(mean)), np.int16)
    for cluster in range(len(offsets) - 1):
        position, end, size = offsets[cluster], offsets[cluster + 1], 0
        while True:
            is_last = end - position < 2 * min_size
            if is_last and not is_final:
                break
            for _ in range(end - position if is_last else min_size):
                run[size], run_sources[size] = members[order[position]], sources[order[position]]
                size, position = size + 1, position + 1
            while size >= min_size:
                _gather_rows(embeddings, waiting_embeddings, run_sources[:size], rows)
                close_count = _find_close_members(rows[:size], mean, is_close)
                if close_count == 0:
                    max_distance = compute_max_copy_distance(mean, FIXED_POINT_SCALE, origin)
                    close_count = find_group_copies(rows, run[:size], signatures, max_distance, min_size, is_close)
                if close_count == 0:
                    for member in range(size):
                        queries[run[member]].group = group_count
                    for column in range(len(mean)):
                        means[group_count, column] = np.int32(np.rint(mean[column]))
                    group = groups[group_count]
                    group.cluster, group.size = queries[run[size - 1]].cluster, size
                    group.first_sequence = group.end_sequence = group.is_erased = 0
                    group_count, size = group_count + 1, 0
                elif size >= max_size or is_last:
                    # The last run cannot grow, so its closest members wait and the others may still form a group.
                    shed_state = NO_INDEX if size >= max_size else WAITING
                    shed_count, kept_count = (close_count + 1) // 2, 0
                    for member in range(size):
                        if is_close[member] and shed_count > 0:
                            queries[run[member]].group, shed_count = shed_state, shed_count - 1
                        else:
                            run[kept_count], run_sources[kept_count] = run[member], run_sources[member]
                            kept_count += 1
                    size = kept_count
                else:
                    break
            if is_last:
                break
    waiting_count = 0
    for position in range(len(members)):
        order[waiting_count] = position
        waiting_count += queries[members[position]].group == WAITING
    return group_count, order[:waiting_count]
