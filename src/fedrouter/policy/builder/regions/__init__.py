"""Regions: weighted k-means over the centroids, in a metric that discounts variation within a region."""

from collections.abc import Callable
from concurrent.futures import Executor
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import (
    Clustering,
    compute_cluster_means,
    compute_squared_norms,
    fit_clusters,
    run_on_chunks,
)
from fedrouter.policy.builder.evidence import Centroids, Evidence, merge_centroids
from fedrouter.policy.builder.regions.discovery import find_missed_centers
from fedrouter.policy.builder.settings import PolicySettings

MIN_REGION_FIRM_COUNT = 3
# Centers are fitted on at most this many centroids; all centroids are then assigned.
_MAX_FIT_ROW_COUNT = 131072
_MAX_COVARIANCE_ROW_COUNT = 16384
_MIN_SEED_COUNT = 32
# Smaller squared distances are rounding errors.
_MIN_DISTANCE = 1e-6
_MAX_WHITENED_COUNT = 64
_MAX_SPECTRUM_SIZE = 512
# Centroids of more queries than this weigh the same in the spectrum.
_MAX_FEATURE_WEIGHT = 500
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


class Spectrum(NamedTuple):
    """The principal directions of the centroids within their regions."""

    directions: NDArray[np.float32]  # [B, D]; orthonormal.
    variances: NDArray[np.float32]  # [B]; descending.
    query_variance: float  # Of single queries around their centroid, as a mean over all D directions.


class Regions(NamedTuple):
    """`centers` [K, D] are means of centroids, and `labels` [N] give each centroid's region."""

    centers: NDArray[np.float32]
    labels: NDArray[np.intp]
    spectrum: Spectrum
    metric: Metric


class _Assignment(NamedTuple):
    unit_centers: NDArray[np.float32]  # [K, D]
    labels: NDArray[np.intp]  # [N]
    distances: NDArray[np.float32]  # [N]; squared, between unit points.


def normalize_rows(vectors: NDArray[np.float32]) -> NDArray[np.float32]:
    return np.asarray(vectors / np.sqrt(np.maximum(compute_squared_norms(vectors), 1e-30))[:, None])


def count_firms(labels: NDArray[np.intp], firms: NDArray[np.intp], label_count: int) -> NDArray[np.intp]:
    """Return the number of distinct `firms` with each label."""
    # `np.unique` uses a hash table, which is over ten times slower than this sort.
    pairs = np.sort(firms * label_count + labels)
    return np.bincount(pairs[np.diff(pairs, prepend=-1) > 0] % label_count, minlength=label_count)


def compute_spreads(centroids: NDArray[np.float32], executor: Executor) -> NDArray[np.float32]:
    """A centroid is a mean of unit vectors, so its norm gives the variance of its queries."""
    return np.asarray(np.maximum(1 - compute_squared_norms(centroids, executor), 1e-3))


def compute_merge_distances(centers: NDArray[np.float32], settings: PolicySettings) -> NDArray[np.float32]:
    """Return the squared distance between unit points below which two regions are one. It scales with their spread."""
    squared_norms = np.maximum(compute_squared_norms(centers), 1e-6)
    return np.asarray(settings.merge_distance * np.clip(1 - squared_norms, 1e-3, 0.5) / np.maximum(squared_norms, 0.5))


def _compute_residual_spectrum(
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


def fit_regions(evidence: Centroids, settings: PolicySettings, executor: Executor) -> Regions:
    """Fit regions that each draw on at least MIN_REGION_FIRM_COUNT firms, or on all if there are fewer."""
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
    unit_centers = evidence.centroids[:0]
    sample_centroids, sample_weights = evidence.centroids[rows], weights[rows]
    sample = np.empty_like(sample_centroids)
    run_on_chunks(
        lambda chunk: np.copyto(sample[chunk], metric.compute_unit_points(sample_centroids[chunk])),
        len(sample),
        executor,
    )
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
        centers = compute_cluster_means(sample_centroids, clustering.labels, sample_weights, executor).centers
        parents = _merge_regions(clustering.centers, totals, compute_merge_distances(centers, settings))
        unit_centers = normalize_rows(compute_cluster_means(clustering.centers, parents, totals).centers)
    min_firm_count = min(MIN_REGION_FIRM_COUNT, len(evidence.firm_ids))
    search = partial(_find_nearest_regions, metric=metric, executor=executor)
    assignment = _dissolve_regions(search(evidence.centroids, unit_centers), evidence, min_firm_count, search)
    unit_centers, labels, distances = assignment
    rows = np.flatnonzero(distances > settings.min_outlier_ratio * np.median(distances))
    rows = rows[np.argsort(-distances[rows], kind="stable")[: settings.max_outlier_count]]
    outliers = metric.compute_unit_points(evidence.centroids[rows])
    new_centers = find_missed_centers(
        outliers, distances[rows], evidence.firms[rows], min_firm_count, settings, executor
    )
    new_centers = normalize_rows(new_centers[: settings.max_region_count - len(unit_centers)])
    if len(new_centers) > 0:
        _, new_labels, new_distances = search(evidence.centroids, new_centers)
        labels = np.where(new_distances < distances, len(unit_centers) + new_labels, labels)
        assignment = _Assignment(np.vstack([unit_centers, new_centers]), labels, np.minimum(distances, new_distances))
        _, labels, distances = _dissolve_regions(assignment, evidence, min_firm_count, search)

    # A centroid that fits no region still has a label, but should barely move that region's center.
    typicalities = 1 / (1 + np.minimum(distances / (settings.outlier_ratio * np.median(distances) + 1e-9), 10) ** 2)
    weights = _equalize_firms(weights * typicalities, labels, typicalities > 0.5, evidence)
    clustering = compute_cluster_means(evidence.centroids, labels, weights, executor)
    weights = np.minimum(evidence.sizes, _MAX_FEATURE_WEIGHT) * typicalities
    variances, directions = _compute_residual_spectrum(evidence.centroids, clustering, weights)
    spreads = compute_spreads(evidence.centroids, executor)
    query_variance = float(np.average(spreads, weights=weights)) / directions.shape[1]
    spectrum = Spectrum(directions[:_MAX_SPECTRUM_SIZE], variances[:_MAX_SPECTRUM_SIZE], query_variance)
    return Regions(*clustering, spectrum, metric)


def coarsen_evidence(evidence: Evidence, regions: Regions, settings: PolicySettings) -> tuple[Evidence, Regions]:
    """In each region with over `max_region_centroid_count` centroids, reduce randomly chosen firms to one centroid.

    No evaluation is lost. Only slopes and curvatures need a firm's separate centroids, and the other firms supply them.
    """
    if len(regions.labels) <= _MAX_FIT_ROW_COUNT:
        return evidence, regions
    keys = evidence.firms * len(regions.centers) + regions.labels
    _, first_rows, firm_regions = np.unique(keys, return_index=True, return_inverse=True)
    draws = np.random.default_rng(settings.seed).random(len(first_rows))[firm_regions]
    is_merged = draws * np.bincount(regions.labels)[regions.labels] > settings.max_region_centroid_count
    rows, labels = np.unique(np.where(is_merged, first_rows[firm_regions], np.arange(len(keys))), return_inverse=True)
    return merge_centroids(evidence, labels), regions._replace(labels=regions.labels[rows])


def _equalize_firms(
    weights: NDArray[np.float64], labels: NDArray[np.intp], is_typical: NDArray[np.bool_], evidence: Centroids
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
    # A cluster that holds two topics would shorten the direction between them, and no region could part them again.
    distances = compute_squared_norms(sample - clustering.centers[clustering.labels])
    sample_weights = sample_weights / (1 + (distances / (settings.outlier_ratio * np.median(distances) + 1e-9)) ** 4)
    variances, directions = _compute_residual_spectrum(sample, clustering, sample_weights)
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


def _find_nearest_regions(
    centroids: NDArray[np.float32], unit_centers: NDArray[np.float32], metric: Metric, executor: Executor
) -> _Assignment:
    """Assign the unit points of `centroids`. The metric is symmetric, so it is applied to the few centers instead."""
    labels, distances = np.empty(len(centroids), np.intp), np.empty(len(centroids), np.float32)
    vectors, removed_shares = metric.transform(unit_centers).T, 1 - (1 - metric.reductions) ** 2

    def assign_chunk(rows: slice) -> None:
        scores = centroids[rows] @ vectors
        labels[rows] = scores.argmax(axis=1)
        squares = compute_squared_norms(centroids[rows]) - (centroids[rows] @ metric.directions.T) ** 2 @ removed_shares
        cosines = scores[np.arange(len(scores)), labels[rows]] / np.sqrt(np.maximum(squares, 1e-30))
        distances[rows] = np.maximum(2 - 2 * cosines, _MIN_DISTANCE)

    run_on_chunks(assign_chunk, len(centroids), executor)
    return _Assignment(unit_centers, labels, distances)


def _dissolve_regions(
    assignment: _Assignment, evidence: Centroids, min_firm_count: int, search: Callable[[Any, Any], _Assignment]
) -> _Assignment:
    """Remove the regions with fewer than `min_firm_count` firms, and assign their centroids to the nearest other."""
    unit_centers, labels, distances = assignment
    is_kept = np.ones(len(unit_centers), bool)
    while True:
        firm_counts = count_firms(labels, evidence.firms, len(unit_centers))
        deficient = np.flatnonzero(is_kept & (firm_counts < min_firm_count))
        if len(deficient) == 0:
            return _Assignment(unit_centers[is_kept], (np.cumsum(is_kept) - 1)[labels], distances)
        # Only the smaller half is dissolved per pass, because its centroids may complete the other half.
        is_kept[deficient[np.argsort(firm_counts[deficient], kind="stable")[: (len(deficient) + 1) // 2]]] = False
        orphans = np.flatnonzero(~is_kept[labels])
        _, nearest, distances[orphans] = search(evidence.centroids[orphans], unit_centers[is_kept])
        labels[orphans] = np.flatnonzero(is_kept)[nearest]
