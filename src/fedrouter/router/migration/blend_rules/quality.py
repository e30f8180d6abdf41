"""How much better or worse each model serves this firm than the cooperative, apart from the firm's way of grading."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableArrays, TableData
from fedrouter.numerics.arrays import Floats
from fedrouter.numerics.linear_systems import center_covariance, sum_in_order
from fedrouter.policy.table.blend.rows import RowDetails
from fedrouter.policy.table.reference import apply_cost_link, apply_quality_link
from fedrouter.router.migration.blend_rules.predictions import Predictions, estimate_topic_effects, find_current_rows
from fedrouter.router.migration.blend_rules.regression import Posterior, fit_effects
from fedrouter.router.migration.blend_rules.risk import PreferenceErrors, RiskSettings

# Prior variances of the terms that describe the grader, none of which changes a decision: leniency and a further
# offset of routed rows, both in log-odds, then an offset and a factor on the scale of quality.
_GRADER_VARIANCES = np.array([0.5, 0.2, 0.05, 0.1]) ** 2
# For a table that does not state how firms differ.
_DEFAULT_PREFERENCE_VARIANCE = 0.1**2
_MIN_PREFERENCE_VARIANCE = 0.02**2
# A preference beyond these log-odds plus this many standard deviations of the firms' preferences may instead be a
# grader's bias toward one model. The rows cannot distinguish the two, so only this share of the excess counts.
_PLAUSIBLE_PREFERENCE, _PLAUSIBLE_DEVIATIONS, _EXCESS_SHARE = 0.35, 3, 0.5
# The table limits each firm's weight, so the firm's rows can still explain its variance in a region, up to this.
_MAX_REGION_VARIANCE = 0.2
# A margin beyond this many standard deviations guards against the errors of other firms. A firm trusts its own rows,
# and this many of them halve that part.
_TRUSTED_MARGIN_DEVIATIONS, _TRUSTED_ROW_COUNT = 0.3, 30
_NEWTON_STEP_COUNT = 4
# Limits the weight of a row whose predicted quality is near 0 or 1.
MIN_SLOPE = 0.03
_MAX_STEP = 4.0
INVERSION_Z_SCORE = 3


def correct_quality(
    table: TableData, predictions: Predictions, details: RowDetails, settings: RiskSettings
) -> tuple[TableData, PreferenceErrors]:
    arrays, is_current = table.arrays, find_current_rows(table, "quality", predictions, details)
    # Scores that are all equal, such as a placeholder, say nothing about the models.
    is_current &= len(np.unique(predictions.observed_quality)) > 1
    rows = _reverse_inverted_scores(predictions.select_rows(is_current))
    prior = compute_prior_covariance(table, settings.independent_variance_share)
    posterior, residuals, slopes = _fit_preferences(prior, rows, details.table_versions[is_current] > 0)
    effects = _discount_outliers(prior, posterior.effects) + _fit_topic_effects(arrays, rows, residuals, slopes)
    scores = (arrays.quality_scores + effects).astype(np.float32)

    arrays = replace(arrays, quality_scores=scores, quality_margins=_reduce_margins(arrays, rows).astype(np.float32))
    row_counts = np.bincount(rows.models, minlength=len(table.header.models))
    return TableData(table.header, arrays), PreferenceErrors(posterior.covariance, row_counts)


def _discount_outliers(prior_covariance: Floats, preferences: Floats) -> Floats:
    limits = _PLAUSIBLE_PREFERENCE + _PLAUSIBLE_DEVIATIONS * np.sqrt(prior_covariance.diagonal())
    return np.asarray(preferences - (1 - _EXCESS_SHARE) * np.maximum(preferences - limits, 0))


def _fit_topic_effects(arrays: TableArrays, rows: Predictions, residuals: Floats, slopes: Floats) -> Floats:
    """Return [K + 1, M]: the effects of groups of regions, plus those of single regions on what remains."""
    quality = apply_quality_link(arrays.quality_scores)
    table_variances = np.square(arrays.quality_deviations / np.maximum(quality * (1 - quality), MIN_SLOPE))
    levels = (
        (arrays.slope_groups, np.zeros((len(arrays.quality_slopes), quality.shape[1]))),
        (np.arange(len(quality)), np.minimum(table_variances, _MAX_REGION_VARIANCE)),
    )
    effects, dispersion = np.zeros(quality.shape), _estimate_dispersion(residuals, slopes)
    for topics, min_variances in levels:
        remainders = residuals - slopes * effects[rows.table_rows, rows.models]
        row_topics = topics[rows.table_rows]
        effects += estimate_topic_effects(row_topics, rows.models, remainders, slopes, dispersion, min_variances)[
            topics
        ]
    return effects


def _reduce_margins(arrays: TableArrays, rows: Predictions) -> Floats:
    """Lower the margins of each model by the firm's rows of that model, and those in each region by its rows there."""
    margins = arrays.quality_margins.astype(np.float64)
    counts = np.zeros(margins.shape, np.int64)
    np.add.at(counts, (rows.table_rows, rows.models), 1)
    excess = np.maximum(margins - _TRUSTED_MARGIN_DEVIATIONS * arrays.quality_deviations, 0)
    excess *= margins < NO_EVIDENCE_MARGIN
    model_excess = np.minimum(excess, np.median(excess, axis=0))
    for part, row_counts in ((model_excess, counts.sum(axis=0)), (excess - model_excess, counts)):
        margins -= part * row_counts / (row_counts + _TRUSTED_ROW_COUNT)
    return margins


def _fit_preferences(
    prior_covariance: Floats, rows: Predictions, is_routed: NDArray[np.bool_]
) -> tuple[Posterior, Floats, Floats]:
    """Fit a logistic regression by iteratively reweighted least squares. Also return the rows' residuals and slopes."""
    coefficients = np.zeros(len(_GRADER_VARIANCES))
    posterior = Posterior(np.zeros(len(prior_covariance)), coefficients, prior_covariance, _GRADER_VARIANCES)
    for step in range(_NEWTON_STEP_COUNT + 1):
        leniency, routed_offset, offset, factor = posterior.coefficients
        shifts = np.clip(posterior.effects[rows.models] + leniency + routed_offset * is_routed, -_MAX_STEP, _MAX_STEP)
        odds = rows.predicted_quality * apply_cost_link(shifts.astype(np.float32))
        quality = odds / (odds + (1 - rows.predicted_quality))
        slopes, errors = np.maximum(quality * (1 - quality), MIN_SLOPE), rows.observed_quality - quality
        residuals = errors - offset - factor * (quality - 0.5)
        if step < _NEWTON_STEP_COUNT:
            covariates = np.array([np.ones_like(slopes), is_routed, 1 / slopes, (quality - 0.5) / slopes])
            weights = slopes / _estimate_dispersion(residuals, slopes)
            targets = shifts + errors / slopes
            posterior = fit_effects(rows.models, covariates, targets, weights, prior_covariance, _GRADER_VARIANCES)
    return posterior, residuals, slopes


def _estimate_dispersion(residuals: Floats, slopes: Floats) -> float:
    """Return the variance of the firm's scores as a share of that of binary scores."""
    return float((sum_in_order(residuals * residuals) + 1) / (sum_in_order(slopes) + 1))


def compute_prior_covariance(table: TableData, independent_variance_share: float) -> Floats:
    """Return the covariance [M, M] of a firm's preferences. It carries a result over to models that were not tried."""
    arrays, model_count = table.arrays, len(table.header.models)
    if not arrays.firm_covariance.any():
        return _DEFAULT_PREFERENCE_VARIANCE * np.eye(model_count)
    covariance = center_covariance(arrays.firm_covariance.astype(np.float64), np.full(model_count, 1 / model_count))
    # The table's level for a model is itself a mean over the firms that tried it.
    table_variances = covariance.diagonal() / np.maximum(arrays.firm_counts[-1], 1)
    independent_variance = independent_variance_share * sum_in_order(covariance.diagonal()) / model_count
    return np.asarray(covariance + np.diag(table_variances + max(_MIN_PREFERENCE_VARIANCE, independent_variance)))


def _reverse_inverted_scores(rows: Predictions) -> Predictions:
    """Reverse scores that fall, within each model, where the table's rise. The builder does the same."""
    return rows._replace(observed_quality=1 - rows.observed_quality) if has_negative_slope(rows) else rows


def has_negative_slope(rows: Predictions) -> bool:
    predicted, observed = center_by_model(rows)
    products = predicted * observed
    return bool(sum_in_order(products) < -INVERSION_Z_SCORE * np.sqrt(sum_in_order(products * products) + 1e-6))


def center_by_model(rows: Predictions) -> tuple[Floats, Floats]:
    """Return the predicted and the observed quality, each minus its mean for the row's model."""
    counts = np.maximum(np.bincount(rows.models), 1)
    predicted, observed = (
        values - (np.bincount(rows.models, values) / counts)[rows.models]
        for values in (rows.predicted_quality, rows.observed_quality)
    )
    return predicted, observed
