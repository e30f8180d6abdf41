"""Removes placeholder scores and reverses inverted ones when a blend is created, so that no node needs a new rule.

Routed rows and the other rows are also tested separately, because feedback often has another grader than the first
log. The tests are narrow, because a false positive hides a failing model. See journal/bug-blend-believes-graders.md.
"""

import logging
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import TableData
from fedrouter.numerics.arrays import Floats
from fedrouter.policy.table.blend.predictions import Predictions, find_current_rows, predict_rows
from fedrouter.policy.table.blend.quality import (
    INVERSION_Z_SCORE,
    MIN_SLOPE,
    center_by_model,
    compute_prior_covariance,
    has_negative_slope,
)
from fedrouter.policy.table.blend.regression import fit_effects
from fedrouter.policy.table.blend.risk import RISK_SETTINGS
from fedrouter.policy.table.blend.rows import Blend

logger = logging.getLogger(__name__)

# A model counts as tried from this many rows.
_MIN_ROW_COUNT = 30
# Feedback with a constant score below this may show that the routed models fail.
_MIN_ROUTED_PLACEHOLDER = 0.5
# A constant score is a placeholder only if less than this share of the same models' other rows have it too.
_CONFIRMING_SHARE = 0.9
# After a reversal, each model's mean score is within this of the table's, beyond the sampling error.
_MAX_MEAN_ERROR = 0.1
# Prior variances of the intercept and the slope of the scores against the table's predictions.
_LINE_VARIANCES = np.array([1.0, 1.0])


def omit_placeholders(blend: Blend) -> Blend:
    """Omit the routed rows, or the others, if they give several models one score that the rest contradicts."""
    for is_routed, min_score in ((True, _MIN_ROUTED_PLACEHOLDER), (False, 0)):
        is_selected = _find_routed_rows(blend) == is_routed
        scores = np.unique(blend.quality[is_selected])
        is_constant = len(scores) == 1 and _count_tried_models(blend.model_indices[is_selected]) >= 2
        # If all of a blend's scores are equal, a node ignores them and still uses the costs.
        if not is_constant or scores[0] < min_score or (blend.quality == scores[0]).all():
            continue
        other_scores = blend.quality[~is_selected & np.isin(blend.model_indices, blend.model_indices[is_selected])]
        if (other_scores == scores[0]).sum() < _CONFIRMING_SHARE * len(other_scores):
            logger.warning(
                "the blend omits row_count=%d rows with is_routed=%s, because all have quality=%g",
                is_selected.sum(), is_routed, scores[0],
            )  # fmt: skip
            blend = blend.select_rows(~is_selected)
    return blend


def reverse_inverted_groups(table: TableData, blend: Blend) -> Blend:
    """Reverse the scores of all rows, of the routed rows or of the others, where they mirror those of `table`."""
    assert blend.details is not None
    rows = predict_rows(table, blend)
    rows = rows.select_rows(find_current_rows(table, "quality", rows, blend.details.select_rows(rows.blend_rows)))
    prior = compute_prior_covariance(table, RISK_SETTINGS[blend.format_version].independent_variance_share)
    is_routed = _find_routed_rows(blend)
    # This starts from the scores that a node would use.
    is_reversed_by_node = has_negative_slope(rows)
    is_reversed = np.full(len(is_routed), is_reversed_by_node)
    for is_selected in (np.ones_like(is_routed), is_routed, ~is_routed):
        scores = np.where(is_reversed[rows.blend_rows], 1 - rows.observed_quality, rows.observed_quality)
        if _is_inverted(rows._replace(observed_quality=scores).select_rows(is_selected[rows.blend_rows]), prior):
            is_reversed ^= is_selected
    if (is_reversed == is_reversed_by_node).all():
        return blend
    logger.warning(
        "the blend uses 1 - quality for routed_row_count=%d and other_row_count=%d rows, whose scores seem inverted",
        (is_reversed & is_routed).sum(), (is_reversed & ~is_routed).sum(),
    )  # fmt: skip
    return replace(blend, quality=np.where(is_reversed, 1 - blend.quality, blend.quality))


def _find_routed_rows(blend: Blend) -> NDArray[np.bool_]:
    assert blend.details is not None
    return blend.details.table_versions > 0


def _count_tried_models(models: NDArray[np.integer]) -> int:
    return int((np.bincount(models) >= _MIN_ROW_COUNT).sum())


def _is_inverted(rows: Predictions, preference_covariance: Floats) -> bool:
    if _count_tried_models(rows.models) < 2:
        return False
    return (_has_inverted_means(rows) and has_negative_slope(rows)) or _has_mirrored_models(rows, preference_covariance)


def _has_inverted_means(rows: Predictions) -> bool:
    """Return whether a reversal moves the mean scores of two models clearly toward the table's, and none away."""
    observed, predicted = rows.observed_quality, rows.predicted_quality
    errors, reversed_errors = (abs(np.bincount(rows.models, scores - predicted)) for scores in (observed, 1 - observed))
    # A reversal doubles the effect of the sampling error. The limit is two standard errors.
    limits = 4 * np.sqrt(_estimate_noise_variance(rows) * np.bincount(rows.models))
    return bool((errors - reversed_errors > limits).sum() >= 2 and not (reversed_errors - errors > limits).any())


def _estimate_noise_variance(rows: Predictions) -> float:
    return float(np.square(center_by_model(rows)[1]).mean() + 1 / len(rows.models))


def _has_mirrored_models(rows: Predictions, preference_covariance: Floats) -> bool:
    """Return whether the reversed scores match the table for every model, and the scores fall where the table's rise.

    The order of the models is evidence only as far as `preference_covariance` [M, M] cannot explain it.
    """
    if _count_tried_models(rows.models) < 3:
        return False
    predicted, observed, row_count = rows.predicted_quality, rows.observed_quality, len(rows.models)
    noise_variance, counts = _estimate_noise_variance(rows), np.bincount(rows.models)
    max_errors = _MAX_MEAN_ERROR * counts + INVERSION_Z_SCORE * np.sqrt(noise_variance * counts)
    if (np.abs(np.bincount(rows.models, 1 - observed - predicted)) > max_errors).any():
        return False
    covariates = np.array([np.ones(row_count), predicted - predicted.mean()])
    covariance = preference_covariance * np.square(max((predicted * (1 - predicted)).mean(), MIN_SLOPE))
    weights = np.full(row_count, 1 / noise_variance)
    posterior = fit_effects(rows.models, covariates, observed - observed.mean(), weights, covariance, _LINE_VARIANCES)
    return bool(posterior.coefficients[1] < -INVERSION_Z_SCORE * np.sqrt(posterior.coefficient_variances[1]))
