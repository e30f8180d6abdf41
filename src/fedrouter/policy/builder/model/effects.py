"""The additive terms of the regression. Each holds its coefficients, its fitted prior and its value per cell.

`update` refits a term to `residuals`, the working response minus all other terms, with `weights` as precisions.
"""

from concurrent.futures import Executor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.model.cell_kernels import multiply_row_pairs, sum_normal_equations
from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.shrinkage import LEVEL_COUNT, Floats, TreePosterior, TreeSolver
from fedrouter.policy.builder.model.similarity import MIN_VARIANCE, PRIOR_COUNTS, Deviations, ModelCovariance
from fedrouter.policy.builder.settings import PolicySettings

# One float32 per cell.
Cells = NDArray[np.floating[Any]]

ROOT_VARIANCE = 25.0
# Of the difficulty, the discrimination and the similarity's kernels.
_INITIAL_FACTOR_VARIANCES, _PRIOR_COUNTS = (0.1, 0.1, 0.01, 0.01, 0.01, 0.01), np.append(1, PRIOR_COUNTS)
# The prior of a loading is 1 +/- 0.4. A reversal by more than a quarter of that halves all its later steps.
_LOADING_PRECISION, _MAX_LOADING_REVERSAL = 6.0, 0.1
# With less evidence, a surprising score is more likely noise or one firm's fault than a property of the region.
_MIN_OUTLIER_SAMPLE_COUNT, _MIN_OUTLIER_FIRM_COUNT = 100, 3
# Later steps of the outliers' variances are halved, because full ones can alternate with the leaves' own variance.
_UNDAMPED_UPDATE_COUNT = 5
# A solver needs up to 17 MB per block of models, so a larger pool solves one tree at a time.
_MAX_PARALLEL_BLOCK_COUNT = 4


class RegionEffects:
    """One score per region and model, relative to the model's initial score and shrunk along a tree of regions.

    As in item response theory, a node of the tree deviates from its parent by a difficulty times each model's loading,
    by a discrimination times each model's level, and by terms that only a family shares. See journal/factor-prior.md.
    """

    def __init__(self, design: Design, initial_scores: Floats, settings: PolicySettings) -> None:
        self._design, self._initial_scores, self._settings = design, initial_scores, settings
        self._factor_variances, self._update_count = np.tile(_INITIAL_FACTOR_VARIANCES, (LEVEL_COUNT, 1)), 0
        self._loading_steps: Floats = np.zeros(design.model_count)
        self._loading_rates = np.ones(design.model_count)
        self._set_factors(np.ones(design.model_count), np.zeros(design.model_count))
        self.scores: Floats = np.zeros((design.region_count, design.model_count))
        self.variances: Floats = np.zeros_like(self.scores)
        # Prior variances of deviations that belong to one region and model alone. They make the prior heavy-tailed.
        self.outlier_variances: Floats = np.zeros_like(self.scores)
        # Scores that rest on their own cells alone, and predict no other score.
        self.is_unpooled = np.zeros(self.scores.shape, bool)
        self.values: Cells = np.zeros_like(design.counts)

    def create_solver(self, precisions: Floats, tree_index: int = 0) -> TreeSolver:
        design, covariances = self._design, [*self.covariances, ROOT_VARIANCE * np.eye(self._design.model_count)]
        own_variances = np.where(self.is_unpooled, ROOT_VARIANCE, self.outlier_variances)
        return TreeSolver(
            design.trees[tree_index], covariances, precisions, design.similarity, self.loadings, own_variances
        )

    def average_trees(self, precisions: Floats, weighted_sums: Floats, executor: Executor) -> tuple[Floats, Floats]:
        """Return the posterior means [K, M] averaged over the trees, and their variances."""
        posteriors = list(
            (executor.map if len(self._design.similarity.blocks) <= _MAX_PARALLEL_BLOCK_COUNT else map)(
                lambda index: self.create_solver(precisions, index).compute_posterior(weighted_sums)[:2],
                range(len(self._design.trees)),
            )
        )
        scores, variances = np.mean(posteriors, axis=0)
        # The covariances are fitted on the first tree, and can be far too narrow for another.
        errors = np.sqrt(self.variances)
        return np.clip(scores, posteriors[0][0] - errors, posteriors[0][0] + errors), variances

    def update(
        self, posterior: TreePosterior, precisions: Floats, weighted_sums: Floats, is_excluded: NDArray[np.bool_]
    ) -> None:
        self._update_prior(posterior, np.flatnonzero(precisions.any(axis=0)))
        self.scores, self.variances = posterior.means, posterior.variances
        self.values = self.scores.astype(np.float32).ravel()[self._design.region_models]
        # A well-observed score gets a wider prior if it is far from what all other evidence predicts.
        residual_precisions = np.maximum(precisions * (1 - precisions * self.variances), 1e-9)
        residuals = (weighted_sums - precisions * self.scores) / residual_precisions
        variances = np.maximum(1 / residual_precisions - self.outlier_variances, 0)
        excess = np.maximum(residuals**2 - self._settings.outlier_deviations**2 * variances, 0)
        if not self._update_count or not np.array_equal(is_excluded, self._was_excluded):
            samples, firms = self._design.count_evidence(is_excluded)
            self._is_well_observed = (samples >= _MIN_OUTLIER_SAMPLE_COUNT) & (firms >= _MIN_OUTLIER_FIRM_COUNT)
            self._was_excluded: NDArray[np.bool_] = is_excluded.copy()
        self._update_count += 1
        step = (excess - self.outlier_variances) / (1 + (self._update_count > _UNDAMPED_UPDATE_COUNT))
        self.outlier_variances = np.where(self._is_well_observed, self.outlier_variances + step, 0)

    def list_gradients(self, posterior: TreePosterior) -> list[Floats]:
        """Return each level's gradients, in units of the models' own deviation."""
        deviations = np.sqrt(self._factor_variances[:, 2:].sum(axis=1))
        return [entry.gradients * scale for entry, scale in zip(posterior.deviations, deviations, strict=False)]

    def _update_prior(self, posterior: TreePosterior, observed_models: NDArray[np.intp]) -> None:
        """Take one fixed-point step toward the variances and loadings of highest marginal likelihood."""
        scatters = np.array([entry.gradients.T @ entry.gradients for entry in posterior.deviations[:-1]])
        informations = np.array([entry.information for entry in posterior.deviations[:-1]])
        variances, contrasts = self._factor_variances, np.zeros_like(self.loadings)
        squares, counts = (
            variances * np.tensordot(sums, self._bases, ((1, 2), (1, 2))) for sums in (scatters, informations)
        )
        self._factor_variances = np.maximum(
            variances * (squares + _PRIOR_COUNTS) / (counts + _PRIOR_COUNTS), MIN_VARIANCE
        )
        scatter, information = (np.tensordot(variances[:, 0], sums, 1) for sums in (scatters, informations))
        information += _LOADING_PRECISION * np.eye(len(information))
        loadings = np.linalg.solve(information, scatter @ self.loadings + _LOADING_PRECISION)
        # `information` is too low for a model that was tried only in extreme regions, so its steps would alternate.
        steps = loadings - self.loadings
        is_alternating = (steps * self._loading_steps < 0) & (np.abs(steps) > _MAX_LOADING_REVERSAL)
        self._loading_steps, self._loading_rates = steps, self._loading_rates / (1 + is_alternating)
        loadings = self.loadings + self._loading_rates * steps
        levels = (self._initial_scores + ROOT_VARIANCE * posterior.deviations[-1].gradients[0])[observed_models]
        contrasts[observed_models] = levels - levels.sum() / max(len(levels), 1)
        self._set_factors(loadings / np.sqrt(np.mean(loadings**2)), contrasts)

    def _set_factors(self, loadings: Floats, levels: Floats) -> None:
        self.loadings = loadings
        self._bases = np.array(
            [np.outer(loadings, loadings), np.outer(levels, levels), *self._design.similarity.kernels]
        )
        self.covariances = list(np.tensordot(self._factor_variances, self._bases, 1))


class SlopeEffects:
    """One slope per group of regions, feature and model, shrunk toward a global slope and that toward 0."""

    def __init__(self, design: Design, settings: PolicySettings, executor: Executor) -> None:
        self._design, self._settings, self._executor = design, settings, executor
        group_count, feature_count = int(design.region_groups.max()) + 1, len(design.feature_directions)
        # Of a group's deviation and of the global slope. They start small: with few centroids they barely move.
        self.covariances = [
            ModelCovariance(design.similarity, 3 * variance, variance, settings.covariance_prior_count)
            for variance in (3e-6, 1e-5)
        ]
        self.slopes = np.zeros((group_count, design.model_count, feature_count))
        self.global_slopes = np.zeros(self.slopes.shape[1:])
        self._linear_features = design.linear_directions @ np.linalg.pinv(design.feature_directions)
        # Most features have no effect and a few have a large one, so each scales the prior of each level.
        self._scales = np.ones((2, feature_count))
        self.parameter_count = 0.0
        self.values: Cells = np.zeros_like(design.counts)
        # The variance of this and the linear term over each cell's queries. A routed cell's offset includes it.
        self.query_variances: Cells = np.zeros_like(design.counts)
        self._within_shares = (
            design.spread.within_shares[design.centroids] * ~design.is_routed * settings.has_query_variance
        )

    def update(self, residuals: Cells, weights: Cells, linear_coefficients: Floats) -> None:
        """Make one Gauss-Seidel pass over the features, which are nearly uncorrelated."""
        design, (group_count, model_count, feature_count) = self._design, self.slopes.shape
        if feature_count == 0:
            return
        features = design.centroid_features, design.centroids
        grams, moments = (
            sums.reshape(group_count, model_count, *sums.shape[1:])
            for sums in sum_normal_equations(
                *features, residuals, weights, design.group_models, group_count * model_count, self._executor
            )
        )
        tree, deviations = [np.zeros(group_count, np.intp)], []
        for feature in range(feature_count):
            self.slopes[:, :, feature] = 0
            weighted_sums = moments[:, :, feature] - np.einsum("gmf,gmf->gm", grams[:, :, feature], self.slopes)
            covariances = [
                entry.matrix * scale for entry, scale in zip(self.covariances, self._scales[:, feature], strict=True)
            ]
            solver = TreeSolver(tree, covariances, grams[:, :, feature, feature], self._design.similarity)
            posterior = solver.compute_posterior(weighted_sums)
            self.slopes[:, :, feature] = posterior.means
            self.global_slopes[:, feature] = posterior.deviations[1].gradients[0] @ covariances[1]
            deviations.append(posterior.deviations)
        self.parameter_count = 0.0
        for level, covariance in enumerate(self.covariances):
            scales = self._scales[level]
            gradients, informations = map(np.array, zip(*(entry[level] for entry in deviations), strict=True))
            gradients, informations = (scales[:, None, None] * values for values in (gradients, informations))
            counts = np.einsum("fij,ij->f", informations, covariance.matrix)
            self.parameter_count += float(counts.sum())
            squares = np.einsum("fni,fni->f", gradients @ covariance.matrix, gradients)
            scales[:] = (squares + self._settings.slope_freedom) / (counts + self._settings.slope_freedom)
            total = Deviations(np.concatenate(gradients / np.sqrt(scales)[:, None, None]), informations.sum(axis=0))
            covariance.update(total)
        query_covariance, linear_slopes = design.spread.covariance, linear_coefficients.T @ self._linear_features
        leading = (self.slopes + linear_slopes)[:, :, : len(query_covariance)]
        variances = ((leading @ query_covariance) * leading).sum(axis=2)
        slopes = self.slopes.reshape(-1, feature_count)
        self.values = multiply_row_pairs(*features, slopes, design.group_models, self._executor)
        self.query_variances = (self._within_shares * variances.ravel()[design.group_models]).astype(np.float32)
