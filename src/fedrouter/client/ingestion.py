"""One streaming pass over a log: identifies each row's query, and clusters and groups the new ones."""

from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import cache
from typing import Any, NamedTuple

import msgspec
import numpy as np
import xxhash
from threadpoolctl import ThreadpoolController

from fedrouter.client.clusters import ClusterSet
from fedrouter.client.encoding import EncodedRows
from fedrouter.client.groups import freeze_groups, freeze_waiting_queries
from fedrouter.client.ledger import NO_INDEX, Array, GrowableArray, Ledger, Segment, get_bytes
from fedrouter.client.log_source import LogBatch, LogSource, SegmentedLogSource
from fedrouter.client.query_index import QueryIndex, find_present_queries, register_rows
from fedrouter.client.retirement import erase_frozen_sums
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.windows import Window, read_windows
from fedrouter.formats.federation import EmbeddingSpace, ModelSpec

_HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
# Encoding, registering, clustering and grouping.
_STAGE_COUNT = 4


def ingest_log(
    ledger: Ledger,
    source: LogSource,
    pool: Sequence[ModelSpec],
    settings: ReleaseSettings,
    now_ms: int,
    *,
    bar_queries: bool = False,
) -> int:
    """Bring `ledger.rows` up to date with `source`, and return the number of rows read.

    With `bar_queries`, new queries are only recorded, as never to be released.
    """
    header = ledger.header
    assert header.embedding_space is not None
    # Models that have left the pool are still read: otherwise their queries would seem to have left the log.
    header.models += [model.name for model in pool if model.name not in header.models]
    batches = _read_changed_segments(ledger, source, pool, header.embedding_space)
    row_count_estimate = source.estimate_row_count()
    thread_count = settings.get_thread_count()
    with ExitStack() as stack:
        stack.enter_context(_get_thread_pool_controller().limit(limits=1, user_api="blas"))
        executor = stack.enter_context(ThreadPoolExecutor(thread_count)) if thread_count > 1 else None
        stages = stack.enter_context(ThreadPoolExecutor(_STAGE_COUNT)) if executor else None
        # With a shared pool, the tasks of the clustering stage, which is the slowest, would queue behind these.
        encoders = stack.enter_context(ThreadPoolExecutor(thread_count // 2)) if thread_count >= 4 else None
        ingestion = _Ingestion(ledger, pool, settings, now_ms, row_count_estimate or 0, executor, bar_queries)
        kept_row_count = ledger.rows.count
        windows = read_windows(ledger, batches, _STAGE_COUNT if stages else 1, encoders)
        for _ in ingestion.add_windows(windows, stages):
            if settings.report_progress:
                settings.report_progress(ledger.rows.count, row_count_estimate)
        ingestion.finish_pass()
    return ledger.rows.count - kept_row_count


@cache
def _get_thread_pool_controller() -> Any:
    return ThreadpoolController()


def _read_changed_segments(
    ledger: Ledger, source: LogSource, pool: Sequence[ModelSpec], space: EmbeddingSpace
) -> Iterator[LogBatch]:
    """Forget the rows of segments that have left the log now, and return the batches of the new segments."""
    header = ledger.header
    if not isinstance(source, SegmentedLogSource):
        _keep_segments(ledger, set())
        return source.read_batches(header.models, space)
    prices = sorted((model.name, msgspec.to_builtins(model.price_changes)) for model in pool if model.price_changes)
    context = msgspec.json.encode((header.models, prices))
    fingerprints = [xxhash.xxh3_128_digest(context + part) for part in source.list_segments(header.models, space)]
    _keep_segments(ledger, set(fingerprints))
    known_fingerprints = {segment.fingerprint for segment in header.segments}
    # A second copy of a segment adds no information.
    new_segments: dict[bytes, int] = {}
    for index, fingerprint in enumerate(fingerprints):
        if fingerprint not in known_fingerprints:
            new_segments.setdefault(fingerprint, index)

    def read_batches() -> Iterator[LogBatch]:
        row_counts = dict.fromkeys(new_segments.values(), 0)
        for index, batch in source.read_segments(header.models, space, list(row_counts)):
            row_counts[index] += len(batch.quality)
            yield batch
        header.segments += [Segment(fingerprints[index], row_count) for index, row_count in row_counts.items()]

    return read_batches()


def _keep_segments(ledger: Ledger, fingerprints: set[bytes]) -> None:
    rows, kept_segments, source_start, kept_count = ledger.rows.values, [], 0, 0
    for segment in ledger.header.segments:
        if segment.fingerprint in fingerprints:
            if kept_count != source_start:
                get_bytes(rows[kept_count:][: segment.row_count])[:] = get_bytes(
                    rows[source_start:][: segment.row_count]
                )
            kept_segments.append(segment)
            kept_count += segment.row_count
        source_start += segment.row_count
    ledger.header.segments, ledger.rows.count = kept_segments, kept_count


class _Candidates(NamedTuple):
    """The first row of each query in a window that was not barred when the window was registered."""

    rows: EncodedRows
    row_indices: Array
    query_indices: Array


class _Ingestion:
    """A pipeline whose stages work on consecutive windows at the same time.

    Each part of the ledger has one writing stage. Clustering owns the cluster arrays and `queries["cluster"]`;
    grouping owns the groups, the waiting queries and `queries["group"]`; registering owns the rest. What a later
    stage needs and an earlier one may change is passed as a snapshot, so the result does not depend on timing.
    """

    def __init__(
        self,
        ledger: Ledger,
        pool: Sequence[ModelSpec],
        settings: ReleaseSettings,
        now_ms: int,
        total_row_count: int,
        executor: Executor | None,
        bar_queries: bool,
    ) -> None:
        self._ledger, self._pool, self._settings, self._now_ms = ledger, pool, settings, now_ms
        self._bar_queries = bar_queries
        self._min_time_seconds = settings.get_min_time_ms(now_ms) // 1000
        is_missing = ~find_present_queries(ledger)
        self._index = QueryIndex(ledger, total_row_count, is_missing)
        self._clusters = ClusterSet(ledger, settings, executor)
        self._repeated_queries: list[Array] = []
        self._erased_queries: list[Array] = []
        self._erased_hashes = np.array(ledger.header.erased_hashes, np.uint64)
        for array in (ledger.rows, ledger.evaluations, ledger.queries, ledger.signatures):
            array.reserve(total_row_count - array.count)
        ledger.group_means.reserve(total_row_count // settings.min_centroid_size - ledger.group_means.count)
        # A waiting query without a kept row may have left the log. If not, this pass reads it again.
        waiting = ledger.waiting_queries.values
        is_expired = ledger.queries.values["time_seconds"][waiting] < self._min_time_seconds
        ledger.drop_waiting_queries(is_missing[waiting] | is_expired)

    def add_windows(self, windows: Iterator[Window], executor: Executor | None) -> Iterator[None]:
        """Run the pipeline, and yield after each step. Without `executor`, a window passes all stages at once."""
        if executor is None:
            for window in windows:
                self._group_queries(self._cluster_queries(self._register_window(window)))
                yield
            return
        stages: list[Callable[[Any], Any]] = [self._register_window, self._cluster_queries, self._group_queries]
        results: list[Any] = [next(windows, None), None, None]
        while any(results):
            if results[0]:
                # No stage may reallocate an array that another one writes to.
                self._ledger.queries.reserve(len(results[0].rows.signatures))
            futures = [executor.submit(next, windows, None)]
            futures += [value and executor.submit(stage, value) for stage, value in zip(stages, results, strict=True)]
            results = [future and future.result() for future in futures][:-1]
            yield

    def _register_window(self, window: Window) -> _Candidates:
        ledger, rows, columns = self._ledger, window.rows, window.columns
        query_indices = self._index.identify_rows(rows.signatures, columns["query_id_hashes"])
        is_new = self._append_rows(columns, query_indices)
        self._append_identifiers(columns, query_indices, is_new)
        if self._bar_queries:
            ledger.queries.values["is_barred"][query_indices] = True
        is_candidate = ledger.queries.values["is_barred"][query_indices] == 0
        repeats = np.flatnonzero(is_candidate & ~is_new)
        if len(repeats):
            is_candidate[repeats] = False
            queries, first_rows = np.unique(query_indices[repeats], return_index=True)
            is_candidate[repeats[first_rows[~np.isin(queries, query_indices[is_new])]]] = True
        return _Candidates(rows, np.flatnonzero(is_candidate), query_indices[is_candidate].astype(np.intp))

    def _cluster_queries(self, candidates: _Candidates) -> tuple[_Candidates, Array]:
        """Return `candidates` and the ledger's `cluster_indices` after their window."""
        rows, row_indices, members = candidates
        clusters = self._ledger.queries.values["cluster"]
        if (is_unclustered := clusters[members] == NO_INDEX).any():
            clusters[members[is_unclustered]] = self._clusters.assign_queries(rows, row_indices[is_unclustered])
        return candidates, self._ledger.cluster_indices.values.copy()

    def _group_queries(self, clustered: tuple[_Candidates, Array]) -> None:
        (rows, row_indices, members), cluster_indices = clustered
        queries, min_size = self._ledger.queries.values, self._settings.min_centroid_size
        is_eligible = (queries["group"][members] == NO_INDEX) & (
            queries["time_seconds"][members] >= self._min_time_seconds
        )
        if is_eligible.any():
            selection = (rows.embeddings, row_indices[is_eligible], members[is_eligible])
            freeze_groups(self._ledger, cluster_indices, *selection, min_size, is_final=False)

    def finish_pass(self) -> None:
        ledger = self._ledger
        if self._erased_queries:
            erase_frozen_sums(ledger, np.concatenate(self._erased_queries))
        self._clusters.save_clusters()
        freeze_waiting_queries(ledger, self._settings.min_centroid_size)
        if self._repeated_queries:
            is_repeated = np.zeros(ledger.queries.count, np.bool_)
            is_repeated[np.concatenate(self._repeated_queries)] = True
            for identifiers in (ledger.query_ids, ledger.clients_and_matters):
                _remove_duplicate_identifiers(identifiers, is_repeated)

    def _append_rows(self, columns: dict[str, Array], query_indices: Array) -> Array:
        ledger, timestamps_ms = self._ledger, columns["timestamps_ms"]
        model_indices = columns["model_indices"].astype(np.int32, copy=False)
        times_ms = np.where(timestamps_ms < 0, self._now_ms, timestamps_ms)
        evaluation_indices, is_new = register_rows(ledger, query_indices, model_indices, times_ms)
        cost = columns["cost"]
        for model in self._pool:
            if model.price_changes:
                selected = np.flatnonzero(model_indices == ledger.header.models.index(model.name))
                # A row without a timestamp keeps the time at which the ledger first saw it.
                first_times_ms = ledger.evaluations.values["time_ms"][evaluation_indices[selected]]
                row_times_ms = np.where(timestamps_ms[selected] < 0, first_times_ms, timestamps_ms[selected])
                change_times_ms = [change.effective_time_ms for change in model.price_changes]
                factors = np.array([1.0, *(change.factor for change in model.price_changes)])
                cost[selected] /= factors[np.searchsorted(change_times_ms, row_times_ms, side="right")]
        records = ledger.rows.extend(len(query_indices))
        records["evaluation"], records["quality"], records["cost"] = evaluation_indices, columns["quality"], cost
        return is_new

    def _append_identifiers(self, columns: dict[str, Array], query_indices: Array, is_new: Array) -> None:
        ledger = self._ledger
        for name, identifiers in (
            ("query_id_hashes", ledger.query_ids),
            ("client_hashes", ledger.clients_and_matters),
            ("matter_hashes", ledger.clients_and_matters),
        ):
            hashes = columns[name]
            if not (is_given := hashes != 0).any():
                continue
            records = identifiers.extend(int(is_given.sum()))
            records["hash"], records["query"] = hashes[is_given], query_indices[is_given]
            if (is_repeat := is_given & ~is_new).any():
                self._repeated_queries.append(query_indices[is_repeat])
            if len(self._erased_hashes):
                erased_queries = query_indices[np.isin(hashes, self._erased_hashes)]
                ledger.queries.values["is_barred"][erased_queries] = True
                self._erased_queries.append(erased_queries)


def _remove_duplicate_identifiers(identifiers: GrowableArray, is_repeated: Array) -> None:
    records = identifiers.values
    candidates = np.flatnonzero(is_repeated[records["query"]])
    keys = records["hash"][candidates] ^ (records["query"][candidates].astype(np.uint64) * _HASH_MULTIPLIER)
    is_kept = np.ones(len(records), np.bool_)
    is_kept[np.delete(candidates, np.unique(keys, return_index=True)[1])] = False
    if not is_kept.all():
        identifiers.replace(records[is_kept])
