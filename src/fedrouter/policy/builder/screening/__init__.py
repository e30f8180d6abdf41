"""Finds the sources whose scores or costs contradict those of the other firms. See journal/screening-model.md.

One robust likelihood serves quality and cost. A source either lies within its tolerance of the model's level plus the
firm's own effect, or has a fault of any size, at a fixed loss. The level with the lowest total loss is the true one.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.evidence import is_evidence_thin
from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.screening.discounts import MIN_DISCOUNT, Mixture, fit_mixture
from fedrouter.policy.builder.settings import compute_critical_score

# With fewer firms, there is no majority to contradict.
MIN_SCREENED_FIRM_COUNT = 3
# This many firms may upload anything about a model. So may this share of its sources, if that is more.
MAX_FAULTY_FIRM_COUNT, _MAX_LOW_SHARE = 2, 0.1
# Lengths explain these factors between all costs of one firm and those of the others. Beyond them, the firm has a
# discount on each of its models, or another unit.
MIN_FIRM_COST_RATIO, MAX_FIRM_COST_RATIO = 0.25, 10.0
# A source contradicts a level from this distance on: standard errors, plus a constant. It has four tests: too high and
# too low, in quality and in cost.
_STANDARD_ERROR_COUNT, _MIN_TOLERANCE = compute_critical_score(4), 0.1
# Two sets of sources contradict each other only if both have samples in the same regions: this fraction of the smaller
# set's, or this many beyond the first such region, which may hold two topics.
_MIN_SHARED_FRACTION, _MIN_SHARED_COUNT = 0.25, 20
# The weight of a source's price if its firm has a discount on another model.
_DISCOUNTED_FIRM_WEIGHT = 0.1
# Scales an excluded source's tolerance and loss, so that the iteration does not alternate between two verdicts.
_HYSTERESIS = 0.8
_CANDIDATE_COUNT = 33
# A level's prior is a Student t distribution.
_PRIOR_FREEDOM = 20
# In logits: the error of a level that the spread around the other models' line includes already.
_LEVEL_VARIANCE = 0.1
# A larger share of all firms that agree on a model's quality is a group of firms that differ, and no fault.
_MAX_FAULTY_SHARE = 0.125
# With few other models, this sum of squares over these degrees of freedom makes the prior too wide to decide anything.
_RIDGE, _PRIOR_SQUARE, _MIN_FREEDOM = 1e-3, 0.2, 0.1


class _FaultModel(NamedTuple):
    """The losses are negative log probabilities."""

    source_loss: float  # Of each source with a fault.
    low_loss: float  # Of any fault to the model's disadvantage.
    excess_loss: float  # Of more than MAX_FAULTY_FIRM_COUNT faults.


# Any number of firms may have a discount.
_QUALITY_FAULTS, _COST_FAULTS = _FaultModel(1.0, 0.5, 100.0), _FaultModel(0.6, 1.6, 0.0)


class SourceMeans(NamedTuple):
    """Each source's mean score on equal queries, relative to the fitted one. A missing source has a precision of 0."""

    means: Floats  # [firm_count, M]
    precisions: Floats  # [firm_count, M]

    def count_sources(self) -> NDArray[np.intp]:
        return np.asarray(np.count_nonzero(self.precisions, axis=0))

    def mask_means(self) -> np.ma.MaskedArray:
        return np.ma.masked_array(self.means, self.precisions == 0)


class FittedLevels(NamedTuple):
    """What one regression currently says about each model's level, its mean logit or log cost."""

    levels: Floats  # [M]
    sources: SourceMeans
    is_excluded: NDArray[np.bool_]  # [firm_count, M]


class LevelPrior(NamedTuple):
    """What the other models predict for each model's level [M], relative to the fitted level."""

    offsets: Floats
    variances: Floats


class Fault(NamedTuple):
    """Of one firm and model, by index. `reason` can have the fields `models` and `size`."""

    firm: Any
    model: Any
    reason: str
    size: Any = 0.0


class Screening(NamedTuple):
    """An error is 0 for a source that agrees with its model's level."""

    quality_errors: Floats  # [firm_count, M]; logits.
    is_specialty: NDArray[np.bool_]  # [K, M]; the scores that explain why sources without a common region differ.
    firm_cost_errors: Floats  # [firm_count, 1]; the log ratio of all of a firm's costs to the full prices.
    source_cost_errors: Floats  # [firm_count, M]; the log ratio to the full price, beyond the firm's.
    is_cost_specialty: NDArray[np.bool_]  # [K, M]


def screen_sources(
    design: Design, quality: FittedLevels, cost: FittedLevels, mixture: Mixture | None, list_prices: Floats
) -> Screening:
    """Find the sources that contradict the most plausible quality and price of their model.

    `mixture` is the result of `fit_cost_mixture`. `list_prices` [M] are not positive where unknown.
    """
    grader_counts = quality.sources.count_sources()
    is_known = (grader_counts > 0) & (cost.sources.count_sources() > 0)
    # The suspects must not make a low price plausible through low scores. A quality that depended on the verdict on
    # the price would let the two verdicts alternate.
    ranks = np.clip(grader_counts - MAX_FAULTY_FIRM_COUNT - 1, 0, grader_counts // 2)
    high_firms = np.take_along_axis((-quality.sources.mask_means()).argsort(axis=0), ranks[None], axis=0)
    high_means, precisions = (np.take_along_axis(values, high_firms, axis=0)[0] for values in quality.sources)
    list_ratios = cost.levels - np.log(np.where(list_prices > 0, list_prices, 1))
    high_variances = 1 / (precisions + 1e-9) - 1 / quality.sources.precisions.max(initial=1e-9)
    high_variances = np.maximum(high_variances - _LEVEL_VARIANCE, 0)
    cost_priors = [
        predict_from_other_models(cost.levels, quality.levels + high_means, is_known, high_variances),
        predict_from_other_models(list_ratios, np.zeros_like(list_ratios), is_known & (list_prices > 0)),
    ]
    quality_prior = predict_from_other_models(quality.levels, cost.levels, is_known)
    quality_prior.variances[~is_known] = cost_priors[1].variances[list_prices <= 0] = np.inf
    errors = _find_errors(quality.sources, quality.is_excluded, [quality_prior], _QUALITY_FAULTS)[1]
    is_disjoint, is_specialty = _find_disjoint_sources(design, quality.sources.means, errors)
    errors[is_disjoint] = 0
    max_count = max(_MAX_FAULTY_SHARE * len(errors), min((len(errors) - 1) // 2, MAX_FAULTY_FIRM_COUNT))
    errors *= np.count_nonzero(errors, axis=0) <= max_count
    firm_errors, cost_errors = _find_cost_errors(cost, mixture, cost_priors)
    is_cost_specialty = np.zeros_like(is_specialty)
    # Dollars beside token sums hold no discount, so topics may explain their difference.
    if (savings := -cost_errors * design.sum_by_source(design.dollars).any(axis=0)).any():
        is_disjoint, is_cost_specialty = _find_disjoint_sources(design, -cost.sources.means, savings)
        cost_errors[is_disjoint] = 0
    return Screening(errors, is_specialty, firm_errors, cost_errors, is_cost_specialty)


def _find_disjoint_sources(
    design: Design, means: Floats, errors: Floats
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return the sources [firm_count, M] with `errors` of one sign that share almost no region with the other side.

    Their topics explain the difference. The second array [K, M] marks the regions of the side that has fewer.
    """
    is_disjoint = np.zeros(errors.shape, bool)
    is_specialty = np.zeros((design.region_count, design.model_count), bool)
    for has_error, min_count in ((errors > 0, MAX_FAULTY_FIRM_COUNT + 1), (errors < 0, 1)):
        if not has_error.any():
            continue
        # A source within its tolerance is on their side too if it is nearer to their mean than to the level.
        midpoints = np.ma.masked_array(means - errors / 2, ~has_error).mean(axis=0).filled(0)
        is_on_side = has_error | ((means - midpoints) * (errors * has_error).sum(axis=0) > 0)
        counts, other_counts = (design.count_evidence(mask)[0] for mask in (~is_on_side, is_on_side | (errors != 0)))
        shared_counts = np.minimum(counts, other_counts)
        totals, min_totals = shared_counts.sum(axis=0), np.minimum(counts.sum(axis=0), other_counts.sum(axis=0))
        is_separate = totals < _MIN_SHARED_FRACTION * min_totals
        is_separate &= totals - shared_counts.max(axis=0) < _MIN_SHARED_COUNT
        # Thin evidence stays excluded, because luck explains it as well.
        is_separate &= ~is_evidence_thin(counts.sum(axis=0), has_error.sum(axis=0))
        is_narrower = np.count_nonzero(counts, axis=0) <= np.count_nonzero(other_counts, axis=0)
        # The suspects can claim any specialty, but one in which the model fails attracts no traffic.
        is_separate &= ~is_narrower | (has_error.sum(axis=0) >= min_count)
        is_disjoint |= has_error & is_separate
        is_specialty |= np.where(is_narrower, counts > other_counts, other_counts > counts) & is_separate
    return is_disjoint, is_specialty


def _list_savings(sources: SourceMeans) -> tuple[Any, Floats]:
    """Return the masked negative log costs and their precisions. A model's only source shows nothing of its firm."""
    savings, counts = -sources.mask_means(), sources.count_sources()
    savings[:, counts == 1] = np.ma.masked
    return savings, sources.precisions * (counts > 1)


def fit_cost_mixture(sources: SourceMeans) -> Mixture | None:
    """Fit the mixture to the costs alone, or return None if no model has two sources."""
    (savings, precisions), counts = _list_savings(sources), sources.count_sources()
    if not precisions.any():
        return None
    # The first prices are high, but the firms that may be faulty cannot make all others pass for discounted.
    ranks = np.maximum(counts // 4, counts >= MIN_SCREENED_FIRM_COUNT)
    levels = -_select_ranked(-savings, ranks)
    # Where firms with long requests set the prices of some models only, the other firms' own ratios restore them.
    lengths = (savings - levels).min(axis=1, keepdims=True)
    lengths = lengths * (np.abs(lengths) > 2 * MIN_DISCOUNT)
    levels = -_select_ranked(lengths - savings, ranks)
    lowest = np.sort((savings - levels).min(axis=1).compressed())
    levels += lowest[: min(MAX_FAULTY_FIRM_COUNT, (len(lowest) - 1) // 2) + 1].max(initial=0)
    # Further down, a majority's discounts would fit better as the price, with surcharges for all other firms.
    return fit_mixture(savings.filled(0), precisions, levels, 2 * MIN_DISCOUNT)


def _find_cost_errors(cost: FittedLevels, fit: Mixture | None, priors: list[LevelPrior]) -> tuple[Floats, Floats]:
    """Move the mixture `fit` to each model's most plausible price. Return the two cost errors of Screening."""
    savings, precisions = _list_savings(cost.sources)
    if fit is None:
        return np.zeros((len(savings), 1)), precisions
    sources = SourceMeans(savings.filled(0) - fit.other_effects, precisions / (1 + precisions * fit.other_variances))
    has_discount = (precisions > 0) & (fit.noise_probabilities < 0.5) & (sources.means > fit.levels)
    weights = np.where(has_discount.sum(axis=1, keepdims=True) > has_discount, _DISCOUNTED_FIRM_WEIGHT, 1)
    priors = [LevelPrior(-offsets, variances) for offsets, variances in priors]
    levels = _find_errors(sources, cost.is_excluded, priors, _COST_FAULTS, weights)[0]
    if (is_moved := np.abs(levels - fit.levels) > MIN_DISCOUNT + _MIN_TOLERANCE).any():
        fit = fit_mixture(savings.filled(0), precisions, np.where(is_moved, levels, fit.levels), _MIN_TOLERANCE)
    # What all sources of a firm have in common is the firm's, also if it is a discount.
    deviations = savings - fit.levels
    bounds = (bound(deviations, axis=1, keepdims=True).filled(0) for bound in (np.min, np.max))
    common = np.clip(fit.firm_effects, *bounds)
    is_faulty = fit.noise_probabilities < np.where(cost.is_excluded, 0.5 / _HYSTERESIS, 0.5)
    # An error of exactly 0 would mean no fault.
    return -common, (common - deviations - 1e-9).filled(0) * is_faulty


def estimate_common_discounts(screening: Screening, sources: SourceMeans, answer_discounts: Floats) -> Floats:
    """Return the log ratio [M] of the discount that most sources of a model have on another model, or 0.

    It is also 0 if one source is known to pay in full: it has no discount, not even where other firms have one.
    It is at least `answer_discounts` [M], which the model's own bills show, if its sources agree on a price.
    """
    discounts = np.where(screening.source_cost_errors < -MIN_DISCOUNT, -screening.source_cost_errors, 0)
    is_source = sources.precisions > 0
    is_full_payer = ~discounts.any(axis=1) & is_source[:, discounts.any(axis=0)].any(axis=1)
    is_full_payer &= screening.firm_cost_errors[:, 0] > -MIN_DISCOUNT
    # If the sources disagree on a price, screening has already chosen the full one.
    has_full_price = is_source[is_full_payer].any(axis=0) | discounts.any(axis=0)
    values = np.ma.masked_array(discounts.max(axis=1, keepdims=True) * is_source, ~is_source | has_full_price)
    return np.maximum(compute_medians(values), answer_discounts * ~discounts.any(axis=0))


def _find_errors(
    sources: SourceMeans, was_excluded: NDArray[np.bool_], priors: list[LevelPrior], faults: _FaultModel,
    weights: Floats | float = 1.0,
) -> tuple[Floats, Floats]:  # fmt: skip
    """Return each model's most plausible level [M], and by how much a source contradicts it [firm_count, M], or 0.

    Higher means favor the model. Any number of sources may be too high, because discounts and a biased choice of
    queries affect many firms alike. Only a few may be too low. `weights` [firm_count, M] scale the losses of the
    sources that are too high.
    """
    counts, factors = sources.count_sources(), np.where(was_excluded, _HYSTERESIS, 1)
    tolerances = factors * (_MIN_TOLERANCE + _STANDARD_ERROR_COUNT / np.sqrt(sources.precisions + 1e-30))
    ranks = np.rint(np.linspace(0, np.maximum(counts - 1, 0), _CANDIDATE_COUNT)).astype(np.intp)
    candidates = np.take_along_axis(np.ma.sort(sources.mask_means(), axis=0).filled(0), ranks, axis=0)
    # Each model's sources are consecutive, and the first firm stands in for a model without any.
    models, firms = np.nonzero(((sources.precisions > 0) | (np.arange(len(factors))[:, None] == 0)).T)
    starts, cells = models.searchsorted(range(len(counts))), (firms, models)
    distances = np.clip((sources.means[cells] - candidates[:, models]) / tolerances[cells], -1, 1)
    squares = np.where(distances > 0, (factors * weights)[cells], factors[cells]) * distances**2
    losses = faults.source_loss * np.add.reduceat(squares, starts, axis=1)
    losses += faults.low_loss * np.minimum(np.minimum.reduceat(distances, starts, axis=1), 0) ** 2
    low_counts, high_counts = (np.add.reduceat(distances == side, starts, axis=1, dtype=int) for side in (-1, 1))
    losses += faults.excess_loss * (low_counts + high_counts > MAX_FAULTY_FIRM_COUNT)
    losses[low_counts > np.maximum(MAX_FAULTY_FIRM_COUNT, _MAX_LOW_SHARE * counts)] = np.inf
    for offsets, variances in priors:
        losses += _PRIOR_FREEDOM / 2 * np.log1p((candidates - offsets) ** 2 / (variances * _PRIOR_FREEDOM))
    levels = np.take_along_axis(candidates, losses.argmin(axis=0)[None], axis=0)[0]
    errors = sources.means - levels
    return levels, errors * (np.abs(errors) > tolerances)


def predict_from_other_models(
    values: Floats, covariates: Floats, is_known: NDArray[np.bool_], covariate_variances: Floats | float = 0.0
) -> LevelPrior:
    """Return the mean and variance [M] of each model's value, from a line through the other `is_known` models."""
    inputs = np.column_stack([np.ones_like(values), covariates - covariates @ is_known / max(is_known.sum(), 1)])
    weights = is_known * (1 - np.eye(len(values)))
    covariances = np.linalg.inv(np.einsum("mn,ni,nj->mij", weights, inputs, inputs) + _RIDGE * np.eye(2))
    coefficients = np.einsum("mij,mj->mi", covariances, (weights * values) @ inputs)
    predictions = coefficients @ inputs.T
    squares = (weights * (values - predictions) ** 2).sum(axis=1) + _PRIOR_SQUARE
    variances = squares / np.maximum(weights.sum(axis=1) - 1 - covariates.any(), _MIN_FREEDOM)
    leverages = np.einsum("mi,mij,mj->m", inputs, covariances, inputs)
    variances = variances * (1 + leverages) + coefficients[:, 1] ** 2 * covariate_variances
    return LevelPrior(predictions.diagonal() - values, variances)


def compute_medians(values: np.ma.MaskedArray) -> Floats:
    """Return the lower median of each column; 0 for an empty column."""
    return _select_ranked(values, values.count(axis=0) // 2)


def _select_ranked(values: np.ma.MaskedArray, ranks: NDArray[np.intp]) -> Floats:
    """Return from each column the value with `ranks` larger ones above it; 0 for an empty column."""
    return np.asarray(-np.take_along_axis(np.ma.sort(-values, axis=0).filled(0), ranks[None], axis=0)[0])
