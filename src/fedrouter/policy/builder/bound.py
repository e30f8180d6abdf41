"""The margin that decisions subtract from quality: few firms and few samples can raise an estimate only so far.

The regression is solved again without the evidence that could be wrong, and the margin takes back what that evidence
adds beyond a limit. See journal/leave-out-bound.md.
"""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.evidence import MIN_EVIDENCE_STRENGTH, compute_evidence_strengths
from fedrouter.policy.builder.model.design import Design, sum_cells
from fedrouter.policy.builder.model.effects import ROOT_VARIANCE, RegionEffects
from fedrouter.policy.builder.model.joint_fit import Contributions, JointFit
from fedrouter.policy.builder.model.regression import QualityRegression
from fedrouter.policy.builder.model.shrinkage import Floats
from fedrouter.policy.builder.model.smoothing import Smoother
from fedrouter.policy.builder.screening import MAX_FAULTY_FIRM_COUNT, LevelPrior, predict_from_other_models
from fedrouter.policy.builder.settings import PolicySettings

# Thin evidence is at most this share of all samples, because it is all that most regions of a small cooperative have.
_MAX_THIN_SHARE = 0.08
# Evidence is left out whole below the first multiple of the threshold strength, and in part up to the second. With a
# narrow range, a few samples of a third firm would remove the whole margin of a lucky model.
_PARTIAL_TRUST_RANGE = (0.8, 2.0)
# Evidence that is not thin gets at most this many standard deviations of margin per unit of its untrusted share.
_MAX_PARTIAL_TRUST_DEVIATIONS = 2.5
# Without evidence, the margin is at least one standard deviation. That minimum falls to 0 at this strength.
_MIN_MARGIN_STRENGTH = 30
# Over this range of a region's share of the traffic, the rules for a busy region take effect. In all regions, they
# would cost several percent of regret.
_BUSY_SHARE_RANGE = (0.02, 0.05)
# They need this share of the model's samples to be trusted. Otherwise, too little remains to predict the region.
_TRUSTED_SHARE_RANGE = (0.5, 0.9)
# Thin evidence alone raises a model at most this many standard deviations above what its cost predicts. That limit
# reaches the usual one at this many samples in regions with sufficient evidence.
_THIN_PRIOR_DEVIATIONS, _MIN_TRUSTED_SAMPLE_COUNT = 1.0, 100
# It also reaches the usual one over this range of the model's samples in all regions, which luck cannot raise together.
_TOTAL_SAMPLE_RANGE = (200, 350)
# This share of the firms can raise a model by one logit above its prior. That limit grows with the share's square.
_CREDIBLE_FIRM_SHARE = 0.16
# Logits subtracted per unit of the variance that a model's level gains without its dominant sources.
_LEVEL_VARIANCE_PENALTY, _MAX_LEVEL_PENALTY = 10.0, 1.0
# Below this firm count, the limit for two firms grows with the square of their share.
_LARGE_FIRM_COUNT = 100
_MIN_TRIED_SHARE = 0.02
# A margin on the small variances of observed scores costs more regret than it saves.
_FULL_PENALTY_VARIANCE = 0.2
_FULL_FEEDBACK_SHARE = 0.2
# Stands for the rest of the tree when a source's share of a region's evidence is measured.
_PRIOR_PRECISION = 10.0
# Pairs are formed from this many sources. A pair's influence includes this share of the variance that it removes.
_CANDIDATE_COUNT, _VARIANCE_INFLUENCE = 8, 0.3
# Near a quality of 1, even a large margin in logits would remove little, so it applies at this score at most.
_MAX_MARGIN_SCORE = 2.5
_MIN_REPORTED_MARGIN = 0.1


class Bounds(NamedTuple):
    """The first three are [K, M], in units of quality."""

    qualities: Floats
    margins: Floats
    deviations: Floats
    is_limited: NDArray[np.bool_]  # [M]; whether few firms raise the model beyond their limit.
    linear_coefficients: Floats  # [L, M]; for use within regions, less what few firms add beyond their limit.


class Refits(NamedTuple):
    """The regression solved again without the evidence that could be wrong."""

    strengths: Floats  # [K, M]; of the evidence.
    threshold: float  # The strength below which it is thin.
    trusted_shares: Floats  # [K, M]
    without_thin: tuple[Floats, Floats]  # Logits [K, M] and their variances.
    precisions: Floats  # [firm_count, M]; of each included source's estimate of its model's level.
    is_dominant: NDArray[np.bool_]  # [firm_count, M]
    full_fit: JointFit
    other_fit: JointFit  # Without the dominant sources.


def refit_without_suspects(quality: QualityRegression, weights: Floats, executor: Executor) -> Refits:
    """`weights` [K] are the regions' shares of the traffic."""
    design = quality.design
    strengths, threshold = _measure_evidence(design, quality.is_excluded)
    trusted_shares = np.interp(strengths / threshold, _PARTIAL_TRUST_RANGE, (0, 1))
    without_thin = executor.submit(_refit_regions, quality, trusted_shares, executor)
    full_fit = executor.submit(quality.fit_shares, np.ones(len(design.contribution_counts)))
    source_levels, precisions = quality.estimate_levels()
    # A source that screening has excluded as too favorable is one of the suspects.
    suspect_counts = MAX_FAULTY_FIRM_COUNT - np.count_nonzero(quality.is_excluded & (source_levels > 0), axis=0)
    is_dominant = _select_dominant_sources(quality, quality.compute_contributions(), weights, suspect_counts)
    other_fit = quality.fit_shares(1.0 - is_dominant.ravel()[design.contribution_firm_models])
    return Refits(
        strengths, threshold, trusted_shares, without_thin.result(), precisions * ~quality.is_excluded, is_dominant,
        full_fit.result(), other_fit,
    )  # fmt: skip


def compute_bounds(
    quality: QualityRegression,
    refits: Refits,
    smoother: Smoother,
    scores: Floats,
    variances: Floats,
    weights: Floats,
    costs: Floats,
) -> Bounds:
    """Bound the logits `scores` [K, M], whose posterior `variances` are conditional on the firm effects.

    `weights` [K] are the regions' shares of the traffic, and `costs` [M] the models' mean costs.
    """
    design, settings = quality.design, quality.settings
    strengths, threshold, trusted_shares, _, precisions, is_dominant, full_fit, other_fit = refits
    source_gains = full_fit.posterior.means + full_fit.trend_step - other_fit.posterior.means - other_fit.trend_step
    # A margin cannot follow the queries within a region, so the limit there applies to the linear term itself.
    linear_gains = full_fit.linear_step - other_fit.linear_step
    squares = design.query_variance * ((design.linear_directions.T @ linear_gains) ** 2).sum(axis=0)
    excess_shares = compute_excess_shares(squares, compute_pair_limit(design.firm_count, settings))
    coefficients = quality.linear.coefficients - excess_shares * linear_gains
    without_thin, trusted_variances = refits.without_thin
    log_costs = np.log(np.maximum(costs, costs.min(initial=1, where=costs > 0)))
    prior = predict_from_other_models(weights @ scores, log_costs, precisions.any(axis=0) & (costs > 0))
    # Where routed answers are graded, an overrated model is corrected in one round and an underrated one is not.
    feedback = np.minimum(_compute_routed_shares(design) / _FULL_FEEDBACK_SHARE, 1)
    # Without its thin evidence, a model that has no other evidence keeps its level, so only its cost can limit that.
    trusted_counts = (trusted_shares * design.sample_counts[:-1]).sum(axis=0)
    low_evidence_weights = np.maximum(1 - trusted_counts / _MIN_TRUSTED_SAMPLE_COUNT, 0) * (1 - feedback.min(axis=0))
    low_evidence_weights *= np.interp(design.sample_counts[-1], _TOTAL_SAMPLE_RANGE, (1, 0))
    source_margins = _limit_sources(
        source_gains, precisions, is_dominant, prior, low_evidence_weights, weights, settings
    )

    # Thin evidence is discounted as far as its model is generally worse than a well-observed one in the region.
    # A level that only thin evidence supports counts as far as it is accepted.
    levels = weights @ (without_thin - low_evidence_weights * source_margins)
    is_tried = design.sample_counts[:-1] > 0
    deficits = np.clip(np.where(strengths >= threshold, levels, -np.inf).max(axis=1, keepdims=True) - levels, 0, 1)
    thin_gains = np.maximum(scores - without_thin, 0) * deficits * (trusted_shares < 1)
    traffic_factors = np.interp(weights, _BUSY_SHARE_RANGE, (0, 1))[:, None]
    # Where most evidence is thin, the thinnest is little worse than the rest.
    threshold_factor = (threshold / MIN_EVIDENCE_STRENGTH) ** 2
    thin_gains *= threshold_factor * np.maximum(is_tried, traffic_factors)
    # Typical samples raise an estimate a little, which the third power ignores. A large rise is more than undone.
    thin_margins = (thin_gains / (1 + feedback) / settings.thin_scale) ** 3
    max_margins = _MAX_PARTIAL_TRUST_DEVIATIONS * (1 - trusted_shares) * np.sqrt(variances)
    max_margins[strengths < MIN_EVIDENCE_STRENGTH] = np.inf
    margins = source_margins + np.minimum(thin_margins, max_margins)
    variance_margins = settings.variance_penalty * np.minimum(variances, variances**2 / _FULL_PENALTY_VARIANCE)
    min_margins = np.sqrt(variances) * np.maximum(1 - strengths / _MIN_MARGIN_STRENGTH, 0) ** 2
    # In a busy region, a weaker model's bound on thin evidence is at most the bound that it has without that evidence.
    busy_margins = (scores - without_thin + np.sqrt(trusted_variances)) * ((strengths < threshold) & (deficits > 0))
    model_trusted_shares = trusted_counts / np.maximum(design.sample_counts[-1], 1)
    busy_margins *= threshold_factor * traffic_factors * np.interp(model_trusted_shares, _TRUSTED_SHARE_RANGE, (0, 1))
    margins += (1 - feedback) * np.max([variance_margins, min_margins, busy_margins], axis=0)

    level_variances = 1 / (precisions.sum(axis=0) + 1 / ROOT_VARIANCE)
    deviations = np.sqrt(variances + level_variances + _compute_grader_variance(quality))
    capped_scores = np.minimum(scores, _MAX_MARGIN_SCORE)
    qualities, lower, upper, capped, capped_bounds = map(
        smoother.compute_qualities,
        (scores, scores - deviations, scores + deviations, capped_scores, capped_scores - margins),
    )
    bounds = qualities * capped_bounds / np.maximum(capped, 1e-30)
    # Firms often try a model only where they expect it to do well, so few small regions do not predict the others.
    is_extrapolated = ~is_tried & (weights @ is_tried < _MIN_TRIED_SHARE)
    is_extrapolated |= compute_evidence_strengths(design.sample_counts[-1], design.firm_counts[-1]) < threshold
    bounds[is_extrapolated], lower[is_extrapolated], upper[is_extrapolated] = 0, 0, 1
    # The suspects can state a false price together with a quality that is plausible for it.
    # Against as few excluded sources, screening cannot tell which side the suspects are on.
    included_counts = np.count_nonzero(precisions, axis=0)
    side_counts = np.maximum(included_counts, design.firm_counts[-1] - included_counts)
    bounds[:, (side_counts <= MAX_FAULTY_FIRM_COUNT) & (design.firm_count >= _LARGE_FIRM_COUNT)] = 0
    is_limited = weights @ source_margins > _MIN_REPORTED_MARGIN
    return Bounds(
        qualities, np.maximum(qualities - bounds, 0), np.maximum(upper - lower, 0) / 2, is_limited, coefficients
    )


def _refit_regions(quality: QualityRegression, shares: Floats, executor: Executor) -> tuple[Floats, Floats]:
    """Return the logits [K, M] and their variances from `shares` [K, M] of the evidence, also for the prior.

    With few regions, one score can set its model's loading. The full fit's prior then predicts it without its samples.
    """
    fit = quality.fit_shares(shares.ravel()[quality.design.contribution_region_models])
    regions = RegionEffects(quality.design, quality.initial_scores, quality.settings)
    regions.is_unpooled = quality.regions.is_unpooled
    for _ in range(quality.iteration_count):
        posterior = regions.create_solver(fit.precisions).compute_posterior(fit.weighted_sums)
        regions.update(posterior, fit.precisions, fit.weighted_sums, quality.is_excluded)
    scores, variances = regions.average_trees(fit.precisions, fit.weighted_sums, executor)
    return scores + quality.initial_scores + quality.trend + fit.trend_step, variances + fit.trend_variances


def _limit_sources(
    gains: Floats,
    precisions: Floats,
    is_dominant: NDArray[np.bool_],
    prior: LevelPrior,
    low_evidence_weights: Floats,
    weights: Floats,
    settings: PolicySettings,
) -> Floats:
    """Return the margins [K, M] that limit what a model's dominant sources, and all its sources, add to its scores.

    `gains` [K, M] are the scores minus those without the dominant sources. `precisions` [firm_count, M] are those of
    the sources' estimates of their model's level.
    `low_evidence_weights` [M] are 1 for a model that has only thin evidence.
    """
    full_variances, remaining_variances = (
        1 / ((precisions * mask).sum(axis=0) + 1 / prior.variances) for mask in (True, ~is_dominant)
    )
    # Without the dominant sources, the level rests more on the prior and is less certain.
    gains = gains - (prior.offsets + weights @ gains) * remaining_variances / prior.variances
    gains += np.minimum(_LEVEL_VARIANCE_PENALTY * (remaining_variances - full_variances), _MAX_LEVEL_PENALTY)
    pair_limit = compute_pair_limit(len(precisions), settings)
    share_limits = ((precisions > 0).mean(axis=0) / _CREDIBLE_FIRM_SHARE) ** 2
    joint_limits = np.maximum(settings.max_prior_deviations * np.sqrt(prior.variances), share_limits)
    joint_limits += low_evidence_weights * (_THIN_PRIOR_DEVIATIONS * np.sqrt(prior.variances) - joint_limits)
    joint_excess = _compute_excess(np.broadcast_to(-prior.offsets, gains.shape), weights, joint_limits)
    return np.asarray(np.maximum(_compute_excess(gains, weights, pair_limit), joint_excess))


def compute_pair_limit(firm_count: int, settings: PolicySettings) -> float:
    return settings.influence_limit * max(_LARGE_FIRM_COUNT / firm_count, 1) ** 2


def _compute_excess(gains: Floats, weights: Floats, limits: Floats | float) -> Floats:
    """Return the part of the positive `gains` [K, M] that is not accepted."""
    gains = np.maximum(gains, 0)
    return np.asarray(gains * compute_excess_shares(weights @ gains**2, limits))


def compute_excess_shares(mean_squares: Floats, limits: Floats | float) -> Floats:
    """Return the share [M] of a gain that is not accepted, given its mean square over the traffic.

    It is 0 within `limits`. At twice the limit, half the limit remains, so a larger claim earns less.
    """
    return np.asarray(1 - limits**2 / np.maximum(mean_squares, limits**2))


def _compute_grader_variance(quality: QualityRegression) -> float:
    """Return the variance of the firms' mean leniency. All models share it, so it is no part of the margin."""
    means, precisions = quality.get_included_sources()
    leniencies = (means * precisions).sum(axis=1) / (precisions.sum(axis=1) + _PRIOR_PRECISION)
    return float(leniencies.var() / max(len(leniencies) - 1, 1))


def _select_dominant_sources(
    quality: QualityRegression, contributions: Contributions, weights: Floats, counts: NDArray[np.intp]
) -> NDArray[np.bool_]:
    """Return [firm_count, M]: for each model, the `counts` sources, at most 2, that raise its scores most.

    Sources are compared in pairs, because each of two that agree changes little by itself.
    """
    design = quality.design
    cells, sources, precisions = design.contribution_region_models, design.contribution_firm_models, contributions[0]
    totals = sum_cells(cells, precisions, len(weights), len(counts)) + _PRIOR_PRECISION
    shares = sum_cells(sources, precisions * (weights[:, None] / totals).ravel()[cells], design.firm_count, len(counts))
    ranks = np.minimum(np.argsort(np.argsort(-shares, axis=0), axis=0), _CANDIDATE_COUNT)
    fitted = quality.regions.scores.ravel()[cells] + quality.firms.source_effects.ravel()[sources]
    # Per rank, region and model: the precision and the weighted residual. The last rank stands for no source.
    sums = np.zeros((_CANDIDATE_COUNT + 1, 2, totals.size), np.float32)
    sums[ranks.ravel()[sources], :, cells] = np.column_stack([precisions, contributions[1] - precisions * fitted])
    sums[-1] = 0
    pairs = np.array(np.triu_indices(len(sums), 1))
    removed, residuals = sums[pairs].sum(axis=0).reshape(-1, 2, *totals.shape).swapaxes(0, 1)
    remaining = np.maximum(totals - removed, _PRIOR_PRECISION)
    influences = weights @ (
        np.maximum(residuals / remaining, 0) ** 2 + _VARIANCE_INFLUENCE * (1 / remaining - 1 / totals)
    )
    is_allowed = (pairs < _CANDIDATE_COUNT).sum(axis=0)[:, None] == counts
    selected = pairs[:, np.where(is_allowed, influences, -1).argmax(axis=0)]
    return np.asarray((ranks == selected[:, None]).any(axis=0) & (ranks < _CANDIDATE_COUNT) & (counts > 0))


def _compute_routed_shares(design: Design) -> Floats:
    """Return [K, M]: the routed share of the samples of the region or of the model, whichever is larger.

    Every firm weighs the same, whatever counts it claims. A model's routed samples count only if they come from more
    firms than the suspects, or from half of all firms.
    """
    routed, totals = (np.bincount(design.contributions, design.counts * values) for values in (design.is_routed, 1))
    counts = design.firm_counts[:-1]
    sums = sum_cells(design.contribution_region_models, routed / totals, *counts.shape)
    routing_firm_counts = np.count_nonzero(design.sum_by_source(design.is_routed), axis=0)
    sums *= routing_firm_counts >= min(MAX_FAULTY_FIRM_COUNT + 1, design.firm_count / 2)
    by_model, by_region = (sums.sum(axis) / np.maximum(counts.sum(axis), 1) for axis in (0, 1))
    return np.asarray(np.maximum(by_model, by_region[:, None]))


def _measure_evidence(design: Design, is_excluded: NDArray[np.bool_]) -> tuple[Floats, float]:
    """Return the strengths [K, M] of the evidence, and the threshold below which it is thin."""
    counts, firm_counts = design.count_evidence(is_excluded, design.contribution_topic_shares)
    strengths = compute_evidence_strengths(counts, firm_counts)
    quantile = np.quantile(strengths, _MAX_THIN_SHARE, weights=counts, method="inverted_cdf")
    return strengths, min(float(quantile), MIN_EVIDENCE_STRENGTH)
