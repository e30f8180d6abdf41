"""Regions: weighted k-means over the centroids, in a metric that discounts variation within a region."""

from concurrent.futures import Executor
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import (
    Clustering,
    assign_clusters,
    compute_cluster_means,
    compute_squared_norms,
    find_nearest_centers,
    fit_clusters,
    run_on_chunks,
)
from fedrouter.policy.builder.discovery import find_missed_centers
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.settings import PolicySettings

MIN_REGION_FIRM_COUNT = 3
# Centers are fitted on at most this many centroids; all centroids are then assigned.
_MAX_FIT_ROW_COUNT = 131072
_MAX_COVARIANCE_ROW_COUNT = 16384
_MIN_SEED_COUNT = 32
_MAX_WHITENED_COUNT = 64
# Fewer centroids do not determine slopes, so the metric stays Euclidean.
_MIN_CENTROIDS_PER_DIMENSION = 8


class Metric(NamedTuple):
    """The linear map that removes the fraction `reductions` [r] along each of the unit `directions` [r, D]."""

    directions: NDArray[np.float32]
    reductions: NDArray[np.float32]

    def transform(self, vectors: NDArray[np.float32]) -> NDArray[np.float32]:
        return np.asarray(vectors - ((vectors @ self.directions.T) * self.reductions) @ self.directions)

    def compute_unit_points(self, vectors: NDArray[np.float32]) -> NDArray[np.float32]:
        return normalize_rows(self.transform(vectors))


class Regions(NamedTuple):
    """`centers` [K, D] are means of centroids, and `labels` [N] give each centroid's region."""

    centers: NDArray[np.float32]
    labels: NDArray[np.intp]
    typicalities: NDArray[np.float32]  # [N]; near 1, and near 0 for a centroid far from its region.
    metric: Metric


def normalize_rows(vectors: NDArray[np.float32]) -> NDArray[np.float32]:
    return np.asarray(vectors / np.sqrt(np.maximum(compute_squared_norms(vectors), 1e-30))[:, None])


def count_firms(labels: NDArray[np.intp], firms: NDArray[np.intp], label_count: int) -> NDArray[np.intp]:
    """Return the number of distinct `firms` with each label."""
    return np.bincount(np.unique(firms * label_count + labels) % label_count, minlength=label_count)


def compute_merge_distances(centers: NDArray[np.float32], settings: PolicySettings) -> NDArray[np.float32]:
    """Return the squared distance between unit points below which two regions are one. It scales with their spread."""
    squared_norms = np.maximum(compute_squared_norms(centers), 1e-6)
    return np.asarray(settings.merge_distance * np.clip(1 - squared_norms, 1e-3, 0.5) / np.maximum(squared_norms, 0.5))


def compute_residual_spectrum(
    centroids: NDArray[np.float32], clustering: Clustering, weights: NDArray[Any]
) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    """Return the principal variances (descending) and directions [r, D] of centroids around their region's center."""
    rows = slice(None, None, 1 + len(centroids) // _MAX_COVARIANCE_ROW_COUNT)
    residuals = centroids[rows] - clustering.centers[clustering.labels[rows]]
    residuals *= np.sqrt(weights[rows] / weights[rows].sum()).astype(np.float32)[:, None]
    if len(residuals) < residuals.shape[1]:
        _, deviations, directions = np.linalg.svd(residuals, full_matrices=False)
        return deviations**2, directions
    variances, directions = np.linalg.eigh(residuals.T @ residuals)
    return np.maximum(variances[::-1], 0), np.ascontiguousarray(directions.T[::-1])


def fit_regions(
    evidence: Evidence, initial_centers: NDArray[np.float32], settings: PolicySettings, executor: Executor
) -> Regions:
    """Fit regions that each draw on at least MIN_REGION_FIRM_COUNT firms, or on all if there are fewer.

    `initial_centers` [k, D] are the warm start, and may be empty.
    """
    firm_sizes = np.bincount(evidence.firms, evidence.sizes)[evidence.firms]
    weights = (
        evidence.sizes / firm_sizes * np.minimum(firm_sizes, np.quantile(firm_sizes, 0.9)) ** settings.size_exponent
    )
    region_count = max(int(len(weights) / settings.centroids_per_region), min(len(weights), _MIN_SEED_COUNT))
    region_count = min(region_count, settings.max_region_count)
    rows: Any = slice(None)
    if len(weights) > _MAX_FIT_ROW_COUNT:
        rows = np.sort(np.random.default_rng(settings.seed).choice(len(weights), _MAX_FIT_ROW_COUNT, replace=False))
    metric = _fit_metric(evidence.centroids, weights, region_count, settings, executor)
    points = np.empty_like(evidence.centroids)
    run_on_chunks(
        lambda chunk: np.copyto(points[chunk], metric.compute_unit_points(evidence.centroids[chunk])),
        len(points),
        executor,
    )
    unit_centers = metric.compute_unit_points(initial_centers[:region_count])
    sample, sample_centroids, sample_weights = points[rows], evidence.centroids[rows], weights[rows]
    # k-means spends most centers on busy topics. Merging frees them, and the next pass seeds them elsewhere.
    for iteration_count in settings.clustering_passes:
        clustering = fit_clusters(
            sample,
            region_count,
            sample_weights,
            initial_centers=unit_centers,
            seeding_weights=sample_weights**settings.seeding_exponent,
            iteration_count=iteration_count,
            seed=settings.seed,
            executor=executor,
        )
        totals = np.bincount(clustering.labels, sample_weights)
        centers = compute_cluster_means(sample_centroids, clustering.labels, sample_weights).centers
        parents = _merge_regions(clustering.centers, totals, compute_merge_distances(centers, settings))
        unit_centers = normalize_rows(compute_cluster_means(clustering.centers, parents, totals).centers)
    min_firm_count = min(MIN_REGION_FIRM_COUNT, len(evidence.firm_ids))
    assignment = Clustering(unit_centers, assign_clusters(points, unit_centers, executor))
    assignment = _dissolve_regions(points, assignment, evidence.firms, min_firm_count, executor)
    distances = _compute_distances(points, assignment, executor)
    new_centers = find_missed_centers(points, distances, evidence.firms, min_firm_count, settings, executor)
    new_centers = normalize_rows(new_centers[: settings.max_region_count - len(assignment.centers)])
    if len(new_centers) > 0:
        new_labels, new_distances = find_nearest_centers(points, new_centers, executor)
        labels = np.where(new_distances < distances, len(assignment.centers) + new_labels, assignment.labels)
        assignment = Clustering(np.concatenate([assignment.centers, new_centers]), labels)
        assignment = _dissolve_regions(points, assignment, evidence.firms, min_firm_count, executor)
        distances = _compute_distances(points, assignment, executor)
    labels = assignment.labels

    # A centroid that fits no region still has a label, but should barely move that region's center.
    typicalities = 1 / (1 + np.minimum(distances / (settings.outlier_ratio * np.median(distances) + 1e-9), 10) ** 2)
    weights = _equalize_firms(weights * typicalities, labels, typicalities > 0.5, evidence)
    return Regions(*compute_cluster_means(evidence.centroids, labels, weights), typicalities, metric)


def _equalize_firms(
    weights: NDArray[np.float64], labels: NDArray[np.intp], is_typical: NDArray[np.bool_], evidence: Evidence
) -> NDArray[np.float64]:
    """Weight firms equally in each region that has enough firms only through outliers.

    The center of such a region would otherwise show the topic of one or two firms.
    """
    region_count = int(labels.max()) + 1
    firm_counts = count_firms(labels[is_typical], evidence.firms[is_typical], region_count)
    rows = np.flatnonzero(firm_counts[labels] < min(MIN_REGION_FIRM_COUNT, len(evidence.firm_ids)))
    pairs = np.unique(evidence.firms[rows] * region_count + labels[rows], return_inverse=True)[1]
    equalized = weights.copy()
    equalized[rows] /= np.bincount(pairs, weights[rows])[pairs]
    return equalized


def _fit_metric(
    centroids: NDArray[np.float32],
    weights: NDArray[np.float64],
    region_count: int,
    settings: PolicySettings,
    executor: Executor,
) -> Metric:
    """Shorten the directions in which centroids vary most within regions: slopes model those better than splits."""
    if len(centroids) < _MIN_CENTROIDS_PER_DIMENSION * centroids.shape[1]:
        return Metric(centroids[:0], np.zeros(0, np.float32))
    rows = slice(None, None, 1 + len(centroids) // _MAX_COVARIANCE_ROW_COUNT)
    sample, sample_weights = np.ascontiguousarray(centroids[rows]), weights[rows]
    cluster_count = max(1, min(region_count, len(sample) // 16))
    clustering = fit_clusters(
        sample, cluster_count, sample_weights, iteration_count=3, seed=settings.seed, executor=executor
    )
    variances, directions = compute_residual_spectrum(sample, clustering, sample_weights)
    limit = settings.whitening_ratio * max(float(variances[min(len(variances) // 4, _MAX_WHITENED_COUNT)]), 1e-6)
    is_large = variances > limit
    return Metric(directions[is_large], 1 - np.sqrt(limit / variances[is_large]))


def _merge_regions(
    centers: NDArray[np.float32], weights: NDArray[Any], max_distances: NDArray[np.float32]
) -> NDArray[np.intp]:
    """Return the region that absorbs each region: the heaviest remaining one within `max_distances`, or itself."""
    unit_centers = normalize_rows(centers)
    is_close = 2 - 2 * (unit_centers @ unit_centers.T) < max_distances
    parents = np.full(len(centers), -1)
    for region in np.argsort(-weights, kind="stable"):
        if parents[region] < 0:
            parents[is_close[region] & (parents < 0)] = region
            parents[region] = region
    return parents


def _compute_distances(points: NDArray[np.float32], assignment: Clustering, executor: Executor) -> NDArray[np.float32]:
    """Return the squared distance from each point to its center."""
    distances = np.empty(len(points), np.float32)

    def fill_distances(chunk: slice) -> None:
        distances[chunk] = compute_squared_norms(points[chunk] - assignment.centers[assignment.labels[chunk]])

    run_on_chunks(fill_distances, len(points), executor)
    return distances


def _dissolve_regions(
    points: NDArray[np.float32],
    assignment: Clustering,
    firms: NDArray[np.intp],
    min_firm_count: int,
    executor: Executor,
) -> Clustering:
    """Remove the regions with fewer than `min_firm_count` firms, and assign their points to the nearest other."""
    unit_centers, labels = assignment.centers, assignment.labels.copy()
    is_kept = np.ones(len(unit_centers), bool)
    while True:
        firm_counts = count_firms(labels, firms, len(unit_centers))
        deficient = np.flatnonzero(is_kept & (firm_counts < min_firm_count))
        if len(deficient) == 0:
            return Clustering(unit_centers[is_kept], (np.cumsum(is_kept) - 1)[labels])
        # Only the smaller half is dissolved per pass, because its centroids may complete the other half.
        is_kept[deficient[np.argsort(firm_counts[deficient], kind="stable")[: (len(deficient) + 1) // 2]]] = False
        is_orphan = ~is_kept[labels]
        labels[is_orphan] = np.flatnonzero(is_kept)[assign_clusters(points[is_orphan], unit_centers[is_kept], executor)]
