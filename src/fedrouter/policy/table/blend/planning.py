"""What follows from the posterior's uncertainty: margins against a loss, and the value of one more grade.

An error in a preference affects every query of its model. So the firm's lead over a router that keeps to its tried
models has the variance `g'Cg`, for the posterior covariance `C` and the lead's gradient `g` by the preferences.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import MEAN_ERROR_FORMAT_VERSION, NO_EVIDENCE_MARGIN, TableArrays, TableData
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.linear_systems import center_covariance, multiply_matrices, sum_pairwise
from fedrouter.policy.table.blend.posterior import MIN_SLOPE, Posterior
from fedrouter.policy.table.reference import Estimates, apply_quality_link, compute_estimates

_QUERY_COUNT = 512
# Each request has its own cost weight, so these stand for the firm's.
_COST_WEIGHTS = np.array([3.0, 10.0, 30.0])
# The firm's own router could choose a model with this many rows.
_TRIED_ROW_COUNT = 10
# The margins make the lead this many standard deviations, or the loss too small to measure.
_LEAD_DEVIATIONS, _NEGLIGIBLE_LOSS = 2.5, 0.0005
# A margin approaches this many standard deviations of its preference.
_MAX_DEVIATIONS = 2.0
_AVERSION_RANGE, _INITIAL_AVERSION, _STEP_COUNT = (0.3, 1000.0), 17.0, 24
# The table's margin beyond this many standard deviations guards against the errors of other firms. A firm trusts its
# own rows, and this many of them halve that part.
_TRUSTED_MARGIN_DEVIATIONS, TRUSTED_ROW_COUNT = 0.3, 30
# Replaces NO_EVIDENCE_MARGIN from TRUSTED_ROW_COUNT rows on.
_UNKNOWN_MODEL_MARGIN = 0.5
# One grade seldom changes a choice, so its value is the mean over this many.
_LOOKAHEAD_COUNT = 30
# The share of a posterior deviation by which the choices' boundaries are smoothed.
_SMOOTHING = 0.6
# The value of a grade is multiplied by this many times the routed rows so far. It stands for the grades still to come,
# and for the value of their series, which the knowledge gradient of one understates.
_HORIZON = 150.0
# A model that gets this many grades under one table needs no more traffic to be learned.
_AMPLE_GRADE_COUNT = 100


class Traffic(NamedTuple):
    """A sample of n of the firm's queries."""

    bounds: Floats  # [W, n, M]; utility less margin at each cost weight.
    slopes: Floats  # [n, M]; the derivative of quality by the log-odds.

    @classmethod
    def from_estimates(cls, estimates: Estimates) -> "Traffic":
        quality = estimates.quality.astype(np.float64)
        return cls(quality - estimates.margins - _COST_WEIGHTS[:, None, None] * estimates.cost, quality * (1 - quality))

    def evaluate_choices(self, values: Floats) -> tuple[Floats, Floats]:
        """Return the mean bound [W] of the models with the highest `values`, and its gradient [W, M] by preference."""
        choices, (query_count, model_count) = values.argmax(axis=2), self.slopes.shape
        gradients = [np.bincount(row, self.slopes[np.arange(query_count), row], model_count) for row in choices]
        bounds = np.take_along_axis(self.bounds, choices[..., None], axis=2)[..., 0]
        return sum_pairwise(bounds) / query_count, np.array(gradients) / query_count

    def compute_noise_variances(self, posterior: Posterior) -> Floats:
        """Return the variance [M] of the preference that one grade shows."""
        return posterior.dispersion / np.maximum(sum_pairwise(self.slopes.T) / len(self.slopes), MIN_SLOPE)


def estimate_sample(table: TableData, queries: Array, input_tokens: Array) -> Estimates:
    rows = slice(None, None, len(queries) // _QUERY_COUNT + 1)
    return compute_estimates(table, queries[rows], input_tokens[rows])


def add_uncertainty(
    table: TableData, posterior: Posterior, region_counts: NDArray[np.intp], queries: Array, input_tokens: Array,
    routed_count: int, period_row_count: int,
) -> TableData:  # fmt: skip
    """Set the margins and exploration bonuses of `table`, for the firm's `region_counts` [K + 1, M] of rows."""
    arrays, quality = table.arrays, apply_quality_link(table.arrays.quality_scores)
    margins, errors = _reduce_margins(arrays, region_counts), quality * (1 - quality) * _compute_deviations(posterior)
    # The table's errors are independent of the preferences', so they add little where those are larger.
    margins = np.where(margins < NO_EVIDENCE_MARGIN, np.sqrt(margins * margins + errors * errors) - errors, margins)
    arrays = replace(arrays, quality_margins=np.maximum(margins, 0).astype(np.float32))
    traffic = Traffic.from_estimates(estimate_sample(TableData(table.header, arrays), queries, input_tokens))
    # A request that is graded gains what the grade adds to all later ones.
    values = _HORIZON * routed_count * compute_grade_values(posterior, traffic)
    bonuses = values * traffic.compute_noise_variances(posterior) / posterior.dispersion
    bonuses /= 1 + bonuses / (_MAX_DEVIATIONS * _compute_deviations(posterior))
    risks = _compute_risk_margins(posterior, traffic, bonuses, period_row_count).astype(np.float32)
    losses = np.maximum(quality - apply_quality_link(arrays.quality_scores - risks), 0)
    arrays = replace(
        arrays,
        quality_margins=arrays.quality_margins + losses,
        monitoring_bonuses=np.maximum(arrays.monitoring_bonuses, bonuses.astype(np.float32)),
    )
    if table.header.format_version > MEAN_ERROR_FORMAT_VERSION:
        # `min_quality` allows for this covariance.
        arrays = replace(arrays, firm_covariance=posterior.covariance.astype(np.float32))
    return TableData(table.header, arrays)


def compute_grade_values(posterior: Posterior, traffic: Traffic) -> Floats:
    """Return the knowledge gradient [M]: the utility per query that one more grade of each model adds.

    It is the curvature of the best choices' utility, along the change that the grade causes in all preferences.
    """
    bounds, slopes, covariance = *traffic, posterior.covariance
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


def _compute_deviations(posterior: Posterior) -> Floats:
    """Only differences between models matter, so these [M] are relative to the mix that the firm has tried."""
    shares = (posterior.row_counts + 1) / (posterior.row_counts + 1).sum()
    return np.sqrt(np.maximum(center_covariance(posterior.covariance, shares).diagonal(), 1e-12))


def _reduce_margins(arrays: TableArrays, region_counts: NDArray[np.intp]) -> Floats:
    """Lower the margins of each model by the firm's rows of that model, and those in each region by its rows there."""
    margins, model_counts = arrays.quality_margins.astype(np.float64), region_counts.sum(axis=0)
    margins[(margins >= NO_EVIDENCE_MARGIN) & (model_counts >= TRUSTED_ROW_COUNT)] = _UNKNOWN_MODEL_MARGIN
    excess = np.maximum(margins - _TRUSTED_MARGIN_DEVIATIONS * arrays.quality_deviations, 0)
    excess *= margins < NO_EVIDENCE_MARGIN
    model_excess = np.minimum(excess, np.median(excess, axis=0))
    for part, row_counts in ((model_excess, model_counts), (excess - model_excess, region_counts)):
        margins -= part * row_counts / (row_counts + TRUSTED_ROW_COUNT)
    return margins


def _compute_risk_margins(posterior: Posterior, traffic: Traffic, bonuses: Floats, period_row_count: int) -> Floats:
    """Return the margins [M] in log-odds: the gradient of the lead's variance, times an aversion for each cost weight.

    Each aversion is raised or lowered until its lead has _LEAD_DEVIATIONS. The margins are a mean of the iterates.
    A model's bonus offsets its margin, until its share of `period_row_count` grades is enough to learn from.
    """
    is_tried = posterior.row_counts >= min(_TRIED_ROW_COUNT, posterior.row_counts.max())
    own_utilities, own_gradients = traffic.evaluate_choices(np.where(is_tried, traffic.bounds, -np.inf))
    own_shares = own_gradients / np.maximum(sum_pairwise(own_gradients), 1e-12)[:, None]
    margins, aversions = np.zeros(len(is_tried)), np.full(len(_COST_WEIGHTS), _INITIAL_AVERSION)
    max_margins = _MAX_DEVIATIONS * _compute_deviations(posterior)
    for step in range(_STEP_COUNT):
        utilities, gradients = traffic.evaluate_choices(traffic.bounds - traffic.slopes * margins)
        risks = sum_pairwise(posterior.covariance * (gradients - own_gradients)[:, None])
        variances = sum_pairwise(risks * (gradients - own_gradients))
        allowed_deviations = np.maximum(utilities - own_utilities + _NEGLIGIBLE_LOSS, 1e-6) / _LEAD_DEVIATIONS
        aversions = np.clip(aversions * np.clip(variances / np.square(allowed_deviations), 0.5, 2), *_AVERSION_RANGE)
        targets = np.maximum(sum_pairwise((risks.T - sum_pairwise(risks * own_shares)) * aversions), 0)
        grade_counts = period_row_count * sum_pairwise(gradients.T) / max(float(sum_pairwise(gradients.ravel())), 1e-12)
        targets = targets / (1 + targets / max_margins) - bonuses / (1 + np.square(grade_counts / _AMPLE_GRADE_COUNT))
        margins += (np.maximum(targets, 0) - margins) * 2 / (step + 6)
    return margins
