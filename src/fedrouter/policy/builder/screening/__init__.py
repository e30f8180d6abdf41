"""Detection of firms whose scores or costs contradict those of the other firms."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.evidence import is_evidence_thin
from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.model.effects import Cells
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.settings import compute_critical_score

# With fewer firms, there is no majority to contradict.
MIN_SCREENED_FIRM_COUNT = 3
# Longer or shorter prompts explain up to this factor between all costs of one firm and those of the others.
MAX_FIRM_COST_RATIO = 10.0
# Below this factor, a firm may as well have a discount on each of its models.
MIN_FIRM_COST_RATIO = 0.25
# Above this factor, a firm is not suspected of such a discount.
_MIN_FULL_PAYER_COST_RATIO = 0.75
# Inverted scores have a slope of -1 on the others'. A much steeper line through a few cells explains nothing.
_MIN_INVERTED_SLOPE, _MAX_INVERTED_SLOPE = -2.0, -0.3
# In the pooled means, a firm's cells in one region and model count as at most this many samples.
_MAX_SAMPLE_COUNT = 100
_PRIOR_SAMPLE_COUNT = 20
# A source contradicts a level from this distance on: standard errors, plus a constant. It has four tests: too high and
# too low, in quality and in cost.
_STANDARD_ERROR_COUNT, _MIN_TOLERANCE = compute_critical_score(4), 0.1
# Two sets of sources contradict each other only if both have samples in the same regions: this fraction of the smaller
# set's, or this many beyond the first such region, which may hold two topics.
_MIN_SHARED_FRACTION, _MIN_SHARED_COUNT = 0.25, 20
# In log cost: midway between the full price and half of it.
_MAX_NEAR_DEVIATION = 0.35
# Fewer sources of a model are often all that near to its price by chance.
_MIN_UNANIMOUS_COUNT = 10
# This many firms may upload anything about a model. So may this share of its sources, if that is more.
MAX_FAULTY_FIRM_COUNT, _MAX_LOW_SHARE = 2, 0.1
# Negative log probabilities: of each source that contradicts a level, and of any erring to the model's disadvantage.
_QUALITY_LOSSES, _COST_LOSSES = (1.0, 0.5), (0.6, 1.6)
# The weight of a source's price if its firm has a discount on another model.
_DISCOUNTED_FIRM_WEIGHT = 0.1
# Scales an excluded source's tolerance and loss, so that the iteration does not alternate between two verdicts.
_HYSTERESIS = 0.8
_CANDIDATE_COUNT = 33
# A level's prior is a Student t distribution.
_PRIOR_FREEDOM = 20
# A larger share of all firms that agree on a model's quality is a group of firms that differ, and no fault.
_MAX_FAULTY_SHARE = 0.125
# With few other models, this sum of squares over these degrees of freedom makes the prior too wide to decide anything.
_RIDGE, _PRIOR_SQUARE, _MIN_FREEDOM = 1e-3, 0.2, 0.1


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


class Screening(NamedTuple):
    """An error is 0 for a source that agrees with its model's level."""

    quality_errors: Floats  # [firm_count, M]; logits.
    is_specialty: NDArray[np.bool_]  # [K, M]; the scores that explain why sources without a common region differ.
    firm_cost_errors: Floats  # [firm_count, 1]; the log ratio of all of a firm's costs to the full prices.
    source_cost_errors: Floats  # [firm_count, M]; the log ratio to the full price, beyond the firm's.


def find_inverted_firms(design: Design) -> NDArray[np.bool_]:
    """Return the minority of firms whose scores are inverted."""
    is_opposed = _find_opposed_firms(design)
    firm_count = np.count_nonzero(design.source_counts.any(axis=1))
    if firm_count == MIN_SCREENED_FIRM_COUNT and is_opposed.sum() > 1:
        # The inverted firm is half of what each other firm is compared with. Only its reversal makes all agree.
        for firm in np.flatnonzero(is_opposed):
            qualities = np.where(design.firms == firm, 1 - design.quality, design.quality)
            is_opposed[firm] = not _find_opposed_firms(replace(design, quality=qualities)).any()
    return np.asarray(is_opposed & (firm_count >= max(MIN_SCREENED_FIRM_COUNT, 2 * is_opposed.sum() + 1)))


def _find_opposed_firms(design: Design) -> NDArray[np.bool_]:
    """Return whether each firm's mean qualities fall where the pooled means of the other firms rise.

    The first test uses how hard a region is for all models. The second uses each model's mean there, and also works
    if all queries are equally hard. A firm that only prefers other models still agrees on which queries are hard, and
    passes both.
    """
    weights, centroids = _compute_weights(design), design.centroids

    def average_other_firms(values: Cells, groups: NDArray[np.intp], own_groups: NDArray[np.intp]) -> Cells:
        sums, totals = (
            np.bincount(groups, entry)[groups] - np.bincount(own_groups, entry)[own_groups]
            for entry in (weights * values, weights)
        )
        return np.asarray(sums / (totals + _PRIOR_SAMPLE_COUNT))

    centered = _center_values(design.quality, design.firm_models, weights)
    common = average_other_firms(centered, design.centroid_regions[centroids], design.centroid_firm_regions[centroids])
    centered = design.quality - np.average(design.quality, weights=weights)
    predictions = average_other_firms(centered, design.region_models, design.contributions)
    common_slopes, common_agreement = _regress_by_firm(design, common, weights, design.firm_models)
    slopes, overall_agreement = _regress_by_firm(design, predictions, weights, design.firms)
    max_score, is_agreeing = -compute_critical_score(2 * design.firm_count), common_agreement > compute_critical_score()
    is_inverted = (common_slopes < _MAX_INVERTED_SLOPE) & (common_agreement < max_score)
    is_inverted |= (slopes < _MAX_INVERTED_SLOPE) & (overall_agreement < max_score) & ~is_agreeing
    return np.asarray(is_inverted)


def screen_sources(
    design: Design, quality: FittedLevels, cost: FittedLevels, cost_variance: float, list_prices: Floats
) -> Screening:
    """Find the sources that contradict the most plausible quality and price of their model.

    `cost_variance` is the variance of log costs between sources. `list_prices` [M] are not positive where unknown.
    """
    grader_counts = quality.sources.count_sources()
    is_known = (grader_counts > 0) & (cost.sources.count_sources() > 0)
    # The suspects must not make a low price plausible through low scores. A quality that depended on the verdict on
    # the price would let the two verdicts alternate.
    ranks = np.clip(grader_counts - MAX_FAULTY_FIRM_COUNT - 1, 0, grader_counts // 2)
    high_levels = quality.levels + _select_ranked(quality.sources.mask_means(), ranks)
    list_ratios = cost.levels - np.log(np.where(list_prices > 0, list_prices, 1))
    cost_priors = [
        predict_from_other_models(cost.levels, high_levels, is_known),
        predict_from_other_models(list_ratios, np.zeros_like(list_ratios), is_known & (list_prices > 0)),
    ]
    quality_prior = predict_from_other_models(quality.levels, cost.levels, is_known)
    quality_prior.variances[~is_known] = cost_priors[1].variances[list_prices <= 0] = np.inf
    errors = _find_errors(quality.sources, quality.is_excluded, [quality_prior], _QUALITY_LOSSES)[1]
    is_disjoint, is_specialty = _find_disjoint_sources(design, quality.sources.means, errors)
    errors[is_disjoint] = 0
    max_count = max(_MAX_FAULTY_SHARE * len(errors), min((len(errors) - 1) // 2, MAX_FAULTY_FIRM_COUNT))
    errors *= np.count_nonzero(errors, axis=0) <= max_count
    return Screening(errors, is_specialty, *_find_cost_errors(cost, cost_variance, cost_priors))


def _find_disjoint_sources(
    design: Design, means: Floats, errors: Floats
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return the sources [firm_count, M] with `errors` of one sign that share almost no region with the other side.

    Their topics explain the difference. The second array [K, M] marks the regions of the side that has fewer.
    """
    is_disjoint = np.zeros(errors.shape, bool)
    is_specialty = np.zeros((design.region_count, design.model_count), bool)
    for has_error in (errors > 0, errors < 0):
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
        is_separate &= ~is_narrower | (
            has_error.sum(axis=0) > MAX_FAULTY_FIRM_COUNT
        )  # The suspects can claim any specialty.
        is_disjoint |= has_error & is_separate
        is_specialty |= np.where(is_narrower, counts > other_counts, other_counts > counts) & is_separate
    return is_disjoint, is_specialty


def _find_cost_errors(cost: FittedLevels, source_variance: float, priors: list[LevelPrior]) -> tuple[Floats, Floats]:
    """Alternate between the firms' factors and the models' prices. Return the last two fields of Screening."""
    sources, priors = cost.sources, [LevelPrior(-offsets, variances) for offsets, variances in priors]
    values, counts = sources.mask_means(), sources.count_sources()
    # A model's only source says nothing about its firm's unit.
    values[:, counts == 1] = np.ma.masked
    # One source does not set the first price against two, or its wrong unit would pass for their discounts.
    first_values = values - _estimate_unit_errors(values)[:, None]
    prices = _select_ranked(first_values, np.maximum(counts // 4, counts >= MIN_SCREENED_FIRM_COUNT))
    weights = np.ones(values.shape)
    for _ in range(2):
        deviations = values - prices
        # Discounts are likelier than surcharges, so a firm's factor is low only if all of its costs are.
        max_factors = deviations.max(axis=1).filled(0)
        votes = np.ma.vstack([deviations.T, np.zeros((1, len(values)))])
        factors = _select_ranked(votes, (votes.count(axis=0) - 1) // 2)
        firms = np.minimum(max_factors, np.maximum(factors, 0))[:, None]
        variance = min(source_variance, _estimate_full_price_variance(deviations - firms))
        savings = SourceMeans(firms - sources.means, sources.precisions / (1 + sources.precisions * variance))
        levels, errors = _find_errors(savings, cost.is_excluded, priors, _COST_LOSSES, weights)
        prices, has_discount = -levels, errors > 0
        weights[has_discount.sum(axis=1, keepdims=True) > has_discount] = _DISCOUNTED_FIRM_WEIGHT
    return firms, -errors


def _estimate_full_price_variance(deviations: np.ma.MaskedArray) -> float:
    """Return the variance of log costs among the sources whose `deviations` [firm_count, M] from the price are small.

    Widespread discounts inflate the fitted variance. They also inflate this one if a price lies midway between the full
    price and half of it, so it is at most that of the models which have no distant source.
    """
    squares, counts = deviations.filled(np.inf) ** 2, deviations.count(axis=0)
    is_near = squares < _MAX_NEAR_DEVIATION**2
    variance = squares[is_near].sum() / max(is_near.sum(), 1)
    is_unanimous = (is_near.sum(axis=0) == counts) & (counts >= _MIN_UNANIMOUS_COUNT)
    return float(min(variance, squares[is_near & is_unanimous].mean()) if is_unanimous.any() else variance)


def estimate_common_discounts(screening: Screening, sources: SourceMeans) -> Floats:
    """Return the log ratio [M] of the discount that most sources of a model have on another model, or 0.

    It is also 0 if one source is known to pay in full: it has no discount, not even where other firms have one.
    """
    discounts, is_source = np.maximum(-screening.source_cost_errors, 0), sources.precisions > 0
    is_full_payer = ~discounts.any(axis=1) & is_source[:, discounts.any(axis=0)].any(axis=1)
    is_full_payer &= screening.firm_cost_errors[:, 0] > np.log(_MIN_FULL_PAYER_COST_RATIO)
    # If the sources disagree on a price, screening has already chosen the full one.
    has_full_price = is_source[is_full_payer].any(axis=0) | discounts.any(axis=0)
    values = np.ma.masked_array(discounts.max(axis=1, keepdims=True) * is_source, ~is_source | has_full_price)
    return compute_medians(values)


def _estimate_unit_errors(log_costs: np.ma.MaskedArray) -> Floats:
    """Return the log ratio [firm_count] by which all of a firm's `log_costs` exceed those of all other sources, or 0.

    It counts only against at least two firms, and if it is too large for their discounts.
    """
    is_source = ~np.ma.getmaskarray(log_costs)
    excesses = log_costs - _select_ranked(log_costs, (log_costs.count(axis=0) > 1).astype(np.intp))
    errors = excesses.filled(np.inf).min(axis=1, initial=np.inf)
    is_outvoted = errors > np.log(MAX_FIRM_COST_RATIO) - _MIN_TOLERANCE
    is_outvoted[is_outvoted] = (is_source[is_outvoted] @ is_source.T).sum(axis=1) >= MIN_SCREENED_FIRM_COUNT
    return np.where(is_outvoted, errors, 0)


def _find_errors(
    sources: SourceMeans, was_excluded: NDArray[np.bool_], priors: list[LevelPrior], unit_losses: tuple[float, float],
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
    starts, cells, (source_loss, low_loss) = models.searchsorted(range(len(counts))), (firms, models), unit_losses
    distances = np.clip((sources.means[cells] - candidates[:, models]) / tolerances[cells], -1, 1)
    squares = np.where(distances > 0, (factors * weights)[cells], factors[cells]) * distances**2
    losses = source_loss * np.add.reduceat(squares, starts, axis=1)
    losses += low_loss * np.minimum(np.minimum.reduceat(distances, starts, axis=1), 0) ** 2
    losses[
        np.add.reduceat(distances == -1, starts, axis=1, dtype=int)
        > np.maximum(MAX_FAULTY_FIRM_COUNT, _MAX_LOW_SHARE * counts)
    ] = np.inf
    for offsets, variances in priors:
        losses += _PRIOR_FREEDOM / 2 * np.log1p((candidates - offsets) ** 2 / (variances * _PRIOR_FREEDOM))
    levels = np.take_along_axis(candidates, losses.argmin(axis=0)[None], axis=0)[0]
    errors = sources.means - levels
    return levels, errors * (np.abs(errors) > tolerances)


def predict_from_other_models(values: Floats, covariates: Floats, is_known: NDArray[np.bool_]) -> LevelPrior:
    """Return the mean and variance [M] of each model's value, from a line through the other `is_known` models."""
    inputs = np.column_stack([np.ones_like(values), covariates - covariates @ is_known / max(is_known.sum(), 1)])
    weights = is_known * (1 - np.eye(len(values)))
    covariances = np.linalg.inv(np.einsum("mn,ni,nj->mij", weights, inputs, inputs) + _RIDGE * np.eye(2))
    predictions = np.einsum("mij,mj->mi", covariances, (weights * values) @ inputs) @ inputs.T
    squares = (weights * (values - predictions) ** 2).sum(axis=1) + _PRIOR_SQUARE
    variances = squares / np.maximum(weights.sum(axis=1) - 1 - covariates.any(), _MIN_FREEDOM)
    leverages = np.einsum("mi,mij,mj->m", inputs, covariances, inputs)
    return LevelPrior(predictions.diagonal() - values, variances * (1 + leverages))


def compute_medians(values: np.ma.MaskedArray) -> Floats:
    """Return the lower median of each column; 0 for an empty column."""
    return _select_ranked(values, values.count(axis=0) // 2)


def _select_ranked(values: np.ma.MaskedArray, ranks: NDArray[np.intp]) -> Floats:
    """Return from each column the value with `ranks` larger ones above it; 0 for an empty column."""
    return np.asarray(-np.take_along_axis(np.ma.sort(-values, axis=0).filled(0), ranks[None], axis=0)[0])


def _compute_weights(design: Design) -> Cells:
    factors = np.minimum(_MAX_SAMPLE_COUNT / design.contribution_counts, 1)
    return np.asarray(design.counts * factors[design.contributions])


def _center_values(values: Cells, groups: NDArray[np.intp], weights: Cells) -> Cells:
    means = np.bincount(groups, weights * values) / np.maximum(np.bincount(groups, weights), 1e-9)
    return np.asarray(values - means[groups])


def _regress_by_firm(
    design: Design, predictions: Cells, weights: Cells, groups: NDArray[np.intp]
) -> tuple[Floats, Floats]:
    """Return each firm's slope of quality on `predictions`, both centered within `groups`, and its t statistic."""
    inputs, outputs = (_center_values(values, groups, weights) for values in (predictions, design.quality))
    input_squares, products, output_squares = (
        np.bincount(design.firms, weights * values, design.firm_count)
        for values in (inputs * inputs, inputs * outputs, outputs * outputs)
    )
    slopes = np.maximum(products / (input_squares + 1e-9), _MIN_INVERTED_SLOPE)
    freedom = np.maximum(np.bincount(design.firms, minlength=design.firm_count) - 2, 1)
    # The floor is a tenth of the variance of a fair binary score.
    residual_variances = np.maximum(
        (output_squares - slopes * (2 * products - slopes * input_squares)) / freedom, 0.025
    )
    return slopes, slopes * np.sqrt(input_squares / residual_variances)
