"""A covariate for logs in which the choice of model depended on the query, such as hard queries to expensive models.

A cell then covers harder or easier queries than its centroid suggests. How a firm's model shares change between
its easy and its hard centroids shows the strength of that selection, and the same rule acts within a centroid.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import create_membership_matrix
from fedrouter.policy.builder.design import Design

_ITERATION_COUNT = 8
# A centroid's counts are scaled to at most this total, because shares also vary for reasons other than difficulty.
_MAX_TOTAL_COUNT = 200
_SLOPE_PRECISION = 10.0


def compute_selection_shifts(design: Design, centroid_scores: NDArray[np.float32]) -> NDArray[np.float32]:
    """Return, per cell, how much easier its queries are than its centroid's, per unit of variance within the centroid.

    `centroid_scores` [N] are mean quality logits. The shift is the derivative, with respect to that score, of the
    log share of the cell's model, from a multinomial logistic regression per firm.
    """
    firms = design.centroid_firms
    membership = create_membership_matrix(firms, design.firm_count)
    counts = np.zeros((len(firms), design.model_count), np.float32)
    counts[design.centroids, design.models] = design.counts
    counts *= _MAX_TOTAL_COUNT / np.maximum(counts.sum(axis=1, keepdims=True), _MAX_TOTAL_COUNT)
    totals = counts.sum(axis=1)
    firm_means = (membership @ (totals * centroid_scores)) / np.maximum(membership @ totals, 1e-9)
    scores = centroid_scores - firm_means[firms]
    # Each product with one of these gives sums per firm of a value times a power of the score.
    powers = [create_membership_matrix(firms, design.firm_count, totals * scores**power) for power in range(3)]
    observed_counts, observed_moments = membership @ counts, membership @ (counts * scores[:, None])
    factors, slopes = observed_counts.copy(), np.zeros_like(observed_counts)
    for _ in range(_ITERATION_COUNT):
        shares = factors[firms] * np.exp(np.clip(slopes[firms] * scores[:, None], -20, 20))
        shares /= shares @ np.ones((design.model_count, 1), np.float32) + np.float32(1e-20)
        expected_counts, expected_moments, expected_squares = (power @ shares for power in powers)
        ratios = observed_counts / np.maximum(expected_counts, 1e-20)
        means = expected_moments / np.maximum(expected_counts, 1e-20)
        curvatures = np.maximum(ratios * expected_squares - observed_counts * means**2, 0) + _SLOPE_PRECISION
        steps = np.clip((observed_moments - observed_counts * means - _SLOPE_PRECISION * slopes) / curvatures, -1, 1)
        slopes += steps
        factors *= ratios * np.exp(-steps * means)
    mean_slopes = np.einsum("nm,nm->n", shares, slopes[firms])
    return np.asarray(slopes.ravel()[design.firm_models] - mean_slopes[design.centroids])
