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
    limit_contrasts,
    update_covariance,
)

# One float32 per cell.
Cells = NDArray[np.floating[Any]]

ROOT_VARIANCE = 25.0
_MAX_SOURCES_PER_SUSPECT, _MAX_CONTRAST_RATIO = 5, 1.5
# With less evidence, a surprising score is more likely noise or one firm's fault than a property of the region.
_MIN_OUTLIER_SAMPLE_COUNT, _MIN_OUTLIER_FIRM_COUNT = 100, 3


class RegionEffects:
    """One score per region and model, relative to the model's initial score and shrunk along a tree of regions."""

    def __init__(self, design: Design, settings: PolicySettings) -> None:
        self._design, self._settings = design, settings
        self.covariances = [create_covariance(design.model_count, 0.1, 0.04) for _ in range(LEVEL_COUNT)]
        self.scores: Floats = np.zeros((design.region_count, design.model_count))
        self.variances: Floats = np.zeros_like(self.scores)
        # Prior variances of deviations that belong to one region and model alone. They make the prior heavy-tailed.
        self.outlier_variances: Floats = np.zeros_like(self.scores)
        # A few firms could otherwise make their model look so uneven that it explains anything that they report.
        is_rare = design.firm_counts[-1] <= _MAX_SOURCES_PER_SUSPECT * design.suspect_count
        self._max_contrast_ratios = np.where(is_rare, _MAX_CONTRAST_RATIO, np.inf)
        self.values: Cells = np.zeros_like(design.counts)

    def create_solver(self, precisions: Floats, tree_index: int = 0) -> TreeSolver:
        covariances = [*self.covariances, create_covariance(self._design.model_count, 0, ROOT_VARIANCE)]
        return TreeSolver(self._design.trees[tree_index], covariances, precisions, self.outlier_variances)

    def update(
        self, posterior: TreePosterior, precisions: Floats, weighted_sums: Floats, is_excluded: NDArray[np.bool_]
    ) -> None:
        prior_count = self._settings.covariance_prior_count
        self.covariances = [
            limit_contrasts(update_covariance(covariance, statistics, prior_count), self._max_contrast_ratios)
            for covariance, statistics in zip(self.covariances, posterior.statistics[:-1], strict=True)
        ]
        self.scores, self.variances = posterior.means, posterior.variances
        self.values = self.scores.astype(np.float32).ravel()[self._design.region_models]
        # A well-observed score gets a wider prior if it is far from what all other evidence predicts.
        residual_precisions = np.maximum(precisions * (1 - precisions * self.variances), 1e-9)
        residuals = (weighted_sums - precisions * self.scores) / residual_precisions
        variances = np.maximum(1 / residual_precisions - self.outlier_variances, 0)
        excess = np.maximum(residuals**2 - self._settings.outlier_deviations**2 * variances, 0)
        sample_counts, firm_counts = self._design.count_evidence(is_excluded)
        is_well_observed = (sample_counts >= _MIN_OUTLIER_SAMPLE_COUNT) & (firm_counts >= _MIN_OUTLIER_FIRM_COUNT)
        self.outlier_variances = np.where(is_well_observed, excess, 0)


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
        self.global_slopes = np.zeros(self.slopes.shape[1:])
        # Most features have no effect and a few have a large one, so each scales the prior of each level.
        self._scales = np.ones((2, feature_count))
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
            solver = TreeSolver(
                tree, list(self._scales[:, feature, None, None] * self._covariances), grams[:, :, feature, feature]
            )
            posterior = solver.compute_posterior(weighted_sums)
            self.slopes[:, :, feature] = posterior.means
            self.global_slopes[:, feature] = posterior.root_means
            statistics.append(posterior.statistics)
        self.parameter_count = 0.0
        for level, covariance in enumerate(self._covariances):
            scales = self._scales[level]
            scatters, informations = (
                np.array(values) for values in zip(*(entry[level] for entry in statistics), strict=True)
            )
            informations *= scales[:, None, None]
            counts = np.einsum("fij,ij->f", informations, covariance)
            self.parameter_count += float(counts.sum())
            squares = np.einsum("fij,ij->f", scatters, np.linalg.inv(covariance))
            scales[:] = (squares + self._settings.slope_freedom) / (counts + self._settings.slope_freedom)
            total = CovarianceStatistics((scatters / scales[:, None, None]).sum(axis=0), informations.sum(axis=0))
            self._covariances[level] = update_covariance(covariance, total, self._settings.covariance_prior_count)
        for slopes, block in zip(self.slopes.astype(np.float32).reshape(-1, feature_count), self._blocks, strict=True):
            self.values[block] = features[block] @ slopes
