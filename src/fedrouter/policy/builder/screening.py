"""Detection of firms whose scores or costs contradict those of the other firms."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.design import Design
from fedrouter.policy.builder.effects import Cells
from fedrouter.policy.builder.shrinkage import Floats

# With fewer firms, there is no majority to contradict.
MIN_SCREENED_FIRM_COUNT = 3
# Longer or shorter prompts explain up to this factor between all costs of one firm and those of the others.
MAX_FIRM_COST_RATIO = 10.0
_MAX_INVERTED_SLOPE = -0.3
_MIN_STANDARD_SCORE = 4.0
# In the pooled means, a firm's cells in one region and model count as at most this many samples.
_MAX_SAMPLE_COUNT = 100
_PRIOR_SAMPLE_COUNT = 20
# Two sources contradict each other if these intervals around them are disjoint: standard errors, plus a constant.
_STANDARD_ERROR_COUNT, _MIN_TOLERANCE = 2.3, 0.05
_MAX_SURCHARGE, _MAX_NEAR_DEVIATION = 2.0, 0.5
# A larger share of all firms that agree on a model's quality is a group of firms that differ, and no fault.
_MAX_FAULTY_SHARE = 0.125


class SourceMeans(NamedTuple):
    """Each source's mean score on equal queries, relative to the fitted one. A missing source has a precision of 0."""

    means: Floats  # [firm_count, M]
    precisions: Floats  # [firm_count, M]

    def count_sources(self) -> NDArray[np.intp]:
        return np.asarray(np.count_nonzero(self.precisions, axis=0))

    def compute_intervals(self, added_variance: float = 0.0) -> tuple[np.ma.MaskedArray, Floats]:
        """Return the means, masked for a missing source, and the half-widths of the intervals around them."""
        errors = np.sqrt(added_variance + 1 / np.maximum(self.precisions, 1e-9))
        return np.ma.masked_array(self.means, self.precisions == 0), _MIN_TOLERANCE + _STANDARD_ERROR_COUNT * errors


class CostErrors(NamedTuple):
    """Log ratios to the full price: one for all of a firm's costs, and one for a source that deviates from that."""

    firms: Floats  # [firm_count, 1]
    sources: Floats  # [firm_count, M]; 0 for a source that pays the full price.


def find_inverted_firms(design: Design) -> NDArray[np.bool_]:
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
    is_inverted = (common_slopes < _MAX_INVERTED_SLOPE) & (common_agreement < -_MIN_STANDARD_SCORE)
    is_inverted |= (slopes < _MAX_INVERTED_SLOPE) & (overall_agreement < -_MIN_STANDARD_SCORE) & (common_agreement < 3)
    firm_count = np.count_nonzero(design.source_counts.any(axis=1))
    return np.asarray(is_inverted & (firm_count >= max(MIN_SCREENED_FIRM_COUNT, 2 * is_inverted.sum() + 1)))


def find_cost_errors(sources: SourceMeans, source_variance: float) -> CostErrors:
    """Compare log costs. A discount can be the majority, so the full price is the highest that enough firms pay."""
    values, _ = sources.compute_intervals()
    counts = values.count(axis=0)
    # This many of the highest costs may be wrong. It is few enough that the firms outside a bare majority are more.
    ranks = np.clip((counts - 3) // 2, 0, np.maximum(counts // 10, 2))
    prices = _select_ranked(values, counts // 4)
    for _ in range(2):
        deviations = values - prices
        # The typical firm has one vote, and ties go to the higher cost, because discounts are likelier than surcharges.
        typical = compute_medians(deviations.reshape(-1, 1))
        votes = np.ma.vstack([deviations.T, np.full((1, len(values)), typical)])
        firms = _select_ranked(votes, (votes.count(axis=0) - 1) // 2)[:, None] - typical
        # Widespread discounts inflate the fitted variance, but not that of the sources near the price.
        deviations = np.abs(deviations - typical - firms).compressed()
        near_deviations = deviations[deviations < _MAX_NEAR_DEVIATION]
        variance = min(source_variance, near_deviations @ near_deviations / max(len(near_deviations), 1))
        _, tolerances = sources.compute_intervals(variance)
        # A firm with a discount on most of its models is no evidence that its other models are expensive.
        min_firm = -5 * np.median(np.abs(firms))
        # Three high costs are unlikely to be chance together, so each needs a narrower interval.
        min_prices = _select_ranked(
            values - np.maximum(firms, min_firm) - tolerances * np.where(ranks > 1, 0.7, 1), ranks
        )
        is_discounted = (values - firms + tolerances < min_prices).filled(False)
        prices = compute_medians(np.ma.masked_array(values - firms, is_discounted))
    errors = (values - firms - prices).filled(0)
    return CostErrors(firms, errors * (is_discounted | (errors - tolerances > np.log(_MAX_SURCHARGE))))


def find_quality_errors(levels: SourceMeans) -> Floats:
    """Return [firm_count, M]: the logits by which a source contradicts the others on its model's level, or 0.

    A source is compared with the median one. Sources that are above three others are also wrong as the majority.
    """
    values, tolerances = levels.compute_intervals()
    max_count = _MAX_FAULTY_SHARE * len(values)
    is_high = values - tolerances > -_select_ranked(-values - tolerances, np.clip(values.count(axis=0) - 3, 0, 2))
    is_high = is_high.filled(False) & (is_high.filled(False).sum(axis=0) <= max_count)
    others = np.ma.masked_array(values, is_high)
    ranks = others.count(axis=0) // 2
    is_below = values + tolerances < _select_ranked(others - tolerances, ranks)
    is_outlier = (is_below | (values - tolerances > -_select_ranked(-others - tolerances, ranks))).filled(False)
    is_outlier &= is_outlier.sum(axis=0) <= max(max_count, 2)
    return np.asarray((values - compute_medians(others)).filled(0) * (is_high | is_outlier))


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
    slopes = products / (input_squares + 1e-9)
    freedom = np.maximum(np.bincount(design.firms, minlength=design.firm_count) - 2, 1)
    # The floor is a tenth of the variance of a fair binary score.
    residual_variances = np.maximum((output_squares - slopes * products) / freedom, 0.025)
    return slopes, slopes * np.sqrt(input_squares / residual_variances)
