"""Cuts each cluster's queries, in log order, into frozen groups."""

from concurrent.futures import Executor

import numpy as np
from numba import njit

from fedrouter.client.encoding import run_tasks
from fedrouter.client.ledger import FIXED_POINT_SCALE, NO_INDEX, WAITING, Array, Ledger

# Just below 0.99, so that rounding the stored mean cannot cross it.
MAX_MEMBER_COSINE = 0.9899
# A run that fails the cosine rule grows up to this multiple of the floor, and then sheds its closest members.
_MAX_GROWTH_FACTOR = 4
_TASK_ROW_COUNT = 8192


def freeze_groups(
    ledger: Ledger,
    embeddings: Array,
    row_indices: Array,
    query_indices: Array,
    min_size: int,
    *,
    is_final: bool,
    executor: Executor | None,
) -> None:
    """Group the waiting queries and then `query_indices`, whose embeddings are `embeddings[row_indices]`.

    Until `is_final`, at least `min_size` queries of a cluster keep waiting, so that its last group can take them all.
    """
    queries, waiting_embeddings = ledger.queries.values, ledger.waiting_embeddings.values
    members = np.concatenate([ledger.waiting_queries.values, query_indices])
    # A negative source -1 - i is waiting embedding i.
    sources = np.concatenate([-1 - np.arange(len(waiting_embeddings)), row_indices])
    labels = ledger.cluster_indices.values[queries["cluster"][members]]
    order = np.argsort(labels.astype(np.uint16), kind="stable")
    members, sources = members[order], sources[order]
    offsets = np.concatenate([[0], np.cumsum(np.bincount(labels))])
    assignments = np.full(len(members), WAITING, np.int32)
    means = np.empty((len(members) // min_size, embeddings.shape[1]), np.int16)
    task_bounds = np.unique([*np.searchsorted(offsets, range(0, len(members), _TASK_ROW_COUNT)), len(offsets) - 1])

    def cut_clusters(task: int) -> None:
        task_offsets = offsets[task_bounds[task] : task_bounds[task + 1] + 1]
        _cut_groups(embeddings, waiting_embeddings, sources, task_offsets, min_size, is_final, assignments, means)

    run_tasks(executor, cut_clusters, range(len(task_bounds) - 1))
    is_grouped = assignments >= 0
    sizes = np.bincount(assignments[is_grouped], minlength=len(means))
    used = np.flatnonzero(sizes)
    group_indices = ledger.groups.count + np.cumsum(sizes > 0) - 1
    clusters = np.zeros(len(means), np.int32)
    clusters[assignments[is_grouped]] = queries["cluster"][members[is_grouped]]
    groups = ledger.groups.extend(len(used))
    groups[:] = 0
    groups["cluster"], groups["size"] = clusters[used], sizes[used]
    ledger.group_means.extend(len(used))[:] = means[used]
    # In log order across clusters, because clusters may merge before these queries are grouped.
    waiting = np.flatnonzero(assignments == WAITING)
    waiting = waiting[np.argsort(members[waiting])]
    assignments[is_grouped] = group_indices[assignments[is_grouped]]
    queries["group"][members] = assignments
    ledger.waiting_queries.replace(members[waiting])
    ledger.waiting_embeddings.replace(_gather_rows(embeddings, waiting_embeddings, sources[waiting]))


def freeze_waiting_queries(ledger: Ledger, min_size: int, executor: Executor | None = None) -> None:
    """End a pass: group the waiting queries of every cluster that has enough."""
    no_embeddings, no_rows = ledger.waiting_embeddings.values[:0], np.zeros(0, np.intp)
    freeze_groups(ledger, no_embeddings, no_rows, no_rows, min_size, is_final=True, executor=executor)


@njit(cache=True, nogil=True)
def _gather_rows(embeddings: Array, waiting_embeddings: Array, sources: Array) -> Array:
    gathered = np.empty((len(sources), embeddings.shape[1]), np.int16)
    for position in range(len(sources)):
        source = sources[position]
        row = embeddings[source] if source >= 0 else waiting_embeddings[-1 - source]
        for column in range(len(row)):
            gathered[position, column] = row[column]
    return gathered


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
    embeddings: Array,
    waiting_embeddings: Array,
    sources: Array,
    offsets: Array,
    min_size: int,
    is_final: bool,
    assignments: Array,
    means: Array,
) -> None:
    """Set `assignments` to a row of `means` for a grouped query, and to NO_INDEX for one that a run shed."""
    max_size = _MAX_GROWTH_FACTOR * min_size
    run, is_close = np.empty(max_size + 2 * min_size, np.int64), np.empty(max_size + 2 * min_size, np.bool_)
    run_sources, mean = np.empty(len(run), np.int64), np.empty(means.shape[1], np.float32)
    for cluster in range(len(offsets) - 1):
        position, end, size = offsets[cluster], offsets[cluster + 1], 0
        # Every group has at least `min_size` members, so the clusters' ranges of `means` are disjoint.
        group = position // min_size
        while True:
            is_last = end - position < 2 * min_size
            if is_last and not is_final:
                break
            for _ in range(end - position if is_last else min_size):
                run[size], run_sources[size] = position, sources[position]
                size, position = size + 1, position + 1
            while size >= min_size:
                rows = _gather_rows(embeddings, waiting_embeddings, run_sources[:size])
                close_count = _find_close_members(rows, mean, is_close)
                if close_count == 0:
                    for member in range(size):
                        assignments[run[member]] = group
                    for column in range(len(mean)):
                        means[group, column] = np.int32(np.rint(mean[column]))
                    group, size = group + 1, 0
                elif size >= max_size:
                    shed_count, kept_count = (close_count + 1) // 2, 0
                    for member in range(size):
                        if is_close[member] and shed_count > 0:
                            assignments[run[member]], shed_count = NO_INDEX, shed_count - 1
                        else:
                            run[kept_count], run_sources[kept_count] = run[member], run_sources[member]
                            kept_count += 1
                    size = kept_count
                else:
                    break
            if is_last:
                break
