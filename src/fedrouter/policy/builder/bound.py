"""The lower bound on quality that decisions use: an estimate counts as far as it holds without its weakest evidence.

The regression is solved again without each kind of evidence that could be wrong. See journal/leave-out-bound.md.
"""

from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.policy.builder.design import Design, sum_cells
from fedrouter.policy.builder.effects import ROOT_VARIANCE
from fedrouter.policy.builder.evidence import MIN_EVIDENCE_STRENGTH, compute_evidence_strengths
from fedrouter.policy.builder.joint_fit import Contributions, fit_jointly
from fedrouter.policy.builder.regression import Regression
from fedrouter.policy.builder.screening import SourceMeans
from fedrouter.policy.builder.shrinkage import Floats, TreePosterior

# Thin evidence is at most this share of all samples, because it is all that most regions of a small cooperative have.
_MAX_THIN_SHARE = 0.08
# Thin evidence is left out whole below this share of the threshold strength, and in part above it.
_MIN_STRENGTH_SHARE = 0.6
_MIN_TRIED_SHARE = 0.02
# A source with this prior variance has no say in its model's level.
_FREE_VARIANCE = 1e4
# Stands for the rest of the tree when a source's share of a region's evidence is measured.
_PRIOR_PRECISION = 10.0


class Uncertainty(NamedTuple):
    """Both are [K, M] and in logits."""

    margins: Floats
    deviations: Floats


def compute_uncertainty(quality: Regression, variances: Floats, weights: Floats, executor: Executor) -> Uncertainty:
    """`variances` [K, M] are posterior variances given the firm effects, and `weights` [K] the regions' traffic."""
    design, settings = quality.design, quality.settings
    contributions, prior = quality.compute_contributions(), quality.firms.get_prior()
    levels = quality.estimate_levels()
    precisions = levels.precisions * ~quality.is_excluded
    is_favorable = _select_favorable_sources(SourceMeans(levels.means, precisions), design.suspect_count)
    is_dominant = _select_dominant_sources(design, contributions, weights)

    def refit(shares: Floats | NDArray[np.bool_] | float, is_free: NDArray[np.bool_] | bool = False) -> TreePosterior:
        source_variances = np.where(is_free, _FREE_VARIANCE, prior.source_variances)
        return fit_jointly(
            design,
            quality.regions,
            prior._replace(source_variances=source_variances),
            Contributions(*(values * shares for values in contributions)),
            quality.firms.source_effects,
        ).posterior

    futures = (
        executor.submit(refit, 1.0),
        executor.submit(refit, 1.0, is_favorable),
        executor.submit(refit, ~is_dominant.ravel()[design.contribution_firm_models]),
        executor.submit(refit, _compute_trusted_shares(design).ravel()[design.contribution_region_models]),
    )
    full, *partial_fits = (future.result() for future in futures)
    level_gains, dominant_gains, thin_gains = (np.maximum(full.means - fit.means, 0) for fit in partial_fits)
    # The firms that tried a model are a sample too. Without any but the favorable ones, the bound is 0.
    variances = variances + 1 / ((precisions * ~is_favorable).sum(axis=0) + 1 / ROOT_VARIANCE)
    margins = settings.variance_penalty * (variances + np.maximum(partial_fits[-1].variances - full.variances, 0))
    # Honest evidence moves a region a little, which the third power ignores. A large move is more than undone.
    margins += level_gains + (dominant_gains / settings.dominant_scale) ** 3 + (thin_gains / settings.thin_scale) ** 3
    return Uncertainty(margins, np.sqrt(variances + level_gains**2))


def find_extrapolated_estimates(design: Design, weights: Floats) -> NDArray[np.bool_]:
    """Return [K, M]: the regions without samples of a model that was tried only on a small share of the traffic.

    Firms often try a model only where they expect it to do well, so its results there do not predict the others.
    """
    is_tried = design.sample_counts[:-1] > 0
    return np.asarray(~is_tried & (weights @ is_tried < _MIN_TRIED_SHARE))


def _select_favorable_sources(levels: SourceMeans, count: int) -> NDArray[np.bool_]:
    """Return [firm_count, M]: for each model, the `count` sources without which its level is lowest, greedily."""
    is_selected = np.zeros(levels.means.shape, bool)
    for _ in range(count):
        precisions = levels.precisions * ~is_selected
        sums, totals = (values.sum(axis=0) - values for values in (precisions * levels.means, precisions))
        remaining_levels = np.where(precisions > 0, sums / np.maximum(totals, 1e-9), np.inf)
        np.put_along_axis(is_selected, remaining_levels.argmin(axis=0)[None], True, axis=0)
    return is_selected


def _select_dominant_sources(design: Design, contributions: Contributions, weights: Floats) -> NDArray[np.bool_]:
    """Return [firm_count, M]: for each model, the sources with the largest share of its evidence on the traffic."""
    indices = design.contribution_region_models
    totals = sum_cells(indices, contributions.precisions, design.region_count, design.model_count)
    shares = contributions.precisions * (weights[:, None] / (totals + _PRIOR_PRECISION)).ravel()[indices]
    source_shares = sum_cells(design.contribution_firm_models, shares, design.firm_count, design.model_count)
    return np.asarray(np.argsort(np.argsort(-source_shares, axis=0), axis=0) < design.suspect_count)


def _compute_trusted_shares(design: Design) -> Floats:
    """Return [K, M]: 0 for thin evidence, and 1 for sufficient evidence."""
    counts = design.sample_counts[:-1]
    strengths = compute_evidence_strengths(counts, design.firm_counts[:-1])
    threshold = np.quantile(strengths, _MAX_THIN_SHARE, weights=counts, method="inverted_cdf")
    return np.asarray(np.interp(strengths / min(threshold, MIN_EVIDENCE_STRENGTH), (_MIN_STRENGTH_SHARE, 1), (0, 1)))
