"""Finds the firms whose scale of scores is inverted, by a likelihood ratio. See journal/screening-model.md."""

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.model.design import Design
from fedrouter.policy.builder.settings import FALSE_POSITIVE_RATE

# In units of quality: the variances of one score, of a firm's mean in a region, of a source's, and of a firm's grader.
_SCORE_VARIANCE, _REGION_VARIANCE, _SOURCE_VARIANCE, _FIRM_VARIANCE = 0.25, 0.05**2, 0.1**2, 0.15**2
# The precision of the prior under which a region, or a model in it, does not differ from the others.
_PRIOR_PRECISION = 80.0
# The jackknife over a firm's regions cannot leave out its only one.
_MAX_LEVERAGE = 0.8


def find_inverted_firms(design: Design) -> NDArray[np.bool_]:
    """Return the minority of firms whose reversed scores fit the others' far better than their uploaded ones.

    The clearest are reversed first, because an inverted firm distorts what each other firm is compared with.
    """
    is_inverted, min_log_ratio = np.zeros(design.firm_count, bool), np.log(design.firm_count / FALSE_POSITIVE_RATE)
    while True:
        scores = (design.quality - 0.5) * np.where(is_inverted, -1, 1)[design.firms]
        log_ratios = _compute_log_ratios(design, scores, np.zeros_like(is_inverted))
        is_added = ~is_inverted & (
            log_ratios > max(min_log_ratio, 0.9 * log_ratios[~is_inverted].max() - min_log_ratio)
        )
        if is_added.any() and not is_added.all():
            # The other firms must agree on a pattern without the suspects.
            is_added &= _compute_log_ratios(design, scores, is_added) > min_log_ratio
        if not is_added.any() or 2 * (is_inverted | is_added).sum() >= design.source_counts.any(axis=1).sum():
            return is_inverted
        is_inverted |= is_added


def _compute_log_ratios(design: Design, scores: Array, is_suspect: NDArray[np.bool_]) -> Array:
    """Return each firm's log likelihood of `-scores` minus that of `scores` [C], given the other firms' scores."""
    totals: Array = design.contribution_counts[design.contributions]
    weights, centroids = design.counts / (_SCORE_VARIANCE + _REGION_VARIANCE * totals), design.centroids
    precisions = design.sum_by_source(weights) + 1e-9
    means = design.sum_by_source(weights * scores) / precisions
    residuals = scores - means.ravel()[design.firm_models]
    # The other firms predict a region's difficulty, and then each model's deviation from it.
    regions = design.centroid_regions[centroids], design.centroid_firm_regions[centroids]
    pattern, trusted_weights = np.zeros(len(scores)), weights * ~is_suspect[design.firms]
    for groups, own_groups in (regions, (design.region_models, design.contributions)):
        sums, totals = (
            np.bincount(groups, values)[groups] - np.bincount(own_groups, values)[own_groups]
            for values in (trusted_weights * (residuals - pattern), trusted_weights)
        )
        pattern += sums / (totals + _PRIOR_PRECISION)
    pattern_means = design.sum_by_source(weights * pattern) / precisions
    pattern -= pattern_means.ravel()[design.firm_models]
    products, squares = (design.sum_by_source(weights * pattern * x).sum(axis=1) for x in (residuals, pattern))
    # Where all queries are equally hard, the pattern is noise, and the typical firm's slope on it is near 0.
    slopes = products / (squares + 1)
    slope = np.clip(np.median(slopes[~is_suspect] if is_suspect.any() else np.abs(slopes)), 0, 1)
    # In a wide region, firms have different topics, so all of a firm's scores there share a larger error.
    errors = weights * pattern * (residuals - slopes[design.firms] * pattern)
    region_errors, region_squares = (np.bincount(regions[1], values) for values in (errors, weights * pattern**2))
    region_firms = np.zeros(len(region_errors), np.intp)
    region_firms[regions[1]] = design.firms
    leverages = np.minimum(region_squares / (squares + 1)[region_firms], _MAX_LEVERAGE)
    variances = np.bincount(region_firms, np.square(region_errors / (1 - leverages)), design.firm_count)
    products /= np.maximum(variances / (squares + 1), 1)

    precisions /= 1 + _SOURCE_VARIANCE * precisions
    sums, totals = (values.sum(axis=0) - values for values in (precisions * (means - pattern_means), precisions))
    levels = (sums / (totals + 1e-6) + pattern_means) * totals / (totals + 1 / _FIRM_VARIANCE)
    firm_products = (precisions * means).sum(axis=1) * (precisions * levels).sum(axis=1)
    level_products = (precisions * means * levels).sum(axis=1)
    level_products -= firm_products / (precisions.sum(axis=1) + 1 / _FIRM_VARIANCE)
    return np.asarray(-2 * (slope * products + level_products))
