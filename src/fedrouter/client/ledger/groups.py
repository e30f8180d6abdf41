"""Cuts each cluster's queries, in log order, into frozen groups."""

import numpy as np
from numba import njit

from fedrouter.client.identity.near_copies import compute_max_copy_distance, find_group_copies
from fedrouter.client.ledger.state import (
    FIXED_POINT_SCALE,
    NO_INDEX,
    SIGNATURE_WORD_COUNT,
    WAITING,
    GrowableArray,
    Ledger,
)
from fedrouter.numerics.arrays import Array

# Just below 0.99, so that rounding the stored mean cannot cross it.
MAX_MEMBER_COSINE = 0.9899
# A run that fails the cosine rule or holds copies grows up to this multiple of the floor, and then sheds members.
_MAX_GROWTH_FACTOR = 4


class GroupCutter:
    """Groups a ledger's waiting queries together with those of each window."""

    def __init__(self, ledger: Ledger, min_size: int, min_time_seconds: int = 0) -> None:
        self._ledger, self._limits = ledger, (min_size, min_time_seconds)
        self._spare = GrowableArray(np.int16, ledger.waiting_embeddings.buffer.shape[1:])

    def add_queries(self, cluster_indices: Array, embeddings: Array, row_indices: Array, query_indices: Array) -> None:
        """Add those of the queries with `embeddings[row_indices]` that are in no group, not waiting and not too old.

        At least `min_size` queries of a cluster keep waiting, so that its last group can take them all.
        """
        self._freeze_groups(cluster_indices, (embeddings, row_indices, query_indices), is_final=False)

    def finish_pass(self) -> None:
        """Group the waiting queries of every cluster that has enough."""
        no_embeddings, no_rows = self._spare.values, np.zeros(0, np.intp)
        self._freeze_groups(self._ledger.cluster_indices.values, (no_embeddings, no_rows, no_rows), is_final=True)

    def _freeze_groups(self, cluster_indices: Array, window: tuple[Array, Array, Array], *, is_final: bool) -> None:
        ledger, (min_size, min_time_seconds) = self._ledger, self._limits
        queries, groups, means, waiting = (
            ledger.queries.values,
            ledger.groups,
            ledger.group_means,
            ledger.waiting_embeddings,
        )
        members, sources = _list_members(queries, ledger.waiting_queries.values, *window[1:], min_time_seconds)
        if len(members) == waiting.count and not is_final:
            return
        for array in (groups, means):
            array.reserve(len(members) // min_size)
        groups.count, waiting_queries, waiting_sources, is_sorted = _cut_groups(
            (queries, cluster_indices, groups.buffer, means.buffer, groups.count),
            (members, sources, window[0], waiting.values),
            (ledger.signatures.values, ledger.origin.values),
            min_size,
            is_final,
        )
        means.count = groups.count
        if not is_sorted:
            # In log order across clusters, because clusters may merge before these queries are grouped.
            order = np.argsort(waiting_queries)
            waiting_queries, waiting_sources = waiting_queries[order], waiting_sources[order]
        self._spare.reserve(len(waiting_queries))
        _gather_rows(window[0], waiting.values, waiting_sources, self._spare.buffer)
        waiting.buffer, waiting.count, self._spare.buffer = self._spare.buffer, len(waiting_queries), waiting.buffer
        ledger.waiting_queries.replace(waiting_queries)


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


@njit(cache=True)
def _list_members(
    queries: Array, waiting_queries: Array, row_indices: Array, query_indices: Array, min_time_seconds: int
) -> tuple[Array, Array]:
    """Return the queries to group and the sources of their embeddings: a row, or -1 - i for waiting embedding i."""
    count = len(waiting_queries)
    members, sources = np.empty(count + len(row_indices), np.int32), np.empty(count + len(row_indices), np.int32)
    for position in range(count):
        members[position], sources[position] = waiting_queries[position], -1 - position
    for position in range(len(row_indices)):
        query = queries[query_indices[position]]
        members[count], sources[count] = query_indices[position], row_indices[position]
        count += query.group == NO_INDEX and query.time_seconds >= min_time_seconds
    return members[:count], sources[:count]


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
) -> tuple[int, Array, Array, bool]:
    """Append groups and set each member's `group`, to NO_INDEX for one that a full run shed.

    Returns the new group count and the members that wait, with their sources and whether they ascend.
    """
    queries, cluster_indices, groups, means, group_count = state
    members, sources, embeddings, waiting_embeddings = candidates
    signatures, origin = identity
    order, offsets = _sort_by_cluster(queries, cluster_indices, members)
    for query in members:
        queries[query].group = WAITING
    max_size = _MAX_GROWTH_FACTOR * min_size
    run, is_close = np.empty(max_size + 2 * min_size, np.int64), np.empty(max_size + 2 * min_size, np.bool_)
    run_sources, mean = np.empty(len(run), np.int32), np.empty(means.shape[1], np.float32)
    rows = np.empty((min(len(run), len(members)), len(mean)), np.int16)
    run_signatures = np.empty((len(rows), SIGNATURE_WORD_COUNT), np.uint64)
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
                # A loop of only loads overlaps its cache misses. Inside the comparisons they took half the time.
                for member in range(size):
                    for word in range(SIGNATURE_WORD_COUNT):
                        run_signatures[member, word] = signatures[np.uint64(run[member]), word]
                _gather_rows(embeddings, waiting_embeddings, run_sources[:size], rows)
                close_count = _find_close_members(rows[:size], mean, is_close)
                if close_count == 0:
                    max_distance = compute_max_copy_distance(mean, FIXED_POINT_SCALE, origin)
                    close_count = find_group_copies(rows[:size], run_signatures, max_distance, min_size, is_close)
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
    waiting_queries, waiting_sources = np.empty(waiting_count, np.int32), np.empty(waiting_count, np.int32)
    is_sorted = True
    for index in range(waiting_count):
        waiting_queries[index], waiting_sources[index] = members[order[index]], sources[order[index]]
        is_sorted &= index == 0 or waiting_queries[index - 1] < waiting_queries[index]
    return group_count, waiting_queries, waiting_sources, is_sorted
