"""Cuts each cluster's queries, in log order, into frozen groups."""

import numpy as np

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
from fedrouter.numerics.compilation import compile_inline, njit

# Just below 0.99, so that rounding the stored mean cannot cross it.
MAX_MEMBER_COSINE = 0.9899
# A run that fails the cosine rule or holds copies grows up to this multiple of the floor, and then sheds members.
_MAX_GROWTH_FACTOR = 4


class GroupCutter:
    """Groups a ledger's waiting queries together with those of each window."""

    def __init__(self, ledger: Ledger, min_size: int, min_time_seconds: int = 0) -> None:
        self._ledger, self._limits = ledger, (min_size, min_time_seconds)
        self._spare = GrowableArray(np.int16, ledger.waiting_embeddings.buffer.shape[1:])

    def add_queries(
        self, cluster_indices: Array, embeddings: Array, word_digests: Array, row_indices: Array, query_indices: Array
    ) -> None:
        """Add those of the queries with `embeddings[row_indices]` that are in no group, not waiting and not too old.

        At least `min_size` queries of a cluster keep waiting, so that its last group can take them all.
        """
        queries = self._ledger.queries.values
        is_new = queries["group"][query_indices] == NO_INDEX
        queries["word_digest"][query_indices[is_new]] = word_digests[row_indices[is_new]]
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
        embeddings, row_indices, query_indices = window
        is_added = queries["group"][query_indices] == NO_INDEX
        is_added &= queries["time_seconds"][query_indices] >= min_time_seconds
        members = np.concatenate([ledger.waiting_queries.values, query_indices[is_added]], dtype=np.int32)
        # The source of a member's embedding is its row, or -1 - i for waiting embedding i.
        sources = np.concatenate([-1 - np.arange(waiting.count), row_indices[is_added]], dtype=np.int32)
        if len(members) == waiting.count and not is_final:
            return
        for array in (groups, means):
            array.reserve(len(members) // min_size)
        queries["group"][members], labels = WAITING, cluster_indices[queries["cluster"][members]].astype(np.int16)
        order, offsets = np.argsort(labels, kind="stable"), np.append(0, np.cumsum(np.bincount(labels)))
        groups.count = means.count = _cut_groups(
            (queries, groups.buffer, means.buffer, groups.count),
            (members[order], sources[order], offsets, embeddings, waiting.values),
            (ledger.signatures.values, ledger.origin.values),
            _allocate_run(min((_MAX_GROWTH_FACTOR + 2) * min_size, len(members)), embeddings.shape[1]),
            min_size,
            is_final,
        )
        # In log order across clusters, because clusters may merge before these queries are grouped.
        positions = np.flatnonzero(queries["group"][members] == WAITING)
        positions = positions[np.argsort(members[positions])]
        waiting_queries, waiting_sources = members[positions], sources[positions]
        self._spare.reserve(len(waiting_queries))
        _gather_rows(embeddings, waiting.values, waiting_sources, self._spare.buffer)
        waiting.buffer, waiting.count, self._spare.buffer = self._spare.buffer, len(waiting_queries), waiting.buffer
        ledger.waiting_queries.replace(waiting_queries)


def count_grouped_queries(ledger: Ledger, is_live: Array) -> Array:
    """Return the number of queries in each cluster's live groups, including those of the totals."""
    groups, totals = ledger.groups.values, ledger.totals.groups
    labels = ledger.cluster_indices.values[np.concatenate([groups["cluster"], totals[:, 0]])]
    return np.bincount(labels, np.concatenate([groups["size"] * is_live, totals[:, 1]]), ledger.cluster_masses.count)


def sum_groups(ledger: Ledger, is_live: Array) -> Array:
    """Return the exact fixed-point embedding sum of each cluster's live groups, including those of the totals."""
    sums = np.zeros((ledger.cluster_masses.count, ledger.group_means.buffer.shape[1]), np.int64)
    groups, live_indices, totals = ledger.groups.values, np.flatnonzero(is_live), ledger.totals.groups
    labels = ledger.cluster_indices.values[groups["cluster"][live_indices]]
    for label in np.unique(labels):
        indices = live_indices[labels == label]
        sums[label] = np.einsum("i,ij", groups["size"][indices], ledger.group_means.values[indices], dtype=np.int64)
    if len(totals):
        np.add.at(sums, ledger.cluster_indices.values[totals[:, 0]], totals[:, 2:])
    return sums


def compute_group_mean(rows: Array, signatures: Array, origin: Array, min_size: int) -> Array:
    """Return the mean of the fixed-point `rows`, or zeros if they may not form a group."""
    *_, mean, word_digests, is_anonymous, is_close = _allocate_run(*rows.shape)
    violation_count = _find_violations(rows, signatures, word_digests, is_anonymous, origin, min_size, mean, is_close)
    return 0 * mean if violation_count else np.rint(mean)


def _allocate_run(size: int, dimension: int) -> tuple[Array, ...]:
    """Return a run's queries, sources, embeddings, signatures, mean, word digests, `is_anonymous` and `is_close`."""
    rows, signatures = np.empty((size, dimension), np.int16), np.empty((size, SIGNATURE_WORD_COUNT), np.uint64)
    mean, word_digests = np.empty(dimension, np.float32), np.zeros(size, np.uint32)
    return *np.empty((2, size), np.int32), rows, signatures, mean, word_digests, *np.zeros((2, size), np.bool_)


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


@compile_inline
def _find_violations(
    rows: Array, signatures: Array, word_digests: Array, is_anonymous: Array, origin: Array, min_size: int, mean: Array,
    is_close: Array,
) -> int:  # fmt: skip
    """Fill `mean`, mark the rows that are too close to it or else to each other, and return their count."""
    close_count = _find_close_members(rows, mean, is_close)
    if close_count:
        return close_count
    max_distance = compute_max_copy_distance(mean, float(FIXED_POINT_SCALE), origin)
    return find_group_copies(rows, signatures, word_digests, is_anonymous, max_distance, min_size, is_close)


@njit(cache=True, nogil=True)
def _cut_groups(
    state: tuple[Array, Array, Array, int],
    candidates: tuple[Array, ...],
    identity: tuple[Array, Array],
    buffers: tuple[Array, ...],
    min_size: int,
    is_final: bool,
) -> int:
    """Append groups and return their new count. Set each member's `group`, to NO_INDEX for one that a full run shed.

    The members are sorted by cluster, and `offsets` delimits the clusters.
    """
    queries, groups, means, group_count = state
    members, sources, offsets, embeddings, waiting_embeddings = candidates
    signatures, origin = identity
    run, run_sources, rows, run_signatures, mean, word_digests, is_anonymous, is_close = buffers
    max_size = _MAX_GROWTH_FACTOR * min_size
    for cluster in range(len(offsets) - 1):
        position, end, size = offsets[cluster], offsets[cluster + 1], 0
        while True:
            is_last = end - position < 2 * min_size
            if is_last and not is_final:
                break
            for _ in range(end - position if is_last else min_size):
                run[size], run_sources[size] = members[position], sources[position]
                size, position = size + 1, position + 1
            while size >= min_size:
                # A loop of only loads overlaps its cache misses. Inside the comparisons they took half the time.
                for member in range(size):
                    is_anonymous[member] = queries[run[member]].is_anonymous
                    word_digests[member] = queries[run[member]].word_digest
                    for word in range(SIGNATURE_WORD_COUNT):
                        run_signatures[member, word] = signatures[np.uint64(run[member]), word]
                _gather_rows(embeddings, waiting_embeddings, run_sources[:size], rows)
                close_count = _find_violations(
                    rows[:size], run_signatures, word_digests, is_anonymous, origin, min_size, mean, is_close
                )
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
    return group_count
