"""The coordinator's merge: from one round's summaries to a table.

`evidence` stacks the summaries, `private_directions` removes from their centroids what only one or two firms have, and
`regions` clusters them. `model` fits quality and cost to convergence, while `screening` excludes the sources that
contradict the others. `bound` computes the margins, and `assembly` the table's arrays. `incremental` adds what depends
on the previous table: changed models and exploration. `tasks` and `atoms` add the terms that apply to single queries
but not to their means.
"""

from collections.abc import Iterable, Mapping
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np
from threadpoolctl import threadpool_limits

from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import ModelSpec, compute_next_identifier, get_time_ms, parse_model_pool
from fedrouter.formats.signatures import SIGNATURE_SIZE, compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import TableData, TableHeader
from fedrouter.formats.tasks import parse_tasks
from fedrouter.numerics.cores import count_usable_cores
from fedrouter.policy.builder.assembly import assemble_arrays
from fedrouter.policy.builder.atoms import add_atom_arrays
from fedrouter.policy.builder.evidence import Evidence, stack_summaries
from fedrouter.policy.builder.incremental import IncrementalUpdate
from fedrouter.policy.builder.incremental.periods import list_common_periods
from fedrouter.policy.builder.model.design import create_design
from fedrouter.policy.builder.model.regression import CostRegression, QualityRegression, fit_regressions
from fedrouter.policy.builder.private_directions import remove_private_directions
from fedrouter.policy.builder.regions import coarsen_evidence, fit_regions
from fedrouter.policy.builder.rounding import round_table
from fedrouter.policy.builder.screening import Fault
from fedrouter.policy.builder.screening.flags import INVERSION, describe_faults, list_source_faults
from fedrouter.policy.builder.screening.inversion import find_inverted_firms
from fedrouter.policy.builder.screening.lengths import estimate_firm_lengths
from fedrouter.policy.builder.screening.prices import separate_input_costs
from fedrouter.policy.builder.settings import DEFAULT_SETTINGS, PolicySettings
from fedrouter.policy.builder.tasks import add_task_arrays
from fedrouter.policy.table.pricing import complete_input_costs, remove_cache_savings
from fedrouter.policy.table.routing_table import RoutingTable

_MAX_THREAD_COUNT = 16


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
    result = build_table_data(
        summaries,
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

    `previous` supplies the known changes; one from another embedding space is ignored.
    `sample_weights` are the firms' registered weights, by firm ID.
    """
    pool, task_list = parse_model_pool(models), parse_tasks(tasks)
    thread_count = min(count_usable_cores(), _MAX_THREAD_COUNT)
    with threadpool_limits(1), ThreadPoolExecutor(thread_count) as executor:
        evidence = stack_summaries(summaries, pool, sample_weights or {}, executor, task_list)
        evidence = remove_private_directions(evidence, executor)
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
            previous = _fit_table(evidence, None, header, settings, executor)[0].data
        result, restated_evidence = _fit_table(evidence, previous, header, settings, executor)
        table = add_task_arrays(result.data, evidence, result.flagged_firms, settings)
        table = add_atom_arrays(table, restated_evidence, result.flagged_firms, damping, settings, executor)
    return BuildResult(round_table(table), result.flagged_firms)


def _fit_table(
    evidence: Evidence, previous: TableData | None, header: TableHeader, settings: PolicySettings, executor: Executor
) -> tuple[BuildResult, Evidence]:
    """Also return the evidence at the models' present levels."""
    pool, fit_first = header.models, partial(_fit_table, evidence, None, header, settings, executor)
    update = IncrementalUpdate(evidence, previous, pool, header.version, lambda: fit_first()[0].data, executor)
    evidence, regions = coarsen_evidence(update.evidence, fit_regions(update.evidence, settings, executor), settings)
    design = create_design(evidence, regions, pool, settings, executor)
    is_inverted = find_inverted_firms(design)
    input_costs = separate_input_costs(design, pool, update.changes, evidence)
    qualities = np.where(is_inverted[design.firms], 1 - design.quality, design.quality)
    lengths = estimate_firm_lengths(design, input_costs.net_costs, evidence.has_token_costs).astype(np.float32)
    cost_offsets = design.cost_offsets + lengths[design.firms]
    design = replace(design, quality=qualities, costs=input_costs.net_costs, cost_offsets=cost_offsets)
    quality, cost = QualityRegression(design, settings), CostRegression(design, settings)
    screening = fit_regressions(quality, cost, input_costs.list_prices.values, executor)
    arrays, is_provisional = assemble_arrays(
        evidence.centroids, regions, input_costs, (quality, cost), screening, executor
    )
    provisional_models = tuple(model.name for model in compress(pool, is_provisional))
    header = msgspec.structs.replace(header, provisional_models=provisional_models)
    # The round that detects a price cut applies only a part of it to the prompts.
    may_be_free = update.has_new_change | evidence.has_token_costs
    faults = [Fault(firm, 0, INVERSION) for firm in np.flatnonzero(is_inverted)]
    faults += [*list_source_faults(screening, quality, cost, input_costs.token_costs, may_be_free), *update.faults]
    fitted = TableData(header, remove_cache_savings(complete_input_costs(arrays, pool), pool))
    flagged_firms = describe_faults(faults, evidence.firm_ids, pool)
    return BuildResult(update.complete_table(fitted, regions.metric), flagged_firms), update.evidence
