"""Adds up whole groups and cells to the arrays of a summary."""

import bisect
import logging
from collections.abc import Mapping, Sequence

import numpy as np

from fedrouter.client.ledger.cell_totals import add_cell_totals
from fedrouter.client.ledger.discarded_rows import find_discarded_cells
from fedrouter.client.ledger.groups import count_grouped_queries, sum_groups
from fedrouter.client.ledger.price_spans import compute_cell_prices, find_price_intervals, select_by_model
from fedrouter.client.ledger.retirement import Liveness
from fedrouter.client.ledger.state import (
    CELL_TOTAL_DTYPE,
    FEEDBACK_BIT,
    FIXED_POINT_SCALE,
    LOG_BIT,
    VALUE_FIELDS,
    Ledger,
    Totals,
    concatenate_records,
    is_feedback_only,
)
from fedrouter.client.ledger.token_sums import withhold_input_tokens
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.period_sums import (
    INITIAL_PERIOD,
    OPTIONAL_SUM_FIELDS,
    PERIOD_SUM_DTYPE,
    TASK_SUM_FIELDS,
    SumFlag,
    clear_tasks,
    is_in_totals,
    merge_entries,
)
from fedrouter.formats.pricing import TOKENS_PER_PRICE_UNIT, get_list_prices
from fedrouter.formats.summary import MAX_MEAN_COST, MAX_PERIOD_SUM_COUNT, RECENT_PERIOD_COUNT, Summary
from fedrouter.formats.table import TableHeader
from fedrouter.formats.tasks import NO_TASK, find_task_numbers
from fedrouter.numerics.arrays import Array

logger = logging.getLogger(__name__)


def sum_live_evidence(
    ledger: Ledger,
    is_group_live: Array,
    cell_liveness: Liveness,
    pool: Sequence[ModelSpec],
    table_header: TableHeader | None,
    is_evaluation_discarded: Array,
    tasks: tuple[str, ...],
    paid_shares: Mapping[str, float],
) -> tuple[Summary, Totals]:
    """Return the content of the next release and its sums, and mark the groups and cells that it holds as released."""
    header, groups, models = ledger.header, ledger.groups.values, [model.name for model in pool]
    assert header.firm_id is not None and header.embedding_space is not None
    sizes, sums = count_grouped_queries(ledger, is_group_live), sum_groups(ledger, is_group_live)
    is_released, cluster_indices = np.asarray(sums.any(axis=1)), ledger.cluster_indices.values
    columns = np.array([models.index(name) if name in models else -1 for name in header.models])

    cells, entries = ledger.cells.values, _describe_cells(ledger, pool, tasks)
    entries["flags"][cell_liveness.is_expired] |= SumFlag.EXPIRED.value
    is_releasable = is_released[cluster_indices[cells["cluster"]]]
    # A price factor near 0 can put a cost beyond the format's limit.
    is_releasable &= (entries["cost"] <= MAX_MEAN_COST * entries["count"]) | (entries["output_tokens"] > 0)
    is_sent = cell_liveness.is_live & is_releasable & (columns[cells["model"]] >= 0)
    is_sent &= ~find_discarded_cells(ledger, is_evaluation_discarded)
    _mark_released(groups, is_group_live & is_released[cluster_indices[groups["cluster"]]], header.sequence + 1)
    _mark_released(cells, is_sent, header.sequence + 1)
    cells["is_suspended"] = cell_liveness.is_live & ~is_sent & (cells["first_sequence"] > 0)

    cluster_ids = np.unique(cluster_indices, return_index=True)[1]
    entries = concatenate_records([ledger.totals.cells, entries.compress(is_sent)])
    entries["centroid"] = cluster_ids[cluster_indices[entries["centroid"]]]
    totals = Totals(
        groups=np.column_stack([cluster_ids, sizes.astype(np.int64), sums])[sizes > 0],
        cells=add_cell_totals(ledger, entries, pool, table_header),
        is_cell_settled=is_releasable | ~cell_liveness.is_live,
    )
    entries = totals.cells[list(PERIOD_SUM_DTYPE.names or ())].astype(PERIOD_SUM_DTYPE)
    entries["centroid"] = cluster_indices[entries["centroid"]]
    if unknown_names := sorted(paid_shares.keys() - {*models, *header.models}):
        logger.warning("[paid_shares] of the log config has models=%s, which are not in the pool", unknown_names)
    # Tokens hold no discount, and a cost that a gateway has computed from the list prices has no span.
    is_paid = np.isnan(entries["output_tokens"]) & (totals.cells["span_ms"][:, 0] >= 0)
    entries["cost"][is_paid] /= np.array([paid_shares.get(name, 1) for name in header.models])[
        entries["model"][is_paid]
    ]
    _state_costs(ledger, pool, entries, totals.cells)
    entries["centroid"], entries["model"] = (np.cumsum(is_released) - 1)[entries["centroid"]], columns[entries["model"]]
    entries = _limit_entries(_merge_old_periods(merge_entries(entries), models, table_header))

    shape, parts = (int(is_released.sum()), len(models)), entries[is_in_totals(entries)]
    counts, quality_sums, cost_sums = (
        np.bincount(parts["centroid"] * shape[1] + parts["model"], parts[name], shape[0] * shape[1]).reshape(shape)
        for name in ("count", "quality", "cost")
    )
    return Summary(
        firm_id=header.firm_id,
        models=tuple(models),
        embedding_space=header.embedding_space,
        centroids=(sums[is_released] / (FIXED_POINT_SCALE * sizes[is_released, None])).astype(np.float32),
        sizes=sizes[is_released].astype(np.int64),
        counts=counts.astype(np.int64),
        quality_sums=quality_sums.astype(np.float64),
        cost_sums=cost_sums.astype(np.float64),
        period_sums=entries[_find_listed_entries(entries)],
        tasks=tasks if entries["task"].any() else (),
    ), totals


def _describe_cells(ledger: Ledger, pool: Sequence[ModelSpec], tasks: Sequence[str]) -> Array:
    """Return one entry of CELL_TOTAL_DTYPE per cell."""
    cells, evaluations = ledger.cells.values, ledger.evaluations.values
    entries = np.zeros(len(cells), CELL_TOTAL_DTYPE)
    entries["centroid"], entries["count"] = cells["cluster"], cells["size"]
    entries["last_period"], entries["net_cost"] = cells["period"], np.nan
    entries["quality_offset"], entries["cost_offset"] = cells["offsets"].T
    for name in ("model", "period", "flags", *TASK_SUM_FIELDS):
        entries[name] = cells[name]
    # A tag belongs to its query, as a prompt's length does, so the same cells could be subtracted. See `token_sums`.
    entries["task"] = find_task_numbers(cells["task"], tasks) * (cells["has_shared_queries"] == 0)
    clear_tasks(entries, entries["task"] == NO_TASK)
    # Bin 0 is for NO_INDEX.
    bins = evaluations["cell"].astype(np.intp) + 1
    for name in VALUE_FIELDS:
        entries[name] = np.bincount(bins, evaluations[name], len(cells) + 1)[1:]
    scales, entries["is_uncertain"], entries["span_ms"] = compute_cell_prices(ledger, pool)
    entries["cost"], entries["is_rescaled"] = entries["cost"] * scales, scales != 1
    withhold_input_tokens(ledger, entries)
    members = evaluations.compress((evaluations["cost"] == 0) & (evaluations["row_count"] > 0))
    entries["zero_cost_kinds"][members["cell"]] = LOG_BIT
    entries["zero_cost_kinds"][members["cell"][is_feedback_only(members)]] |= FEEDBACK_BIT
    return entries


def _state_costs(ledger: Ledger, pool: Sequence[ModelSpec], entries: Array, totals: Array) -> None:
    """Set the dollar sums of the `entries` of `totals`. Each depends only on transmitted sums of whole cells."""
    has_tokens, has_input = ~np.isnan(entries["output_tokens"]), ~np.isnan(entries["input_tokens"])
    has_bills = has_tokens & (entries["cost"] > 0) & (totals["is_rescaled"] == 0)
    is_free, is_uncertain = _find_free_cells(ledger, pool, totals), totals["is_uncertain"] > 0
    ratios, is_unknown = np.where(has_bills, entries["cost"] / entries["count"], 1), has_tokens | is_free
    # The prompts of a cell without a sum of input tokens count as those of its centroid's other cells.
    input_tokens = _fill_sums(entries, "input_tokens", has_input, entries["centroid"])
    tokens = np.nan_to_num([input_tokens, entries["cached_tokens"], entries["output_tokens"]])
    labels = entries["centroid"].astype(np.intp) * len(ledger.header.models) + entries["model"]
    is_certain = ~is_unknown & ~is_uncertain
    usual_costs, model_costs = (_fill_sums(entries, "cost", is_certain, keys) for keys in (labels, entries["model"]))
    usual_costs = np.where(np.isnan(usual_costs), model_costs, usual_costs)
    for model, rows in select_by_model(ledger, pool, entries["model"]):
        is_current = find_price_intervals(model, totals["span_ms"][rows, 0]) == len(model.price_changes)
        entries["flags"][rows[has_bills[rows] & has_input[rows] & is_current]] |= SumFlag.BILLED.value
        # The rows from around a price change cost as much as the others, as far as the prices can explain that.
        uncertain, factors = rows[is_uncertain[rows] & ~is_unknown[rows]], model.list_paid_factors()
        if usual_costs[uncertain].sum() > 0 and (total := entries["cost"][uncertain].sum()):
            max_ratio = max(factors) / min(factors)
            entries["cost"][uncertain] *= np.clip(usual_costs[uncertain].sum() / total, 1 / max_ratio, max_ratio)
        token_rows, max_costs = rows[has_tokens[rows]], MAX_MEAN_COST * entries["count"][rows]
        if list_prices := get_list_prices(model):
            entries["cost"][token_rows] = ratios[token_rows] * list_prices.compute_base_cost(*tokens[:, token_rows])
            is_unknown[token_rows] = False
        entries["cost"][rows] = costs = np.minimum(entries["cost"][rows], max_costs)
        prompt_costs = entries["input_tokens"][rows] * (model.input_price or np.nan) / TOKENS_PER_PRICE_UNIT
        entries["net_cost"][rows] = np.maximum(costs - prompt_costs, -max_costs)
    # Without an input price, the tokens take the place of the net cost.
    entries["input_tokens"][~has_tokens & (is_unknown | ~np.isnan(entries["net_cost"]))] = np.nan
    entries["net_cost"][has_tokens] = np.nan
    for name in ("cost", "net_cost"):
        entries[name] = _fill_sums(entries, name, ~is_unknown, labels)
    entries["flags"][is_missing := np.isnan(entries["cost"])] |= SumFlag.UNPRICED.value
    entries["cost"][is_missing] = 0


def _find_free_cells(ledger: Ledger, pool: Sequence[ModelSpec], totals: Array) -> Array:
    """Return which `totals` hold a cost of 0 that is no price: of a model with a price, or in feedback without one."""
    priced_names = {model.name for model in pool if model.price_changes or any(model.get_list_prices())}
    free_names = {model.name for model in pool if model.get_list_prices() == (0, 0)}
    is_priced, is_listed_free = (
        np.isin(ledger.header.models, list(names))[totals["model"]] for names in (priced_names, free_names)
    )
    kinds = totals["zero_cost_kinds"]
    return np.asarray(((kinds > 0) & is_priced) | ((kinds & FEEDBACK_BIT > 0) & ~is_listed_free))


def _fill_sums(entries: Array, name: str, is_known: Array, labels: Array) -> Array:
    """Return the sums `name`. An entry that is not known has the mean of the known ones with its label, or NaN."""
    sums, counts = (np.bincount(labels, np.where(is_known, entries[field], 0)) for field in (name, "count"))
    means = np.divide(sums, counts, np.full(len(sums), np.nan), where=counts > 0)
    return np.where(is_known, entries[name], means[labels] * entries["count"])


def _merge_old_periods(entries: Array, models: Sequence[str], table_header: TableHeader | None) -> Array:
    """Merge each model's periods between the table's `period_starts` and its changes, except for the latest ones."""
    table_starts, changes = (table_header.period_starts, table_header.model_changes) if table_header else ((), ())
    periods = np.unique(entries["period"])
    new_periods = periods[periods > max(table_starts, default=INITIAL_PERIOD)][-RECENT_PERIOD_COUNT:]
    common_starts = [*table_starts, *new_periods.tolist()]
    for first_index in range(max(len(common_starts), 1)):
        for column, name in enumerate(models):
            change_periods = [change.since_version for change in changes if change.model == name]
            starts = np.unique([INITIAL_PERIOD, INITIAL_PERIOD + 1, *change_periods, *common_starts[first_index:]])
            is_selected = entries["model"] == column
            entries["period"][is_selected] = starts[starts.searchsorted(entries["period"][is_selected], "right") - 1]
        entries = merge_entries(entries)
        if len(entries) <= MAX_PERIOD_SUM_COUNT:
            break
    return entries


def _find_listed_entries(entries: Array) -> Array:
    """Return which entries `period_sums` must hold. The totals imply the others."""
    is_listed = (entries["period"] != INITIAL_PERIOD) | (entries["flags"] > 0) | (entries["task"] != NO_TASK)
    return np.asarray(is_listed | ~np.isnan([entries[name] for name in OPTIONAL_SUM_FIELDS]).all(axis=0))


def _limit_entries(entries: Array) -> Array:
    """Fit `period_sums` into MAX_PERIOD_SUM_COUNT: the smallest entries lose their tags, and then are left out."""
    if np.count_nonzero(_find_listed_entries(entries)) <= MAX_PERIOD_SUM_COUNT:
        return entries
    order = np.argsort(-entries["task_count"], kind="stable")

    def keep_tags(tag_count: int) -> Array:
        clear_tasks(copy := entries.copy(), order[tag_count:])
        return merge_entries(copy)

    def count_listed_entries(tag_count: int) -> int:
        return int(np.count_nonzero(_find_listed_entries(keep_tags(tag_count))))

    tag_counts = range(1, min(int(np.count_nonzero(entries["task"])), MAX_PERIOD_SUM_COUNT) + 1)
    merged = keep_tags(bisect.bisect(tag_counts, MAX_PERIOD_SUM_COUNT, key=count_listed_entries))
    listed = np.flatnonzero(_find_listed_entries(merged))
    if len(omitted := listed[np.argsort(-merged["count"][listed], kind="stable")[MAX_PERIOD_SUM_COUNT:]]):
        logger.warning(
            "the upload omits evaluation_count=%d in its smallest sums, because it holds at most %d sums by period",
            merged["count"][omitted].sum(),
            MAX_PERIOD_SUM_COUNT,
        )
    return np.delete(merged, omitted)


def _mark_released(records: Array, is_sent: Array, sequence: int) -> None:
    first_sequences, end_sequences = records["first_sequence"], records["end_sequence"]
    was_released, has_ended = first_sequences > 0, end_sequences > 0
    first_sequences[is_sent & ~was_released] = sequence
    end_sequences[is_sent & has_ended] = 0
    end_sequences[~is_sent & was_released & ~has_ended] = sequence
