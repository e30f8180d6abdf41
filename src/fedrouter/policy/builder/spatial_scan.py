"""A Bayesian spatial scan: in which topics does a noisy difference deviate from zero, and by how much?

A hypothesis is one common shift in a window: all topics, or one topic with its nearest neighbors.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import softmax

from fedrouter.numerics.arrays import Array

_WINDOW_SIZES = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32)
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
    """The windows over topics with `centers` [topic_count, dimension]. Half of the prior is on all topics."""

    def __init__(self, centers: Array) -> None:
        ranks = np.argsort((centers**2).sum(axis=1) - 2 * centers @ centers.T).argsort()
        local_windows = np.unique(np.vstack([ranks < size for size in _WINDOW_SIZES]), axis=0)
        self._windows = np.vstack([np.ones(len(centers)), local_windows])
        self._log_priors = np.log(np.append(0.5, np.full(len(local_windows), 0.5 / len(local_windows))))

    def compute_log_bayes_factor(self, contrast: Contrast) -> float:
        """Return the evidence for a shift in any window against none."""
        return float(np.logaddexp.reduce(self._weigh_windows(contrast, contrast.differences)[0]))

    def estimate_shifts(self, contrast: Contrast) -> Array:
        """Return the posterior mean shift per topic, given that there is one."""
        components = np.zeros((_COMPONENT_COUNT, len(contrast.differences)))
        for index in [*range(_COMPONENT_COUNT)] * _SWEEP_COUNT:
            components[index] = 0
            log_weights, means = self._weigh_windows(contrast, contrast.differences - components.sum(axis=0))
            weights = softmax(np.append(log_weights, _ABSENCE_LOG_ODDS if index else -np.inf))[:-1]
            components[index] = (weights * means) @ self._windows
        shifts = components.sum(axis=0)
        gains = contrast.precisions * (_HETEROGENEITY * shifts) ** 2
        return np.asarray(shifts + (contrast.differences - shifts) * gains / (1 + gains))

    def _weigh_windows(self, contrast: Contrast, differences: Array) -> tuple[Array, Array]:
        """Return each window's log prior plus log Bayes factor, and its posterior mean shift."""
        totals = self._windows @ contrast.precisions + 1e-12
        means, errors = np.stack([differences, contrast.shared_errors]) * contrast.precisions @ self._windows.T / totals
        variances = 1 / totals + errors**2
        gains = _SHIFT_VARIANCE / (_SHIFT_VARIANCE + variances)
        return self._log_priors + (np.log1p(-gains) + gains * means**2 / variances) / 2, gains * means
