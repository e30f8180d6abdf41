"""One process's entries on their way to the local log and the firm store, and the renewal of its leases."""

import asyncio
import collections
import contextlib
import itertools
import logging
import math
import os
import threading
import time
import uuid
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path

from msgspec.structs import replace

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.firm_store import leases, usage, usage_resending
from fedrouter.firm_store.core import FirmStore, RejectedValueError
from fedrouter.firm_store.transaction_size import TransactionSize
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.usage import Turn, UsageRecord, get_month
from fedrouter.integrations.shared_step import SharedStep
from fedrouter.integrations.usage.bounds import bound_record, bound_turn
from fedrouter.integrations.usage.call_log import CallLog, LogEntry, get_marker_path, has_open_writer, open_logs
from fedrouter.integrations.usage.leases import Leases, Renewal
from fedrouter.integrations.usage.shipping import MAX_BATCH_SIZE, add_batch, create_batch, ship_log
from fedrouter.router.shared_store.sent_usage import SentBatch, SentUsageQueue
from fedrouter.router.storage.record_log import REFUSAL_TICK_COUNT, TIMEOUT_TICK_COUNT, RecordLog
from fedrouter.supervision import describe_error

_HEARTBEAT_SECONDS = 1.5
_MAX_LOG_DELAY_SECONDS = 0.02
# Beyond this, the older half of the entries leaves the memory, and is read from the log once the store is back.
_MAX_PENDING_COUNT = 200_000
# For a restored store. That is a prompt cache's hour at 5 requests a second, in 6 MB.
_MAX_SENT_TURN_COUNT = 20_000
# Requests cause no renewal for this multiple of the last wait for the leases' lock, so its queue stays short however
# many writers poll. See journal/bug-lease-lock-times-out.md.
_RENEWAL_BACKOFF_FACTOR, _MAX_RENEWAL_BACKOFF_SECONDS = 8, 1.0
# As for a commit, one failure does not count as an outage.
_MAX_RENEWAL_ATTEMPT_COUNT = 2

_logger = logging.getLogger(__name__)


class Writer:
    """It is thread-safe. A caller of `append_record`, `append_turns` or `leases` holds `mutex`.

    One thread runs the transactions, so all requests that wait at one time share a commit.
    """

    def __init__(self, store: FirmStore, data_directory: Path, node_name: str, get_time: Callable[[], float]) -> None:
        self._store, self._data_directory, self._node_name = store, data_directory, node_name
        self.writer_id, self.mutex, self.leases = uuid.uuid4().hex, threading.Lock(), Leases()
        self._get_time = get_time
        self.open_entries: dict[str, LogEntry] = {}
        # Leases need the spend of earlier releases and of dead writers in the store.
        self.may_lease = self.is_offline = self.has_renewed = False
        # A call that the store lacks must show as a gap. A lone store's report reads the logs instead.
        self.may_call, self._is_registered = not store.is_shared or has_open_writer(data_directory), False
        self._sent_usage = SentUsageQueue(data_directory) if store.is_shared else None
        flush_copies = self._sent_usage.flush_lines if self._sent_usage else lambda: None
        self._log = CallLog(data_directory, self.writer_id, not store.is_shared, flush_copies)
        self._log.append_entry([LogEntry(0)])
        self._pending_entries = collections.deque[LogEntry]()
        # These depend on a prompt, so they stay off this machine's disk.
        self._pending_turns = collections.deque[Turn](maxlen=_MAX_PENDING_COUNT)
        self._sent_turns = collections.deque[Turn](maxlen=_MAX_SENT_TURN_COUNT)
        self._sequence = self._shipped_sequence = 0
        self._dropped_sequence = 0  # The last entry that only the log has, or 0.
        self._is_renewal_due, self._failed_renewal_count, self._backoff_end_time = False, 0, -math.inf
        self._heartbeat_time, self._start_time = -math.inf, get_time()
        self._confirmed_sequence, self._has_batch_failed = 0, False  # Of the last heartbeat.
        self._resend_start_time = -math.inf
        self._resend_deadline = math.inf if store.is_shared else -math.inf  # Until the first `_check_restore`.
        self._batch_size = TransactionSize(MAX_BATCH_SIZE)
        self._snapshot_state: object = None
        # A reply that ends before a shared store has its turn lets the conversation change its model. So it outwaits
        # both attempts of a commit, and a store that is only slow does not pass for a failed one.
        tick_count = REFUSAL_TICK_COUNT if store.is_shared else TIMEOUT_TICK_COUNT
        self._commits = RecordLog[None](
            "usage_store", self._commit_group, refusal_tick_count=tick_count, full_group_size=MAX_BATCH_SIZE
        )
        self.start_logging, self.wait_until_logged = self._log.submit_entries, self._log.wait_until_written
        self.abandon_files = self._log.abandon_files
        self.flushes = SharedStep[None](self._flush_entries, rank=1)

    def append_record(self, record: UsageRecord, is_open: bool = False) -> UsageRecord:
        """Return the record as it is stored."""
        self._sequence += 1
        self._log.append_entry(entry := LogEntry(self._sequence, record := bound_record(record), is_open))
        if is_open:
            self.open_entries[record.decision_id] = entry
        else:
            self.open_entries.pop(record.decision_id, None)
            self._add_pending_entry(entry)
        return record

    def append_turns(self, logged_turns: Sequence[Turn], other_turns: Sequence[Turn]) -> None:
        self._pending_turns += map(bound_turn, other_turns)
        if logged_turns:
            self._sequence += 1
            self._log.append_entry(entry := LogEntry(self._sequence, turns=[*map(bound_turn, logged_turns)]))
            self._add_pending_entry(entry)

    def may_hold_turn(self, keys: Collection[int]) -> bool:
        """Return False if the store has each logged turn of this writer under `keys`."""
        with self.mutex:
            if self._dropped_sequence or len(self._pending_entries) > MAX_BATCH_SIZE:
                return True
            return any(turn.key in keys for entry in self._pending_entries for turn in entry.turns)

    def can_renew(self) -> bool:
        return not self.is_offline and self._failed_renewal_count < _MAX_RENEWAL_ATTEMPT_COUNT

    def get_backoff_seconds(self) -> float:
        """Return the time until a commit renews the leases for a waiting request."""
        return max(self._backoff_end_time - time.monotonic(), 0.0)

    def may_await_resend(self) -> bool:
        return time.monotonic() < self._resend_deadline

    def start_commit(self, should_renew: bool = False) -> int:
        """Return a position for `wait_for_commit`."""
        self._is_renewal_due |= should_renew
        try:
            return self._commits.append_record(None)
        except RetryLaterError:
            self.is_offline = True
            return -1

    async def wait_for_commit(self, position: int) -> bool:
        """Return whether the store has all that was appended before `start_commit`."""
        await self._commits.wait_until_finished(position)
        self.is_offline |= position >= 0 and self._commits.is_refused(position)
        return not self.is_offline

    def commit_now(self) -> None:
        """Also renew the leases. This blocks the calling thread until that has ended, or timed out."""
        with contextlib.suppress(RetryLaterError):
            self._commits.flush_records(self.start_commit(should_renew=True))

    def compact_log(self, erased_set: ErasedSet) -> None:
        """Keep only the open calls and what the store lacks, without erased labels."""
        self._log.submit_entries()  # An event loop may have ended before it did.
        with self.mutex:
            state = self._sequence, self._shipped_sequence, erased_set
            is_current = state == self._snapshot_state and not self._log.needs_snapshot
            is_sent_log_behind = self._sent_usage is not None and self._sent_usage.is_stalled
            if self.is_offline or self._dropped_sequence or is_current or is_sent_log_behind:
                return
            self._log.needs_snapshot = False
            entries = [*self._pending_entries, *self.open_entries.values()]
            if erased_set:
                entries = [
                    replace(entry, record=entry.record and entry.record.remove_erased_labels(erased_set))
                    for entry in entries
                ]
            self._log.append_entry([*entries, LogEntry(self._sequence)])
            self._snapshot_state = state

    def close(self) -> None:
        """The calls that are still open count at their estimates. If the store is down, the log stays for a sibling."""
        with self.mutex:
            for entry in list(self.open_entries.values()):
                assert entry.record is not None
                self.append_record(entry.record)
        # The last heartbeat shows whether the store can be reached, before the marker is given up.
        self.may_lease, self._heartbeat_time, is_closed = False, -math.inf, False
        self.start_commit()
        self._commits.close()
        if not (self.is_offline or self._pending_entries or self._dropped_sequence):
            with contextlib.suppress(FedRouterError, OSError):
                get_marker_path(self._data_directory, self.writer_id).unlink(missing_ok=True)
                self._store.run(usage.close_writer, self.writer_id)
                is_closed = True
        if self._sent_usage:
            self._sent_usage.append_batch(SentBatch(self.writer_id, is_closed=is_closed))
            self._sent_usage.close()
        self._log.close(should_delete=is_closed)

    def _add_pending_entry(self, entry: LogEntry) -> None:
        self._pending_entries.append(entry)
        if len(self._pending_entries) > _MAX_PENDING_COUNT:
            # With room for as many new ones, a pass over the log ends before the next entries leave.
            for _ in range(_MAX_PENDING_COUNT // 2 + 1):
                self._dropped_sequence = self._pending_entries.popleft().sequence

    def _remove_pending_entries(self, end_sequence: int) -> None:
        while self._pending_entries and self._pending_entries[0].sequence <= end_sequence:
            self._pending_entries.popleft()

    async def _flush_entries(self, _: object) -> None:
        if self._store.is_shared and not self.is_offline:
            self._log.submit_open_entries()
            # After a prompt commit the log does not need the others, and writes them with its next ones.
            timer = asyncio.get_running_loop().call_later(_MAX_LOG_DELAY_SECONDS, self.start_logging)
            if await self.wait_for_commit(self.start_commit()):
                return timer.cancel()
        await self.wait_until_logged()

    def _commit_group(self, _: object) -> None:
        """A second attempt keeps one broken connection from passing for an outage."""
        was_offline, error = self.is_offline, _run_step(self._ship_entries)
        if error is not None and not was_offline and (error := _run_step(self._ship_entries)) is not None:
            _logger.error("usage waits for the firm store", extra={"error": describe_error(error)})
        self.is_offline = error is not None
        is_due = self._is_renewal_due or (self.leases.is_urgent and not self.get_backoff_seconds())
        if not self.is_offline and self.may_lease and is_due:
            if (error := _run_step(self._renew_leases)) is not None and not self._failed_renewal_count:
                _logger.error("budget leases cannot be renewed", extra={"error": describe_error(error)})
            self._failed_renewal_count = 0 if error is None else self._failed_renewal_count + 1
            self.has_renewed |= error is None

    def _register_writer(self) -> None:
        """Only a log can close a dead writer and return its leases, so that exists before the store hears of it."""
        self._log.flush_entries()
        if self._store.is_shared:
            self._store.run(usage_resending.record_return)
        self._store.run(usage.add_live_batch, usage.Batch(self.writer_id, (), ()), self._node_name, 0, False)
        self.may_call = self._is_registered = True
        if self._store.is_shared:
            with contextlib.suppress(OSError):
                (path := get_marker_path(self._data_directory, self.writer_id)).touch(0o600)
                os.utime(path, (now := self._get_time(), now))  # The next start compares its clock with this time.

    def _ship_entries(self) -> None:
        if not self._is_registered:
            self._register_writer()
        if self._has_batch_failed or time.monotonic() > self._heartbeat_time + 2 * _HEARTBEAT_SECONDS:
            self._check_restore()
        is_complete = False
        while not is_complete:
            if self._dropped_sequence:
                self._ship_own_log()
            with self.mutex:
                if self._dropped_sequence:
                    continue
                entries = list(itertools.islice(self._pending_entries, max_count := self._batch_size.row_count))
                turns = [self._pending_turns.popleft() for _ in range(min(len(self._pending_turns), max_count))]
                is_complete = len(entries) == len(self._pending_entries) and not self._pending_turns
                sequence = self._sequence if is_complete else self._shipped_sequence
            if not (
                entries or turns or self.is_offline or time.monotonic() > self._heartbeat_time + _HEARTBEAT_SECONDS
            ):
                return
            batch, start_time = create_batch(self.writer_id, entries), time.monotonic()
            all_turns = sorted([*batch.turns, *turns], key=lambda turn: turn.time)
            try:
                self._store_batch(
                    batch._replace(turns=all_turns), min(sequence, self._log.durable_sequence), is_complete
                )
            except BaseException:
                with self.mutex:
                    self._pending_turns.extendleft(reversed(turns))
                raise
            self._sent_turns += turns
            if self._sent_usage and entries:
                self._sent_usage.append_batch(SentBatch(self.writer_id, batch.records, turns=batch.turns))
            with self.mutex:
                self._remove_pending_entries(entries[-1].sequence if entries else 0)
                self._shipped_sequence, self._heartbeat_time = sequence, start_time

    def _check_restore(self) -> None:
        """A store from a backup lacks entries that it had confirmed, and that the log has therefore dropped.

        They are a gap until the node's follower has sent them again.
        """
        sequence = self._confirmed_sequence
        if sequence and self._store.run(usage.get_writer_state, self.writer_id)[0] < sequence:
            self._store.run(usage.add_loss, self.writer_id, self._node_name, sequence, self._start_time)
            with self.mutex:
                self._pending_turns.extendleft(reversed(self._sent_turns))
            self._sent_turns.clear()
            self._resend_start_time = time.monotonic()
            if self._sent_usage:
                self._sent_usage.append_batch(SentBatch(self.writer_id, loss_sequence=sequence))
        if self._sent_usage:
            self._store.run(usage_resending.record_return)
            self._resend_deadline = time.monotonic() + usage.MAX_RESEND_SECONDS
        self._has_batch_failed = False

    def _is_resend_pending(self) -> bool:
        """A restored store would lease what is already spent. Each running writer lists its loss within the silence."""
        if not self.may_await_resend():
            return False
        is_early = time.monotonic() < self._resend_start_time + usage.SILENCE_SECONDS
        if is_early or self._store.run(usage_resending.is_resend_pending):
            return True
        self._resend_deadline = -math.inf
        return False

    def _store_batch(self, batch: usage.Batch, sequence: int, is_complete: bool) -> None:
        self._has_batch_failed = True
        try:
            with self._batch_size.measure_transaction(max(len(batch.records), len(batch.turns))):
                self._store.run(usage.add_live_batch, batch, self._node_name, sequence, is_complete)
        except RejectedValueError:
            add_batch(self._store, batch)
            self._store.run(
                usage.add_live_batch, create_batch(self.writer_id, ()), self._node_name, sequence, is_complete
            )
        self._confirmed_sequence, self._has_batch_failed = sequence, False

    def _ship_own_log(self) -> None:
        with self.mutex:
            dropped_sequence, end_sequence = self._dropped_sequence, self._sequence
        self._log.flush_entries()
        with open_logs(self._data_directory) as logs:
            for files in logs:
                if files.writer_id == self.writer_id:
                    ship_log(self._store, files)
        if self._log.lost_sequence <= dropped_sequence:
            self._store.run(usage.add_loss, self.writer_id, self._node_name, dropped_sequence, self._start_time)
        with self.mutex:
            if self._log.lost_sequence > end_sequence and not self._log.needs_snapshot:
                self._remove_pending_entries(dropped_sequence := end_sequence)
            if self._dropped_sequence <= dropped_sequence:
                self._dropped_sequence = 0

    def _renew_leases(self) -> None:
        renewal: Renewal | None = None
        start_time, wait_seconds = time.monotonic(), 0.0

        def list_due_keys(signals: Collection[leases.Signal]) -> list[leases.AccountKey]:
            nonlocal renewal, wait_seconds
            wait_seconds = time.monotonic() - start_time
            with self.mutex:
                if renewal is not None:  # The store repeats a transaction that was rolled back.
                    self.leases.finish_renewal(renewal, is_committed=False)
                    renewal = None
                return self.leases.list_due_keys(get_month(self._get_time()), time.monotonic(), signals)

        def decide_leases(states: Mapping[leases.AccountKey, leases.ScopeState], count: int) -> list[leases.LeaseRow]:
            nonlocal renewal
            with self.mutex:
                renewal = self.leases.start_renewal(states, count, time.monotonic())
            return renewal.rows

        self._is_renewal_due = is_committed = False
        try:
            if self.leases.has_accounts() and not self._is_resend_pending():
                self._store.run(leases.renew_leases, self.writer_id, list_due_keys, decide_leases)
            is_committed = True
        finally:
            backoff_seconds = min(_RENEWAL_BACKOFF_FACTOR * wait_seconds, _MAX_RENEWAL_BACKOFF_SECONDS)
            if self.has_renewed:  # The first wait includes the check of the schema.
                self._backoff_end_time = time.monotonic() + backoff_seconds
            if renewal is not None:
                with self.mutex:
                    self.leases.finish_renewal(renewal, is_committed)


def _run_step(step: Callable[[], None]) -> Exception | None:
    """Any error must leave the entries queued, and their requests with the local log."""
    try:
        step()
    except Exception as error:
        return error
    return None
