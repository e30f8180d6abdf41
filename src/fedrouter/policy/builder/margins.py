"""Confidence margins: how far below its estimate a model's quality is assumed to be in a decision."""

import numpy as np
from numpy.typing import NDArray
from scipy.special import expit

from fedrouter.policy.builder.evidence import MIN_EVIDENCE_STRENGTH, compute_evidence_strengths
from fedrouter.policy.builder.regression import Regression
from fedrouter.policy.builder.shrinkage import Floats

# At or below this strength, evidence cannot raise a bound at all.
_IGNORED_STRENGTH = 36
# A model without trusted evidence in any region needs this strength in total, or its bound is 0.
_MIN_MODEL_STRENGTH = 300
# Between these shares of all samples in thin evidence, doubt fades out: in a small cooperative, thin evidence is
# all that most regions have, and shrinkage alone does better.
_THIN_SHARES = (0.08, 0.2)
_MAX_UPSET_PENALTY = 1.8
# Between these surprises, in logits, doubt fades in. Samples that agree with the trusted evidence are not luck, and
# doubting them too raised regret by up to 26%. See journal/thin-evidence.md.
_SURPRISES = (0.8, 1.3)
# A model tried only in regions with less than this share of all samples has a bound of 0 in the other regions.
_MIN_MODEL_COVERAGE = 0.02


def compute_margins(
    quality: Regression,
    scores: Floats,
    variances: Floats,
    sample_counts: Floats,
    firm_counts: Floats,
    own_shares: NDArray[np.float32],
) -> Floats:
    """Return quality minus its lower bound [K, M], for the posterior `scores` and `variances` [K, M].

    The counts are [K + 1, M], with the cooperative's totals last. `own_shares` [K] is the weight that smoothing
    leaves on each region itself.
    """
    settings = quality.settings
    # The firms that tried a model are a sample too, because firms differ in how well a model serves them.
    variances = variances + quality.firms.variances[-1] / np.maximum(firm_counts[-1], 1)
    bounds = scores - settings.margin_deviations * np.sqrt(variances)
    if settings.has_thin_margin:
        strengths = compute_evidence_strengths(sample_counts, firm_counts)
        doubts = np.clip((MIN_EVIDENCE_STRENGTH - strengths[:-1]) / (MIN_EVIDENCE_STRENGTH - _IGNORED_STRENGTH), 0, 1)
        thin_share = (sample_counts[:-1] * (doubts > 0)).sum() / sample_counts[-1].sum()
        doubts *= (strengths[:-1] > 0) * own_shares[:, None] ** 2 * np.interp(thin_share, _THIN_SHARES, (1, 0))
        skeptical_bounds, surprises = _compute_skeptical_bounds(quality, strengths[:-1] >= MIN_EVIDENCE_STRENGTH)
        doubts *= np.interp(surprises, _SURPRISES, (0, 1))
        bounds -= doubts * np.maximum(bounds - skeptical_bounds, 0)
        is_model_thin = (strengths[:-1].max(axis=0) < MIN_EVIDENCE_STRENGTH) & (strengths[-1] < _MIN_MODEL_STRENGTH)
        if strengths[:-1].max() >= MIN_EVIDENCE_STRENGTH:
            bounds[:, is_model_thin] = -np.inf
    return np.asarray(expit(scores) - expit(bounds))


def find_extrapolated_estimates(sample_counts: Floats) -> NDArray[np.bool_]:
    """Return [K, M]: the regions without samples of a model that was tried only on a small share of the traffic.

    Firms often try a model only where they expect it to do well, so its results there do not predict the others.
    """
    is_tried = sample_counts[:-1] > 0
    coverages = sample_counts[:-1].sum(axis=1) @ is_tried / sample_counts[-1].sum()
    return np.asarray(~is_tried & (coverages > 0) & (coverages < _MIN_MODEL_COVERAGE))


def _compute_skeptical_bounds(quality: Regression, is_trusted: NDArray[np.bool_]) -> tuple[Floats, Floats]:
    """Return bounds [K, M] from the trusted evidence alone, lowered further for a model that would be an upset.

    An upset is a win over a model that has trusted evidence in the region and is better in the cooperative as a
    whole. Its penalty grows with the variance of the comparison, so it is largest in a region unlike any other.

    Also return the surprises [K, M]: each observed score plus one standard deviation, minus its prediction.
    Only trusted evidence predicts, so that several lucky regions cannot confirm each other.
    """
    effects = quality.regions
    precisions = effects.precisions * is_trusted
    posterior = effects.infer(0, precisions, effects.weighted_sums * is_trusted)
    shares = precisions / np.maximum(precisions.sum(axis=1, keepdims=True), 1e-9)
    covariances = np.einsum("kij,kj->ki", posterior.covariances, shares)
    variances = np.einsum("kii->ki", posterior.covariances) - 2 * covariances
    variances += np.einsum("ki,ki->k", covariances, shares)[:, None]
    overall_scores = effects.scores.mean(axis=0)
    is_upset = overall_scores < np.where(is_trusted, overall_scores, -np.inf).max(axis=1, keepdims=True)
    penalties = np.minimum(quality.settings.upset_penalty * variances, _MAX_UPSET_PENALTY)
    observed = np.divide(
        effects.weighted_sums, effects.precisions, out=np.full_like(variances, np.inf), where=effects.precisions > 0
    )
    return posterior.means - is_upset * penalties, observed + np.sqrt(np.maximum(variances, 0)) - posterior.means
