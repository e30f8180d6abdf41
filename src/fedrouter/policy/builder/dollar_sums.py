"""Compares the dollar sums of a model whose costs come from tokens with those tokens. See journal/bill-model.md.

On a log scale, a cell's cost is that of its centroid's requests, plus its model's, plus what its firm paid for the
model in that period. Token sums fix the first two, so dollars show prices. Less those, they show further topics.
"""

from typing import NamedTuple

import numpy as np

from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.grouping import combine_keys, compute_group_means, compute_group_medians
from fedrouter.policy.builder.bills import FULL_PAYER_COUNT, Bills

_ITERATION_COUNT = 5
# Dollars show another price if their logarithm is off by this, plus the second number over the root of their count.
_MIN_DEVIATION, _ROW_DEVIATION = 0.2, 1.75
# A source's latest periods are merged until they have this many rows.
_MIN_BILL_COUNT = 30


class CostCells(NamedTuple):
    """The cells with a cost, of the models whose costs come from tokens."""

    firms: Array
    centroids: Array
    models: Array
    periods: Array
    counts: Floats
    costs: Floats  # The mean list price of the tokens, or else the mean dollars.
    answer_costs: Floats  # NaN without token sums.
    input_tokens: Floats  # NaN if unknown.
    offsets: Floats  # As in `Evidence.cell_cost_offsets`.


def remove_paid_factors(cells: CostCells, bills: Bills) -> Floats:
    """Return `cells.costs`, with each firm's dollars of one model and period restated if they show another price."""
    has_tokens, values = ~np.isnan(cells.answer_costs), _compute_log_costs(cells)
    periods = np.unique(cells.periods, return_inverse=True)[1] + 1
    keys = combine_keys((cells.firms, cells.models, periods * ~has_tokens))
    _, first_cells, groups = np.unique(keys, return_index=True, return_inverse=True)
    firms, models, is_reference = cells.firms[first_cells], cells.models[first_cells], has_tokens[first_cells]
    counts, means = np.bincount(groups, cells.counts), compute_group_means(values, groups, cells.counts)
    levels, factors = compute_group_medians(means, models, is_reference)[models], np.zeros(len(counts))
    billed_levels = _compute_billed_levels(bills, models, cells.periods[first_cells]) * ~is_reference
    for _ in range(_ITERATION_COUNT):
        residuals = values - levels[groups]
        sizes = compute_group_means(residuals - factors[groups], cells.centroids, cells.counts)
        errors = compute_group_means(residuals - sizes[cells.centroids], groups, cells.counts)
        # A firm's tokens show its lengths. Without any, most of its rows are taken to be at the billed prices.
        has_reference = np.bincount(firms, is_reference)[firms] > 0
        errors -= compute_group_medians(errors - billed_levels, firms, counts * (is_reference | ~has_reference))[firms]
        steps = compute_group_medians(errors, models, is_reference)[models]
        levels, factors = levels + steps, errors - steps
    # What a source always pays beyond the price that bills show is the length of its topics' answers.
    sources = np.unique(combine_keys((firms, models)), return_inverse=True)[1]
    lowest = np.full(sources.max() + 1, np.inf)
    np.minimum.at(lowest, sources, factors + _ROW_DEVIATION / np.sqrt(counts) - np.maximum(billed_levels, 0))
    factors -= np.clip(lowest[sources], 0, np.maximum(factors, 0))
    return np.asarray(cells.costs * np.exp(-factors * (_is_significant(factors, counts) & ~is_reference))[groups])


def _compute_billed_levels(bills: Bills, models: Array, periods: Array) -> Floats:
    """Return the median firm's log ratio of bill to list price, for each pair of `models` and `periods`.

    It is that of the latest period so far in which FULL_PAYER_COUNT firms have bills of the model, or else 0.
    """
    if not len(bills.ratios):
        return np.zeros(len(models))
    all_periods = np.union1d(bills.periods, periods)
    keys, labels, firm_counts = np.unique(
        bills.models * len(all_periods) + all_periods.searchsorted(bills.periods),
        return_inverse=True, return_counts=True,
    )  # fmt: skip
    medians = compute_group_medians(np.log(bills.ratios), labels, np.ones(len(labels)))
    is_known = firm_counts >= FULL_PAYER_COUNT
    keys, medians = np.append(-1, keys[is_known]), np.append(0, medians[is_known])
    indices = keys.searchsorted(models * len(all_periods) + all_periods.searchsorted(periods), "right") - 1
    return np.asarray(medians[indices] * (keys[indices] // len(all_periods) == models))


def add_dollar_bills(bills: Bills, cells: CostCells) -> Bills:
    """Add the bills that a source's dollars imply in the periods after its last token sums."""
    has_tokens, values, firm_count = ~np.isnan(cells.answer_costs), _compute_log_costs(cells), cells.firms.max() + 1
    sources, weights, sizes = cells.models * firm_count + cells.firms, cells.counts * has_tokens, np.zeros(len(values))
    for _ in range(_ITERATION_COUNT):
        levels = compute_group_means(values - sizes, sources, weights)[sources]
        sizes = compute_group_means(values - levels, cells.centroids, weights)[cells.centroids]
    last_periods, last_ratios = np.zeros(sources.max() + 1, np.int64), np.ones(sources.max() + 1)
    np.maximum.at(last_periods, sources[has_tokens], cells.periods[has_tokens])
    latest = bills.find_latest_rows()
    last_ratios[bills.models[latest] * firm_count + bills.firms[latest]] = bills.ratios[latest]
    is_used = (cells.periods > last_periods[sources]) & (np.bincount(sources, weights)[sources] >= _MIN_BILL_COUNT)
    if not len(rows := np.flatnonzero(is_used & (np.bincount(cells.centroids, weights)[cells.centroids] > 0))):
        return bills
    rows = rows[np.lexsort((-cells.periods[rows], sources[rows]))]
    groups = _group_periods(sources[rows], cells.periods[rows], cells.counts[rows])
    counts, oldest_cells = np.bincount(groups, cells.counts[rows]), rows[np.cumsum(np.bincount(groups)) - 1]
    ratios = compute_group_means(np.exp(values - levels - sizes)[rows], groups, cells.counts[rows])
    known_ratios = last_ratios[sources[oldest_cells]]
    steps = _remove_shared_steps(np.log(ratios / known_ratios), counts, sources[oldest_cells], firm_count)
    ratios = known_ratios * np.exp(steps * _is_significant(steps, counts))
    models, firms, periods = (column[oldest_cells] for column in (cells.models, cells.firms, cells.periods))
    added = Bills(models, firms, periods, ratios, np.zeros(len(ratios), np.bool_)).select_rows(
        2 * counts >= _MIN_BILL_COUNT
    )
    bills = Bills._make(map(np.append, bills, added))
    return bills.select_rows(np.lexsort((bills.periods, bills.firms, bills.models)))


def _remove_shared_steps(steps: Floats, counts: Array, sources: Array, firm_count: int) -> Floats:
    """Reduce each of `steps` by what the latest ones of all the firm's other models show too, which is its lengths."""
    latest = np.flatnonzero((np.diff(sources, prepend=-1) != 0) & (2 * counts >= _MIN_BILL_COUNT))
    models, firms = np.divmod(sources, firm_count)
    for sign in (1, -1):
        bounds = np.full((firm_count, models.max() + 2), np.inf)
        bounds[firms[latest], models[latest]] = (sign * steps + _ROW_DEVIATION / 2 / np.sqrt(counts))[latest]
        lowest, second = np.sort(bounds)[firms, :2].T
        shared = np.nan_to_num(np.where(bounds[firms, models] == lowest, second, lowest), posinf=0)
        steps = steps - sign * np.clip(shared, 0, np.maximum(sign * steps, 0))
    return steps


def _group_periods(sources: Array, periods: Array, counts: Floats) -> Array:
    """Label runs of whole periods of about _MIN_BILL_COUNT rows or more. Each source's cells start at its latest."""
    positions = np.cumsum(counts) - counts
    is_first = (np.diff(sources, prepend=-1) != 0) | (np.diff(periods, prepend=-1) != 0)
    later_counts = np.maximum.accumulate(positions * is_first) - positions[sources.searchsorted(sources)]
    return np.unique(combine_keys((sources, (later_counts // _MIN_BILL_COUNT).astype(np.intp))), return_inverse=True)[1]


def _compute_log_costs(cells: CostCells) -> Floats:
    """Return the log costs of a centroid's typical request, although a table routes requests by their lengths."""
    has_tokens, has_prompts = ~np.isnan(cells.answer_costs), cells.input_tokens > 0
    shares = compute_group_means(cells.answer_costs / cells.costs, cells.models, cells.counts * has_tokens)[
        cells.models
    ]
    usual_tokens = compute_group_means(cells.input_tokens, cells.centroids, cells.counts * has_prompts)[cells.centroids]
    prompt_ratios = np.divide(cells.input_tokens, usual_tokens, np.ones(len(shares)), where=has_prompts)
    return np.asarray(np.log(cells.costs / ((1 - shares) * prompt_ratios + shares * np.exp(cells.offsets))))


def _is_significant(log_ratios: Floats, counts: Array) -> Array:
    return np.asarray(np.abs(log_ratios) > _MIN_DEVIATION + _ROW_DEVIATION / np.sqrt(counts))
