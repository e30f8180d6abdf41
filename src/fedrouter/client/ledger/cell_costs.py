"""What a cell records about costs: tokens, or else dollars under one price. See journal/token-sums.md.

The operator sets the prices, so no price may weight one member of a cell against another. A cell's costs are therefore
converted once, when it is frozen, and a later price can only scale the whole cell.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedrouter.client.ledger.cells import CurrentValues
from fedrouter.client.ledger.state import DATED_BIT, NO_INDEX, Ledger, is_feedback_only
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.pricing import TOKENS_PER_PRICE_UNIT, get_list_prices
from fedrouter.numerics.arrays import Array

# The price interval of a row that names its own price factor, and a time before every price change.
_STATED = -1
# The ends of a span are rounded inward to at least this many steps, because each is the time of one row.
_SPAN_STEP_COUNT = 16
# Ratios of bills to list prices that differ by less are one price. The mean of others is rounded to the second value.
_RATIO_TOLERANCE, _LOG_RATIO_STEP = 0.005, np.log(2) / 16


class CostBases:
    """Of the waiting evaluations `members`. Only those with equal `labels` may share a cell."""

    def __init__(self, ledger: Ledger, pool: Sequence[ModelSpec], values: CurrentValues, members: Array) -> None:
        # Without its model's prices, a row with tokens would be frozen as dollars. It waits for the model to return.
        is_in_pool = np.isin(ledger.header.models, [model.name for model in pool])
        members = members[
            is_in_pool[ledger.evaluations.values["model"][members]] | np.isnan(values.output_tokens[members])
        ]
        self._ledger, self._pool, self.members = ledger, pool, members
        evaluations, self._stated_factors = ledger.evaluations.values, values.price_factor[members]
        self._times_ms = np.tile(evaluations["time_ms"][members], (2, 1))
        # A row without a timestamp or a table version was logged since the release before the pass that first read it.
        release_times_ms = [release.time_ms for release in ledger.header.releases if release.kind != "erasure"]
        is_undated = (evaluations["label_kinds"][members] & DATED_BIT == 0) & (evaluations["is_routed"][members] == 0)
        counts = np.searchsorted(release_times_ms, self._times_ms[1]) * is_undated
        self._times_ms[0, counts > 0] = np.array(release_times_ms, np.int64)[counts[counts > 0] - 1]

        self._intervals, self.has_tokens = np.zeros((2, len(members)), np.int32), np.zeros(len(members), np.bool_)
        for model, rows in select_by_model(ledger, pool, evaluations["model"][members]):
            self._intervals[:, rows] = find_price_intervals(model, self._times_ms[:, rows])
            self.has_tokens[rows] = get_list_prices(model) is not None
        self._intervals[:, self._stated_factors > 0] = _STATED
        # One unknown cost would make the cost of its whole cell unknown. The tokens of such a row may be estimates too.
        is_unpriced = (values.cost[members] == 0) & is_feedback_only(evaluations)[members]
        self.has_tokens &= ~np.isnan(values.input_tokens[members] + values.output_tokens[members]) & ~is_unpriced
        intervals = self._intervals.astype(np.int64) - _STATED
        self.labels = np.where(is_unpriced, -1, (intervals[0] << 32) + 2 * intervals[1] + self.has_tokens)

    def convert_costs(self) -> None:
        """Set the `cost` of the members that are now in a cell, and those cells' prices. See EVALUATION_DTYPE."""
        evaluations, cells = self._ledger.evaluations.values, self._ledger.cells.values
        frozen = np.flatnonzero(evaluations["row_count"][self.members] > 0)
        if not len(frozen):
            return
        members, span_ms = self.members[frozen], round_span(self._times_ms[:, frozen])
        for name in ("cached_tokens", "output_tokens"):
            evaluations[name][members[~self.has_tokens[frozen]]] = np.nan
        member_cells = evaluations["cell"][members]
        cells["price_factor"][member_cells], cells["span_ms"][member_cells] = 1, span_ms
        is_stated = self._stated_factors[frozen] > 0
        cells["span_ms"][member_cells[is_stated]] = _STATED
        # A cost that a gateway has computed from the list prices is no bill.
        divisors = np.where(self.has_tokens[frozen], np.inf, self._stated_factors[frozen])
        evaluations["cost"][members[is_stated]] /= divisors[is_stated]
        for model, rows in select_by_model(self._ledger, self._pool, evaluations["model"][members]):
            rows, bounds_ms = rows[~is_stated[rows]], np.array([0, *_list_change_times(model), 2**62])
            first, last = self._intervals[:, frozen[rows]]
            bounded_spans_ms = np.clip(span_ms, bounds_ms[first, None], bounds_ms[last + 1, None] - 1)
            if len(undated := frozen[rows[first < last]]):
                # These are the times of passes, which the uploads show anyway.
                bounded_spans_ms[first < last] = self._times_ms[0, undated].min(), self._times_ms[1, undated].max()
            cells["span_ms"][member_cells[rows]] = bounded_spans_ms
            cells["price_factor"][member_cells[rows]] = factors = np.array(model.list_paid_factors())[last]
            has_tokens = self.has_tokens[frozen[rows]]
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
        labels = np.unique(evaluations["cell"][members], return_inverse=True)[1]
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
        bills, labels = evaluations["cost"][members], np.unique(evaluations["cell"][members], return_inverse=True)[1]
        ratios = np.divide(bills, list_costs, np.full(len(members), np.nan), where=bills * list_costs > 0)
        means = (np.bincount(labels, ratios) / np.bincount(labels))[labels]
        is_mixed = np.bincount(labels, np.abs(ratios / means - 1) > _RATIO_TOLERANCE)[labels] > 0
        rounded_means = np.exp(np.rint(np.log(means) / _LOG_RATIO_STEP) * _LOG_RATIO_STEP)
        evaluations["cost"][members] = np.nan_to_num(np.where(is_mixed, rounded_means, round_ratios(means)))


class CellPrices(NamedTuple):
    """Per cell, under today's price history."""

    scales: Array  # The factor on its frozen cost, which is 1 unless a price of its time has been entered since.
    is_uncertain: Array  # It has a scale, and the price changed within its span.
    is_current: Array  # No price change follows the start of its span.


def compute_cell_prices(ledger: Ledger, pool: Sequence[ModelSpec], cells: Array) -> CellPrices:
    """Within its span, a cell's rows are taken to be evenly spread. Their own times would show in the scale."""
    scales, (is_uncertain, is_current) = np.ones(len(cells)), np.zeros((2, len(cells)), np.bool_)
    for model, rows in select_by_model(ledger, pool, cells["model"]):
        (starts_ms, ends_ms), factors = cells["span_ms"][rows].T, np.array(model.list_paid_factors())
        late_shares = np.clip(
            (ends_ms[:, None] + 1 - _list_change_times(model)) / (ends_ms + 1 - starts_ms)[:, None], 0, 1
        )
        mean_factors = -np.diff(late_shares, prepend=1, append=0) @ factors
        frozen_factors = np.where(np.isnan(cells["price_factor"][rows]), mean_factors, cells["price_factor"][rows])
        cells["price_factor"][rows], scales[rows] = frozen_factors, frozen_factors / mean_factors
        is_uncertain[rows] = (scales[rows] != 1) & (late_shares % 1).any(axis=1)
        is_current[rows] = (late_shares == 1).all(axis=1)
    return CellPrices(scales, is_uncertain, is_current)


def find_token_cells(ledger: Ledger) -> Array:
    """Return which cells have token sums, with a spare last entry for NO_INDEX."""
    evaluations, has_tokens = ledger.evaluations.values, np.zeros(ledger.cells.count + 1, np.bool_)
    has_tokens[evaluations["cell"][evaluations["output_tokens"] > 0]], has_tokens[NO_INDEX] = True, False
    return has_tokens


def select_by_model(ledger: Ledger, pool: Sequence[ModelSpec], models: Array) -> Iterator[tuple[ModelSpec, Array]]:
    """Yield each model of `pool` that occurs in the ledger's model indices `models`, with its positions there."""
    specs, order = {model.name: model for model in pool}, np.argsort(models, kind="stable")
    ends = np.cumsum(np.bincount(models, minlength=len(ledger.header.models)))
    for name, rows in zip(ledger.header.models, np.split(order, ends), strict=False):
        if name in specs and len(rows):
            yield specs[name], rows


def find_price_intervals(model: ModelSpec, times_ms: Array) -> Array:
    """Return the number of price changes up to each time."""
    return np.searchsorted(_list_change_times(model), times_ms, "right")


def round_span(times_ms: Array) -> Array:
    """Return the first and the last time of `times_ms`, rounded inward."""
    start_ms, end_ms = int(times_ms.min()), int(times_ms.max())
    step_ms = 1 << max(((end_ms - start_ms) // _SPAN_STEP_COUNT).bit_length() - 1, 0)
    return np.array([start_ms + -start_ms % step_ms, end_ms - end_ms % step_ms])


def round_ratios(ratios: Array) -> Array:
    """Round to three significant digits. The further digits of a mean of ratios would show single rows."""
    steps = 10.0 ** (np.floor(np.log10(np.where(ratios > 0, ratios, 1))) - 2)
    return np.asarray(np.rint(ratios / steps) * steps)


def _list_change_times(model: ModelSpec) -> Array:
    return np.array([change.effective_time_ms for change in model.price_changes], np.int64)
