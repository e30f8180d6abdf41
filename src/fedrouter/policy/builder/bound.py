"""The lower bound on quality that decisions use: an estimate counts as far as it holds without its weakest evidence.

The regression is solved again without each kind of evidence that could be wrong. See journal/leave-out-bound.md.
"""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray
from scipy.special import chdtrc

from fedrouter.policy.builder.design import Design, sum_cells
from fedrouter.policy.builder.effects import ROOT_VARIANCE
from fedrouter.policy.builder.evidence import MIN_EVIDENCE_STRENGTH, compute_evidence_strengths
from fedrouter.policy.builder.joint_fit import Contributions, SourcePrior, fit_jointly
from fedrouter.policy.builder.regression import QualityRegression
from fedrouter.policy.builder.screening import MIN_SCREENED_FIRM_COUNT, SourceMeans
from fedrouter.policy.builder.shrinkage import Floats, TreePosterior

# Thin evidence is at most this share of all samples, because it is all that most regions of a small cooperative have.
_MAX_THIN_SHARE = 0.08
# Thin evidence is left out whole below this share of the threshold strength, and in part above it.
_MIN_STRENGTH_SHARE = 0.6
_MAX_RARE_FIRM_SHARE, _MAX_RARE_FIRM_COUNT, _MIN_REFERENCE_MODEL_COUNT = 0.125, 10, 6
# Between these standard scores, the margin grows from 0 to all of a level's excess.
_IMPLAUSIBLE_SCORES, _MIN_LEVEL_DEVIATION = (2.5, 3.5), 0.25
_MIN_DEFICIT = 0.35
_MIN_TRIED_SHARE = 0.02
_FULL_FEEDBACK_SHARE = 0.2
# A source with this prior variance has no say in its model's level.
_FREE_VARIANCE = 1e4
# Stands for the rest of the tree when a source's share of a region's evidence is measured.
_PRIOR_PRECISION = 10.0
# A disputed model has this many times the suspects, as long as MIN_SCREENED_FIRM_COUNT sources remain.
_DISPUTED_SUSPECT_FACTOR, _MAX_DISPUTED_P_VALUE = 3, 0.02
_LOW_STANDARD_SCORE = -2.0


class Uncertainty(NamedTuple):
    margins: Floats  # [K, M]; logits.
    deviations: Floats  # [K, M]; logits.
    is_disputed: NDArray[np.bool_]  # [M]; whether a model has few sources, and they disagree.


class _Suspects(NamedTuple):
    is_favorable: NDArray[np.bool_]  # [firm_count, M]
    is_dominant: NDArray[np.bool_]  # [firm_count, M]
    is_disputed: NDArray[np.bool_]  # [M]
    # Of each model's level [M], from all its sources and without the favorable ones.
    level_variances: tuple[Floats, Floats]


def compute_uncertainty(
    quality: QualityRegression, variances: Floats, weights: Floats, executor: Executor
) -> Uncertainty:
    """`variances` [K, M] are posterior variances given the firm effects, and `weights` [K] the regions' traffic."""
    design, settings, sources = quality.design, quality.settings, quality.design.contribution_firm_models
    contributions, prior = quality.compute_contributions(), quality.firms.get_prior()
    is_favorable, is_dominant, is_disputed, (full_variances, level_variances) = _select_suspects(
        quality, contributions, weights
    )
    free_prior = prior._replace(source_variances=np.where(is_favorable, _FREE_VARIANCE, prior.source_variances))
    trusted_shares, threshold = _compute_trusted_shares(design, quality.is_excluded)

    def refit(source_prior: SourcePrior, shares: ArrayLike) -> TreePosterior:
        remaining = Contributions(*(np.multiply(values, shares) for values in contributions))
        return fit_jointly(design, quality.regions, source_prior, remaining, quality.firms.source_effects).posterior

    # The favorable sources lose their say in the level, and for a disputed model also in the regions.
    futures = (
        executor.submit(refit, prior, 1.0),
        executor.submit(refit, free_prior, ~(is_favorable & is_disputed).ravel()[sources]),
        executor.submit(refit, prior, ~is_dominant.ravel()[sources]),
        executor.submit(refit, prior, trusted_shares.ravel()[design.contribution_region_models]),
    )
    full, *others, trusted = (future.result() for future in futures)
    level_gains, dominant_gains, thin_gains = (np.maximum(full.means - fit.means, 0) for fit in (*others, trusted))
    # Thin evidence is doubted most if it favors a model that is generally worse than one with sufficient evidence.
    levels = quality.initial_scores + weights @ trusted.means
    deficits = np.where(trusted_shares == 1, levels, -np.inf).max(axis=1, keepdims=True) - levels
    thin_gains *= np.clip(deficits, _MIN_DEFICIT, 1) * ((trusted_shares < 1) & (design.sample_counts[:-1] > 0))
    # Where most evidence is thin, the thinnest is little worse than the rest.
    thin_weight = (threshold / MIN_EVIDENCE_STRENGTH) ** 2
    thin_gains *= thin_weight
    # Where routed answers are graded, an overrated model is corrected in one round and an underrated one is not.
    feedback = np.minimum(_compute_routed_shares(design) / _FULL_FEEDBACK_SHARE, 1)
    region_margins = settings.variance_penalty * (
        variances + thin_weight * np.maximum(trusted.variances - full.variances, 0)
    )
    # Luck decides most in a region where little else predicts the model.
    region_margins += settings.thin_penalty * thin_gains * np.minimum(trusted.variances, 1)
    margins = level_gains + settings.variance_penalty * level_variances + (1 - feedback) * region_margins
    # Honest evidence changes an estimate a little, which the third power ignores. A large change is more than undone.
    for changes, scale in (
        (np.sqrt(np.maximum(level_variances - full_variances, 0)), settings.level_scale),
        (dominant_gains, settings.dominant_scale),
        (thin_gains / (1 + feedback), settings.thin_scale),
    ):
        margins += (changes / scale) ** 3
    # The firms' mean leniency is uncertain too. It is the same for all models, so it is no part of the margin.
    deviations = np.sqrt(variances + level_variances + level_gains**2 + quality.firms.variances[0] / design.firm_count)
    max_source_count = _DISPUTED_SUSPECT_FACTOR * design.suspect_count + MIN_SCREENED_FIRM_COUNT
    return Uncertainty(margins, deviations, is_disputed & (design.firm_counts[-1] <= max_source_count))


def find_extrapolated_estimates(design: Design, weights: Floats) -> NDArray[np.bool_]:
    """Return [K, M]: the regions without samples of a model that was tried only on a small share of the traffic.

    Firms often try a model only where they expect it to do well, so its results there do not predict the others.
    """
    is_tried = design.sample_counts[:-1] > 0
    return np.asarray(~is_tried & (weights @ is_tried < _MIN_TRIED_SHARE))


def compute_price_margins(design: Design, levels: Floats, costs: Floats) -> Floats:
    """Return margins [M] in logits for models that a few firms chose to try, and all rate far above their cost.

    Leaving firms out cannot reveal that. `levels` [M] are mean logits, which are regressed on the log of `costs` [M].
    """
    is_rare = design.firm_counts[-1] <= min(_MAX_RARE_FIRM_SHARE * design.firm_count, _MAX_RARE_FIRM_COUNT)
    is_reference = ~is_rare & (costs > 0)
    if is_reference.sum() < _MIN_REFERENCE_MODEL_COUNT:
        return np.zeros_like(levels)
    inputs = np.column_stack([np.ones_like(costs), np.log(np.maximum(costs, costs[is_reference].min()))])
    excesses = levels - inputs @ np.linalg.lstsq(inputs[is_reference], levels[is_reference])[0]
    standard_scores = excesses / max(float(excesses[is_reference].std(ddof=2)), _MIN_LEVEL_DEVIATION)
    is_self_selected = np.bincount(design.models[~design.is_routed], minlength=design.model_count) > 0
    is_doubted = is_rare & is_self_selected & (costs > 0) & (design.suspect_count > 0)
    return np.asarray(excesses * np.interp(standard_scores, _IMPLAUSIBLE_SCORES, (0, 1)) * is_doubted)


def _select_suspects(quality: QualityRegression, contributions: Contributions, weights: Floats) -> _Suspects:
    design, errors, (means, precisions) = quality.design, quality.quality_errors.means, quality.estimate_levels()
    levels = SourceMeans(means, precisions * ~quality.is_excluded)
    # A source that screening has excluded as too favorable counts as one of the suspects.
    counts = design.suspect_count - np.count_nonzero(errors > 0, axis=0)
    is_disputed = _find_disputed_models(levels, means * np.sqrt(precisions))
    kept_counts = np.maximum(MIN_SCREENED_FIRM_COUNT - np.count_nonzero(errors < 0, axis=0), 1)
    disputed_counts = np.minimum(_DISPUTED_SUSPECT_FACTOR * design.suspect_count, levels.count_sources() - kept_counts)
    is_favorable = _select_favorable_sources(levels, np.maximum(counts, is_disputed * disputed_counts))
    full, remaining = (1 / ((levels.precisions * mask).sum(axis=0) + 1 / ROOT_VARIANCE) for mask in (1, ~is_favorable))
    is_dominant = _select_dominant_sources(design, contributions, weights, counts)
    return _Suspects(is_favorable, is_dominant, is_disputed, (full, remaining))


def _find_disputed_models(levels: SourceMeans, standard_scores: Floats) -> NDArray[np.bool_]:
    """Return [M]: whether a model's sources differ more than firms usually do, by Cochran's Q test.

    A model is also disputed if a third source supports those that screening excluded as too low. `standard_scores`
    [firm_count, M] include the excluded sources.
    """
    means = (levels.precisions * levels.means).sum(axis=0) / np.maximum(levels.precisions.sum(axis=0), 1e-9)
    squares = (levels.precisions * (levels.means - means) ** 2).sum(axis=0)
    freedoms = np.maximum(levels.count_sources() - 1, 1)
    has_support = np.count_nonzero(standard_scores < _LOW_STANDARD_SCORE, axis=0) >= MIN_SCREENED_FIRM_COUNT
    has_excluded_source = ((standard_scores < 0) & (levels.precisions == 0)).any(axis=0)
    return np.asarray((chdtrc(freedoms, squares) < _MAX_DISPUTED_P_VALUE) | (has_support & has_excluded_source))


def _select_favorable_sources(levels: SourceMeans, counts: NDArray[np.intp]) -> NDArray[np.bool_]:
    """Return [firm_count, M]: for each model, the `counts` sources without which its level is lowest, greedily."""
    is_selected = np.zeros(levels.means.shape, bool)
    for step in range(counts.max()):
        precisions = levels.precisions * ~is_selected
        sums, totals = (values.sum(axis=0) - values for values in (precisions * levels.means, precisions))
        remaining_levels = np.where(precisions > 0, sums / np.maximum(totals, 1e-9), np.inf)
        is_selected[remaining_levels.argmin(axis=0), np.arange(len(counts))] |= step < counts
    return is_selected


def _select_dominant_sources(
    design: Design, contributions: Contributions, weights: Floats, counts: NDArray[np.intp]
) -> NDArray[np.bool_]:
    """Return [firm_count, M]: for each model, the sources with the largest share of its evidence on the traffic."""
    indices = design.contribution_region_models
    totals = sum_cells(indices, contributions.precisions, design.region_count, design.model_count)
    shares = contributions.precisions * (weights[:, None] / (totals + _PRIOR_PRECISION)).ravel()[indices]
    source_shares = sum_cells(design.contribution_firm_models, shares, design.firm_count, design.model_count)
    return np.asarray(np.argsort(np.argsort(-source_shares, axis=0), axis=0) < counts)


def _compute_routed_shares(design: Design) -> Floats:
    """Return [K, M]: the routed share of the samples of the region or of the model, whichever is larger.

    Every firm weighs the same, whatever counts it claims.
    """
    routed, totals = (np.bincount(design.contributions, design.counts * values) for values in (design.is_routed, 1))
    counts = design.firm_counts[:-1]
    sums = sum_cells(design.contribution_region_models, routed / totals, *counts.shape)
    by_model, by_region = (sums.sum(axis) / np.maximum(counts.sum(axis), 1) for axis in (0, 1))
    return np.asarray(np.maximum(by_model, by_region[:, None]))


def _compute_trusted_shares(design: Design, is_excluded: NDArray[np.bool_]) -> tuple[Floats, float]:
    """Return [K, M]: 0 for thin evidence and 1 for sufficient evidence. Also return the strength that suffices."""
    counts, firm_counts = design.count_evidence(is_excluded)
    strengths = compute_evidence_strengths(counts, firm_counts)
    quantile = np.quantile(strengths, _MAX_THIN_SHARE, weights=counts, method="inverted_cdf")
    threshold = min(float(quantile), MIN_EVIDENCE_STRENGTH)
    return np.asarray(np.interp(strengths / threshold, (_MIN_STRENGTH_SHARE, 1), (0, 1))), threshold
