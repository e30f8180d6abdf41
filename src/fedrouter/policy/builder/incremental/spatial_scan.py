"""A Bayesian spatial scan: in which topics does a noisy difference deviate from zero, and by how much?

A hypothesis is one common shift in a window: a node of the tree that joins similar topics, up to all of them.
"""

from typing import NamedTuple

import numpy as np
from scipy.cluster.hierarchy import average
from scipy.spatial.distance import pdist
from scipy.special import softmax

from fedrouter.numerics.arrays import Array

# A leaf has the longest branch, although a single topic is seldom a whole practice area.
_LEAF_PRIOR_FACTOR = 0.1
_MAX_LOG_BAYES_FACTOR = 20.0
# The prior variance of a shift, in logits or log cost.
_SHIFT_VARIANCE = 1.0
# An estimate is the sum of this many windows. Each but the first is absent with probability 0.9.
_COMPONENT_COUNT, _ABSENCE_LOG_ODDS = 4, np.log(9)
_SWEEP_COUNT = 3
# The standard deviation of a change between the topics of its window, as a share of its size.
_HETEROGENEITY = 0.3


class Contrast(NamedTuple):
    """Per topic, the level after a point in time minus the level before it."""

    differences: Array
    precisions: Array
    # The standard deviation of an error that topics share, so that no amount of data removes it.
    shared_errors: Array


class SpatialScan:
    """`windows` [window_count, topic_count] has a 1 for each member. The last holds all topics, and half of `priors`.

    A window's prior grows with its share of the queries and with its distance from the other topics.
    """

    def __init__(self, centers: Array, query_shares: Array) -> None:
        topic_count = len(centers)
        self.windows = np.eye(2 * topic_count - 1, topic_count)
        heights, branch_lengths = np.zeros((2, len(self.windows)))
        merges = average(pdist(centers, "sqeuclidean")) if topic_count > 1 else []
        for node, (*children, height, _) in enumerate(merges, topic_count):
            rows = np.array(children, np.intp)
            self.windows[node], heights[node] = self.windows[rows].sum(axis=0), height
            branch_lengths[rows] = height - heights[rows]
        branch_lengths[:topic_count] *= _LEAF_PRIOR_FACTOR
        weights = (branch_lengths * (self.windows @ query_shares))[:-1] + 1e-9
        self.priors = np.append(weights / weights.sum(), 1) / 2

    def compute_log_bayes_factor(self, contrast: Contrast, is_included: Array | bool = True) -> float:
        """Return the evidence for a shift in any window against none, from the topics that `is_included` selects."""
        contrast = contrast._replace(precisions=contrast.precisions * is_included)
        return float(np.logaddexp.reduce(self._weigh_windows(contrast, contrast.differences)[0]))

    def find_window(self, contrast: Contrast) -> Array:
        """Return the topic mask of the most probable window."""
        return np.asarray(self.windows[self._weigh_windows(contrast, contrast.differences)[0].argmax()] > 0)

    def compute_increase_factors(self, contrast: Contrast) -> Array:
        """Return each window's Bayes factor for a positive shift."""
        log_weights, means = self._weigh_windows(contrast, contrast.differences)
        return np.asarray(2 * np.exp(np.minimum(log_weights, _MAX_LOG_BAYES_FACTOR)) / self.priors * (means > 0))

    def estimate_shifts(self, contrast: Contrast) -> Array:
        """Return the posterior mean shift per topic, given that there is one."""
        components = np.zeros((_COMPONENT_COUNT, len(contrast.differences)))
        for index in [*range(_COMPONENT_COUNT)] * _SWEEP_COUNT:
            components[index] = 0
            log_weights, means = self._weigh_windows(contrast, contrast.differences - components.sum(axis=0))
            weights = softmax(np.append(log_weights, _ABSENCE_LOG_ODDS if index else -np.inf))[:-1]
            components[index] = (weights * means) @ self.windows
        shifts = components.sum(axis=0)
        gains = contrast.precisions * (_HETEROGENEITY * shifts) ** 2
        return np.asarray(shifts + (contrast.differences - shifts) * gains / (1 + gains))

    def _weigh_windows(self, contrast: Contrast, differences: Array) -> tuple[Array, Array]:
        """Return each window's log prior plus log Bayes factor, and its posterior mean shift."""
        totals = self.windows @ contrast.precisions + 1e-12
        means, errors = np.stack([differences, contrast.shared_errors]) * contrast.precisions @ self.windows.T / totals
        variances = 1 / totals + errors**2
        gains = _SHIFT_VARIANCE / (_SHIFT_VARIANCE + variances)
        return np.log(self.priors) + (np.log1p(-gains) + gains * means**2 / variances) / 2, gains * means
