"""The arithmetic of blend format version 1, on which the decisions that it made depend."""

import math
from dataclasses import replace

import numpy as np

from fedrouter.formats.table import TableArrays, TableData
from fedrouter.numerics.arrays import Floats
from fedrouter.policy.table.reference import apply_cost_link
from fedrouter.router.migration.blend_rules.predictions import Predictions, estimate_topic_effects

# Prior variance, in log-odds, of a grader's leniency, which raises all scores and must not change a decision.
_LENIENCY_VARIANCE = 0.16
# A model's costs move halfway to the firm's own at this many rows.
_COST_PRIOR_ROW_COUNT = 200
# Quality margin per unit of log-odds. It trades mean regret for the worst firm's; see journal/local-blend.md.
_UNTRIED_MARGIN_FACTOR = 0.1
_NEWTON_STEP_COUNT = 6
_MIN_MODEL_ROW_COUNT = 20


def correct_arrays(table: TableData, predictions: Predictions) -> TableArrays:
    names, arrays = [model.name for model in table.header.models], table.arrays
    _, rows, models, predicted_quality, predicted_costs, _, observed_quality, registered_costs = predictions
    observed_costs = registered_costs * np.array([model.price_factor for model in table.header.models])[models]

    def sum_models(values: Floats | None) -> Floats:
        return np.asarray(np.bincount(models, values, len(names)), np.float64)

    # Logistic regression with one offset per model. The unit prior keeps an offset finite if all scores are 1.
    offsets = np.zeros(len(names))
    for _ in range(_NEWTON_STEP_COUNT):
        odds = predicted_quality * apply_cost_link(offsets.astype(np.float32))[models]
        quality = odds / (odds + (1 - predicted_quality))
        residuals, slopes = observed_quality - quality, quality * (1 - quality)
        offsets += np.clip((sum_models(residuals) - offsets) / (sum_models(slopes) + 1), -1, 1)
    is_tried = sum_models(None) >= _MIN_MODEL_ROW_COUNT
    # Graded scores vary less than binary ones, so their variance is measured and not assumed.
    dispersion = (math.fsum(residuals * residuals) + 1) / (math.fsum(slopes) + 1)
    preferences = np.zeros(len(names))
    preferences[is_tried] = _estimate_preferences(offsets[is_tried], dispersion / (sum_models(slopes) + 1)[is_tried])

    region_effects = estimate_topic_effects(rows, models, residuals, slopes, dispersion, np.zeros(arrays.costs.shape))
    quality_scores = arrays.quality_scores + preferences + region_effects
    cost_factors = _estimate_cost_factors(sum_models(observed_costs), sum_models(predicted_costs), sum_models(None))
    # A firm that differs on the models that it tried also differs, in an unknown direction, on the others.
    preference_spread = math.sqrt(math.fsum(preferences * preferences) / max(int(is_tried.sum()), 1))
    margins = arrays.quality_margins + _UNTRIED_MARGIN_FACTOR * preference_spread * ~is_tried
    return replace(
        arrays,
        quality_scores=quality_scores.astype(np.float32),
        quality_margins=margins.astype(np.float32),
        costs=(arrays.costs * cost_factors).astype(np.float32),
    )


def _estimate_preferences(offsets: Floats, variances: Floats) -> Floats:
    """Split each model's offset into leniency, noise and the firm's preference, and return the preferences."""
    if len(offsets) < 2:
        return np.zeros(len(offsets))
    # The DerSimonian-Laird estimate of the variance between models.
    weights = 1 / variances
    total_weight = math.fsum(weights)
    deviations = offsets - math.fsum(weights * offsets) / total_weight
    excess = math.fsum(weights * deviations * deviations) - (len(offsets) - 1)
    preference_variance = max(excess, 0) / (total_weight - math.fsum(weights * weights) / total_weight)
    weights = 1 / (variances + preference_variance)
    leniency = math.fsum(weights * offsets) / (math.fsum(weights) + 1 / _LENIENCY_VARIANCE)
    return preference_variance * weights * (offsets - leniency)


def _estimate_cost_factors(observed_sums: Floats, predicted_sums: Floats, row_counts: Floats) -> Floats:
    """Return each model's ratio of observed to predicted cost, shrunk toward the ratio that all share."""
    row_counts = row_counts * (predicted_sums > 0)
    weighted_ratios = row_counts * observed_sums / np.maximum(predicted_sums, 1e-30)
    shared_ratio = (math.fsum(weighted_ratios) + 1) / (math.fsum(row_counts) + 1)
    return (weighted_ratios + _COST_PRIOR_ROW_COUNT * shared_ratio) / (row_counts + _COST_PRIOR_ROW_COUNT)
