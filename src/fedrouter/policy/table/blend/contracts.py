"""Which list prices each of a model's bills refers to, and under which contract. See journal/bill-model.md.

A contract lasts while the firm pays one share of the list prices. A price may have been entered early, late or wrongly,
so a run of bills that fits the contract at another of the model's prices is taken to have been billed at that price.
"""

from itertools import pairwise
from typing import NamedTuple

import msgspec
import numpy as np

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.pricing import get_cached_price_share
from fedrouter.formats.table import ModelChange, TableData, get_entered_factors
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.elementary import compute_exp, compute_log
from fedrouter.numerics.linear_systems import sum_in_order, sum_pairwise
from fedrouter.policy.table.blend.bill_model import DISCOUNT_LOSS, compute_price_losses

# Between requests of 30 times the usual length and costs in cents. Bills that differ more are in another unit.
MAX_COST_RATIO = 55.0
# A price needs this many bills. One without both token counts weighs less, because requests come in bursts.
MIN_BILL_COUNT, _UNCOUNTED_WEIGHT = 3, 0.1
# These pairs are for a bill without both token counts, and for one with them. They are deviations of its logarithm:
# of one bill until others show theirs, and what a mean keeps at an unknown time of a step and at a known one.
PRIOR_DEVIATIONS = np.array([0.5, 0.02])
_STEP_DEVIATIONS, _RUN_DEVIATIONS = np.array([0.1, 0.005]), np.array([0.03, 0.005])
# Of a log level before the fit, which has yet to find the firm's lengths and its use of the cache.
_LEVEL_VARIANCE = 0.2**2
_MIN_STANDARD_SCORE, _MAX_STEP_COUNT, _RUN_LENGTH_RATIO = 5.0, 8, 2
# Negative log prior odds: of bills at another price than that of their time, and of a new contract.
_MISDATING_LOSS, _CONTRACT_LOSS = 2.5, 5.5


class Bills(NamedTuple):
    """n rows of one model, oldest first."""

    times_ms: Array  # 0 if unknown.
    versions: Array  # Of the table that routed the row, or else its time.
    amounts: Floats  # [n, 3]; uncached and cached input tokens, and the answer's cost at the registered price.
    values: Floats
    kinds: Array  # 1 with the input tokens, plus 2 with the output tokens.


class Contracts(NamedTuple):
    ages: Array  # [n]; 0 for the latest contract, 1 for the one before it, and -1 for a bill in another unit.
    prices: Floats  # [n, 3]; the USD per unit of `amounts`.


class PriceHistory:
    """One model's `prices` [P, 3] per unit of `Bills.amounts`, under its entered prices and its reported changes."""

    def __init__(self, table: TableData, index: int) -> None:
        model, token_cost = table.header.models[index], float(table.arrays.input_token_costs[index])
        changes = list_cost_changes(table, index, is_price=True)
        levels = np.cumprod([1, *(1 / get_change_factor(change) for change in changes[::-1])])[::-1]
        levels = levels * next((1 + change.size for change in changes if change.is_billed), 1)
        entered_prices = [
            get_unit_prices(msgspec.structs.replace(model, price_changes=model.price_changes[:count]), token_cost)
            for count in range(len(model.price_changes) + 1)
        ]
        self.prices = (np.array(entered_prices)[:, None] * levels[:, None]).reshape(-1, 3)
        self.times_ms = np.array([change.effective_time_ms for change in model.price_changes], np.int64)
        self._versions = np.array([change.since_version for change in changes], np.int64)

    def find_prices(self, times_ms: Array, versions: Array) -> Array:
        """Return the index into `prices` that was in force for each row."""
        entry_counts = self.times_ms.searchsorted(times_ms, "right")
        return np.asarray(entry_counts * (len(self._versions) + 1) + self._versions.searchsorted(versions, "right"))


def get_unit_prices(model: ModelSpec, token_cost: float) -> Floats:
    """Return the latest prices [3] of `Bills.amounts`, for a table whose `input_token_costs` has `token_cost`."""
    answer_factor, prompt_factor = get_entered_factors(model, token_cost > 0)
    prompt_price = token_cost * prompt_factor
    return np.array([prompt_price, prompt_price * get_cached_price_share(model), answer_factor])


def list_cost_changes(table: TableData, index: int, *, is_price: bool) -> list[ModelChange]:
    """Return a model's reported changes of price, or else those of its answers' length, oldest first."""
    changes = (change for change in table.header.model_changes if change.model == table.header.models[index].name)
    has_dollars = not table.arrays.has_token_costs[index]
    return sorted(
        (
            change
            for change in changes
            if change.metric == "cost" and (change.is_billed or change.is_declared or has_dollars) == is_price
        ),
        key=lambda change: change.since_version,
    )


def get_change_factor(change: ModelChange) -> float:
    return max(1 + change.size * change.query_share, 1e-6)


def find_contracts(bills: Bills, history: PriceHistory, usual_level: float) -> Contracts:
    """`usual_level` is the log ratio of the firm's bills without token counts to the table's costs, on all models."""
    own_indices, is_counted = history.find_prices(bills.times_ms, bills.versions), (bills.kinds == 3).astype(np.intp)
    levels, weights = _compute_levels(bills, history.prices[own_indices])
    contracts, prices = np.full(len(levels), -1), history.prices[own_indices]
    count, contract_sum, contract_weight = 0, 0.0, 0.0
    runs = _list_runs(bills.times_ms, own_indices, levels, weights, is_counted)
    for rows in runs:
        own_index, weight = own_indices[rows[0]], float(sum_pairwise(weights[rows]))
        level, deviation, uncounted_share = (
            float(sum_pairwise(weights[rows] * values)) / weight
            for values in (levels[rows], _RUN_DEVIATIONS[is_counted[rows]], 1 - is_counted[rows])
        )
        totals = sum_in_order(history.prices * sum_pairwise(bills.amounts[rows].T))
        offsets, candidates = compute_log(totals / totals[own_index]), history.prices
        losses = np.where(np.arange(len(totals)) == own_index, 0, _MISDATING_LOSS)
        is_supported = _sum_support(is_counted[rows])[-1] >= MIN_BILL_COUNT
        if not bills.times_ms[rows[0]] and len(history.times_ms):
            # Rows without a time may be a mixture of all entered prices.
            offset = np.clip(level - usual_level * uncounted_share, offsets[totals > 0].min(), offsets.max())
            offsets, losses = np.array([offset]), np.zeros(1)
            candidates = history.prices[[own_index]] * compute_exp(offset)
        elif is_supported and rows is runs[-1] and own_index == len(totals) - 1:
            losses[:-1] = np.inf
        levels_by_price, variance = level - offsets, 1 / weight + deviation * deviation
        new_losses = compute_price_losses(
            levels_by_price - usual_level * uncounted_share, variance + _LEVEL_VARIANCE, DISCOUNT_LOSS
        )
        if count:
            steps = levels_by_price - contract_sum / contract_weight
            # A step in the bills that a later price explains in part is that price, which was entered late.
            new_losses += np.abs(steps) + np.where(np.arange(len(losses)) < own_index, losses, 0)
            losses = losses + steps * steps / 2 / (variance + 1 / contract_weight)
        else:
            new_losses += losses
        is_new = not count or (is_supported and new_losses.min() + _CONTRACT_LOSS < losses.min())
        best = (new_losses if is_new else losses).argmin()
        if abs(levels_by_price[best]) < compute_log(MAX_COST_RATIO):
            if is_new:
                count, contract_sum, contract_weight = count + 1, 0.0, 0.0
            contract_sum, contract_weight = (
                contract_sum + levels_by_price[best] / variance,
                contract_weight + 1 / variance,
            )
            contracts[rows], prices[rows] = count, candidates[best]
    return Contracts(np.where(contracts < 0, -1, count - contracts), prices)


def _compute_levels(bills: Bills, prices: Floats) -> tuple[Floats, Floats]:
    """Return the bills' log ratios [n] to `prices`, centered on the logarithm of their mean, and their precisions."""
    levels, weights = compute_log(bills.values / sum_in_order(bills.amounts * prices)), np.empty(len(prices))
    if len(levels) >= 2 * MIN_BILL_COUNT:
        levels = np.clip(levels, *np.sort(levels)[[MIN_BILL_COUNT - 1, -MIN_BILL_COUNT]])
    for kind in np.unique(bills.kinds).tolist():
        # Successive differences measure the noise whether or not there is a step.
        rows, deviation = bills.kinds == kind, PRIOR_DEVIATIONS[int(kind == 3)]
        differences = np.diff(levels[rows])
        variance = (sum_pairwise(differences * differences) / 2 + deviation * deviation) / (len(differences) + 1)
        levels[rows], weights[rows] = levels[rows] + variance / 2 * (kind != 3), 1 / variance
    return levels, weights


def _list_runs(
    times_ms: Array, price_indices: Array, levels: Floats, weights: Floats, is_counted: Array
) -> list[Array]:
    """Return the indices of the rows between any two changes of the list prices or steps in `levels`, oldest first."""
    keys = 2 * price_indices + (times_ms > 0)
    order = np.argsort(keys, kind="stable")
    starts = [0, *(np.flatnonzero(np.diff(keys[order])) + 1).tolist(), len(keys)]
    pending, runs, step_count = [order[start:end] for start, end in pairwise(starts)], [], 0
    while pending:
        rows = pending.pop()
        columns = times_ms[rows], levels[rows], weights[rows], is_counted[rows]
        if step_count < _MAX_STEP_COUNT and (index := _find_step(*columns)):
            pending, step_count = [*pending, rows[:index], rows[index:]], step_count + 1
        else:
            runs.append(rows)
    return runs[::-1]


def _find_step(times_ms: Array, levels: Floats, weights: Floats, is_counted: Array) -> int:
    """Return the index of the first row after the clearest step in `levels`, or 0 without one."""
    support = _sum_support(is_counted)
    is_candidate = (np.diff(times_ms) > 0) & (np.minimum(support, support[-1] - support)[:-1] >= MIN_BILL_COUNT)
    if not len(candidates := np.flatnonzero(is_candidate)):
        return 0
    columns = np.array([weights, weights * levels, weights * _STEP_DEVIATIONS[is_counted]])
    before, after = np.cumsum(columns, axis=1)[:, candidates], np.cumsum(columns[:, ::-1], axis=1)[:, -candidates - 2]
    steps, deviations = after[1] / after[0] - before[1] / before[0], after[2] / after[0]
    variances = 1 / before[0] + 1 / after[0]
    best = (steps * steps / variances).argmax()
    if steps[best] * steps[best] < _MIN_STANDARD_SCORE**2 * (variances[best] + deviations[best] * deviations[best]):
        return 0
    # A few rows with a fee are no new price.
    index = int(candidates[best]) + 1
    is_moved = (levels - before[1, best] / before[0, best]) / steps[best] > 0.5
    moved_support = _sum_support(is_counted[index:][is_moved[index:]]).max(initial=0)
    # Nor is a level that recurs, such as that of batch calls, until it lasts far longer than it used to.
    # The longest earlier run may be a contract, so the second longest limits it.
    second_length, max_length = np.sort(np.diff(np.flatnonzero(np.r_[True, True, ~is_moved[:index], True])) - 1)[-2:]
    is_lasting = len(levels) - index >= _RUN_LENGTH_RATIO * min(max_length, _RUN_LENGTH_RATIO * second_length)
    return index if is_lasting and moved_support >= max(MIN_BILL_COUNT, (support[-1] - support[index - 1]) / 2) else 0


def _sum_support(is_counted: Array) -> Floats:
    return np.cumsum(np.where(is_counted, 1, _UNCOUNTED_WEIGHT))
