"""Removes from the centroids each direction that only one or two firms have, such as the phrase of a template.

The regions, features and atoms of a table would all publish it. See journal/disclosure-measurement.md.
"""

from concurrent.futures import Executor
from dataclasses import replace
from functools import partial

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.clustering import compute_squared_norms
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.regions import MIN_REGION_FIRM_COUNT, compute_spreads

# A direction is private if the firm with the third largest sum of squares has less than this share of the largest.
_MIN_THIRD_FIRM_SHARE = 0.1
# A firm's sum of squares must exceed by this factor the largest that noise would give it in any direction.
_NOISE_FACTOR = 2.0
_MAX_DIRECTIONS_PER_FIRM, _ITERATION_COUNT, _RIDGE, _CHUNK_ROW_COUNT = 8, 6, 1e-3, 16384


def remove_private_directions(evidence: Evidence, executor: Executor) -> Evidence:
    """Regress the private directions out of their firms' centroids. The other centroids do not change."""
    centroids, firms, counts = evidence.centroids, evidence.firms, np.bincount(evidence.firms)
    centroid_count, dimension = centroids.shape
    noise_limits = _NOISE_FACTOR * (np.sqrt(counts) + np.sqrt(dimension)) ** 2
    if len(counts) < MIN_REGION_FIRM_COUNT or noise_limits.min() >= centroid_count:
        return evidence
    sampling_variances = np.zeros(len(counts))
    np.maximum.at(sampling_variances, firms, compute_spreads(centroids) / (dimension * evidence.sizes))
    for _ in range(_MAX_DIRECTIONS_PER_FIRM):
        mean, is_changed = centroids.mean(axis=0), False
        filters, shares = _find_firm_directions(centroids, mean, counts, executor)
        # The centroids of a small firm can be far noisier than the average one.
        min_shares = noise_limits * np.maximum(1 / centroid_count, sampling_variances * compute_squared_norms(filters))
        for firm in np.flatnonzero(shares > min_shares):
            scores = centroids @ filters[firm] - mean @ filters[firm]
            squares = np.bincount(firms, scores**2)
            limit = _MIN_THIRD_FIRM_SHARE * squares.max()
            rows = np.flatnonzero(squares[firms] >= limit)
            # The regression would remove all of a single centroid. `regions` treats that one as an outlier.
            is_repeated = squares[firm] - np.square(scores[firms == firm]).max() > min_shares[firm]
            if is_repeated and np.count_nonzero(squares >= limit) < MIN_REGION_FIRM_COUNT:
                centroids, is_changed = centroids.copy() if centroids is evidence.centroids else centroids, True
                unit_scores = scores[rows] / np.linalg.norm(scores[rows])
                centroids[rows] -= np.outer(unit_scores, unit_scores @ (centroids[rows] - mean))
        if not is_changed:
            break
    return replace(evidence, centroids=centroids)


def _find_firm_directions(centroids: Array, mean: Array, counts: Array, executor: Executor) -> tuple[Array, Array]:
    """Return, per firm, the linear filter [D] of whose variance that firm has the largest share, and the share.

    `centroids` are sorted by firm, and `counts` are their numbers. The method is power iteration.
    """
    chunks = np.split(centroids, range(_CHUNK_ROW_COUNT, len(centroids), _CHUNK_ROW_COUNT))
    scatter = np.asarray(sum(executor.map(partial(_compute_scatter, mean), chunks)))
    scatter += (_RIDGE * scatter.diagonal().mean() + 1e-9) * np.eye(len(mean))
    inverse, blocks = np.linalg.inv(scatter).astype(np.float32), np.split(centroids, np.cumsum(counts)[:-1])
    moments = np.stack([(block - mean).sum(axis=0) for block in blocks])
    for _ in range(_ITERATION_COUNT):
        filters = moments @ inverse
        filters /= np.sqrt(np.maximum((filters * moments).sum(axis=1, keepdims=True), 1e-30))
        scores = [block @ vector - mean @ vector for block, vector in zip(blocks, filters, strict=True)]
        moments = np.stack([values @ block - values.sum() * mean for values, block in zip(scores, blocks, strict=True)])
    return filters, (filters * moments).sum(axis=1)


def _compute_scatter(mean: Array, centroids: Array) -> Array:
    deviations = centroids - mean
    return np.asarray(deviations.T @ deviations, np.float64)
