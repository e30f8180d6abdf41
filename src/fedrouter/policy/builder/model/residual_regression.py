"""A regression of the residuals that a finished table leaves in the cells, on their task tags or their atoms."""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import compute_cluster_means, compute_squared_norms, create_membership_matrix
from fedrouter.numerics.grouping import compute_group_means, rank_keys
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
    """The normal equations of the effects [T, M] of `covariates` [C, T], or of their `covariate_rows` [C].

    A source's routed and other cells each have an intercept with `intercept_variance`. `agreement_score` is the
    standard score of the products of different firms' gradients, for which few firms are split by their centroids.
    Noise gives a mean of 0.
    """

    def __init__(
        self, cells: CellKeys, covariates: Floats, residuals: Floats, precisions: Floats, model_count: int,
        firm_count: int, executor: Executor, intercept_variance: float = np.inf,
        covariate_rows: NDArray[np.intp] | None = None,
    ) -> None:  # fmt: skip
        category_count, part_count = covariates.shape[1], -(-_MIN_PART_COUNT // firm_count)
        # With all sources, and without each model's most influential ones.
        self._grams = np.zeros((2, model_count, category_count, category_count))
        self._moments, dtype = np.zeros(self._grams.shape[:3]), covariates.dtype
        models = np.where(precisions > 0, cells.models, model_count).astype(np.uint16)
        model_rows = np.split(np.argsort(models, kind="stable"), np.bincount(models, None, model_count).cumsum())

        def add_model(model: int) -> tuple[float, float]:
            """Return the model's share of the agreement and of its variance."""
            rows = model_rows[model]
            sources, weights = rank_keys(cells.firms[rows]), precisions[rows]
            groups = rank_keys(2 * sources + cells.is_routed[rows])
            responses, centered = residuals[rows], covariates[rows if covariate_rows is None else covariate_rows[rows]]
            response_means, totals = compute_group_means(responses, groups, weights), np.bincount(groups, weights)
            squared_error = weights @ np.minimum((responses - response_means[groups]) ** 2, _MAX_RESIDUAL**2) + 1e-3
            scale = max(len(rows) - len(totals), 1) / squared_error
            # Generalized least squares keeps this share of a group's mean.
            shares = (1 + intercept_variance * scale * totals[:, None]) ** -0.5
            means = np.column_stack([response_means, compute_cluster_means(centered, groups, weights).centers])
            means -= shares * (means - totals @ means / totals.sum())
            responses = np.clip(responses - means[groups, 0], -_MAX_RESIDUAL, _MAX_RESIDUAL)
            centered -= means[:, 1:].astype(dtype)[groups]
            keys, weights = sources * category_count + cells.categories[rows], scale * weights
            weights /= 1 + _SOURCE_VARIANCE * np.bincount(keys, weights * compute_squared_norms(centered))[keys]
            parts = sources * part_count + cells.centroids[rows] % part_count
            scores = (weights * responses).astype(dtype)
            membership = create_membership_matrix(parts, (sources.max() + 1) * part_count, scores)
            gradients = (membership @ centered).astype(np.float64)
            source_gradients = gradients.reshape(-1, part_count, category_count).sum(axis=1)
            influences, is_suspect = compute_squared_norms(source_gradients), np.zeros(len(source_gradients), bool)
            is_suspect[np.argsort(-influences, kind="stable")[:MAX_FAULTY_FIRM_COUNT]] = True
            centered *= np.sqrt(weights).astype(dtype)[:, None]
            suspect_rows = np.flatnonzero(is_suspect[sources])
            suspects, centered[suspect_rows] = centered[suspect_rows], 0
            self._grams[:, model] = centered.T @ centered
            self._grams[0, model] += suspects.T @ suspects
            self._moments[:, model] = source_gradients.sum(axis=0), source_gradients[~is_suspect].sum(axis=0)
            squares = compute_squared_norms(gradients)
            variance = 2 * max(((gradients.T @ gradients) ** 2).sum() - squares @ squares, 1e-6 * squares @ squares)
            return (gradients.sum(axis=0) ** 2).sum() - squares.sum(), variance

        tried_models = [model for model in range(model_count) if len(model_rows[model])]
        agreement, variance = np.sum([(0, 1e-30), *executor.map(add_model, tried_models)], axis=0)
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
