"""One round's summaries, stacked into flat arrays."""

from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field, replace
from itertools import islice, repeat
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec
from fedrouter.formats.period_sums import INITIAL_PERIOD, PERIOD_SUM_DTYPE, SUM_FIELDS, SumFlag, has_flag
from fedrouter.formats.pricing import TOKENS_PER_PRICE_UNIT, Prices, get_list_prices
from fedrouter.formats.summary import Summary
from fedrouter.numerics.clustering import compute_cluster_means, run_on_chunks
from fedrouter.numerics.grouping import combine_keys, find_first_rows, rank_keys
from fedrouter.policy.builder.bills import Bills, estimate_firm_shares
from fedrouter.policy.builder.dollar_sums import CostCells, add_dollar_bills, remove_paid_factors
from fedrouter.policy.builder.task_offsets import merge_tags, restore_cost_offsets
from fedrouter.policy.decision import MAX_INPUT_TOKENS

# A firm counts with at most this multiple of the evaluations that the median firm sends per unit of sample weight.
_MAX_CLAIM_RATIO = 4.0
# Evidence is measured as samples times firms, counting at most 3 firms. It is thin below this strength: fewer than
# 20 samples from 3 firms, 30 from 2 firms, or 60 from 1 firm.
MIN_EVIDENCE_STRENGTH = 60
_BATCH_FIRM_COUNT = 32
_MEAN_FIELDS = (
    "cell_quality", "cell_costs", "cell_dollars", "cell_input_tokens", "cell_cached_tokens", "cell_quality_offsets",
)  # fmt: skip
# Token sums set a model's level and show its prices if they come from most of its sources, or from this many, and hold
# most of its samples, or this many.
_TOKEN_SOURCE_COUNT, _TOKEN_SAMPLE_COUNT = 5, 500
# A first log spans a change of price if its bills vary as much as with this share of its rows at the list price.
_MAX_LIST_PRICE_SHARE, _MIN_MIXED_DEVIATION = 0.15, 0.05


@dataclass(frozen=True, eq=False)
class Centroids:
    """The N centroids of a round. Firms are in the order of their IDs."""

    firm_ids: tuple[str, ...]
    centroids: NDArray[np.float32]  # [N, D]
    sizes: NDArray[np.float64]  # [N]
    firms: NDArray[np.intp]  # [N]
    credits: NDArray[np.float64]  # By firm; the factor that its sizes and counts have.


@dataclass(frozen=True, eq=False)
class Evidence(Centroids):
    """The centroids with their C nonempty cells. A centroid can have several cells of one model."""

    model_count: int
    embedding_space: EmbeddingSpace
    cell_centroids: NDArray[np.intp]  # [C]
    cell_models: NDArray[np.intp]  # [C]
    cell_counts: NDArray[np.float64]  # [C]
    cell_quality: NDArray[np.float64]  # [C]; means
    cell_costs: NDArray[np.float64]  # [C]; mean USD, or 0 if unknown. With `has_token_costs`, of the answer alone.
    # [C]; with `has_token_costs`, the mean USD at list prices of a cell without token sums. Otherwise 0.
    cell_dollars: NDArray[np.float64]
    cell_input_tokens: NDArray[np.float64]  # [C]; means, or NaN without token counts
    cell_cached_tokens: NDArray[np.float64]  # [C]; means, or 0 if unknown
    # The score of the cell's evaluations minus that of today's model at the centroid, as far as it is known.
    cell_quality_offsets: NDArray[np.float64]  # [C]; logits
    cell_cost_offsets: NDArray[np.float64]  # [C]; log of the cost without the input's
    cell_is_routed: NDArray[np.bool_]  # [C]
    cell_periods: NDArray[np.int64]  # [C]
    is_reused: NDArray[np.bool_]  # By firm; its summary was made for an earlier round than the latest.
    has_token_costs: NDArray[np.bool_]  # [M]; the costs are the output tokens at the registered list price.
    bills: Bills  # Of the models that have token costs.
    # The entries that have a listed tag, with the indices of the stacked centroids, the pool and the list of tasks.
    tagged_cells: NDArray[Any] = field(default_factory=lambda: np.empty(0, PERIOD_SUM_DTYPE))
    unpriced_models: frozenset[str] = frozenset()  # Some firm has stated that it does not know their cost.


def compute_evidence_strengths(sample_counts: NDArray[Any], firm_counts: NDArray[Any]) -> NDArray[np.float64]:
    return np.asarray(sample_counts * np.minimum(firm_counts, 3).astype(np.float64))


def is_evidence_thin(sample_counts: NDArray[Any], firm_counts: NDArray[Any]) -> NDArray[np.bool_]:
    return compute_evidence_strengths(sample_counts, firm_counts) < MIN_EVIDENCE_STRENGTH


def stack_centroids(ordered: Sequence[Summary], sample_weights: Mapping[str, int], executor: Executor) -> Centroids:
    """`ordered` is a result of `sort_summaries`."""
    firms = np.repeat(np.arange(len(ordered)), [summary.sizes.size for summary in ordered])
    centroids, credits = (
        np.empty((len(firms), ordered[0].embedding_space.dimension), np.float32),
        _compute_credits(ordered, sample_weights),
    )

    def copy_batch(batch: slice) -> None:
        rows = slice(*firms.searchsorted([batch.start, batch.stop]))
        np.concatenate([summary.centroids for summary in ordered[batch]], out=centroids[rows])

    run_on_chunks(copy_batch, len(ordered), executor, _BATCH_FIRM_COUNT)
    sizes = np.concatenate([summary.sizes for summary in ordered]) * credits[firms]
    return Centroids(tuple(summary.firm_id for summary in ordered), centroids, sizes, firms, credits)


def stack_summaries(
    summaries: Iterable[Summary], models: Sequence[ModelSpec], sample_weights: Mapping[str, int], executor: Executor,
    tasks: Sequence[str] = (),
) -> Evidence:  # fmt: skip
    """Stack the valid `summaries`. Models are matched by name, and those outside `models` are ignored."""
    ordered = sort_summaries(summaries)
    return stack_cells(ordered, stack_centroids(ordered, sample_weights, executor), models, executor, tasks)


def stack_cells(
    ordered: Sequence[Summary], centroids: Centroids, models: Sequence[ModelSpec], executor: Executor,
    tasks: Sequence[str],
) -> Evidence:  # fmt: skip
    firms, credits = centroids.firms, centroids.credits[centroids.firms]
    indices_by_name = {model.name: index for index, model in enumerate(models)}
    unknown_prices = Prices(np.nan, np.nan, np.nan)
    list_prices = [get_list_prices(model) or unknown_prices for model in models]
    prices = np.array([(entry.input_price, entry.cached_input_price, entry.output_price) for entry in list_prices])
    token_costs = np.array([model.input_price or np.nan for model in models]) / TOKENS_PER_PRICE_UNIT
    starts = firms.searchsorted(range(len(ordered) + 1))

    def convert_batch(first_firm: int, parts: list[bytes]) -> dict[str, NDArray[Any]]:
        batch = ordered[first_firm : first_firm + _BATCH_FIRM_COUNT]
        entries = np.frombuffer(bytearray().join(parts), PERIOD_SUM_DTYPE)
        restore_cost_offsets(entries, firms)
        tagged_cells = entries[entries["task"] > 0]
        if any(summary.tasks for summary in batch):
            entries = merge_tags(entries)
        return _convert_entries(entries, credits, token_costs, prices) | {"tagged_cells": tagged_cells}

    # A single summary's arrays are so small that several threads would mostly wait for the GIL.
    parts = map(_list_pool_entries, ordered, starts, repeat(indices_by_name), repeat(tasks))
    futures = [
        executor.submit(convert_batch, first_firm, list(islice(parts, _BATCH_FIRM_COUNT)))
        for first_firm in range(0, len(ordered), _BATCH_FIRM_COUNT)
    ]
    batches = [future.result() for future in futures]
    columns = executor.map(np.concatenate, ([batch[name] for batch in batches] for name in batches[0]))
    cells = dict(zip(batches[0], columns, strict=True))
    if len(cells["cell_counts"]) == 0:
        raise InvalidInputError(f"the summaries hold no evaluation of any of models={list(indices_by_name)}")
    has_token_costs, bills = _select_token_costs(cells, firms[cells["cell_centroids"]], len(models))
    round_ids = np.array([summary.round_id for summary in ordered])
    return Evidence(
        firm_ids=centroids.firm_ids,
        centroids=centroids.centroids,
        sizes=centroids.sizes,
        firms=firms,
        credits=centroids.credits,
        model_count=len(models),
        embedding_space=ordered[0].embedding_space,
        is_reused=round_ids < round_ids.max(),
        has_token_costs=has_token_costs,
        bills=bills,
        unpriced_models=frozenset(
            summary.models[index]
            for summary in ordered
            for index in np.unique(summary.period_sums["model"][has_flag(summary.period_sums, SumFlag.UNPRICED)])
        ),
        **cells,
    )


def _list_pool_entries(
    summary: Summary, first_centroid: int, indices_by_name: Mapping[str, int], tasks: Sequence[str]
) -> bytes:
    """Return the records of `summary` for the pool's models, with the round's indices and task numbers."""
    entries = summary.list_entries()
    indices = np.array([indices_by_name.get(name, -1) for name in summary.models])[entries["model"]]
    entries["centroid"], entries["model"] = entries["centroid"] + first_centroid, indices
    if summary.tasks:
        numbers = [tasks.index(name) + 1 if name in tasks else 0 for name in summary.tasks]
        entries["task"] = np.array([0, *numbers])[entries["task"]]
    # As bytes, records are copied whole.
    return (entries if (indices >= 0).all() else entries[indices >= 0]).view(np.uint8).tobytes()


def _convert_entries(
    entries: NDArray[Any], credits: NDArray[Any], token_costs: NDArray[Any], prices: NDArray[Any]
) -> dict[str, NDArray[Any]]:
    """Return the cell arrays of Evidence, and those for `_select_token_costs`.

    `credits` are per centroid. `token_costs` [M] and the three list `prices` [M, 3] are NaN where unknown.
    """
    centroids, models = entries["centroid"].astype(np.intp), entries["model"].astype(np.intp)
    means = {name: entries[name] / entries["count"] for name in SUM_FIELDS}
    input_tokens = np.fmin((means["cost"] - means["net_cost"]) / token_costs[models], means["input_tokens"])
    cached_tokens, cell_prices = np.nan_to_num(means["cached_tokens"]), Prices(*prices[models].T)
    return {
        "output_costs": cell_prices.compute_base_cost(0 * cached_tokens, 0, means["output_tokens"]),
        "list_costs": cell_prices.compute_base_cost(means["input_tokens"], cached_tokens, means["output_tokens"]),
        "is_billed": has_flag(entries, SumFlag.BILLED),
        "cell_centroids": centroids,
        "cell_models": models,
        "cell_counts": entries["count"] * credits[centroids],
        "cell_quality": np.minimum(means["quality"], 1),
        "cell_costs": means["cost"],
        "cell_input_tokens": np.minimum(input_tokens, MAX_INPUT_TOKENS),
        "cell_cached_tokens": cached_tokens,
        "cell_quality_offsets": np.nan_to_num(means["quality_offset"]),
        "cell_cost_offsets": np.nan_to_num(means["cost_offset"]),
        "cell_is_routed": has_flag(entries, SumFlag.ROUTED),
        "cell_periods": entries["period"].copy(),
    }


def _select_token_costs(
    cells: dict[str, NDArray[Any]], firms: NDArray[np.intp], model_count: int
) -> tuple[NDArray[np.bool_], Bills]:
    """Restate `cells` at list prices for each model with enough token sums. Return those models and their bills."""
    output_costs, list_costs, is_billed = map(cells.pop, ("output_costs", "list_costs", "is_billed"))
    models, counts, costs = cells["cell_models"], cells["cell_counts"], cells["cell_costs"]
    has_tokens, has_token_costs = ~np.isnan(output_costs), np.ones(model_count, bool)
    sources, shape = firms * model_count + models, (firms.max() + 1, model_count)
    token_samples, samples = (
        np.bincount(sources, counts * mask, shape[0] * shape[1]).reshape(shape)
        for mask in (has_tokens, has_tokens | (costs > 0))
    )
    for token_values, values, min_count in (
        (token_samples > 0, samples > 0, _TOKEN_SOURCE_COUNT),
        (token_samples, samples, _TOKEN_SAMPLE_COUNT),
    ):
        has_token_costs &= token_values.sum(axis=0) > np.minimum(values.sum(axis=0) / 2, min_count - 1)
    firm_shares, rows = np.ones(len(costs)), np.flatnonzero(has_tokens & (costs > 0) & (list_costs > 0))
    if len(rows) and not (has_tokens & has_token_costs[models]).all():
        bill_columns = firms, models, cells["cell_periods"], counts * list_costs, costs / np.maximum(list_costs, 1e-30)
        firm_shares[rows] = estimate_firm_shares(*(column[rows] for column in bill_columns))
    # Screening gives a firm one effect on all models, so its usual discount must be in none of them or in all.
    cells["cell_costs"] = np.where(has_token_costs[models], np.nan_to_num(output_costs), costs / firm_shares)

    is_billed &= (costs > 0) & (list_costs > 0)
    rows = np.flatnonzero(has_token_costs[models] & is_billed)
    periods = cells["cell_periods"][rows]
    periods = np.unique(periods).searchsorted(periods)
    keys = models[rows], firms[rows], periods
    first_rows, _, (ratios,) = average_by_keys(keys, (counts * list_costs)[rows], [costs[rows] / list_costs[rows]])
    labels, cell_ratios = rank_keys(combine_keys(keys)), costs[rows] / list_costs[rows]
    squares = np.bincount(labels, counts[rows] * np.square(cell_ratios - ratios[labels]))
    variances = squares / np.maximum(np.bincount(labels) - 1, 1)
    is_mixed = variances > _MAX_LIST_PRICE_SHARE * (variances + np.square(ratios - 1))
    is_mixed &= np.abs(ratios - 1) > _MIN_MIXED_DEVIATION
    rows = rows[first_rows]
    periods = cells["cell_periods"][rows]
    bills = Bills(models[rows], firms[rows], periods, ratios, is_mixed & (periods == INITIAL_PERIOD))
    # A firm's usual discount says nothing about the price that other firms' dollars hold.
    common_bills = bills._replace(ratios=ratios / firm_shares[rows])

    cells["cell_dollars"], whole_costs = np.zeros(len(costs)), np.where(has_tokens, list_costs, costs)
    # A token sum whose prompts are withheld has no list price.
    rows = np.flatnonzero(has_token_costs[models] & (whole_costs > 0))
    if not has_tokens[rows].all():
        columns: tuple[NDArray[Any], ...] = (
            firms, cells["cell_centroids"], models, cells["cell_periods"], counts, whole_costs, output_costs,
            cells["cell_input_tokens"], cells["cell_cost_offsets"],
        )  # fmt: skip
        cost_cells = CostCells(*(column[rows] for column in columns))
        cells["cell_dollars"][rows] = remove_paid_factors(cost_cells, common_bills) * ~has_tokens[rows]
        bills = add_dollar_bills(bills, cost_cells)
    return has_token_costs, bills


def merge_periods(evidence: Evidence, cell_epochs: NDArray[np.intp]) -> Evidence:
    """Merge the cells that differ only in their periods and have equal `cell_epochs`."""
    return _merge_cells(evidence, cell_epochs) if evidence.cell_periods.any() else evidence


def merge_centroids(evidence: Evidence, labels: NDArray[np.intp]) -> Evidence:
    """Merge the centroids that have equal `labels` [N], which count from 0 and never span firms."""
    sizes, firms = np.bincount(labels, evidence.sizes).astype(np.float64), np.empty(labels.max() + 1, np.intp)
    firms[labels] = evidence.firms
    centroids = compute_cluster_means(evidence.centroids, labels, evidence.sizes).centers
    merged = replace(
        evidence, centroids=centroids, sizes=sizes, firms=firms, cell_centroids=labels[evidence.cell_centroids]
    )
    return _merge_cells(merged, np.zeros_like(evidence.cell_models))


def _merge_cells(evidence: Evidence, cell_epochs: NDArray[np.intp]) -> Evidence:
    keys = [evidence.cell_models, evidence.cell_centroids, evidence.cell_is_routed, cell_epochs]
    # A cost of 0 is unknown, so it must not lower a mean.
    keys += [np.isnan(evidence.cell_input_tokens), evidence.cell_costs == 0, evidence.cell_dollars == 0]
    keys = keys[:2] + [key for key in keys[2:] if key.min() < key.max()]
    # A merged cost is an arithmetic mean, so its offset is that of the mean factor.
    columns = [*(getattr(evidence, name) for name in _MEAN_FIELDS), np.exp(evidence.cell_cost_offsets)]
    first_cells, counts, (*means, cost_factors) = average_by_keys(keys, evidence.cell_counts, columns)
    arrays: dict[str, Any] = dict(zip(_MEAN_FIELDS, means, strict=True), cell_cost_offsets=np.log(cost_factors))
    for name in ("cell_centroids", "cell_models", "cell_is_routed", "cell_periods"):
        arrays[name] = getattr(evidence, name)[first_cells]
    return replace(evidence, cell_counts=counts, **arrays)


def average_by_keys(
    keys: Sequence[NDArray[Any]], counts: NDArray[Any], columns: Sequence[NDArray[Any]]
) -> tuple[NDArray[np.intp], NDArray[Any], list[NDArray[Any]]]:
    """Return, per distinct combination of `keys` in ascending order, its first row, its count and its means."""
    labels = rank_keys(combine_keys(keys))
    totals = np.bincount(labels, counts)
    return find_first_rows(labels), totals, [np.bincount(labels, counts * values) / totals for values in columns]


def sort_summaries(summaries: Iterable[Summary]) -> list[Summary]:
    entries = list(summaries) if isinstance(summaries, Iterable) else []
    if not entries or not all(isinstance(entry, Summary) for entry in entries):
        raise InvalidInputError("summaries must be a nonempty sequence of Summary objects")
    entries.sort(key=lambda summary: summary.firm_id)
    for index, summary in enumerate(entries):
        subject = f"summary of firm_id={summary.firm_id!r}"
        if index > 0 and summary.firm_id == entries[index - 1].firm_id:
            raise InvalidInputError(f"{subject} occurs twice, expected one summary per firm")
        entries[0].embedding_space.check_match(summary.embedding_space, subject)
    return entries


def _compute_credits(summaries: Sequence[Summary], sample_weights: Mapping[str, int]) -> NDArray[np.float64]:
    """Return the factor, at most 1, on each firm's sizes and counts. It limits claims far above the registration."""
    claims = np.array(
        [
            entry.summarized_weight / max(sample_weights.get(entry.firm_id, entry.summarized_weight), 1)
            for entry in summaries
        ]
    )
    return np.asarray(np.minimum(1, _MAX_CLAIM_RATIO * max(1.0, float(np.median(claims))) / claims))
