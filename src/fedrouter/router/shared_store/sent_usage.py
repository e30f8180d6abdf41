"""The sent log of usage records: how it is written, sent again and erased."""

import collections
import contextlib
import functools
import threading
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedrouter.firm_store import usage, usage_resending
from fedrouter.firm_store.core import FirmStore, RejectedValueError
from fedrouter.formats.erasure_log import ErasedSet, ErasureEntry
from fedrouter.formats.usage import UsageRecord
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.shared_store.sent_log import (
    PAGE_SIZE,
    USAGE_DIRECTORY_NAME,
    SentLog,
    list_sent_files,
    send_missing_lines,
)
from fedrouter.router.state.locks import hold_lock
from fedrouter.router.storage.log_files import open_log_file, redact_content

_WRITE_INTERVAL_SECONDS, _CLOSE_TIMEOUT_SECONDS = 1.0, 2.0
# On a stalled disk, later batches leave a hole.
_MAX_QUEUED_COUNT = 50_000
_MAX_LINE_RECORD_COUNT = 2000


class SentBatch(msgspec.Struct, omit_defaults=True, gc=False):
    """One line. The other two fields are notes that hold once the store has all earlier lines of the stream.

    `loss_sequence` names the writer's `add_loss` for a restore, which has then lost nothing. `is_closed` repeats its
    `close_writer`.
    """

    writer_id: str
    records: Sequence[UsageRecord] = ()
    loss_sequence: int = 0
    is_closed: bool = False


class _RecordId(msgspec.Struct, array_like=True, gc=False):
    decision_id: str


class _BatchIds(msgspec.Struct, gc=False):
    """A SentBatch, without the cost of decoding its records."""

    writer_id: str
    records: list[_RecordId] = []
    loss_sequence: int = 0
    is_closed: bool = False


_decode_batch, _decode_ids = msgspec.json.Decoder(SentBatch).decode, msgspec.json.Decoder(_BatchIds).decode


class SentUsage:
    """One stream of a data directory."""

    def __init__(self, data_directory: Path) -> None:
        self.log, self._erasure_log = SentLog(data_directory / USAGE_DIRECTORY_NAME), open_erasure_log(data_directory)

    def append_batch(self, batch: SentBatch) -> None:
        """Call this once the store has confirmed `batch`. No failure raises."""
        self.log.append_lines(lambda: _encode_batch(batch, self._erasure_log.get_erased_set()) + b"\n")


class SentUsageQueue:
    """Writes in a thread of its own, so that a stalled disk delays no commit. `append_batch` is thread-safe."""

    def __init__(self, data_directory: Path) -> None:
        self._sent_usage, self._stop_event = SentUsage(data_directory), threading.Event()
        self._batches = collections.deque[SentBatch | None]()  # None stands for dropped ones.
        self._thread = threading.Thread(target=self._write_repeatedly, name="fedrouter-sent-usage", daemon=True)
        self._thread.start()

    def append_batch(self, batch: SentBatch) -> None:
        """All batches have the same writer."""
        if len(self._batches) < _MAX_QUEUED_COUNT:
            self._batches.append(batch)
        elif self._batches[-1] is not None:
            self._batches.append(None)

    def close(self) -> None:
        self._stop_event.set()
        self._thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _write_repeatedly(self) -> None:
        while not self._stop_event.wait(_WRITE_INTERVAL_SECONDS):
            self._write_batches()
        self._write_batches()

    def _write_batches(self) -> None:
        records: list[UsageRecord] = []
        for remaining_count in reversed(range(len(self._batches))):
            if (batch := self._batches.popleft()) is None:
                self._sent_usage.log.skip_lines()
                continue
            records += batch.records
            is_last = not remaining_count or self._batches[0] is None or len(records) >= _MAX_LINE_RECORD_COUNT
            if is_last or batch.loss_sequence or batch.is_closed:
                self._sent_usage.append_batch(replace(batch, records=records))
                records = []


def send_missing_usage(store: FirmStore, data_directory: Path, node: str) -> None:
    """Give the store the records of `data_directory` that it has confirmed and lost."""
    send_missing_lines(store, data_directory / USAGE_DIRECTORY_NAME, functools.partial(_send_lines, store, node))


def redact_sent_usage(data_directory: Path, entry: ErasureEntry) -> int:
    """Remove the labels of `entry` in place, and return the number of records that had one."""
    erased_set, record_count = ErasedSet([entry]), 0
    for sent_file in list_sent_files(data_directory / USAGE_DIRECTORY_NAME) if erased_set.all_digests else ():
        with contextlib.suppress(FileNotFoundError), open_log_file(sent_file.path, is_writable=True) as file:
            offset = 0
            while True:
                with hold_lock(file), sent_file.path.open("rb") as reader:
                    reader.seek(offset)
                    if not (lines := reader.readlines(PAGE_SIZE)):
                        break
                    for line in lines:
                        content, count = _redact_line(line.removesuffix(b"\n"), erased_set)
                        if count:
                            redact_content(file, offset, content)
                        offset, record_count = offset + len(line), record_count + count
    return record_count


def _send_lines(store: FirmStore, node: str, lines: list[bytes], write_time: float, is_complete: bool) -> bool:
    batches: list[_BatchIds | None] = [None] * len(lines)
    for index, line in enumerate(lines):
        with contextlib.suppress(ValueError):  # A power loss can leave zeros.
            batches[index] = _decode_ids(line)
    record_ids = [record.decision_id for batch in batches if batch for record in batch.records]
    missing_ids = store.run(usage_resending.find_missing_ids, record_ids)
    for line, batch in zip(lines, batches, strict=True):
        if batch is None:
            is_complete = False
            continue
        if missing_ids and any(record.decision_id in missing_ids for record in batch.records):
            records = [record for record in _decode_batch(line).records if record.decision_id in missing_ids]
            try:
                is_complete &= store.run(
                    usage_resending.add_resent_batch, usage.Batch(batch.writer_id, records, ()), node
                )
            except RejectedValueError:
                is_complete = False
        if is_complete and batch.loss_sequence:
            store.run(usage_resending.delete_loss, batch.writer_id, batch.loss_sequence)
        if is_complete and batch.is_closed and not store.run(usage.get_writer_state, batch.writer_id)[1]:
            store.run(usage.close_writer, batch.writer_id)
    return is_complete


def _encode_batch(batch: SentBatch, erased_set: ErasedSet) -> bytes:
    if erased_set:
        batch = replace(batch, records=[record.remove_erased_labels(erased_set) for record in batch.records])
    return msgspec.json.encode(batch)


def _redact_line(line: bytes, erased_set: ErasedSet) -> tuple[bytes, int]:
    """Return a line of the same size, and the number of changed records. A torn line is blanked, and counts as one."""
    try:
        batch = _decode_batch(line)
    except ValueError:
        return b" " * len(line), int(bool(line.strip()))
    records = [record.remove_erased_labels(erased_set) for record in batch.records]
    count = sum(new is not old for new, old in zip(records, batch.records, strict=True))
    return msgspec.json.encode(replace(batch, records=records)).ljust(len(line)) if count else line, count
