"""A regression of the residuals that a finished table leaves in the cells, on their task tags or their atoms."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import center_clusters, create_membership_matrix
from fedrouter.policy.builder.bound import compute_excess_shares
from fedrouter.policy.builder.model.shrinkage import Floats, TreeSolver
from fedrouter.policy.builder.model.similarity import ModelCovariance, Similarity
from fedrouter.policy.builder.screening import MAX_FAULTY_FIRM_COUNT

_ITERATION_COUNT, _INITIAL_VARIANCE = 30, 0.03
# Of one source's own effect of a category. Its inverse caps the source's weight.
_SOURCE_VARIANCE = 0.1**2
# Fewer firms could never agree significantly.
_MIN_PART_COUNT = 8
_MIN_DERIVATIVE, _MAX_RESIDUAL = 0.05, 3.5


class CellKeys(NamedTuple):
    """Per cell. Its category is the index of the covariate that describes it best."""

    firms: NDArray[np.intp]
    centroids: NDArray[np.intp]
    models: NDArray[np.intp]
    categories: NDArray[np.intp]
    is_routed: NDArray[np.bool_]


def linearize_quality(errors: Floats, predicted: Floats, counts: Floats) -> tuple[Floats, Floats]:
    """Return the `errors` of `predicted` mean qualities in logits, and their precisions up to a factor."""
    derivatives = np.maximum(predicted * (1 - predicted), _MIN_DERIVATIVE)
    return errors / derivatives, counts * derivatives


class ResidualRegression:
    """The normal equations of the effects [T, M] of `covariates` [C, T].

    A source's routed and other cells each have an intercept with `intercept_variance`. `agreement_score` is the
    standard score of the products of different firms' gradients, for which few firms are split by their centroids.
    Noise gives a mean of 0.
    """

    def __init__(
        self, cells: CellKeys, covariates: Floats, residuals: Floats, precisions: Floats, model_count: int,
        firm_count: int, intercept_variance: float = np.inf,
    ) -> None:  # fmt: skip
        category_count, part_count = covariates.shape[1], -(-_MIN_PART_COUNT // firm_count)
        # With all sources, and without each model's most influential ones.
        self._grams = np.zeros((2, model_count, category_count, category_count))
        self._moments, agreement, variance = np.zeros(self._grams.shape[:3]), 0.0, 1e-30
        for model in np.unique(cells.models[precisions > 0]):
            rows = np.flatnonzero((cells.models == model) & (precisions > 0))
            sources, weights = np.unique(cells.firms[rows], return_inverse=True)[1], precisions[rows]
            groups = 2 * sources + cells.is_routed[rows]
            values = np.column_stack([residuals[rows], covariates[rows]])
            within = center_clusters(values, groups, weights)
            squared_error = weights @ np.minimum(within[:, 0] ** 2, _MAX_RESIDUAL**2) + 1e-3
            weights = weights * max(len(rows) - len(np.unique(groups)), 1) / squared_error
            # Generalized least squares keeps this share of a group's mean.
            shares = (1 + intercept_variance * np.bincount(groups, weights)[groups]) ** -0.5
            values = within + shares[:, None] * (values - within - np.average(values, axis=0, weights=weights))
            responses, centered = np.clip(values[:, 0], -_MAX_RESIDUAL, _MAX_RESIDUAL), values[:, 1:]
            keys = sources * category_count + cells.categories[rows]
            weights /= 1 + _SOURCE_VARIANCE * np.bincount(keys, weights * (centered**2).sum(axis=1))[keys]
            parts = sources * part_count + cells.centroids[rows] % part_count
            gradients = (
                create_membership_matrix(parts, (sources.max() + 1) * part_count, weights * responses) @ centered
            )
            squares = (gradients**2).sum(axis=1)
            agreement += (gradients.sum(axis=0) ** 2).sum() - squares.sum()
            variance += 2 * max(((gradients.T @ gradients) ** 2).sum() - squares @ squares, 1e-6 * squares @ squares)
            influences = (gradients.reshape(-1, part_count, category_count).sum(axis=1) ** 2).sum(axis=1)
            is_trusted = ~np.isin(sources, np.argsort(-influences, kind="stable")[:MAX_FAULTY_FIRM_COUNT])
            for index, weighted in enumerate((centered.T * weights, centered.T * (weights * is_trusted))):
                self._grams[index, model], self._moments[index, model] = weighted @ centered, weighted @ responses
        self.agreement_score = agreement / np.sqrt(variance)

    def fit_effects(self, similarity: Similarity, shares: Floats, limit: float, variance: float = 0) -> Floats:
        """Return the posterior means, less what two sources add to a model beyond a root mean square of `limit`.

        `shares` [T] are those of the queries that have each category. The prior is fitted unless `variance` is given.
        """
        initial_variance = variance or _INITIAL_VARIANCE
        covariance = ModelCovariance(similarity, initial_variance, initial_variance, 20.0)
        effects = np.zeros_like(self._moments.mT)
        for _ in range(_ITERATION_COUNT):
            for index in (1, 0):
                # The covariates are nearly uncorrelated, so damped Jacobi steps converge.
                precisions = np.einsum("mtt->tm", self._grams[index])
                sums = self._moments[index].T - np.einsum("mst,tm->sm", self._grams[index], effects[index])
                solver = TreeSolver([], [covariance.matrix], precisions, similarity)
                posterior = solver.compute_posterior(sums + precisions * effects[index])
                effects[index] += 0.7 * (posterior.means - effects[index])
            if not variance:
                covariance.update(posterior.deviations[0])
        gains = effects[0] - effects[1]
        return np.asarray(effects[0] - gains * compute_excess_shares(shares @ gains**2, limit))
