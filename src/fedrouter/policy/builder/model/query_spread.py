"""The spread of single queries within a region, estimated from centroids, which vary much less."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import compute_cluster_means, compute_squared_norms
from fedrouter.policy.builder.model.shrinkage import Floats

# The estimate needs means over many queries that have this many times the size of the others. It is reliable if
# sampling noise is this share of the latter's variance in every direction.
_MIN_SIZE_RATIO, _MIN_SAMPLING_SHARE = 2.0, 0.9
_MAX_FEATURE_COUNT = 16
# Twice the most that unit vectors can have. Far above it, the slopes of the costs and their variance raise each other.
_MAX_TOTAL_VARIANCE = 2.0


class QuerySpread(NamedTuple):
    covariance: Floats  # [f, f]; of single queries' leading features. Without a reliable estimate, f is 0.
    within_shares: Floats  # [N]; the share of `covariance` that lies within each centroid's cluster.


def estimate_query_spread(
    features: NDArray[np.float32], mixture_distances: Floats, sizes: Floats, firm_regions: NDArray[np.intp],
    deviations: NDArray[np.float32],
) -> QuerySpread:  # fmt: skip
    """`features` are in units of `deviations` [F]. `firm_regions` has one index per firm and region for each centroid.

    n times the covariance of a firm's mean over n queries in a region is that of the queries, plus n times that between
    firms. The means over few and over many queries give two such equations.
    """
    features, unknown = features[:, :_MAX_FEATURE_COUNT], QuerySpread(np.zeros((0, 0)), np.ones_like(mixture_distances))
    values = np.column_stack([features, mixture_distances, compute_squared_norms(features)])
    averages, totals = compute_cluster_means(values, firm_regions, sizes).centers, np.bincount(firm_regions, sizes)
    means, distances, squares = averages[:, :-2], averages[:, -2], averages[:, -1]
    # A centroid that mixes topics is displaced by more than its sampling noise.
    rows = np.flatnonzero(distances <= np.median(distances))
    halves = np.array_split(rows[np.argsort(totals[rows], kind="stable")], 2)
    if not 0 < means.shape[1] <= len(halves[1]):
        return unknown
    small, large = ((means[half].T * totals[half]) @ means[half] / len(half) for half in halves)
    small_size, large_size = (totals[half].mean() for half in halves)
    if large_size < _MIN_SIZE_RATIO * small_size:
        return unknown
    covariance = small - (large - small) * (small_size / (large_size - small_size))
    if np.linalg.eigvalsh(covariance - _MIN_SAMPLING_SHARE * small).min() <= 0:
        return unknown
    if covariance.diagonal() @ deviations[: len(covariance)] ** 2 > _MAX_TOTAL_VARIANCE:
        return unknown
    between_shares = (squares - compute_squared_norms(means)) / float(np.trace(covariance))
    return QuerySpread(covariance, np.clip(1 - between_shares, 0, 1)[firm_regions])
