"""Adds up whole groups and cells to the arrays of a summary."""

from collections.abc import Sequence

import numpy as np

from fedrouter.client.ledger.groups import sum_groups
from fedrouter.client.ledger.retirement import Liveness
from fedrouter.client.ledger.state import FIXED_POINT_SCALE, VALUE_FIELDS, Ledger, is_feedback_only
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.period_sums import (
    INITIAL_PERIOD,
    OPTIONAL_SUM_FIELDS,
    PERIOD_SUM_DTYPE,
    SumFlag,
    is_in_totals,
    merge_entries,
)
from fedrouter.formats.summary import MAX_MEAN_COST, MAX_PERIOD_SUM_COUNT, RECENT_PERIOD_COUNT, Summary
from fedrouter.formats.table import TableHeader
from fedrouter.numerics.arrays import Array


def sum_live_evidence(
    ledger: Ledger,
    is_group_live: Array,
    cell_liveness: Liveness,
    pool: Sequence[ModelSpec],
    table_header: TableHeader | None,
    discarded_periods: Sequence[tuple[int, int]],
) -> Summary:
    """Return the content of the next release, and mark the groups and cells that it holds as released."""
    header, groups, models = ledger.header, ledger.groups.values, [model.name for model in pool]
    assert header.firm_id is not None and header.embedding_space is not None
    live_groups, group_labels = np.flatnonzero(is_group_live), ledger.cluster_indices.values[groups["cluster"]]
    sizes = np.bincount(group_labels, groups["size"] * is_group_live, ledger.cluster_masses.count)
    sums = sum_groups(ledger, live_groups, group_labels[live_groups])
    is_released = np.asarray(sums.any(axis=1))

    entries = _describe_cells(ledger, pool)
    entries["flags"][cell_liveness.is_expired] |= SumFlag.EXPIRED.value
    columns = np.array([models.index(name) if name in models else -1 for name in header.models])[entries["model"]]
    is_sent = cell_liveness.is_live & is_released[entries["centroid"]] & (columns >= 0)
    # A price factor near 0 can put a cost beyond the format's limit.
    is_sent &= entries["cost"] <= MAX_MEAN_COST * entries["count"]
    for start_version, end_version in discarded_periods:
        is_sent &= (entries["period"] < start_version) | (entries["period"] >= end_version)
    _mark_released(groups, is_group_live & is_released[group_labels], header.sequence + 1)
    _mark_released(cells := ledger.cells.values, is_sent, header.sequence + 1)
    cells["is_suspended"] = cell_liveness.is_live & ~is_sent & (cells["first_sequence"] > 0)
    entries = entries[is_sent]
    _replace_free_costs(entries, _find_free_cells(ledger, pool)[is_sent])
    entries["centroid"], entries["model"] = (np.cumsum(is_released) - 1)[entries["centroid"]], columns[is_sent]
    entries = _merge_old_periods(merge_entries(entries), models, table_header)

    shape, parts = (int(is_released.sum()), len(models)), entries[is_in_totals(entries)]
    counts, quality_sums, cost_sums = (
        np.bincount(parts["centroid"] * shape[1] + parts["model"], parts[name], shape[0] * shape[1]).reshape(shape)
        for name in ("count", "quality", "cost")
    )
    is_listed = (entries["period"] != INITIAL_PERIOD) | (entries["flags"] > 0)
    is_listed |= ~np.isnan([entries[name] for name in OPTIONAL_SUM_FIELDS]).all(axis=0)
    return Summary(
        firm_id=header.firm_id,
        models=tuple(models),
        embedding_space=header.embedding_space,
        centroids=(sums[is_released] / (FIXED_POINT_SCALE * sizes[is_released, None])).astype(np.float32),
        sizes=sizes[is_released].astype(np.int64),
        counts=counts.astype(np.int64),
        quality_sums=quality_sums.astype(np.float64),
        cost_sums=cost_sums.astype(np.float64),
        period_sums=entries[is_listed],
    )


def _describe_cells(ledger: Ledger, pool: Sequence[ModelSpec]) -> Array:
    """Return one entry per cell, with its cluster index as `centroid` and the ledger's index of its model."""
    cells, evaluations = ledger.cells.values, ledger.evaluations.values
    entries = np.empty(len(cells), PERIOD_SUM_DTYPE)
    entries["centroid"], entries["count"] = ledger.cluster_indices.values[cells["cluster"]], cells["size"]
    entries["quality_offset"], entries["cost_offset"] = cells["offsets"].T
    for name in ("model", "period", "flags"):
        entries[name] = cells[name]
    # Bin 0 is for NO_INDEX.
    bins = evaluations["cell"].astype(np.intp) + 1
    sums = (np.bincount(bins, evaluations[name], len(cells) + 1)[1:] for name in VALUE_FIELDS)
    entries["quality"], entries["cost"], input_tokens = sums
    input_tokens = np.where(cells["has_shared_queries"], np.nan, input_tokens)
    prices_by_name = {model.name: model.input_price for model in pool}
    token_costs = np.array([prices_by_name.get(name) or np.nan for name in ledger.header.models]) / 1e6
    net_costs = entries["cost"] - input_tokens * token_costs[cells["model"]]
    entries["net_cost"] = np.maximum(net_costs, -MAX_MEAN_COST * entries["count"])
    return entries


def _find_free_cells(ledger: Ledger, pool: Sequence[ModelSpec]) -> Array:
    """Return which cells hold a cost of 0 that is no price: of a model with a price, or in feedback without one."""
    cells, evaluations = ledger.cells.values, ledger.evaluations.values
    members = evaluations[(evaluations["cost"] == 0) & (evaluations["row_count"] > 0)]
    priced_names = {model.name for model in pool if model.price_changes or any(model.get_list_prices())}
    free_names = {model.name for model in pool if model.get_list_prices() == (0, 0)}
    is_priced, is_listed_free = (
        np.isin(ledger.header.models, list(names))[members["model"]] for names in (priced_names, free_names)
    )
    return np.isin(np.arange(len(cells)), members["cell"][is_priced | (is_feedback_only(members) & ~is_listed_free)])


def _replace_free_costs(entries: Array, is_free: Array) -> None:
    """Give the free cells the mean cost of the other cells of their centroid and model, or else 0 for unknown.

    The result depends only on the sums of whole cells.
    """
    if not is_free.any():
        return
    labels = np.unique(entries[["centroid", "model"]], return_inverse=True)[1]
    paid_counts = np.bincount(labels, entries["count"] * ~is_free)
    for name, unknown_value in (("cost", 0.0), ("net_cost", np.nan)):
        sums = np.bincount(labels, np.where(is_free, 0, entries[name]))
        means = np.divide(sums, paid_counts, np.full(len(sums), unknown_value), where=paid_counts > 0)
        entries[name][is_free] = (means[labels] * entries["count"])[is_free]
    entries["flags"][is_free & (paid_counts[labels] == 0)] |= SumFlag.UNPRICED.value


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


def _mark_released(records: Array, is_sent: Array, sequence: int) -> None:
    first_sequences, end_sequences = records["first_sequence"], records["end_sequence"]
    was_released, has_ended = first_sequences > 0, end_sequences > 0
    first_sequences[is_sent & ~was_released] = sequence
    end_sequences[is_sent & has_ended] = 0
    end_sequences[~is_sent & was_released & ~has_ended] = sequence
