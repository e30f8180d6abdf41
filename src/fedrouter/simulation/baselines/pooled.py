"""The published two-pass method, which uses every firm's rows."""

from collections.abc import Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from fedrouter.client.evaluation.shrinkage import Floats, compute_means, sum_cells
from fedrouter.numerics.clustering import compute_cluster_means, fit_clusters
from fedrouter.numerics.cores import count_usable_cores
from fedrouter.simulation.baselines.rows import CenterIndex, fit_local_clusters, read_rows
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.scoring import (
    TEST_QUERY_COUNT,
    Score,
    choose_models,
    concatenate_scores,
    score_choices,
)
from fedrouter.simulation.workers import map_firms
from fedrouter.simulation.world import World

_REGION_COUNTS = tuple(2**exponent for exponent in range(3, 14))
_ITERATION_COUNT = 12
_TASK_ROW_COUNT = 4096
_UNOBSERVED_QUALITY = -1e9


@dataclass(frozen=True)
class TunedScore:
    """A baseline at its best region count, with the mean regret at each count that the search tried."""

    score: Score
    region_count: int
    regrets_by_region_count: dict[int, float]


class _FirmCells(NamedTuple):
    """One firm's nonempty cells, and the regions of its test queries."""

    indices: NDArray[np.intp]  # [c]; region * POOL_SIZE + model.
    sums: Floats  # [3, c]; counts, quality sums and cost sums.
    test_labels: NDArray[np.intp]


def score_published_method(
    world: World, executor: Executor | None = None, region_count: int | None = None
) -> TunedScore:
    """Score "Federate the Router" (arXiv 2601.22318), at `region_count` or else at its best region count.

    Size-weighted k-means over the firms' centroids gives the regions. In a second pass, firms report means per region
    and model, with no privacy floor. A model without data in a region is never chosen there.
    """
    centroids, sizes = map(np.concatenate, zip(*map_firms(_fit_centroids, world, executor), strict=True))

    def score_regions(count: int) -> Score:
        regions = _fit_regions(centroids, count, sizes)
        cells = map_firms(partial(_sum_firm_cells, regions), world, executor)
        return _score_estimates(world, cells, *estimate_pooled_means(*_pool_cells(cells, len(regions))))

    if region_count is None:
        return _search_region_count(score_regions, 0.1 * sum(world.row_counts) ** 0.5, len(centroids))
    score = score_regions(region_count)
    return TunedScore(score, region_count, {region_count: score.mean_regret})


def estimate_pooled_means(counts: Floats, quality_sums: Floats, cost_sums: Floats) -> tuple[Floats, Floats]:
    """Return the published method's estimates of quality and cost, both [k, model_count]."""
    quality = np.where(counts > 0, compute_means(quality_sums, counts), _UNOBSERVED_QUALITY)
    return quality, compute_means(cost_sums, counts)


def _search_region_count(score_regions: Callable[[int], Score], initial_count: float, point_count: int) -> TunedScore:
    """Double or halve the region count until neither lowers the regret."""
    counts = [count for count in _REGION_COUNTS if count <= max(point_count, _REGION_COUNTS[0])]
    best_count = min(counts, key=lambda count: abs(np.log(count / initial_count)))
    scores = {best_count: score_regions(best_count)}
    for direction in (1, -1):
        while 0 <= (index := counts.index(best_count) + direction) < len(counts) and counts[index] not in scores:
            scores[counts[index]] = score_regions(counts[index])
            best_count = min(scores, key=lambda count: scores[count].mean_regret)
    return TunedScore(scores[best_count], best_count, {count: scores[count].mean_regret for count in sorted(scores)})


def _fit_centroids(world: World, firm_index: int) -> tuple[NDArray[np.float32], Floats]:
    centers, labels = fit_local_clusters(world, firm_index)
    return centers, np.bincount(labels) * (world.row_counts[firm_index] / len(labels))


def _fit_regions(points: NDArray[np.float32], count: int, weights: Floats) -> NDArray[np.float32]:
    """Run k-means++ and then Lloyd's iterations, the latter in int8."""
    chunks = np.array_split(points, 1 + len(points) // _TASK_ROW_COUNT)
    with threadpool_limits(1), ThreadPoolExecutor(count_usable_cores()) as threads:
        centers = fit_clusters(points, count, weights, iteration_count=1, executor=threads).centers
        for _ in range(_ITERATION_COUNT):
            labels = np.concatenate(list(threads.map(CenterIndex(centers).assign_clusters, chunks)))
            centers = compute_cluster_means(points, labels, weights).centers
    return centers


def _sum_firm_cells(regions: NDArray[np.float32], world: World, firm_index: int) -> _FirmCells:
    center_index, shape = CenterIndex(regions), (len(regions), POOL_SIZE)
    sums = np.zeros((3, *shape))
    for batch in read_rows(world, firm_index):
        labels = center_index.assign_clusters(batch.embeddings)
        sums += sum_cells(labels, batch.model_indices, (batch.quality, batch.cost), shape)
    indices = np.flatnonzero(sums[0])
    test_labels = center_index.assign_clusters(world.sample_queries(firm_index, TEST_QUERY_COUNT).embeddings)
    return _FirmCells(indices, sums.reshape(3, -1)[:, indices], test_labels)


def _pool_cells(cells: list[_FirmCells], region_count: int) -> Floats:
    sums = np.zeros((3, region_count * POOL_SIZE))
    for entry in cells:
        sums[:, entry.indices] += entry.sums
    return sums.reshape(3, region_count, POOL_SIZE)


def _score_estimates(world: World, cells: list[_FirmCells], quality: Floats, cost: Floats) -> Score:
    choices = choose_models(quality, cost)
    return concatenate_scores(
        score_choices(choices[:, entry.test_labels], world.sample_queries(firm_index, TEST_QUERY_COUNT))
        for firm_index, entry in enumerate(cells)
    )
