"""Compares a model's results before and after a period, net of the differences between firms and queries."""

from collections.abc import Callable
from functools import partial
from typing import Literal, NamedTuple

import numpy as np
from scipy.special import expit, logit

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.grouping import combine_keys
from fedrouter.policy.builder.evidence import average_by_keys
from fedrouter.policy.builder.incremental.spatial_scan import Contrast

# Variances on the scale of scores that cap a firm's weight: in one topic, and in all topics together.
_FIRM_TOPIC_VARIANCE, _FIRM_VARIANCE = 0.1**2, 0.06**2
# The firms that deviate most are left out, so that no two firms can cause or distort a change.
_MAX_TRIMMED_FIRM_COUNT, _FIRMS_PER_TRIMMED_FIRM = 2, 4
_TABLE_ERROR_VARIANCE = 0.25**2
_MIN_PRECISION = 1e-9
_SWEEP_COUNT = 6
_MIN_STANDARD_SCORE = 4.0


class Metric(NamedTuple):
    """A mean of cells, with its link function to scores.

    `tolerance` is the standard deviation of the apparent change of an unchanged model in one topic, in quality
    points or relative cost. It arises because the table predicts the effect of routing only approximately.
    The nominal variance of a contrast is right for binary scores, and too large for finer ones. It is multiplied by the
    root of the dispersion, within `min_variance_factor` and 1.
    """

    name: Literal["quality", "cost"]
    link: Callable[[Array], Array]
    inverse_link: Callable[[Array], Array]
    # The Fisher information of one evaluation about the score, and the derivative of the mean, given the mean.
    compute_information: Callable[[Array], Array]
    compute_derivative: Callable[[Array], Array]
    tolerance: float
    min_variance_factor: float


def _compute_binomial_variances(means: Array) -> Array:
    return np.asarray(np.maximum(means * (1 - means), 0.02))


QUALITY = Metric(
    "quality",
    lambda means: logit(np.clip(means, 0.005, 0.995)),
    expit,
    _compute_binomial_variances,
    _compute_binomial_variances,
    0.02,
    0.65,
)
COST = Metric("cost", lambda means: np.log(np.maximum(means, 1e-12)), np.exp, np.ones_like, np.asarray, 0.12, 1.0)
# The share of the tolerance that all topics have in common.
_SHARED_TOLERANCE_SHARE = 0.5
# A topic is new if its share of the first logs is below this multiple of its share of all evidence. Its first rows
# were predicted by tables that could not tell its parts apart, so its tolerance is larger.
_MAX_NEW_TOPIC_RATIO, _NEW_TOPIC_TOLERANCE_FACTOR = 0.25, 4


class Observations(NamedTuple):
    """Mean observed and predicted values with their keys."""

    models: Array
    firms: Array
    topics: Array
    periods: Array
    counts: Array
    observed: Array
    predicted: Array

    def select_rows(self, rows: Array | slice) -> "Observations":
        return Observations(*(values[rows] for values in self))

    def merge_rows(self, *keys: Array) -> "Observations":
        """Return one row per distinct combination of `keys`, in ascending order."""
        first_rows, counts, (observed, predicted) = average_by_keys(keys, self.counts, (self.observed, self.predicted))
        return self.select_rows(first_rows)._replace(counts=counts, observed=observed, predicted=predicted)


# Returns a contrast without the firms that deviate most in the topics of a mask [topic_count]. False keeps all firms.
ContrastFunction = Callable[[Array | bool], Contrast]


class PeriodComparison:
    """The `observations` of one metric, whose periods count from 0, with the firms' effects fitted."""

    def __init__(self, observations: Observations, metric: Metric, firm_count: int, topic_count: int) -> None:
        self.metric, self._firm_count, self._topic_count = metric, firm_count, topic_count
        rows = self._rows = observations.merge_rows(*observations[:4])
        totals, initial_totals = (
            np.bincount(rows.topics, rows.counts * mask, topic_count) for mask in (1, rows.periods == 0)
        )
        self._is_new = initial_totals * totals.sum() < _MAX_NEW_TOPIC_RATIO * totals * initial_totals.sum()
        self._tolerances = metric.tolerance * np.where(self._is_new, _NEW_TOPIC_TOLERANCE_FACTOR, 1)
        self._dispersion = self._firm_model_variance = 1.0
        if len(self._rows.counts):
            self._fit_firm_effects()

    def compare_periods(
        self,
        model: int,
        first_period: int,
        period: int,
        shifts: Array,
        *,
        is_in_table: bool = False,
        tolerance_factor: float = 1,
    ) -> ContrastFunction:
        """Compare the periods from `period` on with those from `first_period` up to it.

        `shifts` [period_count, topic_count] are the scores by which other changes explain a period's results.
        `is_in_table` means that the predictions already reflect a change at `period`.
        """
        rows = self._select_rows(model, range(first_period, len(shifts)))
        predicted = self.metric.inverse_link(self.metric.link(rows.predicted) + shifts[rows.periods, rows.topics])
        sides = self._merge_sides(rows._replace(predicted=predicted), period)
        return partial(self._contrast_sides, sides, is_in_table, tolerance_factor)

    def compare_with_table(self, model: int, periods: range, variances: Array | None = None) -> ContrastFunction:
        """Compare `periods` with their predictions, which count as exact without `variances`."""
        sides = self._merge_sides(self._select_rows(model, periods), periods.start)
        return partial(self._contrast_with_table, sides, 0 if variances is None else _TABLE_ERROR_VARIANCE + variances)

    def count_unchanged_firms(self, model: int, first_period: int, period: int, steps: Array) -> int:
        """Count the firms whose results from `first_period` on rule out the topics' `steps` at `period`."""
        rows = self._select_rows(model, range(first_period, self._rows.periods.max(initial=0) + 1))
        rows = rows._replace(periods=(rows.periods >= period).astype(np.intp))
        later = rows.select_rows(rows.periods == 1)
        sums, counts = (np.bincount(later.firms, later.counts * x, self._firm_count) for x in (steps[later.topics], 1))
        rows, firm_steps = rows.merge_rows(rows.firms, rows.periods), sums / np.maximum(counts, _MIN_PRECISION)
        values = np.full((2, 2, self._firm_count), _MIN_PRECISION)
        values[:, rows.periods, rows.firms] = self._compute_residuals(rows)
        differences, errors = values[0, 1] - values[0, 0], np.sqrt((1 / values[1]).sum(axis=0) + _FIRM_VARIANCE)
        is_far = np.abs(differences - firm_steps) > _MIN_STANDARD_SCORE * errors
        return int(np.count_nonzero(is_far & (np.abs(differences) < np.abs(firm_steps) / 2)))

    def _contrast_sides(
        self, sides: Observations, is_in_table: bool, tolerance_factor: float, trimmed_topics: Array | bool
    ) -> Contrast:
        levels, precisions, errors = self._measure_sides(sides, trimmed_topics)
        if not is_in_table:
            # The table has the shape of the earlier results, so a topic with few of them borrows from the others.
            weights = precisions[0] / (1 + _TABLE_ERROR_VARIANCE * precisions[0])
            prior_precision = 1 / (_TABLE_ERROR_VARIANCE + np.sum(precisions[1] > _MIN_PRECISION) / weights.sum())
            # For a new topic, the table has only a guess, and a wrong guess is no change of the model.
            prior_precisions = prior_precision * ~self._is_new
            precisions[0] += prior_precisions
            levels[0] += (np.average(levels[0], weights=weights) - levels[0]) * prior_precisions / precisions[0]
        return self._create_contrast(levels[1] - levels[0], (1 / precisions).sum(axis=0), tolerance_factor * errors)

    def _contrast_with_table(
        self, sides: Observations, variance: Array | float, trimmed_topics: Array | bool
    ) -> Contrast:
        levels, precisions, errors = self._measure_sides(sides, trimmed_topics)
        return self._create_contrast(levels[1], 1 / precisions[1] + variance, errors)

    def _create_contrast(self, differences: Array, variances: Array, errors: Array) -> Contrast:
        factor = np.clip(self._dispersion**0.5, self.metric.min_variance_factor, 1)
        precisions = 1 / (factor * variances + errors**2)
        return Contrast(differences, precisions, _SHARED_TOLERANCE_SHARE * errors)

    def _select_rows(self, model: int, periods: range) -> Observations:
        rows = self._rows.select_rows(slice(*self._rows.models.searchsorted([model, model + 1])))
        return rows.select_rows((rows.periods >= periods.start) & (rows.periods < periods.stop))

    def _merge_sides(self, rows: Observations, period: int) -> Observations:
        """Return one row per firm, topic and side. Its `periods` is 0 before `period`, and 1 from then on."""
        rows = rows._replace(periods=(rows.periods >= period).astype(np.intp))
        return self._cap_counts(rows.merge_rows(rows.firms, rows.topics, rows.periods))

    def _measure_sides(self, sides: Observations, trimmed_topics: Array | bool) -> tuple[Array, Array, Array]:
        """Return the levels and precisions [2, topic_count] of both sides, and the tolerance per topic."""
        if np.any(trimmed_topics):
            is_examined = np.broadcast_to(trimmed_topics, self._topic_count)[sides.topics]
            sides = sides.select_rows(~np.isin(sides.firms, self._find_deviating_firms(sides.select_rows(is_examined))))
        sides = sides.merge_rows(sides.topics, sides.periods)
        values = np.full((3, 2, self._topic_count), _MIN_PRECISION)
        information = self.metric.compute_information(sides.predicted)
        values[:, sides.periods, sides.topics] = *self._compute_residuals(sides), information
        return values[0], values[1], self._tolerances / values[2, 1]

    def _cap_counts(self, rows: Observations) -> Observations:
        """Reduce the counts to effective ones, given the errors that a firm's evaluations share."""
        weights = self.metric.compute_information(rows.predicted) / self._dispersion
        counts = rows.counts / (1 + _FIRM_TOPIC_VARIANCE * weights * rows.counts)
        firm_sides = 2 * rows.firms + rows.periods
        totals = np.bincount(firm_sides, weights * counts, 2 * self._firm_count)
        # How well a model serves a firm is known only as far as the other side shows it.
        variances = _FIRM_VARIANCE + 1 / (1 / self._firm_model_variance + totals[firm_sides ^ 1])
        return rows._replace(counts=counts / (1 + variances * totals[firm_sides]))

    def _find_deviating_firms(self, rows: Observations) -> Array:
        """Return the firms whose squared residuals, by topic and overall, most exceed their expectation."""
        excesses = np.zeros(self._firm_count)
        for parts in (rows, rows.merge_rows(rows.firms, rows.periods)):
            residuals, precisions = self._compute_residuals(parts)
            excesses += np.bincount(parts.firms, precisions * residuals**2 - 1, self._firm_count)
        trimmed_count = min(_MAX_TRIMMED_FIRM_COUNT, self._firm_count // _FIRMS_PER_TRIMMED_FIRM)
        return np.argsort(-excesses)[:trimmed_count]

    def _compute_residuals(self, rows: Observations) -> tuple[Array, Array]:
        """Return observed minus predicted scores, and precisions under which their weighted sum is unbiased."""
        metric = self.metric
        # Without two evaluations at the prediction, a few perfect scores would be a huge residual.
        # Costs that vary little have small effective counts, against which two would distort a large change.
        prior_count = 2 * min(self._dispersion, 1) if metric is COST else 2
        means = rows.predicted + (rows.observed - rows.predicted) * rows.counts / (rows.counts + prior_count)
        residuals = (metric.link(means) - metric.link(rows.predicted)) * (1 + prior_count / rows.counts)
        linear_residuals = (rows.observed - rows.predicted) / metric.compute_derivative(rows.predicted)
        ratios = np.divide(linear_residuals, residuals, np.ones_like(residuals), where=np.abs(residuals) > 1e-2)
        return residuals, ratios * rows.counts * metric.compute_information(rows.predicted) / self._dispersion

    def _fit_firm_effects(self) -> None:
        """Backfit a mixed model, and add its firm terms to the predictions. The other terms absorb any change."""
        metric, rows = self.metric, self._rows
        models, firms, topics, periods = rows[:4]
        key_sets = [(models, periods), (models, periods, topics), (firms,), (firms, models), (firms, topics)]
        labels, first_firm_term = [combine_keys(keys) for keys in key_sets], 2
        variances, effects = [4.0, 0.1, 0.1, 0.03, 0.01], [np.zeros(label.max() + 1) for label in labels]
        scores = metric.link(rows.predicted)
        for _ in range(_SWEEP_COUNT):
            means = metric.inverse_link(scores)
            residuals = (rows.observed - means) / metric.compute_derivative(means)
            information = rows.counts * metric.compute_information(means)
            weights, parameter_count = 1 / (self._dispersion / information + _FIRM_TOPIC_VARIANCE), 0.0
            # The linearization overshoots far from the fit.
            residuals = np.clip(residuals, *np.multiply.outer([-1, 1], 1 + 3 / np.sqrt(weights)))
            for term, label in enumerate(labels):
                totals = np.bincount(label, weights)
                precisions = totals + 1 / variances[term]
                steps = (np.bincount(label, weights * residuals) - effects[term] / variances[term]) / precisions
                effects[term] += steps
                scores, residuals = scores + steps[label], residuals - steps[label]
                effective_count = (totals / precisions).sum()
                parameter_count += effective_count
                if term >= first_firm_term:
                    variances[term] = (effects[term] @ effects[term] + variances[term]) / (effective_count + 1)
            residual_count = max(len(scores) - parameter_count, 1)
            squares = np.minimum(information * residuals**2, 25 * self._dispersion)
            self._dispersion = max((squares.sum() + 1) / (residual_count + 1), 0.01)
        firm_effects = sum(effects[term][labels[term]] for term in range(first_firm_term, len(labels)))
        self._rows = rows._replace(predicted=metric.inverse_link(metric.link(rows.predicted) + firm_effects))
        self._firm_model_variance = variances[first_firm_term + 1]
