"""One streaming pass over a log: identifies each row's query, and clusters and groups the new ones."""

import gc
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import closing, contextmanager
from functools import cache
from typing import Any, get_args

import numpy as np
from threadpoolctl import ThreadpoolController

from fedrouter.client.identity.cut_rows import keep_known_row
from fedrouter.client.identity.encoding import compute_origin, encode_rows
from fedrouter.client.identity.feedback_copies import FeedbackCopies
from fedrouter.client.identity.row_identifier import RowIdentifier
from fedrouter.client.identity.unfiltered_erasures import find_possible_repeats
from fedrouter.client.ledger import retirement
from fedrouter.client.ledger.cells import record_logged_values
from fedrouter.client.ledger.groups import GroupCutter
from fedrouter.client.ledger.holds import extend_step_hold, hold_queries
from fedrouter.client.ledger.partial import PartialLedger
from fedrouter.client.ledger.price_spans import record_spans
from fedrouter.client.ledger.registration import (
    Candidates,
    find_first_rows,
    find_present_queries,
    register_rows,
    select_candidates,
)
from fedrouter.client.ledger.state import NO_INDEX, GrowableArray, HoldCause, Ledger, WithholdReason, compress_records
from fedrouter.client.log_source import FileLogSource, LogSource, is_declared
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.clusters import ClusterSet, create_proposal
from fedrouter.client.summarize.predictions import Predictor
from fedrouter.client.summarize.segments import LogRead
from fedrouter.client.summarize.windows import Window
from fedrouter.client.vocabulary.stored_vectors import apply_word_list
from fedrouter.embedders.text_digest import find_erased_digests
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.identifiers import IdentifierKind
from fedrouter.formats.packed_sets import merge_digests
from fedrouter.formats.period_sums import INITIAL_PERIOD
from fedrouter.numerics import heap
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.hashing import HASH_MULTIPLIER
from fedrouter.numerics.ordered_tasks import Ticket, map_ordered_tasks

_PART_RECORD_COUNT = 1 << 19
_SECTIONS = _REGISTERING, _CLUSTERING, _GROUPING = range(3)
_TRIM_WINDOW_COUNT, _BUFFERED_TRIM_WINDOW_COUNT, _MIN_TRIM_ROW_COUNT = 16, 2, 1 << 16
_FULL_COLLECTION_THRESHOLD = 1000
_MAX_READ_COUNT = 3


def ingest_log(
    ledger: Ledger,
    source: LogSource,
    pool: Sequence[ModelSpec],
    settings: ReleaseSettings,
    now_ms: int,
    *,
    predictor: Predictor | None = None,
    withhold_queries: bool = False,
    log_read: LogRead | None = None,
) -> int:
    """Bring `ledger.rows` up to date with `source`, and return the number of rows read.

    With `withhold_queries`, new queries are only recorded, as never to be released. If a file is rotated
    meanwhile, the log is listed again and its changed segments are read.
    A partial ledger needs the `log_read` for which it was loaded.
    """
    row_count, old_evaluation_count = 0, ledger.evaluations.count
    for _ in range(_MAX_READ_COUNT):
        if not log_read:
            ledger.require_all_records("the log must be read again")
            log_read = LogRead(ledger.header, source, pool)
        if (log_read.changes.unread or log_read.changes.departed_ids) and apply_word_list(ledger, source):
            ledger.header.segments = []
            log_read = LogRead(ledger.header, source, pool)
        count, needs_full_read = _ingest_changed_segments(
            ledger, source, log_read, settings, now_ms, predictor, withhold_queries
        )
        row_count += count
        if needs_full_read:
            ledger.header.segments = []
        elif not (log_read.is_complete and log_read.listing.has_replaced_file()):
            break
        log_read = None
    record_logged_values(ledger)
    record_spans(ledger, old_evaluation_count, now_ms)
    return row_count


def _ingest_changed_segments(
    ledger: Ledger,
    source: LogSource,
    log_read: LogRead,
    settings: ReleaseSettings,
    now_ms: int,
    predictor: Predictor | None,
    withhold_queries: bool,
) -> tuple[int, bool]:
    log_read.drop_departed_rows(ledger)
    kept_row_count, thread_count = ledger.rows.count, settings.get_thread_count()
    is_later_round = isinstance(ledger, PartialLedger) and not ledger.is_later_step
    row_count_estimate = None if is_later_round else source.estimate_row_count()
    # The ledger has loaded only some rows of the earlier steps.
    unloaded_row_count = max(log_read.finished_row_count - kept_row_count, 0)
    expected_row_count, trim_window_count = row_count_estimate or 0, _TRIM_WINDOW_COUNT
    if isinstance(ledger, PartialLedger):
        expected_row_count, trim_window_count = kept_row_count + log_read.pending_row_count, _BUFFERED_TRIM_WINDOW_COUNT
    elif log_read.max_row_count:
        expected_row_count = min(expected_row_count, log_read.max_row_count)
    # The rows of a first log are of unknown age.
    is_first_log = ledger.is_later_step or not ledger.evaluations.count
    period = INITIAL_PERIOD if is_first_log or not predictor else predictor.table_version
    with (
        _get_thread_pool_controller().limit(limits=1, user_api="blas"),
        ThreadPoolExecutor(thread_count, "client-fit") as executor,
    ):
        fit_executor = executor if thread_count > 1 else None
        ingestion = _Ingestion(
            ledger, settings, now_ms, period, expected_row_count, fit_executor, predictor, withhold_queries,
            holds_logged_rows=bool(ledger.header.releases) and not is_declared(source, settings),
        )  # fmt: skip
        windows = ingestion.set_origin(log_read.windows)
        with closing(map_ordered_tasks(ingestion.add_window, windows, len(_SECTIONS), thread_count)) as row_counts:
            for window_index, row_count in enumerate(row_counts):
                if window_index % trim_window_count == trim_window_count // 2:
                    trim_heap(log_read.pending_row_count)
                if settings.report_progress:
                    settings.report_progress(unloaded_row_count + row_count, row_count_estimate)
        needs_full_read = ingestion.finish_pass()
    log_read.finish(ledger)
    trim_heap(ledger.rows.count - kept_row_count)
    for index, row in source.get_cut_rows() if isinstance(source, FileLogSource) else ():
        keep_known_row(ledger, row, log_read.changes.unread[index].segment_id)
    return int(np.count_nonzero(~np.isnan(ledger.rows.values["quality"][kept_row_count:]))), needs_full_read


def trim_heap(row_count: int) -> None:
    """Return the freed arrays of windows and fits, which glibc keeps. A small pass would only fault them in again."""
    if row_count >= _MIN_TRIM_ROW_COUNT:
        heap.trim_heap()


@contextmanager
def defer_full_collections() -> Iterator[None]:
    """Numba and the word list allocate enough objects for 1 s of full garbage collections. Young ones still run."""
    thresholds = gc.get_threshold()
    gc.set_threshold(*thresholds[:2], _FULL_COLLECTION_THRESHOLD)
    try:
        yield
    finally:
        # Of concurrent passes, the one that raised the threshold restores it.
        if thresholds[2] != _FULL_COLLECTION_THRESHOLD:
            gc.set_threshold(*thresholds)


@cache
def _get_thread_pool_controller() -> Any:
    return ThreadpoolController()


class _Ingestion:
    """Each thread takes a whole window from its file to its groups, through three sections in log order.

    Each part of the ledger has one writing section. Clustering owns the cluster arrays and `queries["cluster"]`;
    grouping owns the groups, the waiting queries, `queries["group"]` and `queries["word_digest"]`; registering owns
    the rest. What a later section needs and an earlier one may change is passed as a snapshot, so the result does not
    depend on timing.
    """

    def __init__(
        self,
        ledger: Ledger,
        settings: ReleaseSettings,
        now_ms: int,
        period: int,
        total_row_count: int,
        executor: Executor | None,
        predictor: Predictor | None,
        withhold_queries: bool,
        holds_logged_rows: bool,
    ) -> None:
        self._ledger, self._now_ms, self._holds_logged_rows = ledger, now_ms, holds_logged_rows
        self._withhold_queries, self._executor = withhold_queries, executor
        self._predictor, self._period = predictor, period
        min_time_seconds = settings.get_min_time_ms(now_ms) // 1000
        is_missing = ~find_present_queries(ledger)
        self._has_kept_row = ~is_missing
        self._identifier = RowIdentifier(ledger, total_row_count, self._has_kept_row, executor)
        self._has_no_cluster = ledger.queries.values["cluster"] == NO_INDEX
        self._copies, self._known_query_count = FeedbackCopies(ledger), ledger.queries.count
        self._clusters = ClusterSet(ledger, settings, executor)
        self._groups = GroupCutter(ledger, settings.min_centroid_size, min_time_seconds)
        self._repeated_queries: list[Array] = []
        self._erased_queries: list[Array] = []
        self._doubtful_queries = defaultdict[HoldCause, list[Array]](list)
        # The time of the newest row that this pass has read of each known query, or 0.
        self._newest_times_seconds = np.zeros(ledger.queries.count, np.uint32)
        self._erased_set = erased_set = ErasedSet(ledger.header.erasures)
        self._erased_hashes = [merge_digests(erased_set.get_digests(kind)) for kind in get_args(IdentifierKind)]
        self._barred_text_hashes = np.array(ledger.header.barred_text_hashes, np.uint64)
        for array in (ledger.rows, ledger.evaluations, ledger.queries, ledger.signatures, ledger.text_digests):
            array.reserve(total_row_count - array.count)
        ledger.group_means.reserve(total_row_count // settings.min_centroid_size - ledger.group_means.count)
        # A waiting query without a kept row may have left the log. If not, this pass reads it again.
        waiting = ledger.waiting_queries.values
        is_expired = ledger.queries.values["time_seconds"][waiting] < min_time_seconds
        ledger.drop_waiting_queries(is_missing[waiting] | is_expired)

    def set_origin(self, windows: Iterator[Window]) -> Iterator[Window]:
        for window in windows:
            if not self._ledger.origin.count:
                self._ledger.origin.replace(compute_origin(window.embedding_parts))
            yield window

    def add_window(self, window: Window, ticket: Ticket) -> int:
        """Return the number of rows in the ledger up to this window's last."""
        ledger = self._ledger
        # Every later window waits for the first, which in most later rounds is the only one.
        executor = self._executor if ticket.is_first else None
        rows = window.encoded_rows or encode_rows(window.embedding_parts, ledger.origin.values, executor)
        window.embedding_parts.clear()
        with ticket.enter_section(_REGISTERING):
            if ledger.queries.count + len(window.cost) > len(ledger.queries.buffer):
                # Registering will reallocate the array that the other sections write to.
                ticket.wait_for_earlier_tasks(_GROUPING)
            old_evaluation_count = ledger.evaluations.count
            candidates, row_count = self._register_window(window, rows.signatures), ledger.rows.count
            predicted = np.flatnonzero(ledger.evaluations.values["period"][old_evaluation_count:] != INITIAL_PERIOD)
            predicted_rows = find_first_rows(ledger.rows.values[-len(window.cost) :], old_evaluation_count)[predicted]
        if self._predictor:
            self._predictor.add_evaluations(
                old_evaluation_count + predicted, window.model_indices[predicted_rows], rows.embeddings[predicted_rows],
                window.task_hashes[predicted_rows],
            )  # fmt: skip
        new_rows, proposal = candidates.new_row_indices, None
        if len(new_rows) and (assigner := self._clusters.assigner):
            proposal = create_proposal(rows.embeddings, new_rows, assigner.assign_rows(rows.embeddings, new_rows, None))
        with ticket.enter_section(_CLUSTERING):
            if len(new_rows):
                self._clusters.assign_queries(rows.embeddings, new_rows, candidates.new_query_indices, proposal)
            cluster_indices = ledger.cluster_indices.values.copy()
        with ticket.enter_section(_GROUPING):
            self._groups.add_queries(
                cluster_indices, rows.embeddings, window.word_digests, candidates.row_indices, candidates.query_indices
            )
        return row_count

    def _register_window(self, window: Window, signatures: Array) -> Candidates:
        ledger = self._ledger
        query_indices, has_new_key, has_own_vector, is_doubtful = self._identifier.identify_rows(window, signatures)
        is_new = register_rows(ledger, window, query_indices, has_new_key, self._now_ms, self._period)
        self._append_identifiers(window, query_indices, is_new)
        known_rows = np.flatnonzero(query_indices < self._known_query_count)
        times_ms = window.timestamps_ms[known_rows]
        times_seconds = np.clip(np.where(times_ms < 0, self._now_ms, times_ms) // 1000, 1, 2**32 - 1)
        np.maximum.at(self._newest_times_seconds, query_indices[known_rows], times_seconds.astype(np.uint32))
        if self._withhold_queries:
            ledger.withhold_queries(query_indices, WithholdReason.LEDGER_RESET)
        if window.text_hashes is not None and len(self._barred_text_hashes):
            barred_queries = query_indices[np.isin(window.text_hashes, self._barred_text_hashes)]
            ledger.withhold_queries(barred_queries, WithholdReason.LEDGER_RESET)
        if window.text_digests is not None and self._erased_set.text_fingerprints:
            erased_queries = query_indices[find_erased_digests(self._erased_set, window.text_digests)]
            ledger.withhold_queries(erased_queries, WithholdReason.ERASED)
            self._erased_queries.append(erased_queries)
        ledger.withhold_queries(self._copies.find_copies(query_indices[is_new]), WithholdReason.DUPLICATE)
        self._withhold_doubtful_queries(query_indices[is_doubtful], "similar_rows")
        self._withhold_doubtful_queries(query_indices[find_possible_repeats(ledger, window, is_new)], "erased_text")
        if self._holds_logged_rows:
            self._withhold_doubtful_queries(query_indices[is_new & ~window.is_feedback], "undeclared")
        return select_candidates(ledger, query_indices, is_new, has_own_vector, self._has_no_cluster)

    def _withhold_doubtful_queries(self, query_indices: Array, cause: HoldCause) -> None:
        if len(query_indices := query_indices[self._ledger.queries.values["withhold_reasons"][query_indices] == 0]):
            self._doubtful_queries[cause].append(query_indices)
            self._ledger.withhold_queries(query_indices, WithholdReason.SUSPECTED_DUPLICATE)

    def finish_pass(self) -> bool:
        """Return whether the unchanged segments must be read too."""
        ledger, needs_full_read = self._ledger, self._identifier.needs_full_read
        if not self._withhold_queries:
            self._identifier.verify_keys()
        # Its table is the largest array that the rest of the pass does not need.
        del self._identifier, self._copies
        self._update_query_times()
        for cause, parts in self._doubtful_queries.items():
            hold_queries(ledger, np.concatenate(parts), cause)
        if ledger.is_later_step:
            extend_step_hold(ledger)
        if self._erased_queries:
            retirement.withdraw_queries(ledger, np.concatenate(self._erased_queries), WithholdReason.ERASED)
        self._clusters.save_clusters()
        if self._predictor:
            self._predictor.save_offsets()
        self._groups.finish_pass()
        if self._repeated_queries:
            is_repeated = np.zeros(ledger.queries.count, np.bool_)
            is_repeated[np.concatenate(self._repeated_queries)] = True
            for identifiers in (ledger.query_ids, ledger.clients_and_matters, ledger.possible_labels):
                _remove_duplicate_identifiers(identifiers, is_repeated)
        return needs_full_read

    def _update_query_times(self) -> None:
        """Give a known query the time of its newest row, if that is before the time at which it was first read.

        A first row without a timestamp had the time of its pass. A kept row may be newer than those of this pass.
        """
        evaluations, newest_times = self._ledger.evaluations.values, self._newest_times_seconds
        times = self._ledger.queries.values["time_seconds"][: self._known_query_count]
        np.minimum(times, newest_times, out=times, where=(newest_times > 0) & ~self._has_kept_row)
        if (is_newer := newest_times > times).any():
            # The newer row of a query may return after a pass that lacked it.
            is_newer = np.pad(is_newer, (0, self._ledger.queries.count - len(times)))
            first = evaluations[is_newer[evaluations["query"]] & (evaluations["previous"] == NO_INDEX)]
            queries = first["query"]
            times[queries] = np.maximum(times[queries], np.minimum(newest_times[queries], first["time_ms"] // 1000))

    def _append_identifiers(self, window: Window, query_indices: Array, is_new: Array) -> None:
        ledger = self._ledger
        rows, records = window.possible_label_rows, ledger.possible_labels.extend(len(window.possible_label_rows))
        records["hash"], records["query"] = window.possible_label_hashes, query_indices[rows]
        if not is_new[rows].all():
            self._repeated_queries.append(query_indices[rows][~is_new[rows]])
        for hashes, identifiers, erased_hashes in zip(
            (window.query_id_hashes, window.client_hashes, window.matter_hashes),
            (ledger.query_ids, ledger.clients_and_matters, ledger.clients_and_matters),
            self._erased_hashes,
            strict=True,
        ):
            if hashes is None or not (is_given := hashes != 0).any():
                continue
            # Growing by copies would leave the old buffers in the heap.
            identifiers.reserve(len(ledger.rows.buffer) - identifiers.count)
            records = identifiers.extend(int(is_given.sum()))
            records["hash"], records["query"] = hashes[is_given], query_indices[is_given]
            if (is_repeat := is_given & ~is_new).any():
                self._repeated_queries.append(query_indices[is_repeat])
            if len(erased_hashes):
                erased_queries = query_indices[erased_hashes.find_members(hashes)]
                ledger.withhold_queries(erased_queries, WithholdReason.ERASED)
                self._erased_queries.append(erased_queries)


def _remove_duplicate_identifiers(identifiers: GrowableArray, is_repeated: Array) -> None:
    """Keep the first of equal records. A log that is read again repeats all, so this works in place and in parts."""
    records = identifiers.values
    is_candidate, is_kept = is_repeated[records["query"]], np.ones(len(records), np.bool_)
    # A power of two, so that the low byte of a query's index selects its part.
    part_count = min(1 << (int(np.count_nonzero(is_candidate)) // _PART_RECORD_COUNT).bit_length(), 256)
    parts = records["query"].astype(np.uint8) & np.uint8(part_count - 1)
    for part in range(part_count):
        candidates = np.flatnonzero(is_candidate & (parts == part))
        keys = records["hash"][candidates] ^ (records["query"][candidates].astype(np.uint64) * HASH_MULTIPLIER)
        is_kept[np.delete(candidates, np.unique(keys, return_index=True)[1])] = False
    identifiers.count = len(compress_records(records, is_kept))
