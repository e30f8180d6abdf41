"""What a cell records about costs: tokens, or else dollars under one price. See journal/token-sums.md.

The operator sets the prices, so no price may weight one member of a cell against another. A cell's costs are therefore
converted once, when it is frozen, and a later price can only scale the whole cell.
"""

from collections.abc import Sequence

import numpy as np

from fedrouter.client.ledger.cells import CurrentValues
from fedrouter.client.ledger.price_spans import (
    STATED,
    find_price_intervals,
    freeze_prices,
    get_time_ranges,
    select_by_model,
)
from fedrouter.client.ledger.state import NO_INDEX, Ledger, is_feedback_only
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.pricing import TOKENS_PER_PRICE_UNIT, get_list_prices
from fedrouter.numerics.arrays import Array

# Ratios of bills to list prices that differ by less are one price. The mean of others is rounded to the second value.
_RATIO_TOLERANCE, _LOG_RATIO_STEP = 0.005, np.log(2) / 16
# The sums of `LedgerHeader.mixed_bills` count from this many cells on, and earlier passes weigh as at most that many.
_MIN_MIXED_CELL_COUNT, _MAX_MIXED_CELL_COUNT = 8, 64


class CostBases:
    """Of the waiting evaluations `members`. Only those with equal `labels` may share a cell."""

    def __init__(self, ledger: Ledger, pool: Sequence[ModelSpec], values: CurrentValues, members: Array) -> None:
        # Without its model's prices, a row with tokens would be frozen as dollars. It waits for the model to return.
        is_in_pool = np.isin(ledger.header.models, [model.name for model in pool])
        models = ledger.evaluations.values["model"][members]
        is_kept = is_in_pool.take(models) | np.isnan(values.output_tokens[members])
        members, models = members[is_kept], models[is_kept]
        self._ledger, self._pool, self.members = ledger, pool, members
        evaluations, self._stated_factors = ledger.evaluations.values, values.price_factor[members]
        priced_names = [model.name for model in pool if get_list_prices(model) is not None]
        self.has_tokens = np.isin(ledger.header.models, priced_names).take(models)
        self._intervals = np.zeros((2, len(members)), np.int32)
        for model, rows in select_by_model(ledger, [model for model in pool if model.price_changes], models):
            self._intervals[:, rows] = find_price_intervals(model, get_time_ranges(evaluations, members[rows]))
        self._intervals[:, self._stated_factors > 0] = STATED
        # One unknown cost would make the cost of its whole cell unknown. The tokens of such a row may be estimates too.
        is_unpriced = (values.cost[members] == 0) & is_feedback_only(evaluations)[members]
        self.has_tokens &= ~np.isnan(values.input_tokens[members] + values.output_tokens[members]) & ~is_unpriced
        intervals = self._intervals.astype(np.int64) - STATED
        self.labels = np.where(is_unpriced, -1, (intervals[0] << 32) + 2 * intervals[1] + self.has_tokens)

    def convert_costs(self) -> None:
        """Set the `cost` and the price of the members that are now in a cell. See EVALUATION_DTYPE."""
        evaluations = self._ledger.evaluations.values
        frozen = np.flatnonzero(evaluations["row_count"][self.members] > 0)
        members, is_stated = self.members[frozen], self._stated_factors[frozen] > 0
        for name in ("cached_tokens", "output_tokens"):
            evaluations[name][members[~self.has_tokens[frozen]]] = np.nan
        evaluations["span_ms"][members[is_stated]] = STATED
        # A cost that a gateway has computed from the list prices is no bill.
        divisors = np.where(self.has_tokens[frozen], np.inf, self._stated_factors[frozen])
        evaluations["cost"][members[is_stated]] /= divisors[is_stated]
        for model, rows in select_by_model(self._ledger, self._pool, evaluations["model"][members]):
            rows = rows[~is_stated[rows]]
            first, last = intervals = self._intervals.take(frozen[rows], axis=1)
            factors, has_tokens = (
                freeze_prices(evaluations, members[rows], model, intervals),
                self.has_tokens[frozen[rows]],
            )
            evaluations["cost"][members[rows[~has_tokens]]] /= factors[~has_tokens]
            for interval in np.unique(last).tolist():
                self._convert_bills(members[rows[has_tokens & (last == interval)]], model, interval)
                if interval:
                    self._convert_prompts(
                        members[rows[~has_tokens & (first == interval) & (last == interval)]], model, interval
                    )

    def _convert_prompts(self, members: Array, model: ModelSpec, interval: int) -> None:
        """Replace the typical factor by the two prices' own, in each cell that also sends its sum of input tokens."""
        evaluations, change = self._ledger.evaluations.values, model.price_changes[interval - 1]
        input_price, output_price = model.get_list_prices(change)
        if not (model.input_price and model.output_price and input_price and output_price):
            return
        members = members[self._ledger.cells.values["has_shared_queries"][evaluations["cell"][members]] == 0]
        labels = _rank_cells(evaluations["cell"][members])
        costs, tokens = (np.bincount(labels, evaluations[name][members]) for name in ("cost", "input_tokens"))
        answers = costs * change.factor - tokens * input_price / TOKENS_PER_PRICE_UNIT
        totals = answers * model.output_price / output_price + tokens * model.input_price / TOKENS_PER_PRICE_UNIT
        evaluations["cost"][members] *= np.divide(totals, costs, np.ones(len(costs)), where=answers > 0)[labels]

    def _convert_bills(self, members: Array, model: ModelSpec, interval: int) -> None:
        """Give each member its cell's mean ratio of bill to list price.

        Beside the token sums, the sum of the bills would show the size of a single row that paid another price.
        """
        evaluations = self._ledger.evaluations.values
        prices = get_list_prices(model, model.price_changes[interval - 1] if interval else None)
        tokens = (np.nan_to_num(evaluations[f"{name}_tokens"][members]) for name in ("input", "cached", "output"))
        list_costs = prices.compute_base_cost(*tokens) if prices else np.zeros(len(members))
        bills, labels = evaluations["cost"][members], _rank_cells(evaluations["cell"][members])
        ratios = np.divide(bills, list_costs, np.full(len(members), np.nan), where=bills * list_costs > 0)
        means = np.bincount(labels, ratios) / np.bincount(labels)
        is_mixed = np.bincount(labels, np.abs(ratios / means[labels] - 1) > _RATIO_TOLERANCE) > 0
        if is_mixed.any():
            cell_bills, cell_list_costs = (np.bincount(labels, values)[is_mixed] for values in (bills, list_costs))
            means[is_mixed] *= self._update_mixed_bills(model, cell_bills, means[is_mixed] * cell_list_costs)
        rounded_means = np.exp(np.rint(np.log(means) / _LOG_RATIO_STEP) * _LOG_RATIO_STEP)
        evaluations["cost"][members] = np.nan_to_num(np.where(is_mixed, rounded_means, round_ratios(means)))[labels]

    def _update_mixed_bills(self, model: ModelSpec, bills: Array, estimates: Array) -> float:
        """Return the bills over their `estimates` in many cells. It is not 1 if a row's ratio depends on its size."""
        totals = self._ledger.header.mixed_bills
        earlier = np.array(totals.get(model.name, (0.0, 0.0, 0.0)))
        earlier *= _MAX_MIXED_CELL_COUNT / max(earlier[0], _MAX_MIXED_CELL_COUNT, len(bills))
        count, bill, estimate = np.add(earlier, [len(bills), bills.sum(), estimates.sum()]).tolist()
        totals[model.name] = count, bill, estimate
        return float(bill / estimate) if count >= _MIN_MIXED_CELL_COUNT else 1.0


def _rank_cells(cells: Array) -> Array:
    """Return `np.unique(cells, return_inverse=True)[1]` without sorting."""
    is_used = np.zeros(cells.max(initial=0) + 1, np.bool_)
    is_used[cells] = True
    ranks, used_cells = np.empty(len(is_used), np.intp), np.flatnonzero(is_used)
    ranks[used_cells] = np.arange(len(used_cells))
    return ranks.take(cells)


def find_token_cells(ledger: Ledger) -> Array:
    """Return which cells have token sums, with a spare last entry for NO_INDEX."""
    evaluations, has_tokens = ledger.evaluations.values, np.zeros(ledger.cells.count + 1, np.bool_)
    has_tokens[evaluations["cell"][evaluations["output_tokens"] > 0]], has_tokens[NO_INDEX] = True, False
    return has_tokens


def round_ratios(ratios: Array) -> Array:
    """Round to three significant digits. The further digits of a mean of ratios would show single rows."""
    steps = 10.0 ** (np.floor(np.log10(np.where(ratios > 0, ratios, 1))) - 2)
    return np.asarray(np.rint(ratios / steps) * steps)
