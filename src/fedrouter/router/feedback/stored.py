"""The feedback log in a shared firm store. See journal/grades-in-the-store.md."""

import contextlib
import functools
import itertools
import os
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Protocol

import numpy as np

from fedrouter.embedders.text_digest import find_erased_digests
from fedrouter.embedders.text_encryption import DigestDecryptor, DigestEncryptor, get_key_directory
from fedrouter.errors import FedRouterError
from fedrouter.firm_store import decision_keys, grades
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.erasures import load_erasures
from fedrouter.formats import key_files
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.files import lock_directory
from fedrouter.formats.identifiers import HASH_PREFIX
from fedrouter.formats.signatures import compute_digest
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.erasure.records import read_text_digest
from fedrouter.router.feedback.files import (
    FeedbackFiles,
    FeedbackRow,
    encode_row,
    is_row_erased,
    list_feedback_files,
    mark_recent_feedback,
    select_new_rows,
)
from fedrouter.router.feedback.index import StoredEvaluation, parse_row
from fedrouter.router.feedback.key_directory import KeyDirectory
from fedrouter.router.feedback.keys import derive_secret_key
from fedrouter.router.settings import NodeSettings
from fedrouter.router.shared_store.sent_log import (
    GRADES_DIRECTORY_NAME,
    SentLog,
    has_follower,
    send_missing_lines,
    send_unless_stored,
)
from fedrouter.router.state.retention_clock import get_retention_time, read_clock_offset
from fedrouter.router.state.shared_state import COORDINATOR_TIME_MS, read_stored_word

_IMPORT_ROW_COUNT = 256
_REPEAT_SECONDS = 30.0

_Entry = tuple[FeedbackRow | StoredEvaluation, bytes]  # A row and its line.


class FeedbackSettings(Protocol):
    """The part of NodeSettings that StoredFeedback needs."""

    @property
    def store(self) -> FirmStore: ...
    @property
    def data_directory(self) -> Path: ...
    @property
    def name(self) -> str: ...
    @property
    def feedback_retention_days(self) -> int | None: ...


class StoredFeedback:
    """It has the methods of FeedbackFiles. Any number of nodes may write at once."""

    def __init__(self, settings: FeedbackSettings) -> None:
        self._store, self._data_directory, self._node_name = settings.store, settings.data_directory, settings.name
        self._retention_days, self._erasure_log = (
            settings.feedback_retention_days,
            open_erasure_log(self._data_directory),
        )
        self._marked_day_index, self._saved_key = 0.0, b""
        self._sent_log = SentLog(self._data_directory / GRADES_DIRECTORY_NAME)

    def append_rows(self, day: str, rows: Sequence[FeedbackRow]) -> dict[int, FedRouterError]:
        key = b""

        def encode_rows(get_key: Callable[[], bytes]) -> list[bytes]:
            nonlocal key
            encryptor = DigestEncryptor(key := get_key()) if any(row.text_digest for row in rows) else None
            return [encode_row(row, encryptor) for row in rows]

        def select_sent_lines() -> bytes:
            erased_set = self._erasure_log.get_erased_set()
            entries = [entry for entry in stored_entries if not (erased_set and is_row_erased(entry[0], erased_set))]
            return b"".join(line + b"\n" for _, line in self._omit_erased_calibration_rows(entries, erased_set))

        errors, stored_entries = self._add_rows(rows, encode_rows)
        with contextlib.suppress(OSError):
            if key and key != self._saved_key:
                key_files.save_key(get_key_directory(self._data_directory), key)
                self._saved_key = key
            if (day_index := time.time() // 86_400) != self._marked_day_index:
                mark_recent_feedback(self._data_directory)
                self._marked_day_index = day_index
        if has_follower(self._data_directory):
            self._sent_log.append_lines(select_sent_lines)
            self._sent_log.flush_lines()
        return errors

    def read_lines(self) -> Iterator[bytes]:
        for chunk in self._store.run(grades.list_chunks):
            yield from map(str.encode, self._store.run(grades.read_chunk, chunk).values())

    def import_files(self) -> None:
        """Copy the rows that the node wrote before it had this store. The files stay until they expire.

        The store records which files it has, so one from a backup gets them again.
        """
        if list_feedback_files(self._data_directory):
            FeedbackFiles(self._data_directory, self._retention_days).delete_expired_files()
        if not (paths := list_feedback_files(self._data_directory)):
            return
        with lock_directory(paths[0].parent):
            for path in paths:
                status = path.stat()
                file_id = compute_digest(os.fsencode(f"{self._node_name}\0{path.resolve()}\0{status.st_ino}"))
                send_unless_stored(self._store, file_id, status.st_size, functools.partial(self._import_file, path))

    def _import_file(self, path: Path) -> None:
        write_time = path.stat().st_mtime + read_clock_offset(self._data_directory, path.name)
        with path.open("rb") as file:
            self._import_rows(_parse_lines(file), write_time)

    def send_missing_rows(self) -> None:
        """Give the store the node's rows that it has confirmed and lost."""

        def send_lines(lines: list[bytes], write_time: float, is_complete: bool) -> bool:
            entries = list(_parse_lines(lines))
            if keys := self._store.run(grades.find_missing_keys, [row.get_key() for row, _ in entries]):
                self._import_rows((entry for entry in entries if entry[0].get_key() in keys), write_time)
            return is_complete

        send_missing_lines(self._store, self._data_directory / GRADES_DIRECTORY_NAME, send_lines)

    def _import_rows(self, entries: Iterator[_Entry], write_time: float) -> None:
        self._store.run(grades.add_feedback_keys, key_files.load_keys(get_key_directory(self._data_directory)))
        while page := list(itertools.islice(entries, _IMPORT_ROW_COUNT)):
            self._import_page(page, write_time)

    def _import_page(self, entries: Sequence[_Entry], write_time: float) -> None:
        if any(row.query_id.startswith(HASH_PREFIX) for row, _ in entries):
            erased_set = ErasedSet([*self._store.run(load_erasures), *self._erasure_log.read_entries()])
            entries = self._omit_erased_calibration_rows(entries, erased_set)
        self._add_rows([row for row, _ in entries], lambda _: [line for _, line in entries], write_time)

    def _omit_erased_calibration_rows(self, entries: Sequence[_Entry], erased_set: ErasedSet) -> Sequence[_Entry]:
        """An erasure identifies an unattributed one only by its text."""
        indices = [index for index, (row, _) in enumerate(entries) if row.query_id.startswith(HASH_PREFIX)]
        if not (indices and erased_set):
            return entries
        decryptor = DigestDecryptor(key_files.load_keys(get_key_directory(self._data_directory)))
        digests = np.array([read_text_digest(entries[index][1], decryptor) for index in indices], np.uint64)
        erased_indices = set(itertools.compress(indices, find_erased_digests(erased_set, digests)))
        return [entry for index, entry in enumerate(entries) if index not in erased_indices]

    def _add_rows(
        self, rows: Sequence[FeedbackRow | StoredEvaluation], encode_rows: Callable[[Callable[[], bytes]], list[bytes]],
        write_time: float | None = None,
    ) -> tuple[dict[int, FedRouterError], list[_Entry]]:  # fmt: skip
        """Also return what the store now has under the keys of `rows`. A repeat may lack a label of its original."""
        errors: dict[int, FedRouterError] = {}
        entries: list[_Entry] = []

        def select_rows(
            contents: Mapping[str, str], erased_set: ErasedSet, get_key: Callable[[], bytes]
        ) -> dict[str, str]:
            stored_rows = {key: row for key, content in contents.items() if (row := parse_row(content.encode()))}
            indices = select_new_rows(rows, stored_rows, [erased_set, self._erasure_log.get_erased_set()], errors)
            lines = encode_rows(get_key)
            entries[:] = [(row, contents[key].encode()) for key, row in stored_rows.items()]
            entries.extend((rows[index], lines[index]) for index in indices.values())
            return {key: lines[index].decode() for key, index in indices.items()}

        self._store.run(
            grades.add_grades, [row.get_key() for row in rows], select_rows, self._read_coordinator_time(), write_time
        )
        return errors, entries

    def delete_expired_rows(self) -> None:
        if days := self._retention_days:
            self._store.run(grades.correct_future_times, self._read_coordinator_time())
            expiry_time = get_retention_time(self._data_directory) - 86_400 * days
            while self._store.run(grades.delete_expired_grades, expiry_time):
                pass

    def _read_coordinator_time(self) -> float:
        """Until a coordinator has answered, this is far in the past."""
        return (read_stored_word(self._data_directory, COORDINATOR_TIME_MS) or 0) / 1000


class GradeSharing:
    """Gives a shared store the node's keys, so that any node accepts its decision IDs, and then its feedback files."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings, self._directory = settings, KeyDirectory(settings.data_directory)
        self._shared_ids, self._repeat_time = set[str](), 0.0

    def fetch_key(self) -> None:
        """Give a node without an erasable key that of the store, so that the loss of its disk invalidates no ID."""
        if not self._directory.find_erasable_key():
            with contextlib.suppress(OSError):
                self._directory.save_key(self._settings.store.run(decision_keys.provide_erasable_key))

    def share_keys_and_files(self) -> None:
        """This is repeated now and then, for a store that has come back empty."""
        settings, is_repeat = self._settings, time.monotonic() >= self._repeat_time
        if is_repeat or self._directory.list_key_ids() - self._shared_ids:
            key_ids = self._directory.list_key_ids()
            stored_ids = settings.store.run(decision_keys.list_key_ids)
            for key in filter(None, (*self._directory.load_keys(stored_ids), derive_secret_key(settings))):
                if key.key_id not in stored_ids:
                    decision_keys.share_decision_key(settings.store, key)
            StoredFeedback(settings).import_files()
            self._shared_ids, self._repeat_time = key_ids, time.monotonic() + _REPEAT_SECONDS


def _parse_lines(lines: Iterable[bytes]) -> Iterator[_Entry]:
    return ((row, line.strip()) for line in lines if (row := parse_row(line)))


def open_feedback(settings: NodeSettings) -> FeedbackFiles | StoredFeedback:
    """One machine keeps its rows in files, which its client reads as a log."""
    if settings.store.is_shared:
        return StoredFeedback(settings)
    return FeedbackFiles(settings.data_directory, settings.feedback_retention_days)
