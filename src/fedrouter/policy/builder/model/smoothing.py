"""Smoothing across neighboring regions, for embeddings in which topics have no sharp borders.

A single query often lands in another region than the centroid that summarizes it. Averaging each region with its
neighbors approximates the mean over those assignments, at no cost per decision.
"""

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit, logit

from fedrouter.numerics.clustering import compute_squared_norms
from fedrouter.policy.builder.model.regression import Regression
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.regions import Regions, normalize_rows

_NEIGHBOR_COUNT = 3
_MAX_ROW_COUNT = 8192
_BANDWIDTH_SHARES = 0.7 ** np.arange(8, dtype=np.float32)


class Smoother:
    """A kernel over the regions, whose traffic shares are `weights` [K]. It leaves the regression's trend as it is.

    The bandwidth follows how far centroids scatter toward the neighboring regions. It is then narrowed until the
    smoothed scores are, on average, within one posterior standard deviation of the fitted ones.
    """

    def __init__(self, centroids: NDArray[np.float32], regions: Regions, weights: Floats, quality: Regression) -> None:
        scores, variances, centers = quality.regions.scores, quality.regions.variances + 1e-12, regions.centers
        self._matrix, self._trend = np.eye(len(centers), dtype=np.float32), quality.trend
        squared_norms = compute_squared_norms(centers)
        distances = np.maximum(squared_norms[:, None] + squared_norms - 2 * centers @ centers.T, 0)
        np.fill_diagonal(distances, 0)
        rows = slice(None, None, 1 + len(centroids) // _MAX_ROW_COUNT)
        labels = regions.labels[rows]
        residuals, scatters = centroids[rows] - centers[labels], np.zeros(len(labels), np.float32)
        for neighbors in np.argsort(distances, axis=1, kind="stable")[:, 1 : 1 + _NEIGHBOR_COUNT].T:
            scatters += np.einsum("ij,ij->i", residuals, normalize_rows(centers[neighbors] - centers)[labels]) ** 2
        max_bandwidth = np.float32(quality.settings.smoothing_scale * np.median(scatters) / _NEIGHBOR_COUNT + 1e-9)
        for bandwidth in max_bandwidth * _BANDWIDTH_SHARES:
            # The cap keeps the weights away from subnormal numbers, which are slow.
            matrix = np.exp(-np.minimum(distances / bandwidth, 40)) * np.sqrt(weights, dtype=np.float32)
            matrix /= matrix.sum(axis=1, keepdims=True)
            if weights @ np.mean((matrix @ scores - scores) ** 2 / variances, axis=1) <= 1:
                self._matrix = matrix
                break

    def compute_qualities(self, scores: Floats) -> Floats:
        """Return the smoothed qualities of the logits `scores` [K, M]."""
        means = np.minimum(self._matrix @ expit(scores - self._trend), 1)
        return np.asarray(expit(logit(means) + self._trend))
