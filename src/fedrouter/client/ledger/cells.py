"""Cuts the evaluations of each model, in log order, into frozen cells.

Routed and unrouted evaluations never share a cell. Routed ones that cannot fill one in their cluster are pooled with
those of the nearest clusters, so that a change shows in the next upload. So are a model's first unrouted ones, because
no more may follow. Later unrouted ones wait until their cluster fills a cell, unless the log drops its old rows.
Evaluations with one task tag are adjacent in a run, and a cell counts the tag of its middle member.
"""

import zlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.identity.near_copies import (
    CELL_COPY,
    CELL_START,
    compute_anonymous_distances,
    compute_max_copy_distance,
    find_cell_roles,
)
from fedrouter.client.ledger.dominance import merge_dominated_cells
from fedrouter.client.ledger.pooling import find_proxy_clusters, generate_partitions, select_central_clusters
from fedrouter.client.ledger.state import NO_INDEX, RESCORED_BIT, UNKNOWN_ROW_COUNT, VALUE_FIELDS, Ledger, get_bytes
from fedrouter.formats.period_sums import MAX_MEMBER_OFFSETS, MAX_OFFSET, TASK_OFFSET_FIELDS, SumFlag, has_flag
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import HASH_MULTIPLIER

# A cell's offsets are rounded to this step. With the table, exact ones could identify the regions of its members.
OFFSET_STEP = 1 / 16
# With a larger share of its evaluations gone, a log drops its rows before most clusters have filled another cell.
_MAX_ABSENT_SHARE = 0.1
# This many evaluations stay in the cache while their fields are written in turn.
_CACHED_RECORD_COUNT = 4096


class CurrentValues(NamedTuple):
    """Per evaluation, the number of rows now in the log, and their means of ROW_DTYPE's fields."""

    row_counts: NDArray[np.int32]
    quality: NDArray[np.float32]
    cost: NDArray[np.float32]
    input_tokens: NDArray[np.float32]
    cached_tokens: NDArray[np.float32]
    output_tokens: NDArray[np.float32]
    price_factor: NDArray[np.float32]


def compute_current_values(ledger: Ledger) -> CurrentValues:
    return CurrentValues(count_current_rows(ledger), *_compute_means(ledger, CurrentValues._fields[1:]))


def count_current_rows(ledger: Ledger) -> NDArray[np.int32]:
    """Return the number of rows, without label copies, that each evaluation has in `ledger.rows`."""
    rows = ledger.rows.values
    return np.bincount(rows["evaluation"][~np.isnan(rows["quality"])], minlength=ledger.evaluations.count).astype(
        np.int32
    )


def record_logged_values(ledger: Ledger) -> None:
    """Update `logged_quality` and `logged_cost` of the evaluations that have a row."""
    evaluations, is_present = ledger.evaluations.values, count_current_rows(ledger) > 0
    quality, cost = _compute_means(ledger, ("quality", "cost"))
    is_rescored = is_present & (evaluations["cell"] == NO_INDEX) & (quality != evaluations["logged_quality"])
    evaluations["label_kinds"][is_rescored] |= RESCORED_BIT
    np.copyto(evaluations["logged_quality"], quality, where=is_present)
    np.copyto(evaluations["logged_cost"], cost, where=is_present)


def _compute_means(ledger: Ledger, names: Sequence[str]) -> list[NDArray[np.float32]]:
    """Return each evaluation's means of the row fields `names`, or 0 if it has no row."""
    rows, count = ledger.rows.values, ledger.evaluations.count
    if (is_label_copy := np.isnan(rows["quality"])).any():
        rows = rows.compress(~is_label_copy)
    indices = rows["evaluation"].astype(np.intp)
    divisors = np.maximum(np.bincount(indices, minlength=count), 1)
    return [(np.bincount(indices, rows[name], count) / divisors).astype(np.float32) for name in names]


def compute_cluster_copy_distances(ledger: Ledger) -> Array:
    """Return, per cluster, the largest signature distance of two copies."""
    centers, origin = ledger.cluster_centers.values, ledger.origin.values
    return np.array([compute_max_copy_distance(mean, 1.0, origin) for mean in centers], np.int64)


def compare_queries(ledger: Ledger, queries: Array, buckets: Array, max_distances: Array, min_size: int) -> Array:
    """Call `find_cell_roles`, with the wider limit for anonymous queries."""
    signatures, is_anonymous = ledger.signatures.values, ledger.queries.values["is_anonymous"][queries] > 0
    if is_anonymous.any():
        distances = compute_anonymous_distances(signatures[queries[is_anonymous]], ledger.origin.values)
        max_distances[is_anonymous] = np.maximum(max_distances[is_anonymous], distances)
    return find_cell_roles(
        signatures, queries, ledger.queries.values["word_digest"][queries], buckets, max_distances, min_size
    )


class CellCutter:
    """Freezes the releasable evaluations that are in no cell.

    `center_scores` are from `Predictor.compute_center_scores`. Without them, no routed cell is pooled or has offsets.
    `compute_task_scores` is that of the same Predictor. If the pass `ends_first_log`, its earlier steps do not count.
    """

    def __init__(
        self,
        ledger: Ledger,
        values: CurrentValues,
        min_size: int,
        min_time_ms: int,
        center_scores: Array | None,
        compute_task_scores: Callable[[Array, Array, Array], Array] | None = None,
        ends_first_log: bool = False,
    ) -> None:
        self._compute_task_scores = compute_task_scores
        self._ledger, self._values, self._center_scores = ledger, values, center_scores
        self._min_size, self._min_time_ms = min_size, min_time_ms
        self._is_unrouted_poolable = np.ones(len(ledger.header.models), np.bool_)
        absent_count = np.count_nonzero(values.row_counts == 0) + ledger.totals.unloaded_counts["absent_evaluations"]
        evaluation_count = len(values.row_counts) + ledger.totals.unloaded_counts["evaluations"]
        if absent_count <= _MAX_ABSENT_SHARE * evaluation_count and not ends_first_log:
            cells, self._is_unrouted_poolable[ledger.totals.header.unrouted_models] = ledger.cells.values, False
            self._is_unrouted_poolable[cells["model"][~has_flag(cells, SumFlag.ROUTED)]] = False
        self._has_text = np.bincount(ledger.text_digests.values["query"], minlength=ledger.queries.count) > 0
        self._copy_distances = compute_cluster_copy_distances(ledger)

    def freeze_cells(self, members: Array, labels: Array, has_tokens: Array, is_cluster_released: Array) -> Array:
        """Only `members` with equal `labels` share a cell. `has_tokens` marks those whose cell states tokens.

        Return the anonymous members that may be copies of another, which join no cell.
        """
        self._amounts, self._is_doubtful = self._values.cost.copy(), np.zeros(len(self._values.cost), np.bool_)
        self._amounts[members[has_tokens]] = self._values.output_tokens[members[has_tokens]]
        for label in np.unique(labels):
            self._freeze_members(members[labels == label], is_cluster_released)
        return np.flatnonzero(self._is_doubtful)

    def _freeze_members(self, members: Array, is_cluster_released: NDArray[np.bool_]) -> None:
        ledger = self._ledger
        evaluations, own_clusters = ledger.evaluations.values, np.arange(len(is_cluster_released))
        is_poolable, is_routed = (
            self._is_unrouted_poolable[evaluations["model"][members]],
            evaluations["is_routed"][members] > 0,
        )
        has_offsets = ~np.isnan(evaluations["offsets"][:, 0][members[is_routed]])
        is_poolable[is_routed] = has_offsets & (self._center_scores is not None)
        if not is_poolable.any() or not is_cluster_released.any():
            self._cut_cells(members, own_clusters, own_clusters)
            return
        proxies = find_proxy_clusters(ledger, is_cluster_released)
        clusters = ledger.get_query_clusters(evaluations["query"][members])
        is_poolable &= proxies[clusters] != NO_INDEX
        # A cell of a cluster without a centroid would be withheld.
        self._cut_cells(members[is_cluster_released[clusters] | ~is_poolable], own_clusters, own_clusters)
        members = members[is_poolable]
        for labels in generate_partitions(ledger.cluster_centers.values, is_cluster_released):
            members = members[evaluations["cell"][members] == NO_INDEX]
            self._cut_cells(members, labels[proxies], proxies)

    def select_waiting_evaluations(self) -> Array:
        """Return their indices in the order of their periods, and then of the log."""
        evaluations, queries = self._ledger.evaluations.values, self._ledger.queries.values
        is_releasable = (queries["withhold_reasons"] == 0) & (queries["cluster"] != NO_INDEX)
        is_waiting = (evaluations["cell"] == NO_INDEX) & (
            evaluations["oldest_time_seconds"] >= self._min_time_ms // 1000
        )
        is_waiting &= evaluations["hold_id"] == 0
        members = np.flatnonzero(is_waiting & (self._values.row_counts > 0) & is_releasable[evaluations["query"]])
        return members[np.argsort(evaluations["period"][members], kind="stable")]

    def _cut_cells(self, members: Array, cluster_labels: Array, proxies: Array) -> None:
        """Freeze runs of the `members` whose clusters have one label. The last cell of a run takes the remainder."""
        ledger, evaluations = self._ledger, self._ledger.evaluations.values
        members = members[~self._is_doubtful[members]]
        if (tasks := evaluations["task"][members]).any():
            # Each firm and label has its own order of the tags, so that no two tags share cells more often than others.
            labels = cluster_labels[ledger.get_query_clusters(evaluations["query"][members])].astype(np.uint64)
            labels += np.uint64(zlib.crc32(str(ledger.header.firm_id).encode()))
            ranks = (tasks ^ labels * HASH_MULTIPLIER) * HASH_MULTIPLIER
            members = members[np.lexsort(((ranks ^ ranks >> 32) * HASH_MULTIPLIER, evaluations["period"][members]))]
        queries, buckets_per_label = evaluations["query"][members], 2 * len(ledger.header.models)
        clusters = ledger.get_query_clusters(queries)
        buckets = (cluster_labels * buckets_per_label).astype(np.int32).take(clusters)
        buckets += 2 * evaluations["model"][members] + (evaluations["is_routed"][members] > 0)
        copy_distances = np.zeros_like(self._copy_distances)
        np.maximum.at(copy_distances, cluster_labels, self._copy_distances)
        roles = compare_queries(ledger, queries, buckets, copy_distances[buckets // buckets_per_label], self._min_size)
        is_anonymous = ledger.queries.values["is_anonymous"][queries] > 0
        self._is_doubtful[members] = is_doubtful = is_anonymous & (roles == CELL_COPY)
        order = np.flatnonzero(np.isin(buckets, buckets[roles == CELL_START]) & ~is_doubtful)
        if not len(order):
            return
        # NumPy uses a radix sort for keys of up to 16 bits.
        order = order[np.argsort(buckets[order].astype(np.min_scalar_type(buckets.max())), kind="stable")]
        members, roles = members[order], roles[order]
        # Without its own text, a copy may repeat a query. With their values, many would outweigh the other members.
        has_values = (roles != CELL_COPY) | self._has_text[queries[order]]
        costs = self._amounts[members] * has_values
        member_cells, is_kept = merge_dominated_cells(costs, np.cumsum(roles == CELL_START) - 1, buckets[order])
        if not is_kept.any():
            return
        members, roles, member_cells, has_values, clusters = (
            part[is_kept] for part in (members, roles, member_cells, has_values, clusters[order])
        )
        evaluations["cell"][members] = (first_cell := ledger.cells.count) + member_cells
        # Such a copy has row_count=0 and zero values.
        for name in VALUE_FIELDS:
            evaluations[name][members[~has_values]] = 0
        self._append_cells(members[has_values], member_cells[has_values], clusters[has_values], proxies)
        ledger.cells.values["copy_count"][first_cell:] = np.bincount(member_cells, has_values & (roles == CELL_COPY))

    def _append_cells(self, members: Array, member_cells: Array, clusters: Array, proxies: Array) -> None:
        """Freeze the values of `members`, which are in `clusters`. Their `member_cells` ascend from 0."""
        ledger, evaluations, sizes = self._ledger, self._ledger.evaluations.values, np.bincount(member_cells)
        # Ascending indices avoid a cache miss for each field of each member.
        sorted_members = np.sort(members.astype(np.int32)).astype(np.intp)
        for indices in np.split(sorted_members, range(_CACHED_RECORD_COUNT, len(members), _CACHED_RECORD_COUNT)):
            evaluations["row_count"][indices] = np.minimum(self._values.row_counts[indices], UNKNOWN_ROW_COUNT - 1)
            for name in VALUE_FIELDS:
                evaluations[name][indices] = getattr(self._values, name)[indices]
            evaluations["frozen_logged_cost"][indices] = evaluations["logged_cost"][indices]
        medians, cells = evaluations.take(members[np.cumsum(sizes) - 1 - sizes // 2]), ledger.cells.extend(len(sizes))
        get_bytes(cells)[:] = 0
        cells["size"], cells["model"], cells["period"] = sizes, medians["model"], medians["period"]
        cells["flags"], cells["offsets"] = medians["is_routed"] * SumFlag.ROUTED.value, np.nan
        cells["cluster"] = ledger.queries.values["cluster"][medians["query"]]
        if medians["task"].any():
            has_tag = evaluations["task"][members] == medians["task"][member_cells]
            cells["task"], cells["task_count"] = medians["task"], np.bincount(member_cells, has_tag)
        cell_clusters = proxies[ledger.get_query_clusters(medians["query"])]
        is_pooled = np.bincount(member_cells, clusters != cell_clusters[member_cells]) > 0
        if is_pooled.any():
            cell_clusters = select_central_clusters(ledger.cluster_centers.values, member_cells, proxies[clusters])
            cells["cluster"] = np.unique(ledger.cluster_indices.values, return_index=True)[1][cell_clusters]
            cells["flags"][is_pooled] |= SumFlag.POOLED.value
        if self._center_scores is None:
            return
        # The center of a cluster without a centroid can be a single query, so the limits are relative to its proxy.
        own_scores, proxy_scores = (
            self._center_scores[indices, evaluations["model"][members]] for indices in (clusters, proxies[clusters])
        )
        member_offsets = evaluations["offsets"][members] + (own_scores - proxy_scores)
        scores = proxy_scores + np.clip(member_offsets, -MAX_MEMBER_OFFSETS, MAX_MEMBER_OFFSETS)
        offsets = _average_scores(scores, member_cells) - self._center_scores[cell_clusters, cells["model"]]
        cells["offsets"] = _sum_offsets(offsets, sizes)
        if self._compute_task_scores:
            scores = self._compute_task_scores(cell_clusters, cells["model"], cells["task"]) * ~np.isnan(offsets)
            for name, sums in zip(TASK_OFFSET_FIELDS, _sum_offsets(scores, sizes).T, strict=True):
                cells[name] = sums


def _sum_offsets(offsets: Array, sizes: Array) -> Array:
    return np.asarray(np.rint(np.clip(offsets, -MAX_OFFSET, MAX_OFFSET) / OFFSET_STEP) * OFFSET_STEP * sizes[:, None])


def _average_scores(scores: Array, member_cells: Array) -> Array:
    """Return the scores [cell_count, 2] of the mean predicted quality and cost of each cell."""
    sizes = np.bincount(member_cells)
    logits, log_costs = scores.T
    quality = np.bincount(member_cells, 1 / (1 + np.exp(-logits))) / sizes
    cost = np.bincount(member_cells, np.exp(log_costs)) / sizes
    return np.log(np.stack([quality / (1 - quality), cost], axis=1))
