"""A mixture model of the sources' log costs, fitted by expectation maximization. See journal/screening-model.md.

A source's saving is its model's level, plus its firm's effect, plus one of noise, a discount or a fault. A firm either
negotiates or does not, and one that does has a discount on each model with that model's own probability.
"""

from typing import NamedTuple

import numpy as np
from scipy.special import logsumexp, softmax

from fedrouter.numerics.arrays import Array
from fedrouter.policy.builder.settings import FALSE_POSITIVE_RATE

# In log cost: midway between the full price and half of it.
MIN_DISCOUNT = 0.35
# A firm that saves more on each of its models has another unit, as has one that pays far more.
_MAX_COMMON_DISCOUNT = 3.0
# A firm's effect is integrated over this grid, whose step is also the least standard deviation.
_STEP = 0.075
_GRID = _STEP * np.arange(-16, 17)
_FIRM_FREEDOM, _ITERATION_COUNT = 5, 8


class Mixture(NamedTuple):
    log_likelihood: float
    levels: Array  # [M]
    firm_effects: Array  # [firm_count, 1]
    # The others are [firm_count, M]. The first two describe the firm's effect as its other sources show it.
    other_effects: Array
    other_variances: Array  # With the variance among sources.
    noise_probabilities: Array


def fit_mixture(savings: Array, precisions: Array, levels: Array, max_step: float) -> Mixture:
    """Fit the negative log costs `savings` [firm_count, M], with levels within `max_step` of `levels`."""
    # Little noise with many discounts, and much noise with none, are separate maxima.
    fits = (_maximize(savings, precisions, levels, max_step, *start) for start in ((0.1**2, 0.5), (0.25**2, 0.02)))
    return max(fits, key=lambda fit: fit.log_likelihood)


def _maximize(
    savings: Array, precisions: Array, levels: Array, max_step: float, variance: float, rate: float
) -> Mixture:
    cells = firms, models = np.nonzero(precisions)
    present_firms, starts, rows = np.unique(firms, return_index=True, return_inverse=True)
    firm_variance, rates, bounds = 0.2**2, np.full(len(levels), rate), (levels - max_step, levels + max_step)
    for _ in range(_ITERATION_COUNT):
        deviations = savings[cells] - levels[models]
        lowest, highest = (bound.reduceat(deviations, starts) for bound in (np.minimum, np.maximum))
        grids = np.where(lowest > _MAX_COMMON_DISCOUNT, lowest, np.minimum(highest, 0))[:, None] + _GRID
        residuals = (deviations[:, None] - grids[rows]).astype(np.float32)
        variances = (variance + 1 / precisions[cells]).astype(np.float32)[:, None]
        # The axes are the kind of firm, the source and the grid. Clipping avoids slow subnormal numbers.
        priors = np.stack([np.full(len(models), FALSE_POSITIVE_RATE), rates[models]], dtype=np.float32)[:, :, None]
        noise = (1 - priors) * (
            np.exp(np.maximum(-(residuals**2) / variances / 2, -20)) / np.sqrt(2 * np.pi * variances)
        )
        # Most discounts are near the median one, and any other size is possible.
        size, clipped = (
            float(np.median(np.append(deviations[deviations > MIN_DISCOUNT], 0.6))),
            residuals.clip(-1, None),
        )
        densities = 0.1 + np.exp(np.maximum(-4 * (clipped - size) ** 2, -20))
        discounts = priors * (densities / (1 + np.exp((MIN_DISCOUNT - clipped) / _STEP)))
        totals = noise + discounts + FALSE_POSITIVE_RATE
        log_priors = -(_FIRM_FREEDOM + 1) / 2 * np.log1p(grids**2 / (_FIRM_FREEDOM * firm_variance))
        log_weights = np.add.reduceat(np.log(totals), starts, axis=1) + log_priors - np.log(firm_variance) / 2
        posteriors = softmax(log_weights, axis=(0, 2))
        others = (posteriors + 1e-15).astype(np.float32)[:, rows] / totals
        shares = (others * noise).sum(axis=0)
        moments = np.stack([shares.sum(axis=1), (shares * residuals).sum(axis=1)]) / variances.T
        weights, steps = (np.bincount(models, values, len(levels)) for values in moments)
        counts = np.stack([(others * discounts).sum(axis=(0, 2)), posteriors[1].sum(axis=1)[rows]])
        discount_counts, negotiator_counts = (np.bincount(models, values, len(levels)) for values in counts)
        rates = np.minimum((discount_counts + 0.05) / (negotiator_counts + 1), 0.95)
        gains = variance / variances
        square_sum = (shares * ((gains * residuals) ** 2 + variance * (1 - gains))).sum()
        variance = max(float(square_sum / (shares.sum() + 1)), _STEP**2)
        effects = (posteriors * grids).sum(axis=(0, 2))
        # The typical firm has no effect. One with another unit does not count.
        shift = np.median(np.append(effects[np.abs(effects) < _GRID[-1]], 0))
        squares = (grids - shift) ** 2
        scales = posteriors.sum(axis=0) * (_FIRM_FREEDOM + 1) / (_FIRM_FREEDOM + squares / firm_variance)
        firm_variance = max((scales * squares).sum() / len(grids), _STEP**2)
        levels = np.clip(levels + steps / (weights + 1e-3) + shift, *bounds)
    others = others.sum(axis=0) / others.sum(axis=(0, 2))[:, None]
    firm_effects, values = np.zeros((len(savings), 1)), np.zeros((3, *savings.shape))
    firm_effects[present_firms, 0], means = effects, (others * grids[rows]).sum(axis=1)
    values[:, firms, models] = means, (others * grids[rows] ** 2).sum(axis=1) - means**2 + variance, shares.sum(axis=1)
    return Mixture(logsumexp(log_weights, axis=(0, 2)).sum(), levels, firm_effects, *values)
