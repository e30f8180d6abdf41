"""A sample of a firm's queries, and what one more grade of each model is worth on them."""

from typing import NamedTuple

import numpy as np

from fedrouter.formats.table import TableData
from fedrouter.formats.tasks import find_task_numbers
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.linear_systems import multiply_matrices, sum_pairwise
from fedrouter.policy.table.blend.posterior import MIN_SLOPE, Posterior
from fedrouter.policy.table.blend.rows import RowDetails
from fedrouter.policy.table.reference import Estimates, compute_estimates

_QUERY_COUNT = 512
# These stand for the cost weights of a firm that states none.
_TYPICAL_COST_WEIGHTS = (3.0, 10.0, 30.0)
# One grade seldom changes a choice, so its value is the mean over this many.
_LOOKAHEAD_COUNT = 30
# The share of a posterior deviation by which the choices' boundaries are smoothed.
_SMOOTHING = 0.6


class Traffic(NamedTuple):
    """For n queries, W cost weights and M models."""

    quality: Floats  # [n, M]
    costs: Floats  # [W, n, M]; times the weight.
    bounds: Floats  # [W, n, M]; utility less margin.
    slopes: Floats  # [n, M]; the derivative of quality by the log-odds.

    @classmethod
    def from_estimates(cls, estimates: Estimates, cost_weight: float | None) -> "Traffic":
        weights = list_cost_weights(cost_weight)
        quality, costs = estimates.quality.astype(np.float64), weights[:, None, None] * estimates.cost
        return cls(quality, costs, quality - estimates.margins - costs, quality * (1 - quality))

    def evaluate_choices(self, values: Floats) -> tuple[Floats, Floats]:
        """Return the mean bound [..., W] of the models with the highest `values`, and its gradient by preference."""
        choices, (weight_count, query_count, model_count) = values.argmax(axis=-1), self.bounds.shape
        rows = np.arange(query_count)
        gradients = [np.bincount(row, self.slopes[rows, row], model_count) for row in choices.reshape(-1, query_count)]
        bounds = self.bounds[np.arange(weight_count)[:, None], rows, choices]
        return sum_pairwise(bounds) / query_count, np.reshape(gradients, (*choices.shape[:-1], -1)) / query_count

    def compute_noise_variances(self, posterior: Posterior) -> Floats:
        """Return the variance [M] of the preference that one grade shows."""
        return posterior.dispersion / np.maximum(sum_pairwise(self.slopes.T) / len(self.slopes), MIN_SLOPE)


def list_cost_weights(cost_weight: float | None) -> Floats:
    return np.array(_TYPICAL_COST_WEIGHTS if cost_weight is None else [cost_weight], np.float64)


def select_sample(query_count: int) -> slice:
    return slice(None, None, query_count // _QUERY_COUNT + 1)


def estimate_sample(table: TableData, queries: Array, details: RowDetails) -> Estimates:
    rows = select_sample(len(queries))
    task_numbers = find_task_numbers(details.task_hashes[rows], table.header.tasks)
    return compute_estimates(table, queries[rows], details.input_tokens[rows], task_numbers=task_numbers)


def compute_grade_values(posterior: Posterior, traffic: Traffic) -> Floats:
    """Return the knowledge gradient [M]: the utility per query that one more grade of each model adds.

    It is the curvature of the best choices' utility, along the change that the grade causes in all preferences.
    """
    bounds, slopes, covariance = traffic.bounds, traffic.slopes, posterior.covariance
    variances, model_count = covariance.diagonal(), len(covariance)
    best_models = bounds.argmax(axis=2, keepdims=True)
    best_slopes = np.take_along_axis(slopes[None], best_models, axis=2)
    gap_variances = slopes * (slopes * variances - 2 * best_slopes * covariance[best_models[..., 0]])
    gap_variances = (
        _SMOOTHING * _SMOOTHING * np.maximum(gap_variances + np.square(best_slopes) * variances[best_models], 1e-12)
    )
    # The Student t density of each gap at 0, less the cases in which a third model wins.
    roots = 1 + np.square(bounds.max(axis=2, keepdims=True) - bounds) / (8 * gap_variances)
    densities = (np.arange(model_count) != best_models) / np.square(roots * roots)
    weights = 0.4 * densities / (1 + sum_pairwise(densities)[..., None]) * slopes * best_slopes / np.sqrt(gap_variances)
    pairs = np.bincount((best_models * model_count + np.arange(model_count)).ravel(), weights.ravel(), covariance.size)
    pairs = pairs.reshape(covariance.shape) / best_models.size
    hessian = np.diag(sum_pairwise(pairs + pairs.T)) - pairs - pairs.T
    gains = sum_pairwise(multiply_matrices(covariance, hessian) * covariance) / 2
    return np.asarray(
        np.maximum(gains, 0) / (_LOOKAHEAD_COUNT * variances + traffic.compute_noise_variances(posterior))
    )
