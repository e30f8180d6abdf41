"""The prices that a firm pays, from its bills for known tokens. See journal/token-sums.md."""

from typing import NamedTuple

import numpy as np

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.pricing import get_list_prices
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.linear_systems import sum_pairwise

# Costs that differ more from the expected ones are in another unit, such as cents, and are not used.
MAX_COST_RATIO = 30
MIN_FACTOR = 0.05
# A new price needs this many rows and standard errors, and a step of this share of the old one.
_MIN_ROW_COUNT, _MIN_STANDARD_SCORE, _MIN_STEP = 3, 5.0, 0.02
# Of the difference between the factors on the input price and on the output price.
_DIFFERENCE_VARIANCE = 0.5**2


class BilledRows(NamedTuple):
    """One model's rows, oldest first."""

    times_ms: Array
    input_tokens: Floats
    cached_tokens: Floats
    output_tokens: Floats
    bills: Floats


class PaidFactors(NamedTuple):
    """Of the latest bills to the list prices of their time. `step` is their ratio to the first bills."""

    input_factor: float
    output_factor: float
    step: float


def fit_paid_factors(model: ModelSpec, rows: BilledRows) -> PaidFactors | None:
    """Return the factors of the rows since the last change in what the firm pays, or None without usable rows."""
    intervals = np.searchsorted([change.effective_time_ms for change in model.price_changes], rows.times_ms, "right")
    input_costs, totals = np.zeros((2, len(intervals)))
    for interval in np.unique(intervals).tolist():
        if prices := get_list_prices(model, model.price_changes[interval - 1] if interval else None):
            input_tokens, cached_tokens, output_tokens = (column[intervals == interval] for column in rows[1:4])
            input_costs[intervals == interval] = prices.compute_base_cost(input_tokens, cached_tokens, 0)
            totals[intervals == interval] = prices.compute_base_cost(input_tokens, cached_tokens, output_tokens)
    # A row without a time may precede the latest price change.
    is_used = (rows.bills < MAX_COST_RATIO * totals) & (totals < MAX_COST_RATIO * rows.bills)
    is_used &= (rows.times_ms > 0) | (not model.price_changes)
    if np.count_nonzero(is_used) < _MIN_ROW_COUNT:
        return None
    all_ratios = rows.bills[is_used] / totals[is_used]
    start = _find_last_change(all_ratios)
    ratios, shares = all_ratios[start:], (input_costs[is_used] / totals[is_used])[start:]
    level, mean_share = _compute_mean(ratios), _compute_mean(shares)
    # The ratio is linear in the prompt's share of the list price. Noise shrinks the slope toward 0.
    ratios, shares = ratios / level - 1, shares - mean_share
    squares, product = sum_pairwise(shares * shares) + 1e-9, sum_pairwise(shares * ratios)
    noise_variance = max(float(sum_pairwise(ratios * ratios) - product * product / squares), 0) / (len(ratios) - 2)
    slope = product / (squares + noise_variance / _DIFFERENCE_VARIANCE + 1e-4)
    factors = level * np.maximum(1 + slope * np.array([1 - mean_share, -mean_share]), MIN_FACTOR)
    return PaidFactors(factors[0], factors[1], level / _compute_mean(all_ratios[:start]) if start else 1.0)


def _find_last_change(ratios: Floats) -> int:
    """Return the index of the first row after the last step in the mean of `ratios`, or 0."""
    start = 0
    while (count := len(values := ratios[start:])) >= 2 * _MIN_ROW_COUNT:
        sums, sizes = np.cumsum(values), np.arange(_MIN_ROW_COUNT, count - _MIN_ROW_COUNT + 1)
        means = sums[sizes - 1] / sizes
        steps = (sums[-1] - sums[sizes - 1]) / (count - sizes) - means
        squares = steps * steps * (sizes * (count - sizes) / count)
        # Successive differences measure the noise whether or not there is a step.
        noise_variance, best = _compute_mean(np.diff(values) * np.diff(values)) / 2, int(squares.argmax())
        if squares[best] <= _MIN_STANDARD_SCORE**2 * noise_variance:
            break
        # One or two rows with a fee are no new price.
        median_step = np.median(values[sizes[best] :]) - np.median(values[: sizes[best]])
        is_step = abs(median_step) > max(_MIN_STEP * means[best], abs(steps[best]) / 2)
        distances = (values[sizes[best] :] - means[best]) * np.sign(steps[best])
        is_step &= np.count_nonzero(distances > abs(steps[best]) / 2) >= _MIN_ROW_COUNT
        if not is_step:
            break
        start += int(sizes[best])
    return start


def _compute_mean(values: Floats) -> float:
    return float(sum_pairwise(values)) / len(values)
