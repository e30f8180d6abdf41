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
    create_covariance,
    infer_tree,
    update_covariance,
)

# One float32 per cell.
Cells = NDArray[np.floating[Any]]

ROOT_VARIANCE = 25.0
# With less evidence, a surprising score is more likely noise or one firm's fault than a property of the region.
_MIN_OUTLIER_SAMPLE_COUNT, _MIN_OUTLIER_FIRM_COUNT = 100, 3


def sum_cells(indices: NDArray[np.intp], values: Cells | None, row_count: int, model_count: int) -> Floats:
    """Return sums [row_count, model_count] of `values` by combined index."""
    return np.bincount(indices, values, row_count * model_count).reshape(row_count, model_count).astype(np.float64)


def count_evidence(design: Design) -> tuple[Floats, Floats]:
    """Return the samples and the firms [K + 1, M] behind each estimate, with the cooperative's totals last."""
    shape = design.region_count, design.model_count
    sample_counts = sum_cells(design.region_models, design.counts, *shape)
    shares = (1 / np.bincount(design.contributions)).astype(np.float32)[design.contributions]
    firm_counts = np.rint(sum_cells(design.region_models, shares, *shape))
    model_firm_counts = np.count_nonzero(sum_cells(design.firm_models, None, design.firm_count, shape[1]), axis=0)
    return np.vstack([sample_counts, sample_counts.sum(axis=0)]), np.vstack([firm_counts, model_firm_counts])


class RegionEffects:
    """One score per region and model, shrunk along a tree of regions."""

    def __init__(self, design: Design, initial_scores: Floats, settings: PolicySettings) -> None:
        self._design, self._settings, self._initial_scores = design, settings, initial_scores
        self._covariances = [create_covariance(design.model_count, 0.1, 0.03) for _ in range(LEVEL_COUNT)]
        self.scores = np.tile(initial_scores, (design.region_count, 1))
        self.variances, self.precisions, self.weighted_sums = np.zeros((3, *self.scores.shape))
        # Prior variances of deviations that belong to one region and model alone. They make the prior heavy-tailed.
        self._outlier_variances: Floats = np.zeros_like(self.scores)
        sample_counts, firm_counts = count_evidence(design)
        is_well_observed = (sample_counts >= _MIN_OUTLIER_SAMPLE_COUNT) & (firm_counts >= _MIN_OUTLIER_FIRM_COUNT)
        self._is_well_observed = is_well_observed[:-1]
        self.cell_responses, self.cell_weights = np.zeros((2, len(design.counts)), np.float32)
        self.values: Cells = initial_scores.astype(np.float32)[design.models]

    def update(self, residuals: Cells, weights: Cells) -> None:
        design, self.cell_responses, self.cell_weights = self._design, residuals.copy(), weights
        self.precisions = sum_cells(design.region_models, weights, *self.scores.shape)
        self.weighted_sums = sum_cells(design.region_models, weights * residuals, *self.scores.shape)
        posterior = self.infer(0, self.precisions, self.weighted_sums)
        self._covariances = [
            update_covariance(covariance, statistics, self._settings.covariance_prior_count)
            for covariance, statistics in zip(self._covariances, posterior.statistics[:-1], strict=True)
        ]
        self.scores, self.variances = posterior.means, np.einsum("kii->ki", posterior.covariances)
        self.values = self.scores.astype(np.float32).ravel()[design.region_models]

    def infer(self, tree_index: int, precisions: Floats, weighted_sums: Floats) -> TreePosterior:
        root = create_covariance(self._design.model_count, 0, ROOT_VARIANCE)
        centered_sums = weighted_sums - precisions * self._initial_scores
        shares = 1 / (1 + precisions * self._outlier_variances)
        tree = self._design.trees[tree_index]
        posterior = infer_tree(tree, [*self._covariances, root], shares * precisions, shares * centered_sums)
        means = shares * (posterior.means + self._outlier_variances * centered_sums)
        covariances = posterior.covariances * shares[:, :, None] * shares[:, None, :]
        np.einsum("kii->ki", covariances)[:] += shares * self._outlier_variances
        return posterior._replace(means=means + self._initial_scores, covariances=covariances)

    def update_outlier_variances(self) -> None:
        """Widen the prior of each well-observed score that is far from what all other evidence predicts."""
        # Leave-one-out residuals and their precisions.
        precisions = np.maximum(self.precisions * (1 - self.precisions * self.variances), 1e-9)
        residuals = (self.weighted_sums - self.precisions * self.scores) / precisions
        variances = np.maximum(1 / precisions - self._outlier_variances, 0)
        excess = np.maximum(residuals**2 - self._settings.outlier_deviations**2 * variances, 0)
        self._outlier_variances = np.where(self._is_well_observed, excess, 0)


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
            posterior = infer_tree(tree, self._covariances, grams[:, :, feature, feature], weighted_sums)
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
