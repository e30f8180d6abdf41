"""A covariate for logs in which the choice of model depended on the query, such as hard queries to expensive models.

A cell then covers harder or easier queries than its centroid suggests. How a firm's model shares change between
its easy and its hard centroids shows the strength of that selection, and the same rule acts within a centroid.
"""

import numpy as np
from numpy.typing import NDArray
from scipy import sparse

from fedrouter.policy.builder.model.design import Design

# A centroid's counts are scaled to at most this total, because shares also vary for reasons other than difficulty.
_MAX_TOTAL_COUNT = 200
_SLOPE_PRECISION = 10.0


class SelectionModel:
    """A multinomial logistic regression per firm, of its models' shares of the unrouted rows on a centroid's score."""

    def __init__(self, design: Design) -> None:
        # One entry for each centroid and each source of its firm that has unrouted rows.
        counts = design.counts * ~design.is_routed
        sources = np.flatnonzero(np.bincount(design.firm_models, counts))
        is_source = sparse.csr_array(
            (np.ones(len(sources)), (sources // design.model_count, np.arange(len(sources)))),
            (design.firm_count, len(sources)),
        )
        self._entries, self._design = is_source[design.centroid_firms], design
        self._centroids = np.repeat(np.arange(len(design.centroid_firms)), np.diff(self._entries.indptr))
        self._cell_sources = np.minimum(sources.searchsorted(design.firm_models), len(sources) - 1)
        totals = np.bincount(design.centroids, counts, len(design.centroid_firms))
        self._totals = np.minimum(totals, _MAX_TOTAL_COUNT)
        self._cell_counts = counts * (_MAX_TOTAL_COUNT / np.maximum(totals, _MAX_TOTAL_COUNT))[design.centroids]
        self._counts = np.bincount(design.firm_models, self._cell_counts)[sources]
        self._factors, self._slopes = self._counts.copy(), np.zeros_like(self._counts)

    def update_shifts(self, centroid_scores: NDArray[np.float32]) -> NDArray[np.float32]:
        """Take one Newton step for the mean quality logits `centroid_scores` [N], and return each cell's shift.

        It says how much easier the cell's queries are than its centroid's, per unit of variance within the centroid,
        and is the derivative of the log share of the cell's model with respect to the score.
        """
        design, shares, totals, counts, slopes = self._design, self._entries, self._totals, self._counts, self._slopes
        if not len(slopes):
            return np.zeros_like(design.counts)
        firms, sources = design.centroid_firms, shares.indices
        firm_means = np.bincount(firms, totals * centroid_scores) / np.maximum(np.bincount(firms, totals), 1e-9)
        scores = centroid_scores - firm_means[firms]
        shares.data = self._factors[sources] * np.exp(np.clip(slopes[sources] * scores[self._centroids], -20, 20))
        sums = shares @ np.ones_like(slopes) + 1e-20
        expected_counts, expected_moments, expected_squares = (
            totals / sums * scores**power @ shares for power in range(3)
        )
        moments = np.bincount(self._cell_sources, self._cell_counts * scores[design.centroids], len(slopes))
        ratios = counts / np.maximum(expected_counts, 1e-20)
        means = expected_moments / np.maximum(expected_counts, 1e-20)
        curvatures = np.maximum(ratios * expected_squares - counts * means**2, 0) + _SLOPE_PRECISION
        steps = np.clip((moments - counts * means - _SLOPE_PRECISION * slopes) / curvatures, -1, 1)
        slopes += steps
        self._factors *= ratios * np.exp(-steps * means)
        shifts = slopes[self._cell_sources] - (shares @ slopes / sums)[design.centroids]
        return np.asarray(shifts * ~design.is_routed, np.float32)
