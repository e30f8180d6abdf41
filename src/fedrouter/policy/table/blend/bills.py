"""From a blend's rows to the sums that `bill_model` is fitted to. See journal/bill-model.md."""

from typing import NamedTuple

import numpy as np

from fedrouter.formats.pricing import TOKENS_PER_PRICE_UNIT
from fedrouter.formats.table import TableData, get_price_factors
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.elementary import compute_log
from fedrouter.numerics.linear_systems import sum_in_order, sum_pairwise
from fedrouter.policy.table.blend import bill_model
from fedrouter.policy.table.blend.bill_model import ANSWER_LENGTH, PROMPT_LENGTH, Observations
from fedrouter.policy.table.blend.contracts import (
    MAX_COST_RATIO,
    MIN_BILL_COUNT,
    PRIOR_DEVIATIONS,
    Bills,
    PriceHistory,
    find_contracts,
    get_change_factor,
    list_cost_changes,
)
from fedrouter.policy.table.blend.predictions import Predictions
from fedrouter.policy.table.blend.rows import RowDetails

# A row's ratio to its expected value counts up to this multiple of the highest that two rows, and this share, exceed.
_MAX_TAIL_RATIO, _TAIL_SHARE = 3.0, 0.002
# Of the table's estimate for rows that were selected by another count, and of any sum.
_SELECTION_DEVIATION, _MIN_DEVIATION = 0.1, 0.005
# A length or a dispersion is shrunk toward that of a wider set of rows, which weighs as much as this many.
_POOLED_ROW_COUNT = 4
# Rows with counts are summed by the binary exponent of their prompt's length over their answer's.
_MAX_EXPONENT = 24
_MIN_LATER_BILL_COUNT, _MIN_LENGTH_STEP, _MIN_PROMPT_FACTOR = 15, 1.1, 0.05
_ROUNDING_UNITS, _MIN_UNIT_SHARE = (1e-2, 1e-3, 1e-4, 1e-5), 0.25


class Usage(NamedTuple):
    """What n rows used. The first axis is the prompt in tokens, and the answer in USD at the registered price."""

    models: Array
    times_ms: Array
    versions: Array
    bills: Floats  # 0 if unknown.
    counts: Floats  # [2, n]; 0 if unknown.
    table_counts: Floats  # [2, n]
    lengths: Floats  # [2, n]; the firm's counts over the table's, as far as the log has any.

    def complete_counts(self) -> Floats:
        return np.where(self.counts > 0, self.counts, self.table_counts * self.lengths)

    def compute_amounts(self, cached_shares: Floats) -> Floats:
        """Return `Bills.amounts` for each row's share [n] of cached input tokens."""
        prompts, answers = self.complete_counts()
        return np.column_stack([prompts * (1 - cached_shares), prompts * cached_shares, answers])


class PricedRows(NamedTuple):
    """The rows whose bills are used. A group is a model's index for its latest contract, and a higher one otherwise."""

    rows: Array
    groups: Array
    prices: Floats  # [len(rows), 3]; as in `Contracts`.
    group_models: Array  # [G]


def measure_usage(table: TableData, rows: Predictions, details: RowDetails, table_prompts: Floats) -> Usage:
    """`table_prompts` [n] are the lengths that the table assumes."""
    arrays, pool, models = table.arrays, table.header.models, rows.models
    times_ms = details.times_ms.astype(np.int64)
    versions = np.where(details.table_versions > 0, details.table_versions.astype(np.int64), times_ms)
    answer_factors = get_price_factors(table)[0, models]
    table_answers = rows.predicted_output_costs / np.where(answer_factors > 0, answer_factors, 1)
    changed_names = {change.model for change in table.header.model_changes}
    for index in (index for index, model in enumerate(pool) if model.name in changed_names):
        for change in list_cost_changes(table, index, is_price=False):
            table_answers[(models == index) & (versions < change.since_version)] /= get_change_factor(change)
    # Without a cost per input token, the table has whole costs, which output tokens do not measure.
    has_split = (arrays.input_token_costs > 0) | np.array([model.input_price == 0 for model in pool])
    output_prices = has_split * [model.input_price is not None and (model.output_price or 0.0) for model in pool]
    counts = np.array([details.input_tokens, details.output_tokens * output_prices[models] / TOKENS_PER_PRICE_UNIT])

    # A count whose price is far above its row's bill is false, unless most of the bills are in another unit.
    costs = (counts[0] * arrays.input_token_costs[models] + counts[1]) * answer_factors
    is_false = (rows.observed_costs > 0) & (rows.observed_costs * MAX_COST_RATIO < costs)
    is_false &= 2 * np.count_nonzero(is_false) < np.count_nonzero(rows.observed_costs * costs)
    is_false |= _find_rounded_bills(rows.observed_costs, models)
    counts, table_counts = counts * ~is_false, np.array([table_prompts, table_answers])
    lengths = np.array(list(map(_estimate_lengths, counts, table_counts, (0 * models, models))))
    return Usage(models, times_ms, versions, rows.observed_costs * ~is_false, counts, table_counts, lengths)


def _find_rounded_bills(bills: Floats, models: Array) -> Array:
    """Return the rows of each model that often costs one unit of the last decimal of a log with rounded costs.

    The rows that were rounded to 0 are skipped as unknown, so the others are too long and were rounded up.
    """
    is_rounded, counts = np.zeros(len(bills), np.bool_), np.bincount(models, bills > 0)
    for unit in _ROUNDING_UNITS:
        multiples = np.rint(bills / unit) * (np.abs(bills / unit - np.rint(bills / unit)) < 1e-4)
        if (multiples == 2).any() and 2 * np.count_nonzero(multiples) > np.count_nonzero(bills):
            is_rounded |= (np.bincount(models, multiples == 1) > _MIN_UNIT_SHARE * counts)[models] & (multiples > 0)
    return is_rounded


def _estimate_lengths(counts: Floats, expected: Floats, labels: Array) -> Floats:
    """Return the mean ratio [n] of the known `counts` to `expected` for each row's label, shrunk toward that of all."""
    if not (is_known := counts * expected > 0).any():
        return np.ones(len(counts))
    known_labels = np.unique(labels[is_known], return_inverse=True)[1]
    ratios = _limit_values(counts[is_known], expected[is_known], known_labels) / expected[is_known]
    sums, row_counts = (np.bincount(labels[is_known], values, labels.max() + 1)[labels] for values in (ratios, None))
    return np.asarray(
        (sums + _POOLED_ROW_COUNT * sum_pairwise(ratios) / len(ratios)) / (row_counts + _POOLED_ROW_COUNT)
    )


def price_rows(table: TableData, usage: Usage, cached_shares: Floats) -> PricedRows:
    """Give each row that has a bill its contract, and the list prices at which it was billed."""
    amounts, kinds = usage.compute_amounts(cached_shares), _get_kinds(usage)
    order = np.lexsort((usage.versions, usage.times_ms, usage.models))
    order = order[usage.bills[order] > 0]
    model_bills, levels = [], []
    for rows in np.split(order, np.flatnonzero(np.diff(usage.models[order])) + 1) if len(order) else ():
        history = PriceHistory(table, model := int(usage.models[rows[0]]))
        costs = sum_in_order(
            amounts[rows] * history.prices[history.find_prices(usage.times_ms[rows], usage.versions[rows])]
        )
        rows, costs = rows[costs > 0], costs[costs > 0]
        if len(rows) >= MIN_BILL_COUNT:
            model_bills.append((model, rows, history))
        is_uncounted = (kinds[rows] != 3) & ((usage.times_ms[rows] > 0) | (not len(history.times_ms)))
        if is_uncounted.any():
            levels.append(sum_pairwise(usage.bills[rows][is_uncounted]) / sum_pairwise(costs[is_uncounted]))
    usual_level, group_models = float(compute_log(np.median(levels or 1))), list(range(len(table.header.models)))
    groups, prices = np.full(len(kinds), -1), np.zeros((len(kinds), 3))
    for model, rows, history in model_bills:
        bills = Bills(usage.times_ms[rows], usage.versions[rows], amounts[rows], usage.bills[rows], kinds[rows])
        ages, prices[rows] = find_contracts(bills, history, usual_level)
        groups[rows] = np.select([ages > 0, ages == 0], [len(group_models) + ages - 1, model], -1)
        group_models += [model] * int(ages.max())
    rows = np.flatnonzero((groups >= 0) & (sum_in_order(amounts * prices) > 0))
    return PricedRows(rows, groups[rows], prices[rows], np.array(group_models))


def follow_later_prompts(
    usage: Usage, priced: PricedRows, cached_shares: Floats, stated_prices: Floats
) -> tuple[Usage, float]:
    """Return `usage` with a factor on the prompts of the rows after the last count, and that factor.

    A step that their dollars show on every model is a change in the requests, as far as `stated_prices` [M, 3] do not
    explain it. Those are 0 for a model without any.
    """
    is_counted = usage.counts[0] > 0
    is_later = (usage.times_ms > usage.times_ms.max(initial=0, where=is_counted)) & (usage.counts[1] == 0)
    rows, amounts = priced.rows, usage.compute_amounts(cached_shares)[priced.rows]
    columns = [np.ones(len(rows)), usage.bills[rows]]
    for costs in (amounts * priced.prices, amounts * stated_prices[usage.models[rows]]):
        columns += [sum_in_order(costs), costs[:, 0] + costs[:, 1]]
    earlier, later = (
        np.array([np.bincount(usage.models[rows], column * mask[rows]) for column in columns])
        for mask in (is_counted, is_later)
    )
    is_compared = (earlier[0] >= MIN_BILL_COUNT) & (later[0] >= _MIN_LATER_BILL_COUNT) & (later[3] > 0)
    earlier, later = earlier[:, is_compared], later[:, is_compared]
    steps = later[1] / later[2] * earlier[2] / earlier[1]
    is_stated = (later[5] > 0) & (np.maximum(steps, 1 / steps) > _MIN_LENGTH_STEP)
    totals, prompt_totals = np.where(is_stated, later[4:], later[2:4])
    steps = np.where(is_stated, later[1] / totals, steps)
    if len(steps) < 2 or not (steps.min() > _MIN_LENGTH_STEP or steps.max() < 1 / _MIN_LENGTH_STEP):
        return usage, 1.0
    factor = max(1 + float(np.median((steps - 1) * totals / prompt_totals)), _MIN_PROMPT_FACTOR)
    return usage._replace(table_counts=usage.table_counts * np.where([is_later, 0 * is_later], factor, 1)), factor


def follow_earlier_prompts(usage: Usage, priced: PricedRows, cached_shares: Floats) -> Usage:
    """Return `usage` with shorter prompts in the rows before the first count, if every model's dollars were lower then.

    Those dollars would otherwise pass for a discount on each model that the firm has not used since.
    """
    reversed_usage = usage._replace(times_ms=usage.times_ms.max(initial=0) + 1 - usage.times_ms)
    shortened, factor = follow_later_prompts(
        reversed_usage, priced, cached_shares, np.zeros((len(priced.group_models), 3))
    )
    # Higher dollars may precede a new discount on the compared models alone.
    if factor >= 1:
        return usage
    shortened = usage._replace(table_counts=shortened.table_counts)
    # Shorter prompts lower the other models' dollars too, whereas a discount that has ended does not.
    is_other = ~np.isin(usage.models[priced.rows], usage.models[usage.counts[0] > 0])
    errors = [_measure_bill_error(entry, priced, cached_shares, is_other) for entry in (usage, shortened)]
    return usage if errors[0] < errors[1] else shortened


def _measure_bill_error(usage: Usage, priced: PricedRows, cached_shares: Floats, is_used: Array) -> float:
    """Return the size of the median model's log ratio of bills to list prices in the `is_used` rows of `priced`."""
    if not len(rows := priced.rows[is_used]):
        return 0.0
    costs = sum_in_order(usage.compute_amounts(cached_shares)[rows] * priced.prices[is_used])
    labels = np.unique(usage.models[rows], return_inverse=True)[1]
    return abs(float(np.median(compute_log(np.bincount(labels, usage.bills[rows]) / np.bincount(labels, costs)))))


def sum_counts(usage: Usage, group_models: Array) -> Observations:
    """Return the sum of all input tokens, and for each group its model's sum of output tokens."""
    parts, rows = np.nonzero(usage.counts * usage.table_counts > 0)
    keys, first_rows, labels = np.unique(parts * (usage.models[rows] + 1), return_index=True, return_inverse=True)
    expected, is_answer = usage.table_counts[parts, rows], parts[first_rows]
    values, variances = _sum_values(usage.counts[parts, rows], expected, labels, is_answer, PRIOR_DEVIATIONS[0])
    totals: Array = np.bincount(labels, expected) * np.array([1 - is_answer, is_answer], np.float64)
    sums, groups = np.nonzero(keys[:, None] == np.append(0, group_models + 1))
    loadings = np.zeros((2, len(sums), bill_model.FACTOR_COUNT))
    loadings[0, :, PROMPT_LENGTH] = loadings[1, :, ANSWER_LENGTH] = loadings[1, :, bill_model.VERBOSITY] = 1
    is_bill = np.zeros(len(sums), np.bool_)
    return Observations(np.maximum(groups - 1, 0), values[sums], variances[sums], is_bill, totals[:, sums], loadings)


def sum_bills(
    usage: Usage, priced: PricedRows, cached_shares: Floats, is_unlisted: Array, price_options: list[Floats]
) -> list[Observations]:
    """Return the same sums of bills for each of `price_options`, the first of which is `priced.prices`.

    `is_unlisted` [G] marks the groups whose input price is assumed.
    """
    rows, kinds = priced.rows, _get_kinds(usage)[priced.rows]
    counts, amounts = usage.counts[:, rows], usage.compute_amounts(cached_shares)[rows]
    prompts, answers = np.where(counts > 0, counts, 1)
    exponents = np.frexp(prompts / answers)[1] % _MAX_EXPONENT
    pools = 4 * priced.groups + kinds
    _, first_rows, labels = np.unique(pools * _MAX_EXPONENT + exponents, return_index=True, return_inverse=True)
    groups, is_counted, costs = priced.groups[first_rows], counts[:, first_rows] > 0, amounts * priced.prices
    deviations = PRIOR_DEVIATIONS[is_counted.all(axis=0).astype(np.intp)]
    values, variances = _sum_values(usage.bills[rows], sum_in_order(costs), labels, pools[first_rows], deviations)

    def sum_parts(costs: Floats) -> Floats:
        return np.array([np.bincount(labels, part) for part in (costs[:, 0] + costs[:, 1], costs[:, 2])])

    parts = sum_parts(costs)
    uncounted_shares = 1 - sum_in_order((parts * is_counted).T) / np.maximum(parts[0] + parts[1], values)
    errors = _SELECTION_DEVIATION * uncounted_shares * (is_counted[0] != is_counted[1])
    loadings = np.zeros((2, len(groups), bill_model.FACTOR_COUNT))
    loadings[:, :, bill_model.PAID_SHARE] = loadings[0, :, bill_model.INPUT_PRICE] = 1
    loadings[0, :, PROMPT_LENGTH], loadings[0, :, bill_model.UNLISTED_PRICE] = ~is_counted[0], is_unlisted[groups]
    loadings[1, :, ANSWER_LENGTH] = loadings[1, :, bill_model.VERBOSITY] = ~is_counted[1]
    scales, is_bill = np.where(is_counted, 1, usage.lengths[:, rows[first_rows]]), np.ones(len(groups), np.bool_)
    variances = variances + errors * errors
    return [
        Observations(groups, values, variances, is_bill, sum_parts(amounts * prices) / scales, loadings)
        for prices in price_options
    ]


def _get_kinds(usage: Usage) -> Array:
    return np.asarray((usage.counts[0] > 0) + 2 * (usage.counts[1] > 0))


def _sum_values(
    values: Floats, expected: Floats, labels: Array, pools: Array, deviations: Floats
) -> tuple[Floats, Floats]:
    """Return the sums [B] of `values` by `labels`, and their relative variances. Equal `pools` [B] share a noise."""
    pools = np.unique(pools, return_inverse=True)[1]
    values = _limit_values(values, expected, pools[labels])
    sums, totals, counts = (np.bincount(labels, column) for column in (values, expected, None))
    errors = values / (sums / totals)[labels] - expected
    squares, error_squares = np.bincount(labels, expected * expected), np.bincount(labels, errors * errors)
    scatters = counts * error_squares / squares
    pooled = (np.bincount(pools, scatters)[pools] + deviations * deviations) / (
        np.bincount(pools, counts - 1)[pools] + 1
    )
    dispersions = (scatters + _POOLED_ROW_COUNT * pooled) / (counts - 1 + _POOLED_ROW_COUNT)
    return sums.astype(np.float64), dispersions * squares / (totals * totals) + _MIN_DEVIATION * _MIN_DEVIATION


def _limit_values(values: Floats, expected: Floats, labels: Array) -> Floats:
    """Return `values`, less what an isolated row exceeds the others with its label by."""
    ratios, counts = values / expected, np.bincount(labels)
    ranks = np.minimum(np.maximum(counts * _TAIL_SHARE, MIN_BILL_COUNT - 1).astype(np.intp), counts // 2)
    tail_rows = np.lexsort((ratios, labels))[np.cumsum(counts) - 1 - ranks]
    return np.asarray(np.minimum(values, _MAX_TAIL_RATIO * ratios[tail_rows][labels] * expected))
