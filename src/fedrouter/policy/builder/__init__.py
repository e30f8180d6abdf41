"""The coordinator's merge: from one round's summaries to a table.

`evidence` stacks the summaries, `private_directions` removes from their centroids what only one or two firms have, and
`regions` clusters them. `model` fits quality and cost to convergence, while `screening` excludes the sources that
contradict the others. `bound` computes the margins, and `assembly` the table's arrays. `incremental` adds what depends
on the previous table: changed models and exploration. `tasks` and `atoms` add the terms that apply to single queries
but not to their means.
"""

from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import Executor, Future
from dataclasses import replace
from functools import partial
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from fedrouter.errors import InvalidInputError, InvalidSummaryError
from fedrouter.formats.federation import ModelSpec, compute_next_identifier, get_time_ms, parse_model_pool
from fedrouter.formats.signatures import SIGNATURE_SIZE, compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import ModelChange, TableData, TableHeader
from fedrouter.formats.tasks import parse_tasks
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import wait_for_compilation
from fedrouter.numerics.cores import count_usable_cores
from fedrouter.numerics.task_pool import TaskPool
from fedrouter.policy.builder.assembly import assemble_arrays
from fedrouter.policy.builder.atoms import add_atom_arrays
from fedrouter.policy.builder.atoms.encoding import Encoding, encode_centroids
from fedrouter.policy.builder.atoms.pursuit import load_pursuit
from fedrouter.policy.builder.evidence import Centroids, Evidence, sort_summaries, stack_cells, stack_centroids
from fedrouter.policy.builder.incremental import IncrementalUpdate
from fedrouter.policy.builder.incremental.periods import list_common_periods
from fedrouter.policy.builder.model.cell_kernels import CELL_KERNELS
from fedrouter.policy.builder.model.design import Design, create_design
from fedrouter.policy.builder.model.regression import CostRegression, QualityRegression, fit_regressions
from fedrouter.policy.builder.model.tree_kernels import TREE_KERNELS
from fedrouter.policy.builder.private_directions import remove_private_directions
from fedrouter.policy.builder.regions import Regions, coarsen_evidence, fit_regions
from fedrouter.policy.builder.rounding import round_table
from fedrouter.policy.builder.screening import Fault, Screening
from fedrouter.policy.builder.screening.flags import INVERSION, describe_faults, list_source_faults, list_unit_faults
from fedrouter.policy.builder.screening.inversion import find_inverted_firms
from fedrouter.policy.builder.screening.lengths import estimate_firm_lengths
from fedrouter.policy.builder.screening.prices import InputCosts, separate_input_costs
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS, PolicySettings
from fedrouter.policy.builder.tasks import add_task_arrays
from fedrouter.policy.table.pricing import complete_input_costs, remove_cache_savings
from fedrouter.policy.table.routing_table import RoutingTable

_MAX_THREAD_COUNT = 16
# With fewer cells, the regression's calls are so short that several threads would mostly wait for the GIL.
_MIN_PARALLEL_CELL_COUNT = 50_000


class BuildResult(NamedTuple):
    """`flagged_firms` maps the ID of each firm whose data contradicts the others' to the reason."""

    data: TableData
    flagged_firms: dict[str, str]


def build_table(
    summaries: Iterable[Summary],
    models: Iterable[str | ModelSpec],
    previous: RoutingTable | None = None,
    *,
    tasks: Iterable[str] | None = None,
) -> RoutingTable:
    """Merge one summary per firm into an unsigned table for `models`, with a version above that of `previous`.

    For a firm that has no new summary, pass its latest one. The list of `tasks` defaults to that of `previous`.
    """
    if not isinstance(previous, RoutingTable | None):
        raise InvalidInputError(f"previous has type={type(previous).__name__}, expected a RoutingTable or None")
    ordered = sort_summaries(summaries)
    for summary in ordered:
        try:
            summary.validate()
        except InvalidSummaryError as error:
            raise InvalidSummaryError(f"summary of firm_id={summary.firm_id!r}: {error}") from error
    result = build_table_data(
        ordered,
        models,
        previous.data if previous else None,
        version=compute_next_identifier(previous.version if previous else 0, get_time_ms()),
        parent_digest=compute_digest(previous.to_bytes()[:-SIGNATURE_SIZE]) if previous else "",
        tasks=previous.header.tasks if tasks is None and previous else tasks or (),
    )
    return RoutingTable(result.data)


def build_table_data(
    summaries: Iterable[Summary],
    models: Iterable[str | ModelSpec],
    previous: TableData | None,
    *,
    version: int,
    parent_digest: str = "",
    manifest_digest: str = "",
    sample_weights: Mapping[str, int] | None = None,
    settings: PolicySettings = DEFAULT_SETTINGS,
    tasks: Iterable[str] = (),
) -> BuildResult:
    """Build a table. On one machine, the result depends on neither the order of `summaries` nor the core count.

    `summaries` must be valid, as those from `Summary.from_bytes` are.
    `previous` supplies the known changes; one from another embedding space is ignored.
    `sample_weights` are the firms' registered weights, by firm ID.
    """
    pool, task_list = parse_model_pool(models), parse_tasks(tasks)
    thread_count = min(count_usable_cores(), _MAX_THREAD_COUNT)
    # Beside a compilation, the kernels would run as Python code.
    wait_for_compilation()
    # The atoms have threads of their own, so that their many chunks do not delay those of the regression.
    with threadpool_limits(1), TaskPool(thread_count) as executor, TaskPool(1 + thread_count // 2) as atom_executor:
        ordered = sort_summaries(summaries)
        stacked = stack_centroids(ordered, sample_weights or {}, executor)
        centroids = executor.submit(remove_private_directions, stacked, executor)
        regions = executor.submit(lambda: fit_regions(centroids.result(), settings, executor))
        # A sequential table keeps earlier regions, which are a better start for the atoms. They are known only later.
        encoding = None
        if not (previous and previous.header.is_sequential):
            encoding = atom_executor.submit(_encode_early, centroids, regions, settings, atom_executor)
        evidence = replace(stack_cells(ordered, stacked, pool, executor, task_list), **vars(centroids.result()))
        del stacked
        if previous and previous.header.embedding_space != evidence.embedding_space:
            previous = None
        damping = previous.arrays.slope_dampings.max(initial=0) if previous else 0.0
        previous = previous and TableData(previous.header, previous.arrays.remove_query_terms())
        header = TableHeader(
            version=version,
            models=tuple(pool),
            embedding_space=evidence.embedding_space,
            embedder=previous.header.embedder if previous else None,
            parent_digest=parent_digest,
            manifest_digest=manifest_digest,
            firm_count=len(evidence.firm_ids),
            tasks=task_list,
        )
        if previous is None and len(list_common_periods(evidence)):
            # Changes show against a table's predictions. A first fit supplies them, as after the removal of a firm.
            previous = _fit_first_table(evidence, regions, header, settings, executor)
        fit = _fit_scores(evidence, regions, previous, header, settings, executor)
        table = add_task_arrays(_assemble_table(fit, header, executor), evidence, fit.flagged_firms, settings, executor)
        if encoding is None or table.header.is_sequential:
            table_regions = table.arrays.region_centers, table.arrays.region_weights
            encoding = executor.submit(encode_centroids, evidence, *table_regions, settings, executor)
        if codes := encoding.result():
            table = add_atom_arrays(table, fit.update.evidence, codes, fit.flagged_firms, damping, settings, executor)
    return BuildResult(round_table(table), fit.flagged_firms)


def load_kernels() -> None:
    """Compile the builder's kernels, or read them from their cache. The first build would do it otherwise."""
    for load_kernel in (*TREE_KERNELS, *CELL_KERNELS, load_pursuit):
        load_kernel()


def _encode_early(
    centroids: Future[Centroids], regions: Future[Regions], settings: PolicySettings, executor: Executor
) -> Encoding | None:
    """Use the regions that the table will have unless it is sequential."""
    centers, labels = regions.result()[:2]
    weights = np.bincount(labels, centroids.result().sizes)
    return encode_centroids(centroids.result(), centers.astype(np.float16), weights, settings, executor)


def _select_executor(cell_count: int, executor: Executor) -> Executor:
    return executor if cell_count >= _MIN_PARALLEL_CELL_COUNT else TaskPool(1)


class _Fit(NamedTuple):
    update: IncrementalUpdate
    centroids: Array  # Those that `regions` labels.
    regions: Regions
    input_costs: InputCosts
    quality: QualityRegression
    cost: CostRegression
    screening: Screening
    flagged_firms: dict[str, str]


def _fit_first_table(
    evidence: Evidence, regions: Future[Regions], header: TableHeader, settings: PolicySettings, executor: Executor
) -> TableData:
    return _assemble_table(_fit_scores(evidence, regions, None, header, settings, executor), header, executor)


def _fit_scores(
    evidence: Evidence, future_regions: Future[Regions], previous: TableData | None, header: TableHeader,
    settings: PolicySettings, executor: Executor,
) -> _Fit:  # fmt: skip
    """The regions depend only on the centroids, so they are fitted while the cells are compared with `previous`."""
    pool, fit_first = header.models, partial(_fit_first_table, evidence, future_regions, header, settings, executor)
    executor = _select_executor(len(evidence.cell_counts), executor)
    update = IncrementalUpdate(evidence, previous, pool, header.version, fit_first, executor)
    evidence, regions = coarsen_evidence(update.evidence, future_regions.result(), settings)
    design = create_design(evidence, regions, pool, settings, executor)
    future_costs = executor.submit(_prepare_costs, design, pool, update.changes, evidence, settings, executor)
    is_inverted = find_inverted_firms(design)
    qualities = np.where(is_inverted[design.firms], 1 - design.quality, design.quality)
    quality = QualityRegression(replace(design, quality=qualities), settings, executor)
    input_costs, lengths, cost = future_costs.result()
    screening = fit_regressions(quality, cost, input_costs.list_prices.values, executor)
    # The round that detects a price cut applies only a part of it to the prompts.
    may_be_free = update.has_new_change | evidence.has_token_costs
    faults = [Fault(firm, 0, INVERSION) for firm in np.flatnonzero(is_inverted)]
    faults += list_source_faults(screening, quality, cost, input_costs.token_costs, may_be_free)
    faults += list_unit_faults(design, lengths)
    flagged_firms = describe_faults(faults + update.list_faults(), evidence.firm_ids, pool)
    return _Fit(update, evidence.centroids, regions, input_costs, quality, cost, screening, flagged_firms)


def _prepare_costs(
    design: Design, pool: Sequence[ModelSpec], changes: Sequence[ModelChange], evidence: Evidence,
    settings: PolicySettings, executor: Executor,
) -> tuple[InputCosts, Array, CostRegression]:  # fmt: skip
    input_costs = separate_input_costs(design, pool, changes, evidence)
    lengths = estimate_firm_lengths(design, input_costs.net_costs, evidence.has_token_costs).astype(np.float32)
    design = replace(design, costs=input_costs.net_costs, cost_offsets=design.cost_offsets + lengths[design.firms])
    return input_costs, lengths, CostRegression(design, settings, executor)


def _assemble_table(fit: _Fit, header: TableHeader, executor: Executor) -> TableData:
    executor = _select_executor(len(fit.quality.design.counts), executor)
    arrays, is_provisional = assemble_arrays(
        fit.centroids, fit.regions, fit.input_costs, (fit.quality, fit.cost), fit.screening, executor
    )
    pool = header.models
    provisional_models = tuple(model.name for model in compress(pool, is_provisional))
    header = msgspec.structs.replace(header, provisional_models=provisional_models)
    fitted = TableData(header, remove_cache_savings(complete_input_costs(arrays, pool), pool))
    return fit.update.complete_table(fitted, fit.regions.metric)
