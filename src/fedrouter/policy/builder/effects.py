"""The additive terms of the regression. Each holds its coefficients, its fitted prior and its value per cell.

`update` refits a term to `residuals`, the working response minus all other terms, with `weights` as precisions.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.design import Design
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.builder.shrinkage import (
    LEVEL_COUNT,
    CovarianceStatistics,
    Floats,
    TreePosterior,
    TreeSolver,
    create_covariance,
    update_covariance,
)

# One float32 per cell.
Cells = NDArray[np.floating[Any]]

ROOT_VARIANCE = 25.0
# With less evidence, a surprising score is more likely noise or one firm's fault than a property of the region.
_MIN_OUTLIER_SAMPLE_COUNT, _MIN_OUTLIER_FIRM_COUNT = 100, 3


class RegionEffects:
    """One score per region and model, relative to the model's initial score and shrunk along a tree of regions."""

    def __init__(self, design: Design, settings: PolicySettings) -> None:
        self._design, self._settings = design, settings
        self.covariances = [create_covariance(design.model_count, 0.1, 0.03) for _ in range(LEVEL_COUNT)]
        self.scores: Floats = np.zeros((design.region_count, design.model_count))
        self.variances: Floats = np.zeros_like(self.scores)
        # Prior variances of deviations that belong to one region and model alone. They make the prior heavy-tailed.
        self.outlier_variances: Floats = np.zeros_like(self.scores)
        self._is_well_observed = (design.sample_counts[:-1] >= _MIN_OUTLIER_SAMPLE_COUNT) & (
            design.firm_counts[:-1] >= _MIN_OUTLIER_FIRM_COUNT
        )
        self.values: Cells = np.zeros_like(design.counts)

    def create_solver(self, precisions: Floats, tree_index: int = 0) -> TreeSolver:
        covariances = [*self.covariances, create_covariance(self._design.model_count, 0, ROOT_VARIANCE)]
        return TreeSolver(self._design.trees[tree_index], covariances, precisions, self.outlier_variances)

    def update(self, posterior: TreePosterior, precisions: Floats, weighted_sums: Floats) -> None:
        self.covariances = [
            update_covariance(covariance, statistics, self._settings.covariance_prior_count)
            for covariance, statistics in zip(self.covariances, posterior.statistics[:-1], strict=True)
        ]
        self.scores, self.variances = posterior.means, posterior.variances
        self.values = self.scores.astype(np.float32).ravel()[self._design.region_models]
        # A well-observed score gets a wider prior if it is far from what all other evidence predicts.
        residual_precisions = np.maximum(precisions * (1 - precisions * self.variances), 1e-9)
        residuals = (weighted_sums - precisions * self.scores) / residual_precisions
        variances = np.maximum(1 / residual_precisions - self.outlier_variances, 0)
        excess = np.maximum(residuals**2 - self._settings.outlier_deviations**2 * variances, 0)
        self.outlier_variances = np.where(self._is_well_observed, excess, 0)


class SlopeEffects:
    """One slope per group of regions, feature and model, shrunk toward a global slope and that toward 0."""

    def __init__(self, design: Design, settings: PolicySettings) -> None:
        self._design, self._settings = design, settings
        group_count, feature_count = int(design.region_groups.max()) + 1, design.features.shape[1]
        # Of a group's deviation and of the global slope. They start small: with few centroids they barely move.
        self._covariances = [create_covariance(design.model_count, 3 * variance, variance) for variance in (3e-6, 1e-5)]
        self._blocks = [
            slice(*bounds) for bounds in zip(design.block_starts[:-1], design.block_starts[1:], strict=True)
        ]
        self.slopes = np.zeros((group_count, design.model_count, feature_count))
        self._global_slopes, self._reliabilities = np.zeros(self.slopes.shape[1:]), np.zeros(2)
        self.parameter_count = 0.0
        self.values: Cells = np.zeros_like(design.counts)

    def update(self, residuals: Cells, weights: Cells) -> None:
        """Make one Gauss-Seidel pass over the features, which are nearly uncorrelated."""
        features, (group_count, _, feature_count) = self._design.features, self.slopes.shape
        if feature_count == 0:
            return
        grams, moments = np.zeros((*self.slopes.shape, feature_count)), np.zeros(self.slopes.shape)
        for index, block in zip(np.ndindex(self.slopes.shape[:2]), self._blocks, strict=True):
            if block.start < block.stop:
                weighted = features[block] * weights[block, None]
                grams[index], moments[index] = weighted.T @ features[block], residuals[block] @ weighted
        tree, statistics = [np.zeros(group_count, np.intp)], []
        for feature in range(feature_count):
            self.slopes[:, :, feature] = 0
            weighted_sums = moments[:, :, feature] - np.einsum("gmf,gmf->gm", grams[:, :, feature], self.slopes)
            solver = TreeSolver(tree, self._covariances, grams[:, :, feature, feature])
            posterior = solver.compute_posterior(weighted_sums)
            self.slopes[:, :, feature] = posterior.means
            self._global_slopes[:, feature] = posterior.root_means
            statistics.append(posterior.statistics)
        self.parameter_count = 0.0
        for level, covariance in enumerate(self._covariances):
            total = CovarianceStatistics(*np.sum([entry[level] for entry in statistics], axis=0))
            deviation_count = feature_count * (1 if level else group_count)
            self.parameter_count += float(np.vdot(total.information, covariance))
            explained = np.trace(covariance @ total.information @ covariance)
            self._reliabilities[level] = explained / (deviation_count * np.trace(covariance))
            self._covariances[level] = update_covariance(covariance, total, self._settings.covariance_prior_count)
        for slopes, block in zip(self.slopes.astype(np.float32).reshape(-1, feature_count), self._blocks, strict=True):
            self.values[block] = features[block] @ slopes

    def compute_query_slopes(self) -> Floats:
        """Return the slopes [G, M, F] for single queries, which lie several times farther out than centroids.

        That extrapolation magnifies every error, so a level counts in full only if the data determine most of it.
        """
        group_gain, global_gain = np.minimum(self._reliabilities / self._settings.full_reliability, 1) ** 2
        slopes = global_gain * self._global_slopes + group_gain * (self.slopes - self._global_slopes)
        return np.asarray(slopes * self._design.feature_gains)
