"""The feedback log: one JSON Lines file per day of decisions, in the data directory's `feedback/`."""

import contextlib
import functools
import math
import os
import secrets
import sqlite3
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from datetime import UTC, datetime
from io import FileIO
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fedrouter.embedders.text_encryption import DigestEncryptor, get_key_directory
from fedrouter.errors import ConflictError, FedRouterError, NotFoundError
from fedrouter.formats.erasure_log import ErasedSet
from fedrouter.formats.files import create_private_directory, sync_directory
from fedrouter.formats.identifiers import parse_labels
from fedrouter.formats.key_files import KEY_SIZE, load_keys, save_key
from fedrouter.formats.pricing import CostSource
from fedrouter.router.audit.label_sets import get_label_value
from fedrouter.router.erasure.log import open_erasure_log
from fedrouter.router.feedback.index import Evaluation, FeedbackIndex, StoredEvaluation
from fedrouter.router.settings import FEEDBACK_WINDOW_SECONDS
from fedrouter.router.state.locks import hold_lock, open_private_file
from fedrouter.router.state.retention_clock import (
    delete_clock_offset,
    get_retention_time,
    is_file_expired,
    record_clock_offset,
)
from fedrouter.router.storage.log_files import append_content, delete_expired_file

_MAX_OPEN_INDEX_COUNT = 40

# Guards the indexes. A fork waits for it, because a child must inherit neither a connection nor a file lock.
_index_mutex = threading.Lock()
_indexes_by_path: dict[str, FeedbackIndex] = {}


class FeedbackRow(Evaluation):
    """`encode_row` moves `text_digest`, and the name hashes of `excerpt`, into `encrypted_digests`."""

    timestamp: datetime
    embedding_space: str
    client: str | None
    matter: str | None
    input_tokens: int | None
    output_tokens: int | None
    table_version: int | None
    is_exploration: bool
    expected_quality: float | None
    expected_cost: float | None
    cached_tokens: int | None = None
    cost_source: CostSource | None = None
    price_version: int | None = None
    price_factor: float | None = None
    text_digest: int | msgspec.UnsetType = msgspec.UNSET
    encrypted_digests: str | None = None
    excerpt: str | None = None
    task: str | None = None
    embedding: str = ""


def encode_row(row: FeedbackRow, encryptor: DigestEncryptor | None) -> bytes:
    """Only a row with a `text_digest` needs `encryptor`."""
    if row.text_digest:
        assert encryptor is not None
        digests, excerpt = encryptor.encrypt_digests(row.text_digest, row.excerpt or "")
        row = replace(row, text_digest=msgspec.UNSET, encrypted_digests=digests, excerpt=excerpt or None)
    return msgspec.json.encode(row)


def list_feedback_files(data_directory: Path) -> list[Path]:
    return sorted((data_directory / "feedback").glob("*.jsonl"))


def select_new_rows(
    rows: Sequence[FeedbackRow | StoredEvaluation], stored_rows: Mapping[str, StoredEvaluation],
    erased_sets: Sequence[ErasedSet], errors: dict[int, FedRouterError],
) -> dict[str, int]:  # fmt: skip
    """Return the indices of the rows to store, by key. `errors` gets those of the refused rows."""
    indices: dict[str, int] = {}
    erased_sets = list(filter(None, erased_sets))
    for index, row in enumerate(rows):
        key = row.get_key()
        if erased_sets and any(is_row_erased(row, erased_set) for erased_set in erased_sets):
            errors[index] = NotFoundError(f"the query of decision_id={row.query_id} was erased", "erased")
        elif (stored_row := rows[indices[key]] if key in indices else stored_rows.get(key)) is None:
            indices[key] = index
        elif not _is_repeat(row, stored_row):
            errors[index] = ConflictError(
                f"decision_id={row.query_id} already has other feedback for model={row.model}"
            )
    return indices


def is_row_erased(row: FeedbackRow | StoredEvaluation, erased_set: ErasedSet) -> bool:
    return erased_set.has_query_id(row.query_id) or erased_set.has_labels(parse_labels(row.client, row.matter))


def _is_repeat(row: FeedbackRow | StoredEvaluation, stored_row: StoredEvaluation | FeedbackRow) -> bool:
    """Return whether `row` adds nothing to `stored_row`. A dropped label would hide the row from an erasure."""
    return (
        row.quality == stored_row.quality
        and math.isclose(row.cost, stored_row.cost, rel_tol=1e-12)  # SQLite can round a usage record's last digit.
        and get_label_value("client", row.client) in (0, get_label_value("client", stored_row.client))
        and get_label_value("matter", row.matter) in (0, get_label_value("matter", stored_row.matter))
        and row.input_tokens in (None, stored_row.input_tokens)
        and row.output_tokens in (None, stored_row.output_tokens)
    )


def has_recent_feedback(data_directory: Path) -> bool:
    """The directory of indexes changes with the first feedback on each day's decisions."""
    try:
        return os.path.getmtime(f"{data_directory}/feedback-index") > time.time() - FEEDBACK_WINDOW_SECONDS
    except OSError:
        return False


def mark_recent_feedback(data_directory: Path) -> None:
    os.utime(create_private_directory(data_directory / "feedback-index"))


class FeedbackFiles:
    """It is thread-safe, and several processes may write at once."""

    def __init__(self, data_directory: Path, retention_days: int | None) -> None:
        self._directory, self._index_directory = data_directory / "feedback", data_directory / "feedback-index"
        self._data_directory, self._retention_days = data_directory, retention_days
        self._erasure_log, self._key = open_erasure_log(data_directory), b""
        # Uploads can name the directory before the first row. A full disk must not stop the node.
        with contextlib.suppress(OSError):
            create_private_directory(self._directory)

    def append_rows(self, day: str, rows: list[FeedbackRow]) -> dict[int, FedRouterError]:
        """Return the errors of refused rows by index, once the other rows are durable. A repeat changes nothing."""
        path, index_path = f"{self._directory}/{day}.jsonl", f"{self._index_directory}/{day}.v1.sqlite"
        try:
            file = open_private_file(path)
        except FileNotFoundError:
            create_private_directory(self._directory)
            file = open_private_file(path)
        with file, _index_mutex, hold_lock(file):
            try:
                return self._append_new_rows(file, path, _open_index(index_path), rows)
            except sqlite3.DatabaseError:
                _delete_index(index_path)
                return self._append_new_rows(file, path, _open_index(index_path), rows)

    def read_lines(self) -> Iterator[bytes]:
        for path in list_feedback_files(self._data_directory):
            with path.open("rb") as file:
                yield from file

    def _append_new_rows(
        self, file: FileIO, path: str, index: FeedbackIndex, rows: list[FeedbackRow]
    ) -> dict[int, FedRouterError]:
        if not os.fstat(file.fileno()).st_nlink:
            raise FileNotFoundError(f"{path} was deleted while this write waited for its lock")
        index.read_new_rows(file)
        if (size := index.size) == 0:
            self._delete_expired_files(Path(path))
            sync_directory(self._directory)
        content, offsets, errors = bytearray(), {}, dict[int, FedRouterError]()
        encryptor = DigestEncryptor(self._save_key()) if any(row.text_digest for row in rows) else None
        stored_rows = index.find_rows(file, [row.get_key() for row in rows])
        # The erasures are read under the file's lock, which an erasure takes after it has appended its entry.
        for key, row_index in select_new_rows(rows, stored_rows, [self._erasure_log.get_erased_set()], errors).items():
            offsets[key] = size + len(content)
            content += encode_row(rows[row_index], encryptor) + b"\n"
        record_clock_offset(self._data_directory, os.path.basename(path))
        append_content(file, size, memoryview(content))
        index.add_offsets(file, offsets, size + len(content), content)
        return errors

    def _save_key(self) -> bytes:
        """Return the key for new rows, once it is durable. A deleted file is written again."""
        directory = get_key_directory(self._data_directory)
        self._key = self._key or min(load_keys(directory), default=secrets.token_bytes(KEY_SIZE))
        save_key(directory, self._key)
        return self._key

    def _is_expired(self, path: Path, status: os.stat_result) -> bool:
        """A file is named after the day of its decisions, and can hold a later grade."""
        data_directory, retention_seconds = self._data_directory, 86400 * (self._retention_days or 0)
        first_kept_day = datetime.fromtimestamp(get_retention_time(data_directory) - retention_seconds, UTC).date()
        is_unchanged = is_file_expired(data_directory, path.name, status.st_mtime, retention_seconds)
        return is_unchanged and path.stem < str(first_kept_day)

    def delete_expired_files(self) -> None:
        with _index_mutex:
            self._delete_expired_files(None)

    def _delete_expired_files(self, new_path: Path | None) -> None:
        for path in set(self._directory.glob("????-??-??.jsonl")) - {new_path} if self._retention_days else ():
            if delete_expired_file(path, functools.partial(self._is_expired, path)):
                delete_clock_offset(self._data_directory, path.name)
        for index_path in self._index_directory.glob("*.sqlite"):
            path = self._directory / f"{index_path.name[:10]}.jsonl"
            if not path.exists() or (path != new_path and path.stat().st_mtime < time.time() - FEEDBACK_WINDOW_SECONDS):
                _delete_index(str(index_path))


def _open_index(path: str) -> FeedbackIndex:
    if path not in _indexes_by_path or not os.path.exists(path):
        if len(_indexes_by_path) >= _MAX_OPEN_INDEX_COUNT:
            _close_indexes()
        _close_index(path)
        _indexes_by_path[path] = FeedbackIndex(path)
    return _indexes_by_path[path]


def _delete_index(path: str) -> None:
    _close_index(path)
    for suffix in ("-journal", "-wal", "-shm", ""):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path + suffix)


def _close_index(path: str) -> None:
    if index := _indexes_by_path.pop(path, None):
        index.close()


def _close_indexes() -> None:
    for path in list(_indexes_by_path):
        _close_index(path)


def _prepare_fork() -> None:
    _index_mutex.acquire()
    _close_indexes()


os.register_at_fork(before=_prepare_fork, after_in_parent=_index_mutex.release, after_in_child=_index_mutex.release)
