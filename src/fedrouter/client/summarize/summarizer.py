"""Turns a log into a summary that obeys every privacy rule."""

import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import replace

import msgspec
import numpy as np

from fedrouter.client.erasure.exclusion import compute_row_keys, retire_excluded_queries
from fedrouter.client.ledger.cells import apply_corrections, compute_current_values, freeze_cells
from fedrouter.client.ledger.floor_increase import merge_released_sums, merge_small_sums
from fedrouter.client.ledger.groups import GroupCutter, sum_groups
from fedrouter.client.ledger.retirement import LiveEvidence, erase_frozen_sums, find_live_evidence, find_tagged_queries
from fedrouter.client.ledger.state import FIXED_POINT_SCALE, Ledger, LedgerHeader
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.log_source import DescribedLogSource, LogSource
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.clusters import ClusterSet
from fedrouter.client.summarize.ingestion import ingest_log
from fedrouter.errors import InvalidInputError, InvalidLogError, LedgerError, check_type, convert_os_errors
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec, Name, get_time_ms, parse_model_pool
from fedrouter.formats.files import PathLike, parse_path
from fedrouter.formats.signatures import compute_digest
from fedrouter.formats.summary import Summary
from fedrouter.numerics.arrays import Array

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
    centroid_count: int
    retired_group_count: int
    retired_cell_count: int
    skipped_rows: str


@convert_os_errors()
def summarize_log(
    log: PathLike | LogSource,
    *,
    firm_id: str,
    models: Iterable[str | ModelSpec],
    state_directory: PathLike,
    embedding_space: EmbeddingSpace | None = None,
    log_config: PathLike | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
) -> Summary:
    """Summarize `log` and record the result as a release in the ledger in `state_directory`.

    Without `embedding_space`, the space is the one that the log declares, or the default name at its dimension.
    """
    check_type("embedding_space", embedding_space, EmbeddingSpace | None)
    check_type("settings", settings, ReleaseSettings)
    store = LedgerStore(parse_path("state_directory", state_directory))
    with store.hold_lock():
        source = open_source(log, log_config, store, embedding_space.name if embedding_space else None)
        with update_ledger(store, source) as ledger:
            summary = summarize_with_ledger(
                ledger, source, firm_id=firm_id, models=models, embedding_space=embedding_space, settings=settings
            )
    return summary


def summarize_with_ledger(
    ledger: Ledger,
    source: LogSource,
    *,
    firm_id: str,
    models: Iterable[str | ModelSpec],
    embedding_space: EmbeddingSpace | None = None,
    settings: ReleaseSettings = DEFAULT_SETTINGS,
) -> Summary:
    """Do what `summarize_log` does with a ledger in memory, for simulations. Nothing is written to disk."""
    space = embedding_space or ledger.header.embedding_space or detect_embedding_space(source)
    summary = create_summary(ledger, source, firm_id, parse_model_pool(models), space, settings)[0]
    ledger.header.append_release("summary", upload_digest=compute_digest(summary.to_bytes()))
    return summary


@contextmanager
def update_ledger(store: LedgerStore, source: LogSource) -> Iterator[Ledger]:
    """Yield the stored ledger for a pass over `source`, and commit it unless the body raises."""
    with store.update_ledger() as ledger:
        yield ledger
    if isinstance(source, DescribedLogSource):
        source.delete_erased_embeddings()


def open_source(
    log: PathLike | LogSource, log_config: PathLike | None, store: LedgerStore, embedding_space_name: str | None = None
) -> LogSource:
    """`embedding_space_name` is the space of a log whose settings declare none."""
    if isinstance(log, str | os.PathLike):
        # Imported on use: PyArrow adds to the start-up time of callers that bring their own source.
        from fedrouter.client.logs import open_log

        header = LedgerHeader()
        # Only a reset continues with an unreadable ledger. Every other caller reports it when it loads the ledger.
        with suppress(LedgerError):
            header = store.load_header()
        if header.has_exclusions and log_config is None:
            raise InvalidInputError(
                "the latest release had [exclude] entries, but no log config is given; pass --log-config, "
                "with a config that has no [exclude] if the exclusions have ended",
                "missing_log_config",
            )
        return open_log(
            log,
            log_config,
            cache_directory=store.directory,
            embedding_space_name=embedding_space_name,
            erased_hashes=header.erased_hashes,
        )
    if not hasattr(log, "read_batches"):
        raise InvalidInputError(f"log has type={type(log).__name__}, expected a path or a LogSource")
    return log


def detect_embedding_space(source: LogSource) -> EmbeddingSpace:
    return source.detect_embedding_space() if isinstance(source, DescribedLogSource) else EmbeddingSpace()


def get_excluded_hashes(source: LogSource) -> Sequence[int]:
    return source.get_excluded_hashes() if isinstance(source, DescribedLogSource) else ()


def create_summary(
    ledger: Ledger,
    source: LogSource,
    firm_id: str,
    pool: Sequence[ModelSpec],
    embedding_space: EmbeddingSpace,
    settings: ReleaseSettings,
) -> tuple[Summary, ReleaseStatistics]:
    """Update `ledger` in memory from the log, and return the content of its next release."""
    try:
        msgspec.convert(firm_id, Name)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"firm_id={firm_id!r}, expected 1 to 128 printable characters") from error
    ledger.bind_identity(firm_id, embedding_space)
    merge_released_sums(ledger, settings)
    now_ms = get_time_ms()
    read_row_count = _ingest_with_exclusions(ledger, source, pool, settings, now_ms)
    evidence = _freeze_evidence(ledger, settings, settings.get_min_time_ms(now_ms))
    summary = _sum_live_evidence(ledger, evidence, [model.name for model in pool], settings)
    skipped_rows = source.report.describe_problems() if hasattr(source, "report") else ""
    if not summary.counts.any():
        raise InvalidLogError(
            f"the log has nothing to release: row_count={ledger.rows.count} usable rows of models="
            f"{list(summary.models)}, distinct_query_count={evidence.distinct_query_count}. A centroid needs "
            f"{settings.min_centroid_size} distinct queries that are not all alike, {settings.min_cell_size} of them "
            "evaluated on one model. Rows that are erased, retired, too old or older than a ledger reset do not count"
            + (f". Skipped rows: {skipped_rows}" if skipped_rows else ""),
            "too_few_queries",
        )
    summary.validate(settings.min_centroid_size, settings.min_cell_size)
    statistics = ReleaseStatistics(
        row_count=ledger.rows.count,
        read_row_count=read_row_count,
        distinct_query_count=evidence.distinct_query_count,
        released_query_count=int(summary.sizes.sum()),
        evaluation_count=evidence.evaluation_count,
        released_evaluation_count=int(summary.counts.sum()),
        centroid_count=len(summary.sizes),
        retired_group_count=int(np.count_nonzero(~evidence.is_group_live)),
        retired_cell_count=int(np.count_nonzero(~evidence.is_cell_live)),
        skipped_rows=skipped_rows,
    )
    return replace(summary, ledger_sequence=ledger.header.sequence + 1), statistics


def _ingest_with_exclusions(
    ledger: Ledger, source: LogSource, pool: Sequence[ModelSpec], settings: ReleaseSettings, now_ms: int
) -> int:
    """Call `ingest_log`, and retire the sums that hold a row which is excluded by now."""
    excluded_hashes = get_excluded_hashes(source)
    ledger.header.has_exclusions = bool(excluded_hashes)
    if not excluded_hashes:
        return ingest_log(ledger, source, pool, settings, now_ms)
    assert isinstance(source, DescribedLogSource) and ledger.header.embedding_space is not None
    erase_frozen_sums(ledger, find_tagged_queries(ledger, excluded_hashes))
    old_row_keys = compute_row_keys(ledger)
    read_row_count = ingest_log(ledger, source, pool, settings, now_ms)
    # The ledger knows a row that was released before it had its label only by its query ID and its signature.
    if hasattr(source, "report"):
        erase_frozen_sums(ledger, find_tagged_queries(ledger, source.report.excluded_query_id_hashes))
    if ledger.header.releases:
        retire_excluded_queries(ledger, old_row_keys, source.read_excluded_embeddings(ledger.header.embedding_space))
    return read_row_count


def _freeze_evidence(ledger: Ledger, settings: ReleaseSettings, min_time_ms: int) -> LiveEvidence:
    values = compute_current_values(ledger)
    edited_fields = apply_corrections(ledger, values, settings.min_cell_size)
    freeze_cells(ledger, values, settings.min_cell_size, min_time_ms)
    ledger.evaluations.mark_settled()
    evidence = find_live_evidence(ledger, values.row_counts, edited_fields, min_time_ms)
    masses = _update_cluster_masses(ledger, evidence)
    if masses[masses < settings.min_centroid_size].sum() > _MAX_STRANDED_SHARE * masses.sum():
        ClusterSet(ledger, settings, None).save_clusters(enforce_floor=True)
        GroupCutter(ledger, settings.min_centroid_size).finish_pass()
        freeze_cells(ledger, values, settings.min_cell_size, min_time_ms)
        evidence = find_live_evidence(ledger, values.row_counts, edited_fields, min_time_ms)
    if merge_small_sums(ledger, settings, evidence.is_group_live, evidence.is_cell_live):
        evidence = find_live_evidence(ledger, values.row_counts, edited_fields, min_time_ms)
    evidence.is_group_live[ledger.groups.values["size"] < settings.min_centroid_size] = False
    evidence.is_cell_live[ledger.cells.values["size"] < settings.min_cell_size] = False
    return evidence


def _update_cluster_masses(ledger: Ledger, evidence: LiveEvidence) -> Array:
    """Count each cluster's live and waiting queries, so that retired evidence stops holding a center in place."""
    groups, cluster_indices, count = ledger.groups.values, ledger.cluster_indices.values, ledger.cluster_masses.count
    waiting_clusters = ledger.queries.values["cluster"][ledger.waiting_queries.values]
    masses = np.bincount(cluster_indices[groups["cluster"]], groups["size"] * evidence.is_group_live, count)
    masses = masses + np.bincount(cluster_indices[waiting_clusters], minlength=count)
    ledger.cluster_masses.replace(np.maximum(masses, _EMPTY_CLUSTER_MASS))
    ledger.header.cluster_mass_at_fit = min(ledger.header.cluster_mass_at_fit, float(masses.sum()))
    return masses


def _sum_live_evidence(ledger: Ledger, evidence: LiveEvidence, models: list[str], settings: ReleaseSettings) -> Summary:
    """Add up whole groups and cells per cluster, and mark those that the result holds as released."""
    header, groups, cells = ledger.header, ledger.groups.values, ledger.cells.values
    assert header.firm_id is not None and header.embedding_space is not None
    cluster_indices, cluster_count = ledger.cluster_indices.values, ledger.cluster_masses.count
    live_groups = np.flatnonzero(evidence.is_group_live)
    group_labels = cluster_indices[groups["cluster"]]
    labels = group_labels[live_groups]
    sizes = np.bincount(labels, groups["size"][live_groups], cluster_count)
    sums = sum_groups(ledger, live_groups, labels)
    is_released = (sizes >= settings.min_centroid_size) & sums.any(axis=1)
    centroids = (sums[is_released] / (FIXED_POINT_SCALE * sizes[is_released, None])).astype(np.float32)
    shape = (cluster_count, len(header.models))
    buckets = cluster_indices[cells["cluster"]].astype(np.intp) * shape[1] + cells["model"]
    counts, quality_sums, cost_sums = (
        np.bincount(buckets, values * evidence.is_cell_live, shape[0] * shape[1]).reshape(shape)
        for values in (cells["size"], evidence.quality_sums, evidence.cost_sums)
    )
    columns = np.array([header.models.index(name) for name in models], np.intp)
    is_sent = (counts >= settings.min_cell_size) & is_released[:, None] & np.isin(range(shape[1]), columns)
    _mark_released(groups, evidence.is_group_live & is_released[group_labels], header.sequence + 1)
    _mark_released(cells, evidence.is_cell_live & is_sent.reshape(-1)[buckets], header.sequence + 1)
    selection = np.ix_(np.flatnonzero(is_released), columns)
    return Summary(
        firm_id=header.firm_id,
        models=tuple(models),
        embedding_space=header.embedding_space,
        centroids=centroids,
        sizes=sizes[is_released].astype(np.int64),
        counts=(counts * is_sent)[selection].astype(np.int64),
        quality_sums=(quality_sums * is_sent)[selection].astype(np.float64),
        cost_sums=(cost_sums * is_sent)[selection].astype(np.float64),
    )


def _mark_released(records: Array, is_sent: Array, sequence: int) -> None:
    first_sequences, end_sequences = records["first_sequence"], records["end_sequence"]
    was_released, has_ended = first_sequences > 0, end_sequences > 0
    first_sequences[is_sent & ~was_released] = sequence
    end_sequences[is_sent & has_ended] = 0
    end_sequences[~is_sent & was_released & ~has_ended] = sequence
