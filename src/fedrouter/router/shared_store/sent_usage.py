"""The sent log of usage records, turns and imported totals: how it is written, sent again and erased."""

import collections
import contextlib
import functools
import threading
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import astuple

from fedrouter.firm_store import conversations, usage, usage_import, usage_resending
from fedrouter.firm_store.core import FirmStore, RejectedValueError
from fedrouter.firm_store.usage_totals import UsageTotal
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry
from fedrouter.formats.usage import Turn, UsageRecord
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.shared_store.sent_log import (
    PAGE_SIZE,
    USAGE_DIRECTORY_NAME,
    SentLog,
    list_sent_files,
    read_unchecked_pages,
    send_missing_lines,
)
from fedrouter.router.state.locks import hold_lock
from fedrouter.router.storage.log_files import open_log_file, redact_content

# A commit waits this long for its line. Only a stalled disk takes longer.
_WRITE_TIMEOUT_SECONDS, _CLOSE_TIMEOUT_SECONDS = 0.5, 2.0
# On a stalled disk, later batches leave a hole.
_MAX_QUEUED_COUNT = 50_000


class ImportedTotals(msgspec.Struct, gc=False):
    """The arguments of `usage_import.import_page`."""

    source: usage_import.Source
    cursor: str
    page: Sequence[UsageTotal]
    next_cursor: str | None


class SentBatch(msgspec.Struct, omit_defaults=True, gc=False):
    """One line. No turn depends on a prompt. With `is_imported`, the records are in the totals of an import.

    Two fields are notes that hold once the store has all earlier lines of the stream. `loss_sequence` names the
    writer's `add_loss` for a restore, which has then lost nothing. `is_closed` repeats its `close_writer`.
    """

    writer_id: str
    records: Sequence[UsageRecord] = ()
    loss_sequence: int = 0
    is_closed: bool = False
    turns: Sequence[Turn] = ()
    is_imported: bool = False
    totals: ImportedTotals | None = None


_decode_batch = msgspec.json.Decoder(SentBatch).decode


class SentUsage:
    """One stream of a data directory."""

    def __init__(self, data_directory: Path) -> None:
        self.log, self._erasure_log = SentLog(data_directory / USAGE_DIRECTORY_NAME), open_erasure_log(data_directory)

    def append_batch(self, batch: SentBatch) -> None:
        """Call this once the store has confirmed `batch`. No failure raises."""
        self.log.append_lines(lambda: _encode_batch(batch, self._erasure_log.get_erased_set()) + b"\n")


class SentUsageQueue:
    """Writes in a thread of its own, so that a stalled disk delays only one commit. It is thread-safe."""

    def __init__(self, data_directory: Path) -> None:
        self._sent_usage, self._condition, self._is_closed = SentUsage(data_directory), threading.Condition(), False
        self._batches = collections.deque[SentBatch | None]()  # Until they are written. None stands for dropped ones.
        self.is_stalled = False  # Some `append_batch` has returned before its write.
        self.flush_lines = self._sent_usage.log.flush_lines
        self._thread = threading.Thread(target=self._write_batches, name="fedrouter-sent-usage", daemon=True)
        self._thread.start()

    def append_batch(self, batch: SentBatch) -> None:
        """Return once `batch` survives a kill, unless the disk is stalled or full."""
        with self._condition:
            if len(self._batches) < _MAX_QUEUED_COUNT:
                self._batches.append(batch)
            elif self._batches[-1] is not None:
                self._batches.append(None)
            if not self.is_stalled:
                self._condition.notify_all()
                self.is_stalled = not self._condition.wait_for(lambda: not self._batches, _WRITE_TIMEOUT_SECONDS)

    def close(self) -> None:
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()
        self._thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _write_batches(self) -> None:
        while True:
            with self._condition:
                self._condition.wait_for(lambda: self._batches or self._is_closed)
            if not self._batches:
                return self.flush_lines()
            if (batch := self._batches[0]) is None:
                self._sent_usage.log.skip_lines()
            else:
                self._sent_usage.append_batch(batch)
            with self._condition:
                self._batches.popleft()
                self.is_stalled &= bool(self._batches)
                self._condition.notify_all()


def send_missing_usage(store: FirmStore, data_directory: Path, node: str) -> None:
    """Give the store the records of `data_directory` that it has confirmed and lost."""
    send_missing_lines(store, data_directory / USAGE_DIRECTORY_NAME, functools.partial(_send_lines, store, node))


def has_missing_usage(store: FirmStore, data_directory: Path) -> bool:
    """Return whether the store lacks records that `send_missing_usage` has yet to send."""
    pages = read_unchecked_pages(store, data_directory / USAGE_DIRECTORY_NAME)
    return any(_find_missing_ids(store, _decode_lines(lines)) for lines in pages)


def read_recent_record_time(data_directory: Path) -> int:
    """Return the latest time in the last page of the last written file that has a record there, or 0."""
    paths = [file.path for file in list_sent_files(data_directory / USAGE_DIRECTORY_NAME)]
    for path in sorted(paths, key=lambda path: path.stat().st_mtime, reverse=True):
        with path.open("rb") as file:
            file.seek(max(path.stat().st_size - PAGE_SIZE, 0))
            if times := [record.time for batch in _decode_lines(file.readlines()) if batch for record in batch.records]:
                return max(times)
    return 0


def redact_sent_usage(data_directory: Path, entry: ErasureEntry) -> int:
    """Remove the labels of `entry` in place, and return the number of records that had one."""
    erased_set, record_count = ErasedSet([entry]), 0
    for sent_file in list_sent_files(data_directory / USAGE_DIRECTORY_NAME) if erased_set.has_records else ():
        with contextlib.suppress(FileNotFoundError), open_log_file(sent_file.path, is_writable=True) as file:
            offset = 0
            while True:
                with hold_lock(file), sent_file.path.open("rb") as reader:
                    reader.seek(offset)
                    if not (lines := reader.readlines(PAGE_SIZE)):
                        break
                    for line in lines:
                        content, count = _redact_line(line.removesuffix(b"\n"), erased_set)
                        if not line.startswith(content):
                            redact_content(file, offset, content)
                        offset, record_count = offset + len(line), record_count + count
    return record_count


def _decode_lines(lines: list[bytes]) -> list[SentBatch | None]:
    batches: list[SentBatch | None] = [None] * len(lines)
    for index, line in enumerate(lines):
        with contextlib.suppress(ValueError):  # A power loss can leave zeros.
            batches[index] = _decode_batch(line)
    return batches


def _find_missing_ids(store: FirmStore, batches: list[SentBatch | None]) -> set[str]:
    records = [record for batch in batches if batch for record in batch.records]
    return store.run(usage_resending.find_missing_ids, records)


def _send_lines(store: FirmStore, node: str, lines: list[bytes], write_time: float, is_complete: bool) -> bool:
    missing_ids = _find_missing_ids(store, batches := _decode_lines(lines))
    if turns := [turn for batch in batches if batch for turn in batch.turns]:
        with contextlib.suppress(RejectedValueError):  # The store has never had it.
            store.run(conversations.add_missing_turns, turns)
    for batch in batches:
        if batch is None:
            is_complete = False
            continue
        if missing_ids and (records := [record for record in batch.records if record.decision_id in missing_ids]):
            try:
                if batch.is_imported:
                    store.run(usage.insert_records, records)
                else:
                    resent_batch = usage.Batch(batch.writer_id, records, ())
                    is_complete &= store.run(usage_resending.add_resent_batch, resent_batch, node)
            except RejectedValueError:
                is_complete = False
        # Without `last_ids`, because the import's own records may have returned first.
        if (totals := batch.totals) and totals.cursor == store.run(
            usage_import.start_import, totals.source._replace(last_ids=[]), node
        ):
            store.run(usage_import.import_page, *astuple(totals))
        if is_complete and batch.loss_sequence:
            store.run(usage_resending.delete_loss, batch.writer_id, batch.loss_sequence)
        if is_complete and batch.is_closed and not store.run(usage.get_writer_state, batch.writer_id)[1]:
            store.run(usage.close_writer, batch.writer_id)
    return is_complete


def _encode_batch(batch: SentBatch, erased_set: ErasedSet) -> bytes:
    line = msgspec.json.encode(batch)
    return _remove_erased_labels(line, batch, erased_set)[0] if erased_set else line


def _remove_erased_labels(line: bytes, batch: SentBatch, erased_set: ErasedSet) -> tuple[bytes, int]:
    """Also return the number of changed records. Encoding `batch` again could lengthen the line, as from 0 to 0.0."""
    rows: list[UsageRecord | UsageTotal] = [*batch.records, *(batch.totals.page if batch.totals else ())]
    if not (indices := [index for index, row in enumerate(rows) if row.remove_erased_labels(erased_set) is not row]):
        return line, 0
    fields = msgspec.json.decode(line)
    arrays = [*fields.get("records", ()), *(fields["totals"]["page"] if batch.totals else ())]
    for index in indices:
        for name in "client", "matter":
            arrays[index][rows[index].__struct_fields__.index(name)] = ""
    return msgspec.json.encode(fields), sum(index < len(batch.records) for index in indices)


def _redact_line(line: bytes, erased_set: ErasedSet) -> tuple[bytes, int]:
    """Return a line of the same size, and the number of changed records. A torn line is blanked, and counts as one."""
    try:
        content, count = _remove_erased_labels(line, _decode_batch(line), erased_set)
    except ValueError:
        return b" " * len(line), int(bool(line.strip()))
    return content.ljust(len(line)), count
