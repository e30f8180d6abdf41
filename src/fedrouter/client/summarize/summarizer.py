"""Turns a log into a summary that obeys every privacy rule."""

import logging
import os
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec
import numpy as np

from fedrouter.client.erasure.cache_locations import list_recorded_cache_directories, select_writable_caches
from fedrouter.client.erasure.exclusion import (
    compute_row_keys,
    find_excluded_queries,
    has_excluded_sums,
    record_erased_texts,
    retire_excluded_queries,
    retire_omitted_queries,
    withdraw_unembedded_queries,
    withhold_cut_queries,
)
from fedrouter.client.erasure.log_location import commit_log_location, record_log_location
from fedrouter.client.erasure.stores import finish_erasures
from fedrouter.client.identity.feedback_copies import FeedbackCopies
from fedrouter.client.ledger.cell_costs import CostBases
from fedrouter.client.ledger.cells import CellCutter, compute_current_values
from fedrouter.client.ledger.corrections import apply_corrections
from fedrouter.client.ledger.discarded_rows import (
    NO_PERIODS,
    Periods,
    assign_periods,
    find_discarded_cells,
    find_discarded_evaluations,
)
from fedrouter.client.ledger.floor_increase import merge_released_sums, merge_small_sums
from fedrouter.client.ledger.groups import GroupCutter, count_grouped_queries
from fedrouter.client.ledger.holds import (
    apply_declarations,
    describe_pending_holds,
    get_ledger_sizes,
    hold_evaluations,
    hold_new_queries,
)
from fedrouter.client.ledger.partial import PartialLedger
from fedrouter.client.ledger.pooling import find_proxy_clusters
from fedrouter.client.ledger.price_spans import verify_price_factors
from fedrouter.client.ledger.renamed_models import move_renamed_cells
from fedrouter.client.ledger.retirement import (
    Liveness,
    LogCoverage,
    count_absent_passes,
)
from fedrouter.client.ledger.state import (
    EDITED_BIT,
    NO_INDEX,
    Ledger,
    PartialLedgerError,
    WithholdReason,
    count_floor_members,
)
from fedrouter.client.ledger.steps import FirstLedger
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.ledger.token_sums import mark_shared_queries, round_shared_costs
from fedrouter.client.log_source import (
    DescribedLogSource,
    FileLogSource,
    LogSource,
    set_default_embedder,
)
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.clusters import ClusterSet
from fedrouter.client.summarize.ingestion import defer_full_collections, ingest_log
from fedrouter.client.summarize.predictions import Predictor
from fedrouter.client.summarize.release import sum_live_evidence
from fedrouter.client.summarize.repetitive_clusters import merge_repetitive_clusters
from fedrouter.client.summarize.segments import LogRead
from fedrouter.client.summarize.space_change import follow_embedding_space, get_text_embedder
from fedrouter.client.summarize.totals import (
    FIRST_STEP_ROW_COUNT,
    check_settled_records,
    complete_totals,
    hash_conditions,
    load_affected_records,
    load_step_records,
    settle_records,
)
from fedrouter.client.summarize.withheld import WAITING_CAUSE
from fedrouter.embedders import resolve_embedder
from fedrouter.embedders.cache import delete_cached_space
from fedrouter.errors import InvalidInputError, InvalidLogError, check_type, convert_os_errors
from fedrouter.formats.embedder import DEFAULT_ALLOWLIST, adds_default_allowlist
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, Name, get_time_ms, parse_model_pool
from fedrouter.formats.files import PathLike, parse_path
from fedrouter.formats.identifiers import IdentifierKind
from fedrouter.formats.period_sums import SumFlag, has_flag
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.formats.table import TableData
from fedrouter.formats.tasks import parse_tasks
from fedrouter.numerics.arrays import Array

if TYPE_CHECKING:
    from fedrouter.policy.table.routing_table import RoutingTable

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

DEFAULT_SETTINGS = ReleaseSettings()
# If more of the queries wait in clusters below the floor, as after a large rotation, those clusters are merged.
_MAX_STRANDED_SHARE = 1 / 3
_EMPTY_CLUSTER_MASS = 1e-3


class ReleaseStatistics(msgspec.Struct, frozen=True):
    """How much of the log a summary covers. These counts stay inside the firm."""

    row_count: int
    read_row_count: int
    distinct_query_count: int
    released_query_count: int
    evaluation_count: int
    released_evaluation_count: int
    waiting_evaluation_count: int
    expired_evaluation_count: int
    centroid_count: int
    retired_group_count: int
    retired_cell_count: int
    skipped_rows: str
    withheld_evaluation_counts: dict[str, int]
    pending_holds: str


def _log_withheld_counts(statistics: ReleaseStatistics) -> None:
    if statistics.withheld_evaluation_counts:
        logger.warning("the summary has withheld_evaluation_counts=%s", statistics.withheld_evaluation_counts)
    if statistics.pending_holds:
        logger.warning("%s", statistics.pending_holds)


@convert_os_errors()
def summarize_log(
    log: PathLike | LogSource,
    *,
    firm_id: str,
    models: Iterable[str | ModelSpec],
    state_directory: PathLike,
    table: "RoutingTable | None" = None,
    embedding_space: EmbeddingSpace | None = None,
    log_config: PathLike | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
    embedder: str | None = None,
    tasks: Iterable[str] | None = None,
) -> Summary:
    """Summarize `log` and record the result as a release in the ledger in `state_directory`.

    `table` is the shared table in force. Without it, routed rows are not corrected for their selection or pooled.
    Without `embedding_space`, the space is the one that the log declares, or the default name at its dimension.
    With `embedder`, a value of `--embedder`, a text log is processed as in a federation that has that embedder.
    `tasks` is the federation's list of task tags, by default that of `table`.
    """
    check_type("embedding_space", embedding_space, EmbeddingSpace | None)
    check_type("settings", settings, ReleaseSettings)
    store = LedgerStore(parse_path("state_directory", state_directory))
    with store.hold_lock():
        finish_erasures(store)
        source = open_source(log, log_config, store, embedding_space.name if embedding_space else None)
        record_log_location(store, log, log_config)
        pool, tasks = parse_model_pool(models), None if tasks is None else parse_tasks(tasks)
        if spec := None if embedder is None else resolve_embedder(embedder):
            spec.embedding_space.check_match(embedding_space or spec.embedding_space, "the parameter embedding_space")
            set_default_embedder(source, spec)

        def summarize(ledger: Ledger) -> Summary:
            if spec:
                follow_embedding_space(ledger, source, pool, spec.embedding_space, settings)
            return summarize_with_ledger(
                ledger,
                source,
                firm_id=firm_id,
                models=pool,
                table=table,
                embedding_space=spec.embedding_space if spec else embedding_space,
                settings=settings,
                report_statistics=_log_withheld_counts,
                tasks=tasks,
            )

        return update_ledger(store, source, summarize)


def summarize_with_ledger(
    ledger: Ledger,
    source: LogSource,
    *,
    firm_id: str,
    models: Iterable[str | ModelSpec],
    table: "RoutingTable | None" = None,
    embedding_space: EmbeddingSpace | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
    report_statistics: Callable[[ReleaseStatistics], None] | None = None,
    tasks: Iterable[str] | None = None,
) -> Summary:
    """Do what `summarize_log` does with a ledger in memory, for simulations. Nothing is written to disk."""
    table_data = getattr(table, "data", None)
    if table is not None and not isinstance(table_data, TableData):
        raise InvalidInputError(f"table has type={type(table).__name__}, expected a RoutingTable or None")
    pool = parse_model_pool(models)
    spec = table_data.header.embedder if table_data else None
    if spec and not spec.allowlist and embedding_space != spec.embedding_space:
        spec = spec.replace_allowlist(DEFAULT_ALLOWLIST)
    if spec and embedding_space in (None, spec.embedding_space):
        set_default_embedder(source, spec)
        follow_embedding_space(ledger, source, pool, spec.embedding_space, settings)
    elif (old_space := ledger.header.embedding_space) and adds_default_allowlist(
        old_space, new_space := embedding_space or _get_text_space(source) or old_space
    ):
        follow_embedding_space(ledger, source, pool, new_space, settings)
    elif isinstance(source, DescribedLogSource) and source.embedder_spec:
        ledger.header.embedder = source.embedder_spec
    space = embedding_space or ledger.header.embedding_space or detect_embedding_space(source)
    task_list = parse_tasks(table_data.header.tasks if tasks is None and table_data else tasks or ())
    summary, statistics = create_summary(ledger, source, firm_id, pool, space, settings, table_data, tasks=task_list)
    if report_statistics:
        report_statistics(statistics)
    ledger.header.append_release("summary", upload_digest=compute_digest(summary.to_bytes()))
    return summary


def update_ledger(store: LedgerStore, source: LogSource, run_pass: Callable[[Ledger], ResultT]) -> ResultT:
    """Call `run_pass` over `source` as `LedgerStore.run_pass` does, and commit the ledger unless it raises.

    A pass that has nothing to release because it has held rows is committed too, so that the firm can answer.
    """

    def run_or_hold(ledger: Ledger) -> tuple[EmbeddingSpace | None, ResultT | InvalidLogError]:
        space, hold_count = ledger.header.embedding_space, len(ledger.header.holds)
        try:
            return space, run_pass(ledger)
        except InvalidLogError as error:
            has_new_hold = len(ledger.header.holds) > hold_count and ledger.header.embedding_space == space
            if error.code != "too_few_queries" or not has_new_hold:
                raise
            return space, error

    ledger, (space, result) = store.run_pass(run_or_hold)
    record_erased_texts(ledger, source)
    store.save_ledger(ledger)
    commit_log_location(store)
    if isinstance(result, InvalidLogError):
        raise result
    needed_names = [entry.unfiltered_name for entry in ledger.header.earlier_spaces]
    if space and space != ledger.header.embedding_space and space.name not in needed_names:
        # The ledger now links every text by its digest.
        for directory in select_writable_caches(list_recorded_cache_directories(store.directory)):
            delete_cached_space(directory, space)
    if isinstance(source, DescribedLogSource):
        source.delete_erased_embeddings()
    return result


def open_source(
    log: PathLike | list[Path] | LogSource,
    log_config: PathLike | None,
    store: LedgerStore,
    embedding_space_name: str | None = None,
) -> LogSource:
    """`embedding_space_name` is the space of a log whose settings declare none."""
    if isinstance(log, str | os.PathLike | list):
        # Imported on use: PyArrow adds to the start-up time of callers that bring their own source.
        from fedrouter.client.logs.firm_log import open_filtered_log

        # Only a reset continues with an unreadable ledger. Every other caller reports it when it loads the ledger.
        return open_filtered_log(log, log_config, store, store.recover_header(), embedding_space_name)
    if not hasattr(log, "read_batches"):
        raise InvalidInputError(f"log has type={type(log).__name__}, expected a path or a LogSource")
    return log


def detect_embedding_space(source: LogSource) -> EmbeddingSpace:
    return source.detect_embedding_space() if isinstance(source, DescribedLogSource) else EmbeddingSpace()


def _get_text_space(source: LogSource) -> EmbeddingSpace | None:
    return embedder.embedding_space if (embedder := get_text_embedder(source)) else None


def get_excluded_hashes(source: LogSource) -> Sequence[int]:
    return source.get_excluded_hashes() if isinstance(source, DescribedLogSource) else ()


@defer_full_collections()
def create_summary(
    ledger: Ledger,
    source: LogSource,
    firm_id: str,
    pool: Sequence[ModelSpec],
    embedding_space: EmbeddingSpace,
    settings: ReleaseSettings,
    table: TableData | None = None,
    periods: Periods = NO_PERIODS,
    tasks: tuple[str, ...] = (),
    now_ms: int | None = None,
) -> tuple[Summary, ReleaseStatistics]:
    """Update `ledger` in memory from the log, and return the content of its next release.

    A `table` of another embedding space, as during a change of the embedder, is not used for predictions.
    `periods` may omit the version of `table`. `now_ms` is the time of the pass, by default the present.
    """
    try:
        msgspec.convert(firm_id, Name)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"firm_id={firm_id!r}, expected 1 to 128 printable characters") from error
    ledger.bind_identity(firm_id, embedding_space)
    verify_price_factors(ledger, pool)
    merge_released_sums(ledger, settings)
    now_ms, discarded_periods = now_ms or get_time_ms(), periods.discarded_ranges
    apply_declarations(ledger, source, settings)
    exclusion_kinds = source.get_exclusion_kinds() if isinstance(source, DescribedLogSource) else {}
    retired_models = sorted(set(ledger.header.models) - {model.name for model in pool})
    conditions = hash_conditions(
        [settings.min_centroid_size, settings.min_cell_size, settings.max_age_days, settings.expired_round_count],
        [[*map(int, get_excluded_hashes(source))], exclusion_kinds, retired_models, discarded_periods, tasks],
    )
    min_time_ms, log_read = settings.get_min_time_ms(now_ms), None
    if isinstance(ledger, PartialLedger):
        log_read = load_affected_records(ledger, source, pool, conditions, min_time_ms)
    elif isinstance(ledger, FirstLedger) and not (ledger.queries.count or ledger.header.erasures):
        # An erased row withholds its near copies anywhere in the log, which a step does not load.
        (log_read := LogRead(ledger.header, source, pool)).start_step(FIRST_STEP_ROW_COUNT)
    # Every step of a first log has these sizes, so none of its rows counts as an earlier one.
    sizes = get_ledger_sizes(ledger)

    def run_step(ledger: Ledger) -> tuple[int, Summary, Counter[str], dict[str, int]]:
        predictor = Predictor(table, ledger) if table and table.header.embedding_space == embedding_space else None
        old_query_count = ledger.queries.count
        read_row_count = _ingest_with_exclusions(ledger, source, pool, settings, now_ms, predictor, log_read)
        if isinstance(source, FileLogSource) and (common_words := source.get_common_words()) is not None:
            ledger.header.common_words = common_words
        withhold_cut_queries(ledger, source)
        withdraw_unembedded_queries(ledger, source)
        if ledger.evaluations.values["is_routed"].any():
            # These match only the values that this pass has changed. Their groups hold enough other queries.
            copies = FeedbackCopies(ledger).find_copies(np.arange(old_query_count, ledger.queries.count))
            ledger.withhold_queries(copies, WithholdReason.DUPLICATE)
        assign_periods(
            ledger, sizes.evaluation_count, periods._replace(table_version=table.header.version) if table else periods
        )
        move_renamed_cells(ledger, sizes.evaluation_count)
        if hold_new_queries(ledger, sizes):
            ingest_log(ledger, source, pool, settings, now_ms, predictor=predictor)
        if merge_repetitive_clusters(ledger, settings):
            if log_read and not log_read.is_complete:
                raise PartialLedgerError("the first step of a log must be read again")
            ingest_log(ledger, source, pool, settings, now_ms, predictor=predictor)
        required_kinds = [kind for kind, is_required in exclusion_kinds.items() if is_required]
        ends_first_log = bool(log_read and log_read.is_complete and not sizes.evaluation_count)
        coverage, groups, cells, has_small_sums = _freeze_evidence(
            ledger, pool, settings, min_time_ms, required_kinds, predictor, discarded_periods, ends_first_log
        )
        if isinstance(ledger, PartialLedger):
            check_settled_records(ledger)

        paid_shares = source.get_paid_shares() if isinstance(source, DescribedLogSource) else {}
        summary, totals = sum_live_evidence(
            ledger,
            groups.is_live,
            cells,
            pool,
            table.header if table else None,
            coverage.is_discarded,
            tasks,
            paid_shares,
        )
        counts, withheld_counts = settle_records(ledger, totals, coverage, groups, cells, summary.models)
        has_expired_sums = groups.is_expired.any() or cells.is_expired.any()
        # The next pass may change these sums although the log stays the same.
        if (
            has_small_sums
            or (cells.is_expired & ~totals.is_cell_settled).any()
            or (has_expired_sums and settings.expired_round_count is not None)
            or has_excluded_sums(ledger, get_excluded_hashes(source))
        ):
            ledger.require_all_records("the sums are not settled")
        elif ledger.is_stored:
            totals.header.conditions = conditions
            complete_totals(ledger, totals, coverage, bool(has_expired_sums), pool, min_time_ms)
            ledger.next_totals = totals
        return read_row_count, summary, counts, withheld_counts

    read_row_count, summary, counts, withheld_counts = run_step(ledger)
    while isinstance(ledger, FirstLedger) and log_read and not log_read.is_complete:
        load_step_records(part := ledger.start_step(), source, log_read)
        step_row_count, summary, counts, withheld_counts = run_step(part)
        read_row_count += step_row_count
    entries, waiting_count = summary.list_entries(), withheld_counts.pop(WAITING_CAUSE, 0)
    skipped_rows = source.report.describe_problems() if hasattr(source, "report") else ""
    if not (len(entries) and counts["rows"]):
        raise InvalidLogError(
            f"the log has nothing to release: row_count={counts['rows']} usable rows of models="
            f"{list(summary.models)}, distinct_query_count={counts['present_queries']}. A centroid needs "
            f"{settings.min_centroid_size} distinct queries that are not all alike (names and numbers do not count), "
            f"{settings.min_cell_size} of them "
            "evaluated on one model. Rows that are erased, retired, too old, older than a ledger reset or in a period "
            "that the operator discarded do not count"
            + (f": withheld_evaluation_counts={withheld_counts}" if withheld_counts else "")
            + (f". {holds}" if (holds := describe_pending_holds(ledger.header)) else "")
            + (f". Skipped rows: {skipped_rows}" if skipped_rows else ""),
            "too_few_queries",
        )
    summary.validate(settings.min_centroid_size, settings.min_cell_size)
    is_expired = has_flag(entries, SumFlag.EXPIRED)
    statistics = ReleaseStatistics(
        row_count=counts["rows"],
        read_row_count=read_row_count,
        distinct_query_count=counts["present_queries"],
        released_query_count=int(summary.sizes.sum()),
        evaluation_count=counts["evaluations"] - counts["absent_evaluations"],
        released_evaluation_count=int(entries["count"][~is_expired].sum()),
        waiting_evaluation_count=waiting_count,
        expired_evaluation_count=int(entries["count"][is_expired].sum()),
        centroid_count=len(summary.sizes),
        retired_group_count=counts["retired_groups"],
        retired_cell_count=counts["retired_cells"],
        skipped_rows=skipped_rows,
        withheld_evaluation_counts=withheld_counts,
        pending_holds=describe_pending_holds(ledger.header),
    )
    return replace(summary, ledger_sequence=ledger.header.sequence + 1), statistics


def _ingest_with_exclusions(
    ledger: Ledger,
    source: LogSource,
    pool: Sequence[ModelSpec],
    settings: ReleaseSettings,
    now_ms: int,
    predictor: Predictor | None,
    log_read: LogRead | None,
) -> int:
    """Call `ingest_log`, and retire the sums that hold a row which is excluded by now."""
    excluded_hashes = get_excluded_hashes(source)
    ledger.header.has_exclusions = bool(excluded_hashes)
    if not excluded_hashes:
        return ingest_log(ledger, source, pool, settings, now_ms, predictor=predictor, log_read=log_read)
    assert isinstance(source, DescribedLogSource)
    retire_omitted_queries(ledger, find_excluded_queries(ledger, excluded_hashes))
    old_row_keys = compute_row_keys(ledger)
    read_row_count = ingest_log(ledger, source, pool, settings, now_ms, predictor=predictor, log_read=log_read)
    # The ledger knows a row that was released before it had its label only by its query ID and its signature.
    id_hashes = source.report.excluded_query_id_hashes if hasattr(source, "report") else ()
    retire_excluded_queries(ledger, old_row_keys, source, id_hashes, log_read.excluded_queries if log_read else None)
    return read_row_count


def _freeze_evidence(
    ledger: Ledger,
    pool: Sequence[ModelSpec],
    settings: ReleaseSettings,
    min_time_ms: int,
    required_kinds: Sequence[IdentifierKind],
    predictor: Predictor | None,
    discarded_periods: Sequence[tuple[int, int]],
    ends_first_log: bool,
) -> tuple[LogCoverage, Liveness, Liveness, bool]:
    """Correct and freeze cells. Return the log's coverage, the groups and cells that may be released, and whether
    others are withheld only for being below a raised floor.
    """
    values = compute_current_values(ledger)
    label_kinds, is_affected = ledger.evaluations.values["label_kinds"], ledger.find_affected_evaluations()
    is_edited = apply_corrections(
        ledger, values._replace(row_counts=values.row_counts * is_affected), pool, settings.min_cell_size
    )
    is_edited |= (label_kinds & EDITED_BIT > 0) & ~is_affected
    label_kinds[:] = label_kinds & ~np.uint32(EDITED_BIT) | is_edited * np.uint32(EDITED_BIT)
    count_absent_passes(ledger, values.row_counts)
    is_discarded = find_discarded_evaluations(ledger, discarded_periods)
    coverage = LogCoverage(ledger, is_edited, is_discarded, min_time_ms, settings.expired_round_count, required_kinds)
    groups = coverage.classify_groups()
    _merge_orphaned_clusters(ledger, settings, groups, coverage)
    masses = _update_cluster_masses(ledger, groups)
    if masses[masses < settings.min_centroid_size].sum() > _MAX_STRANDED_SHARE * masses.sum():
        ClusterSet(ledger, settings, None).save_clusters(enforce_floor=True)
        GroupCutter(ledger, settings.min_centroid_size).finish_pass()
        groups = coverage.classify_groups()
    center_scores = predictor.compute_center_scores() if predictor else None
    cutter = CellCutter(
        ledger,
        values,
        settings.min_cell_size,
        min_time_ms,
        center_scores,
        predictor.compute_task_scores if predictor else None,
        ends_first_log,
    )
    members = cutter.select_waiting_evaluations()
    bases = CostBases(ledger, pool, values, members[~is_discarded[members]])
    is_cluster_released = count_grouped_queries(ledger, groups.is_live) >= settings.min_centroid_size
    old_cell_count = ledger.cells.count
    near_copies = cutter.freeze_cells(bases.members, bases.labels, bases.has_tokens, is_cluster_released)
    hold_evaluations(ledger, near_copies, "near_copies")
    if len(near_copies):
        groups = coverage.classify_groups()
    mark_shared_queries(ledger)
    bases.convert_costs()
    round_shared_costs(ledger, old_cell_count)
    cells = coverage.classify_cells()
    if merge_small_sums(ledger, settings, groups.is_live, cells.is_live & ~find_discarded_cells(ledger, is_discarded)):
        ledger.require_all_records("sums below a raised floor have merged")
        mark_shared_queries(ledger)
        groups, cells = coverage.classify_groups(), coverage.classify_cells()
    is_group_small = groups.is_live & (ledger.groups.values["size"] < settings.min_centroid_size)
    is_cell_small = cells.is_live & (count_floor_members(ledger.cells.values) < settings.min_cell_size)
    groups.is_live[is_group_small] = cells.is_live[is_cell_small] = False
    return coverage, groups, cells, bool(is_group_small.any() or is_cell_small.any())


def _merge_orphaned_clusters(
    ledger: Ledger, settings: ReleaseSettings, groups: Liveness, coverage: LogCoverage
) -> None:
    """Merge each cluster that has lost all its groups into the nearest that has one, if its released cells remain.

    A group has four times the members of a cell, so a withdrawal retires far more groups than cells. Clusters of texts
    are small and far apart, so the nearest one need not be of the same topic. See journal/withdrawal-coverage.md.
    """
    has_group = count_grouped_queries(ledger, groups.is_live) > 0
    if has_group.all() or not has_group.any():
        return
    cells = ledger.cells.values[coverage.classify_cells().is_live]
    orphans = np.unique(ledger.cluster_indices.values[cells["cluster"][cells["first_sequence"] > 0]])
    if len(orphans := orphans[~has_group[orphans]]):
        _update_cluster_masses(ledger, groups)
        targets, proxies = np.arange(len(has_group)), find_proxy_clusters(ledger, has_group, min_share=0)
        targets[orphans] = np.where(proxies[orphans] == NO_INDEX, orphans, proxies[orphans])
        ClusterSet(ledger, settings, None).merge_clusters(targets)


def _update_cluster_masses(ledger: Ledger, groups: Liveness) -> Array:
    """Count each cluster's live and waiting queries, so that retired evidence stops holding a center in place."""
    masses = count_grouped_queries(ledger, groups.is_live)
    masses = masses + np.bincount(ledger.get_query_clusters(ledger.waiting_queries.values), minlength=len(masses))
    ledger.cluster_masses.replace(np.maximum(masses, _EMPTY_CLUSTER_MASS))
    ledger.header.cluster_mass_at_fit = min(ledger.header.cluster_mass_at_fit, float(masses.sum()))
    return masses
