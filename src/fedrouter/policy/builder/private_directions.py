"""Removes from the centroids each direction that only one or two firms have, such as the phrase of a template.

The regions, features and atoms of a table would all publish it. See journal/disclosure-measurement.md.
"""

from concurrent.futures import Executor
from dataclasses import replace
from typing import TypeVar

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.chunked import multiply_rows, sum_chunks
from fedrouter.numerics.clustering import compute_squared_norms, run_on_chunks
from fedrouter.policy.builder.evidence import Centroids
from fedrouter.policy.builder.regions import MIN_REGION_FIRM_COUNT, compute_spreads
from fedrouter.policy.builder.shared_subjects import SharedSubjects

CentroidsT = TypeVar("CentroidsT", bound=Centroids)

# A direction is private if the firm with the third largest sum of squares has less than this share of the largest.
_MIN_THIRD_FIRM_SHARE = 0.1
# A firm's sum of squares must exceed by this factor the largest that noise would give it in any direction.
_NOISE_FACTOR = 2.0
_MAX_DIRECTIONS_PER_FIRM, _ITERATION_COUNT, _RIDGE = 8, 6, 1e-3
_BATCH_FIRM_COUNT, _BATCH_FILTER_COUNT = 16, 32


def remove_private_directions(evidence: CentroidsT, executor: Executor) -> CentroidsT:
    """Regress the private directions out of their firms' centroids. The other centroids do not change."""
    centroids, firms, counts = evidence.centroids, evidence.firms, np.bincount(evidence.firms)
    centroid_count, dimension = centroids.shape
    noise_limits = _NOISE_FACTOR * (np.sqrt(counts) + np.sqrt(dimension)) ** 2
    if len(counts) < MIN_REGION_FIRM_COUNT or noise_limits.min() >= centroid_count:
        return evidence
    sampling_variances, subjects = np.zeros(len(counts)), SharedSubjects(firms)
    deviations = np.sqrt(compute_spreads(centroids, executor) / (dimension * evidence.sizes))
    np.maximum.at(sampling_variances, firms, deviations**2)
    stops = np.cumsum(counts)
    for _ in range(_MAX_DIRECTIONS_PER_FIRM):
        mean, is_changed = _compute_mean(centroids, executor), False
        filters, shares, inverse = _find_firm_directions(centroids, mean, counts, executor)
        # The centroids of a small firm can be far noisier than the average one.
        min_shares = noise_limits * np.maximum(1 / centroid_count, sampling_variances * compute_squared_norms(filters))
        candidates = np.flatnonzero(shares > min_shares)
        for start in range(0, len(candidates), _BATCH_FILTER_COUNT):
            batch = candidates[start : start + _BATCH_FILTER_COUNT]
            if _are_directions_shared(centroids, mean, filters[batch], counts, executor):
                continue
            products = multiply_rows(centroids, filters[batch].T, executor)
            for index, firm in enumerate(batch):
                scores = products[:, index] - mean @ filters[firm]
                squares = np.add.reduceat(scores**2, stops - counts, dtype=np.float64)
                is_large = squares >= _MIN_THIRD_FIRM_SHARE * squares.max()
                # The regression would remove all of a single centroid. `regions` treats that one as an outlier.
                peak = np.square(scores[stops[firm] - counts[firm] : stops[firm]]).max()
                if squares[firm] - peak > min_shares[firm] and np.count_nonzero(is_large) < MIN_REGION_FIRM_COUNT:
                    centroids, is_changed = centroids.copy() if centroids is evidence.centroids else centroids, True
                    rows = np.flatnonzero(is_large[firms])
                    unit_scores = _fit_unit_scores(offsets := centroids[rows] - mean, scores[rows], inverse)
                    centroids[rows] -= np.outer(unit_scores, unit_scores @ offsets)
                    subjects.record_removal(rows, scores, deviations * np.linalg.norm(filters[firm]))
                    products[rows] = centroids[rows] @ filters[batch].T
        if not is_changed:
            break
    if centroids is not evidence.centroids:
        subjects.restore_subjects(centroids, evidence.centroids, mean)
    return replace(evidence, centroids=centroids)


def _fit_unit_scores(offsets: Array, scores: Array, inverse: Array) -> Array:
    """Continue the power iteration on `offsets`, the centered centroids of all firms that have the direction.

    A filter that is fitted to one of two firms partly cancels the other's scores, so a part of the phrase stays.
    """
    for _ in range(_ITERATION_COUNT):
        scores = offsets @ (inverse @ (scores @ offsets))
        scores /= np.linalg.norm(scores)
    return scores


def _are_directions_shared(centroids: Array, mean: Array, filters: Array, counts: Array, executor: Executor) -> bool:
    """Return whether enough firms have each of `filters` [n, D]. That is the usual case, and is tested in parallel."""
    starts = np.append(0, np.cumsum(counts))

    def sum_squares(firms: slice) -> Array:
        scores = centroids[starts[firms.start] : starts[firms.stop]] @ filters.T - filters @ mean
        return np.add.reduceat(scores**2, starts[firms] - starts[firms.start])

    squares = np.concatenate(run_on_chunks(sum_squares, len(counts), executor, 2 * _BATCH_FIRM_COUNT))
    firm_counts = np.count_nonzero(squares >= _MIN_THIRD_FIRM_SHARE * squares.max(axis=0), axis=0)
    return bool(firm_counts.min() >= MIN_REGION_FIRM_COUNT)


def _compute_mean(centroids: Array, executor: Executor) -> Array:
    total = sum_chunks(lambda rows: centroids[rows].sum(axis=0), len(centroids), executor)
    return (total / len(centroids)).astype(np.float32)


def _find_firm_directions(centroids: Array, mean: Array, counts: Array, executor: Executor) -> tuple[Array, ...]:
    """Return, per firm, the linear filter [D] of whose variance that firm has the largest share, and the share.

    `centroids` are sorted by firm, and `counts` are their numbers. The method is power iteration.
    The last result is the inverse [D, D] of the scatter matrix.
    """

    def compute_scatter(rows: slice) -> Array:
        deviations = centroids[rows] - mean
        return np.asarray(deviations.T @ deviations)

    scatter = sum_chunks(compute_scatter, len(centroids), executor)
    scatter += (_RIDGE * scatter.diagonal().mean() + 1e-9) * np.eye(len(mean))
    inverse, blocks = np.linalg.inv(scatter).astype(np.float32), np.split(centroids, np.cumsum(counts)[:-1])

    def iterate_firms(firms: slice) -> tuple[Array, Array]:
        deviations = np.zeros((len(blocks[firms]), counts[firms].max(), len(mean)), np.float32)
        for padded, block in zip(deviations, blocks[firms], strict=True):
            np.subtract(block, mean, out=padded[: len(block)])
        moments = deviations.sum(axis=1)
        for _ in range(_ITERATION_COUNT):
            filters = moments @ inverse
            filters /= np.sqrt(np.maximum((filters * moments).sum(axis=1, keepdims=True), 1e-30))
            moments = ((deviations @ filters[:, :, None]).mT @ deviations)[:, 0]
        return filters, (filters * moments).sum(axis=1)

    filters, shares = zip(*run_on_chunks(iterate_firms, len(counts), executor, _BATCH_FIRM_COUNT), strict=True)
    return np.concatenate(filters), np.concatenate(shares), inverse
