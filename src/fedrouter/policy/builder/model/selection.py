"""A covariate for logs in which the choice of model depended on the query, such as hard queries to expensive models.

A cell then covers harder or easier queries than its centroid suggests. How a firm's model shares change between
its easy and its hard centroids shows the strength of that selection, and the same rule acts within a centroid.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import create_membership_matrix
from fedrouter.policy.builder.model.design import Design, sum_cells

# A centroid's counts are scaled to at most this total, because shares also vary for reasons other than difficulty.
_MAX_TOTAL_COUNT = 200
_SLOPE_PRECISION = 10.0


class SelectionModel:
    """A multinomial logistic regression per firm, of its models' shares of the unrouted rows on a centroid's score."""

    def __init__(self, design: Design) -> None:
        self._design, shape = design, (len(design.centroid_firms), design.model_count)
        counts = sum_cells(design.centroids * shape[1] + design.models, design.counts * ~design.is_routed, *shape)
        counts *= _MAX_TOTAL_COUNT / np.maximum(counts.sum(axis=1, keepdims=True), _MAX_TOTAL_COUNT)
        self._counts, self._totals = counts.astype(np.float32), counts.sum(axis=1, dtype=np.float32)
        self._membership = create_membership_matrix(design.centroid_firms, design.firm_count)
        self._firm_counts = self._membership @ self._counts
        self._factors, self._slopes = self._firm_counts.copy(), np.zeros_like(self._firm_counts)

    def update_shifts(self, centroid_scores: NDArray[np.float32]) -> NDArray[np.float32]:
        """Take one Newton step for the mean quality logits `centroid_scores` [N], and return each cell's shift.

        It says how much easier the cell's queries are than its centroid's, per unit of variance within the centroid,
        and is the derivative of the log share of the cell's model with respect to the score.
        """
        design, membership, totals, counts = self._design, self._membership, self._totals, self._firm_counts
        firms, slopes = design.centroid_firms, self._slopes
        firm_means = (membership @ (totals * centroid_scores)) / np.maximum(membership @ totals, 1e-9)
        scores = centroid_scores - firm_means[firms]
        shares = self._factors[firms] * np.exp(np.clip(slopes[firms] * scores[:, None], -20, 20))
        shares /= shares @ np.ones((design.model_count, 1), np.float32) + np.float32(1e-20)
        expected_counts, expected_moments, expected_squares = (
            create_membership_matrix(firms, design.firm_count, totals * scores**power) @ shares for power in range(3)
        )
        moments = create_membership_matrix(firms, design.firm_count, scores) @ self._counts
        ratios = counts / np.maximum(expected_counts, 1e-20)
        means = expected_moments / np.maximum(expected_counts, 1e-20)
        curvatures = np.maximum(ratios * expected_squares - counts * means**2, 0) + _SLOPE_PRECISION
        steps = np.clip((moments - counts * means - _SLOPE_PRECISION * slopes) / curvatures, -1, 1)
        slopes += steps
        self._factors *= ratios * np.exp(-steps * means)
        mean_slopes = np.einsum("nm,nm->n", shares, slopes[firms])
        return np.asarray((slopes.ravel()[design.firm_models] - mean_slopes[design.centroids]) * ~design.is_routed)
