"""Finds placeholder and inverted scores, from blend format version 4 on. See journal/bug-blend-believes-graders.md.

Routed rows and the other rows are tested separately, because feedback often has another grader than the first log.
"""

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Floats
from fedrouter.numerics.linear_systems import sum_in_order
from fedrouter.policy.table.blend.predictions import Predictions
from fedrouter.policy.table.blend.regression import fit_effects

INVERSION_Z_SCORE = 3
# Limits the weight of a row whose predicted quality is near 0 or 1.
MIN_SLOPE = 0.03
_MIN_ROW_COUNT = 30
# A placeholder between 0 and 1 is this many times as frequent as any other score.
_MIN_PLACEHOLDER_RATIO = 10
# Scores that are nearly all 0, or all 1, may be luck unless the table expects this many opposite scores.
_MIN_EXPECTED_COUNT = 10
# Prior variances of the intercept and the slope of the scores against the table's predictions.
_LINE_VARIANCES = np.array([1.0, 1.0])
# A reversal may move the mean score at most this much further from the table's.
_MAX_MEAN_ERROR_INCREASE = 0.1


def screen_scores(rows: Predictions, is_routed: NDArray[np.bool_], preference_covariance: Floats) -> Floats:
    """Return `rows.observed_quality` with NaN for placeholders, and with inverted scores reversed."""
    scores = rows.observed_quality.copy()
    for is_selected in (is_routed.copy(), ~is_routed):
        placeholder_indices = np.flatnonzero(is_selected)[_find_placeholders(rows.select_rows(is_selected))]
        scores[placeholder_indices], is_selected[placeholder_indices] = np.nan, False
        if _is_inverted(rows.select_rows(is_selected), preference_covariance):
            scores[is_selected] = 1 - scores[is_selected]
    return scores


def _find_placeholders(rows: Predictions) -> NDArray[np.bool_]:
    scores = rows.observed_quality
    values, counts = np.unique(scores, return_counts=True)
    if counts.max(initial=0) < max(_MIN_ROW_COUNT, len(scores) / 2):
        return np.zeros(len(scores), bool)
    mode = values[counts.argmax()]
    if 0 < mode < 1:
        # A score that only one model gets describes that model.
        is_shared = len(np.unique(rows.models[scores == mode])) >= min(len(np.unique(rows.models)), 2)
        is_dominant = counts.max() >= _MIN_PLACEHOLDER_RATIO * counts[values != mode].max(initial=0)
        return np.asarray((scores == mode) & is_shared & is_dominant)
    # Real scores are often 0 or 1, but vary at least as much as their predictions. The weights keep a few rows of a
    # failing model visible. The rows with other scores are omitted too, because they are a truncated sample.
    weights = 1 / (np.bincount(rows.models) + _MIN_ROW_COUNT)[rows.models]
    is_saturated = _compute_variance(scores, weights) < _compute_variance(rows.predicted_quality, weights)
    expected_count = sum_in_order(np.abs(mode - rows.predicted_quality))
    return np.full(len(scores), is_saturated and expected_count >= _MIN_EXPECTED_COUNT)


def _compute_variance(values: Floats, weights: Floats) -> float:
    shares = weights / sum_in_order(weights)
    return float(sum_in_order(shares * np.square(values - sum_in_order(shares * values))))


def center_by_model(rows: Predictions) -> tuple[Floats, Floats]:
    """Return the predicted and the observed quality, each minus its mean for the row's model."""
    counts = np.maximum(np.bincount(rows.models), 1)
    predicted, observed = (
        values - (np.bincount(rows.models, values) / counts)[rows.models]
        for values in (rows.predicted_quality, rows.observed_quality)
    )
    return predicted, observed


def _is_inverted(rows: Predictions, preference_covariance: Floats) -> bool:
    """Test the slope of the scores against the predictions.

    The order of the models is evidence only as far as `preference_covariance` [M, M] cannot explain it.
    """
    predicted, observed, row_count = rows.predicted_quality, rows.observed_quality, len(rows.models)
    if row_count < _MIN_ROW_COUNT:
        return False
    columns = predicted, observed, predicted * (1 - predicted), np.square(center_by_model(rows)[1])
    predicted_mean, mean, link_slope, noise_variance = sum_in_order(np.array(columns)) / row_count
    if abs(1 - mean - predicted_mean) > abs(mean - predicted_mean) + _MAX_MEAN_ERROR_INCREASE:
        return False
    covariates = np.array([np.ones(row_count), predicted - predicted_mean])
    weights = np.full(row_count, 1 / (noise_variance + 1 / row_count))
    covariance = preference_covariance * np.square(max(link_slope, MIN_SLOPE))
    posterior = fit_effects(rows.models, covariates, observed - mean, weights, covariance, _LINE_VARIANCES)
    return bool(posterior.coefficients[1] < -INVERSION_Z_SCORE * np.sqrt(posterior.coefficient_variances[1]))
