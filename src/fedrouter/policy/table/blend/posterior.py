"""The posterior over how much better each model serves this firm than the table says: its *preferences*.

The prior is the table's covariance of the firms' preferences. The rows are a logistic regression, in which further
coefficients describe the grader. Routed rows and the others are two *sources*, because their graders often differ.
See journal/firm-posterior.md.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData
from fedrouter.numerics.arrays import Floats
from fedrouter.numerics.elementary import compute_log
from fedrouter.numerics.linear_systems import center_covariance, invert_blockwise, multiply_matrices, sum_pairwise
from fedrouter.policy.table.reference import apply_cost_link

# Prior variances of a further offset of routed rows in log-odds, of an offset and a factor on the scale of quality, and
# of a slope on the table's log-odds within each model.
_GRADER_VARIANCES = np.array([0.2, 0.03, 0.1, 0.3]) ** 2
# The fit with that slope counts if it divides the squared norm of the preferences by more than this.
_MIN_NORM_RATIO = 2.0
# Of a preference and of leniency: for a table that does not state how firms differ, and the least for one that does.
_DEFAULT_VARIANCES, _MIN_VARIANCES = (0.1**2, 0.5**2), (0.02**2, 0.15**2)
# Of the level of a model on which the table has no evidence.
_UNKNOWN_LEVEL_VARIANCE = 2.0**2
# A covariance that is fitted to few firms has directions with almost no variance, in which no row would count. So this
# share of it is replaced by one that knows only the models' families.
_SHRINKAGE = 0.25
# Of the Student t priors on preferences and leniency, under which enough rows show that a firm is unlike the others.
_DEGREES_OF_FREEDOM = 4
# The builder's `compute_critical_score()`, written out because a logarithm may round differently on another CPU.
CRITICAL_SCORE = 3.09
# Beyond these log-odds plus that many prior deviations, a grader's bias toward a model is as likely as a preference.
_PLAUSIBLE_PREFERENCE = 0.35
# The log of the prior odds against an inverted grader. The test adds this variance to each row, for the table's errors.
_INVERSION_PENALTY, _MISFIT_VARIANCE = 12.0, 0.03
# Real scores vary more than their expectations. Below this ratio of the variances, a source's scores are placeholders.
_MIN_VARIANCE_RATIO, _MAX_CONFIRMING_DISTANCE = 0.05, 0.1
# Limits the weight of a row whose predicted quality is near 0 or 1.
MIN_SLOPE = 0.03
_MAX_SHIFT, _BIN_COUNT = 4.0, 64
# Fisher scoring diverges on scores far from the table's unless its steps are limited.
_MAX_STEP_COUNT, _MAX_STEP, _TOLERANCE = 24, 1.0, 0.002


class Prior(NamedTuple):
    covariance: Floats  # [M, M]; it carries a result over to the models that were not tried.
    leniency_variance: float


class Grades(NamedTuple):
    """[n] each. `models` are indices into the table's pool."""

    models: NDArray[np.intp]
    predicted_quality: Floats
    scores: Floats
    is_routed: NDArray[np.bool_]

    def select_rows(self, selection: NDArray[np.bool_]) -> "Grades":
        return Grades._make(np.asarray(column)[selection] for column in self)


class Posterior(NamedTuple):
    means: Floats  # [M]; in log-odds.
    covariance: Floats  # [M, M]; of the preferences plus leniency, which is what a grade shows.
    dispersion: float  # The variance of the firm's scores as a share of that of binary scores.
    models: NDArray[np.intp]  # [n]; of the rows.
    # [n]; the first and the negated second derivative of each row's log-likelihood by its log-odds.
    gradients: Floats
    precisions: Floats  # 0 for a placeholder.

    @property
    def row_counts(self) -> NDArray[np.intp]:
        return np.bincount(self.models[self.precisions > 0], minlength=len(self.means))

    def sum_by_model(self, values: Floats) -> Floats:
        return np.asarray(np.bincount(self.models, values, len(self.means)), np.float64)


class _Bins(NamedTuple):
    """The rows of one source, grouped by model and predicted quality."""

    means: Grades
    row_counts: NDArray[np.intp]
    scatter: float  # The sum of the squared differences between each score and its bin's mean.


class _Fit(NamedTuple):
    posterior: Posterior  # Of the T tried models. Its covariance [T + 1, T + 1] has leniency as the last variable.
    scale: float  # The fitted factor on the prior covariance.
    log_likelihood: float
    norms: tuple[float, float]  # The squared Mahalanobis norms of the preferences and of leniency.


def compute_prior(table: TableData) -> Prior:
    arrays, model_count = table.arrays, len(table.header.models)
    families = np.array([model.family or f" {model.name}" for model in table.header.models])
    kernel = (np.eye(model_count) + (families == families[:, None])) / 2
    level_variances = _UNKNOWN_LEVEL_VARIANCE * (arrays.quality_margins[-1] >= NO_EVIDENCE_MARGIN)
    if not arrays.firm_covariance.any():
        return Prior(_DEFAULT_VARIANCES[0] * kernel + np.diag(level_variances), _DEFAULT_VARIANCES[1])
    offsets = arrays.firm_covariance.astype(np.float64)
    covariance = center_covariance(offsets, np.full(model_count, 1 / model_count))
    variance = max(float(sum_pairwise(covariance.diagonal())) / model_count, _MIN_VARIANCES[0])
    # The table's level for a model is itself a mean over the firms that tried it.
    level_variances += variance / np.maximum(arrays.firm_counts[-1], 1)
    return Prior(
        (1 - _SHRINKAGE) * covariance + variance * _SHRINKAGE * kernel + np.diag(level_variances),
        max(float(sum_pairwise(offsets.ravel())) / offsets.size, _MIN_VARIANCES[1]),
    )


def fit_posterior(prior: Prior, grades: Grades, may_have_slope: bool = True) -> Posterior:
    """Only tried models enter the matrix inversions."""
    tried, columns = np.unique(grades.models, return_inverse=True)
    tried_covariance, grades = prior.covariance[np.ix_(tried, tried)], grades._replace(models=columns)
    precision = invert_blockwise(tried_covariance)
    fit, scale, _, (norm, _) = _fit_grades(precision, prior.leniency_variance, grades)
    if may_have_slope and scale > 1:
        # Scores that vary less than predicted also fit a leniency that saturates the link, with opposite preferences.
        sloped = _fit_grades(precision, prior.leniency_variance, grades, has_slope=True)
        if _MIN_NORM_RATIO * sloped.norms[0] < norm:
            fit, scale = sloped[:2]
    gains = multiply_matrices(prior.covariance[:, tried], precision)
    gains[tried] = np.eye(len(tried))
    loadings = np.column_stack([gains, np.ones(len(gains))])
    explained = np.pad(scale * tried_covariance, (0, 1)) - fit.covariance
    covariance = scale * prior.covariance - multiply_matrices(multiply_matrices(loadings, explained), loadings.T)
    means = sum_pairwise(gains * fit.means)
    limits = _PLAUSIBLE_PREFERENCE + CRITICAL_SCORE * np.sqrt(prior.covariance.diagonal())
    means -= np.maximum(means - limits, 0) / 2
    return fit._replace(means=means, covariance=covariance, models=tried[columns])


def find_inverted_rows(prior: Prior, grades: Grades) -> NDArray[np.bool_]:
    """Return the rows of the sources that fit far better when reversed. Models that fail look the same."""
    inverted_rows, sources = np.zeros_like(grades.is_routed), _list_sources(grades)
    selections = [
        rows
        for rows in [np.ones_like(grades.is_routed), *sources][: 2 * len(sources) - 1]
        if _compute_covariance(grades.scores[rows], grades.predicted_quality[rows]) < 0
    ]
    if not selections:
        return inverted_rows
    tried, columns = np.unique(grades.models, return_inverse=True)
    precision, grades = invert_blockwise(prior.covariance[np.ix_(tried, tried)]), grades._replace(models=columns)
    *_, log_likelihood, norms = _fit_grades(precision, prior.leniency_variance, grades)
    tail_indices = _DEGREES_OF_FREEDOM + np.array([len(tried), 1])
    max_density = log_likelihood - math.fsum(tail_indices * [math.log1p(x / _DEGREES_OF_FREEDOM) for x in norms]) / 2
    for is_inverted in selections:
        scores = np.where(is_inverted, 1 - grades.scores, grades.scores)
        candidate = _fit_grades(precision, prior.leniency_variance, grades._replace(scores=scores))
        # This hypothesis has normal priors: the firm must otherwise look ordinary.
        if (density := candidate.log_likelihood - sum(candidate.norms) / 2 - _INVERSION_PENALTY) > max_density:
            inverted_rows, max_density = is_inverted, density
    return inverted_rows


def count_inverted_models(grades: Grades, is_selected: NDArray[np.bool_]) -> int:
    """Count the models whose selected rows of one source are significantly nearer to the table's when reversed."""
    keys = (2 * grades.models + grades.is_routed)[is_selected]
    # Reversing a score lowers its squared error by 4 times this.
    gains = ((0.5 - grades.scores) * (grades.predicted_quality - 0.5))[is_selected]
    is_inverted = np.bincount(keys, gains) > CRITICAL_SCORE * np.sqrt(np.bincount(keys, gains * gains))
    return len(np.unique(np.flatnonzero(is_inverted) // 2))


def shift_quality(quality: Floats, shifts: Floats) -> Floats:
    """Add `shifts` to the log-odds of `quality`."""
    odds = quality * apply_cost_link(shifts.astype(np.float32))
    return np.asarray(odds / (odds + (1 - quality)))


def _list_sources(grades: Grades) -> list[NDArray[np.bool_]]:
    return [rows for rows in (grades.is_routed, ~grades.is_routed) if rows.any()]


def _compute_covariance(left: Floats, right: Floats) -> float:
    left, right = (values - sum_pairwise(values) / max(len(values), 1) for values in (left, right))
    return float(sum_pairwise(left * right)) / max(len(left), 1)


def _has_placeholders(source: Grades) -> bool:
    scores, predictions = source.scores, source.predicted_quality
    return _compute_covariance(scores, scores) < _MIN_VARIANCE_RATIO * _compute_covariance(predictions, predictions)


def _fit_grades(precision: Floats, leniency_variance: float, grades: Grades, has_slope: bool = False) -> _Fit:
    """Maximize the posterior by Fisher scoring. `precision` is the prior's, for the tried models."""
    count, selections, grader_variances = len(precision), _list_sources(grades), _GRADER_VARIANCES[: 3 + has_slope]
    sources = list(map(grades.select_rows, selections))
    has_placeholders, (gradients, precisions) = list(map(_has_placeholders, sources)), np.zeros((2, len(grades.scores)))
    if all(has_placeholders):
        covariance = np.pad(invert_blockwise(precision), (0, 1))
        covariance[count, count] = leniency_variance
        return _Fit(Posterior(np.zeros(count), covariance, 0.5, grades.models, gradients, precisions), 1, 0, (0, 0))
    if any(has_placeholders):
        # One score throughout may say how well some models do together, unless real scores of a model contradict it.
        index = has_placeholders.index(True)
        source, other = sources[index], sources[1 - index]
        distances = np.square(other.scores - np.median(source.scores)) - _MAX_CONFIRMING_DISTANCE**2
        is_kept = np.bincount(other.models, distances, count)[source.models] <= 0
        sources[index] = source.select_rows(is_kept)
    # Both priors start wider than is plausible, because a narrow one can be a local optimum.
    values, scale, variance = np.zeros(count + 1 + len(grader_variances)), max(precision.diagonal().min(), 1), 1.0
    all_bins, weights = list(map(_bin_grades, sources)), [0.0] * len(sources)
    all_deviations = [_center_log_odds(bins) for bins in all_bins]
    for _ in range(_MAX_STEP_COUNT):
        gram, moments = np.diag(np.r_[np.zeros(count), 1 / variance, 1 / grader_variances]), np.zeros(len(values))
        gram[:count, :count], log_density, fitted_scale = precision / scale, 0.0, scale
        for index, (source, row_counts, scatter) in enumerate(all_bins):
            covariates, targets, slopes, residuals, gain = _linearize_grades(
                source, values, count, all_deviations[index]
            )
            squared_error = sum_pairwise(row_counts * residuals * residuals) + scatter + 1
            weight = float((sum_pairwise(row_counts * slopes) + 1) / squared_error)
            products = _sum_products(
                source.models, count, covariates, targets, gain * gain * weight * row_counts * slopes
            )
            if has_placeholders[index]:
                products = np.outer(products[:, count], products[count]) / max(products[count, count], 1e-12)
            else:
                weights[index], dispersion = weight, 1 / weight
                log_density -= row_counts.sum() / 2 * math.log(squared_error + _MISFIT_VARIANCE * row_counts.sum())
            gram, moments = gram + products[:, :-1], moments + products[:, -1]
        covariance = invert_blockwise(gram)
        step = sum_pairwise(covariance * moments) - values
        values = values + step / max(np.abs(step).max() / _MAX_STEP, 1)
        # MacKay's update: the squared norm of the preferences over the number of them that the rows determine.
        determined_count = count - sum_pairwise((precision * covariance[:count, :count]).ravel()) / scale
        norm = sum_pairwise(values[:count] * sum_pairwise(precision * values[:count]))
        scale = max((_DEGREES_OF_FREEDOM + norm) / (_DEGREES_OF_FREEDOM + determined_count), 1)
        squared_leniency = np.square(values[count]) + covariance[count, count]
        variance = (_DEGREES_OF_FREEDOM * leniency_variance + squared_leniency) / (_DEGREES_OF_FREEDOM + 1)
        if max(np.abs(step).max(), abs(scale / fitted_scale - 1) / 10) < _TOLERANCE:
            break
    log_density -= math.fsum(np.square(values[count + 1 :]) / grader_variances) / 2
    for rows, source, weight in zip(selections, sources, weights, strict=True):
        if weight:
            # The gradients keep what the slope explains, for the terms that vary with the query.
            *_, slopes, residuals, gain = _linearize_grades(source, values, count, np.zeros(len(source.scores)))
            gradients[rows], precisions[rows] = gain * weight * residuals, gain * gain * weight * slopes
    covariance = covariance[: count + 1, : count + 1]
    posterior = Posterior(values[:count], covariance, dispersion, grades.models, gradients, precisions)
    return _Fit(posterior, fitted_scale, log_density, (float(norm), values[count] * values[count] / leniency_variance))


def _bin_grades(source: Grades) -> _Bins:
    keys = source.models * (_BIN_COUNT + 1) + (source.predicted_quality * _BIN_COUNT).astype(np.intp)
    bins = np.flatnonzero(row_counts := np.bincount(keys))
    columns = source.predicted_quality, source.scores
    quality, scores = (np.bincount(keys, values) / np.maximum(row_counts, 1) for values in columns)
    means = Grades(bins // (_BIN_COUNT + 1), quality[bins], scores[bins], source.is_routed[: len(bins)])
    return _Bins(means, row_counts[bins], float(sum_pairwise(np.square(source.scores - scores[keys]))))


def _center_log_odds(bins: _Bins) -> Floats:
    """Return each bin's predicted log-odds less its model's mean, in which a bin counts by its information."""
    quality, models = bins.means.predicted_quality.clip(1 / _BIN_COUNT, 1 - 1 / _BIN_COUNT), bins.means.models
    log_odds, weights = compute_log(quality / (1 - quality)), bins.row_counts * quality * (1 - quality)
    return np.asarray(log_odds - np.bincount(models, weights * log_odds)[models] / np.bincount(models, weights)[models])


def _linearize_grades(
    grades: Grades, values: Floats, count: int, deviations: Floats
) -> tuple[Floats, Floats, Floats, Floats, float]:
    """Return the grader's covariates [C, n], the targets, slopes and residuals [n], and the gain of the grader.

    `values` has `count` preferences, and then the C coefficients. The last, if C is 5, is the slope on `deviations`.
    """
    leniency, routed_offset, offset, factor, *slope = values[count:]
    shifts = values[grades.models] + leniency + routed_offset * grades.is_routed + sum(slope) * deviations
    shifts = shifts.clip(-_MAX_SHIFT, _MAX_SHIFT)
    quality, gain = shift_quality(grades.predicted_quality, shifts), max(1 + factor, 1)
    slopes, errors = np.maximum(quality * (1 - quality), MIN_SLOPE), grades.scores - quality
    units = 1 / (gain * slopes)
    covariates = np.array([np.ones_like(slopes), grades.is_routed, units, (quality - 0.5) * units, deviations])
    residuals = errors - offset - factor * (quality - 0.5)
    return covariates[: len(values) - count], shifts + errors * units, slopes, residuals, gain


def _sum_products(models: NDArray[np.intp], count: int, covariates: Floats, targets: Floats, weights: Floats) -> Floats:
    """Return X'W[X, targets], where X has one indicator for each of `count` models, and then `covariates` [C, n]."""
    columns = np.vstack([covariates, targets])
    model_sums = np.array([np.bincount(models, weights * values, count) for values in columns]).T
    products = np.array([sum_pairwise(weights * values * columns) for values in covariates])
    return np.block([[np.diag(model_sums[:, 0]), model_sums], [model_sums[:, :-1].T, products]])
