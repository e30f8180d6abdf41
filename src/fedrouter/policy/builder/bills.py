"""Price changes that nobody has entered, from the firms' bills for known tokens. See journal/token-sums.md."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.period_sums import INITIAL_PERIOD
from fedrouter.formats.table import ModelChange
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.grouping import (
    combine_keys,
    compute_group_means,
    compute_group_medians,
    find_first_rows,
    rank_keys,
)

# In log cost. Rounding, cache writes and fees stay within it.
_MIN_STEP = 0.1
_MAX_LEVEL = 14.0
# The latest periods count, as far back as this many firms need.
_RECENT_FIRM_COUNT = 8
# This many firms that pay in full prove that the lower bills of all others are discounts.
FULL_PAYER_COUNT = 3


class Bills(NamedTuple):
    """Those under the current list prices. One row per model, firm and period, in that order."""

    models: Array
    firms: Array
    periods: Array
    ratios: Array  # Of the amount to the list price of its tokens.
    is_mixed: Array  # It is from a first log at several prices, so it does not show the latest one.

    def select_rows(self, selection: Array | slice) -> "Bills":
        return Bills._make(column[selection] for column in self)

    def find_latest_rows(self) -> Array:
        return np.flatnonzero((np.diff(self.firms, append=-1) != 0) | (np.diff(self.models, append=-1) != 0))


def estimate_firm_shares(firms: Array, models: Array, periods: Array, weights: Array, ratios: Array) -> Array:
    """Return, per cell, the share of the list price that its firm usually pays, as far as its source has that discount.

    `ratios` are those of the cells' bills to their list prices. Only a source's first period counts, so that a later
    price which nobody has entered stays visible.
    """
    sources = rank_keys(combine_keys((firms, models)))
    first_periods = np.full(sources.max() + 1, periods.max())
    np.minimum.at(first_periods, sources, periods)
    shares = compute_group_means(ratios, sources, weights * (periods == first_periods[sources]))
    source_firms = firms[find_first_rows(sources)]
    usual_shares = compute_group_medians(shares, source_firms, np.ones(len(shares)))[source_firms]
    return np.asarray(np.minimum(np.maximum(shares, usual_shares), 1)[sources])


def detect_billed_changes(
    bills: Bills, pool: Sequence[ModelSpec], known_changes: Sequence[ModelChange], firm_count: int, version: int
) -> tuple[ModelChange, ...]:
    """Return a change for each model whose recent bills differ from its list prices."""
    changes = {change.model: change for change in known_changes}
    firm_periods = np.zeros(firm_count, np.int64)
    np.maximum.at(firm_periods, bills.firms, bills.periods)
    for index in np.unique(bills.models).tolist():
        rows = bills.select_rows(slice(*bills.models.searchsorted([index, index + 1])))
        known = changes.get(name := pool[index].name)
        known_level = float(np.log1p(known.size)) if known else 0.0
        if (level := _estimate_level(rows, known_level, firm_periods)) is None:
            continue
        if abs(level) < _MIN_STEP:
            changes.pop(name, None)
            continue
        is_known = known is not None and abs(level - known_level) < _MIN_STEP
        changes[name] = ModelChange(
            model=name,
            metric="cost",
            since_version=known.since_version if known and is_known else _find_first_period(rows, known_level, level),
            detected_version=known.detected_version if known and is_known else version,
            size=float(np.expm1(np.clip(level, -_MAX_LEVEL, _MAX_LEVEL))),
            query_share=1.0,
            is_billed=True,
            list_prices=(pool[index].current_input_price, pool[index].current_output_price),
        )
    return tuple(changes.values())


def _estimate_level(bills: Bills, known_level: float, firm_periods: Array) -> float | None:
    """Return the log ratio of one model's full price to its list price, or None if too few firms have bills.

    `firm_periods` [firm_count] are those of each firm's latest bill of any model.
    """
    last_rows, firm_count = bills.find_latest_rows(), len(firm_periods)
    latest = last_rows[~bills.is_mixed[last_rows]]
    if len(latest) < min(FULL_PAYER_COUNT, firm_count / 2):
        return None
    latest = latest[bills.periods[latest] >= np.sort(bills.periods[latest])[-_RECENT_FIRM_COUNT:][0]]
    levels, rank = np.log(bills.ratios[latest]), -min(FULL_PAYER_COUNT, (len(latest) + 2) // 3)
    if np.quantile(levels, 0.5, method="lower") >= _MIN_STEP:
        # Firms with a discount pay less than the new price.
        return float(np.quantile(levels, 0.75, method="lower"))
    if np.sort(levels)[rank] > -_MIN_STEP:
        return 0.0
    # A small firm's latest cells can hold rows from before a cut, so the highest bills are above the new price.
    level = float(np.quantile(levels, 0.5, method="higher"))
    if 2 * np.count_nonzero(np.abs(levels - level) < _MIN_STEP / 2) > firm_count:
        return level
    # A discount draws its firm's traffic to the model. Unless the firms with low bills had routed to it at a higher
    # price, those that now use only other models have a vote too.
    is_higher = np.log(bills.ratios) > level + _MIN_STEP / 2
    user_count = np.count_nonzero(
        np.isin(bills.firms[latest], bills.firms[is_higher & (bills.periods != INITIAL_PERIOD)]) & ~is_higher[latest]
    )
    if user_count < FULL_PAYER_COUNT:
        latest = last_rows[firm_periods[bills.firms[last_rows]] >= bills.periods[latest].min()]
    first = bills.firms.searchsorted(bills.firms[latest])
    steps = np.log(bills.ratios[latest] / bills.ratios[first])[is_higher[first]]
    step = float(np.quantile(steps, 0.5, method="higher")) if len(steps) >= -rank else 0.0
    return max(level, min(step, known_level))


def _find_first_period(bills: Bills, old_level: float, level: float) -> int:
    """Return the first period of the last run in which most bills are nearer to `level` than to `old_level`."""
    periods, labels = np.unique(bills.periods, return_inverse=True)
    log_ratios = np.log(bills.ratios)
    is_old = np.bincount(labels, np.sign(np.abs(log_ratios - level) - np.abs(log_ratios - old_level))) > 0
    return int(periods[min(np.flatnonzero(is_old).max(initial=-1) + 1, len(periods) - 1)])
