"""The feedback log: one JSON Lines file per day of decisions, in the data directory's `feedback/`.

To recognize a repeat in constant memory, each file has a SQLite index in `feedback-index/` that maps an evaluation to
its row's offset. The index is a cache: it follows the file, each hit is checked against the file, and it is built
again if it is missing, damaged or of another file. See journal/feedback-commit.md.
"""

import contextlib
import fcntl
import os
import sqlite3
import threading
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from io import FileIO
from pathlib import Path

import msgspec
from xxhash import xxh3_64_digest

from fedrouter.errors import ConflictError, FedRouterError, NotFoundError
from fedrouter.formats.files import create_private_directory, sync_directory
from fedrouter.router.context import hash_label
from fedrouter.router.feedback.erased_identifiers import ErasedIdentifiers
from fedrouter.router.settings import FEEDBACK_WINDOW_SECONDS
from fedrouter.router.state.locks import open_private_file

_MAX_OPEN_INDEX_COUNT = 40
_MAX_ROW_SIZE = 32 << 10
_READ_SIZE = 256 << 10
_TAIL_SIZE = 256
_INDEX_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA synchronous = NORMAL;
PRAGMA cache_size = -512;
CREATE TABLE IF NOT EXISTS offsets (key TEXT PRIMARY KEY, offset INTEGER) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS progress AS SELECT 0 AS indexed_size, x'' AS tail_digest;
"""

# Guards the indexes. A fork waits for it, because a child must inherit neither a connection nor a file lock.
_index_mutex = threading.Lock()
_indexes_by_path: dict[str, sqlite3.Connection] = {}


class _Grade(msgspec.Struct, gc=False, kw_only=True):
    grader: str | None = None


class Evaluation(_Grade):
    query_id: str
    model: str
    quality: float
    cost: float

    def get_key(self) -> str:
        return f"{self.query_id} {self.model} {self.grader or ''}"


class FeedbackRow(Evaluation):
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
    embedding: str


_decode_evaluation = msgspec.json.Decoder(Evaluation).decode
_encode_into = msgspec.json.Encoder().encode_into


def list_feedback_files(data_directory: Path) -> list[Path]:
    return sorted((data_directory / "feedback").glob("*.jsonl"))


def hash_row_identifiers(query_id: str, client: str | None, matter: str | None) -> tuple[int, int, int]:
    return hash_label("query_id", query_id), hash_label("client", client), hash_label("matter", matter)


def has_recent_feedback(data_directory: Path) -> bool:
    """The directory changes with the first feedback on each day's decisions."""
    try:
        return os.path.getmtime(f"{data_directory}/feedback") > time.time() - FEEDBACK_WINDOW_SECONDS
    except OSError:
        return False


class FeedbackFiles:
    """It is thread-safe, and several processes may write at once."""

    def __init__(self, data_directory: Path, retention_days: int | None) -> None:
        self._directory, self._index_directory = data_directory / "feedback", data_directory / "feedback-index"
        self._retention_days = retention_days
        self._erased_identifiers = ErasedIdentifiers(data_directory)

    def append_rows(self, day: str, rows: list[FeedbackRow]) -> dict[int, FedRouterError]:
        """Return the errors of refused rows by index, once the other rows are durable. A repeat changes nothing."""
        path, index_path = f"{self._directory}/{day}.jsonl", f"{self._index_directory}/{day}.v1.sqlite"
        if not os.path.exists(path):
            create_private_directory(self._directory)
        with open_private_file(path) as file:
            with _index_mutex:
                fcntl.flock(file, fcntl.LOCK_EX)
                try:
                    errors = self._append_new_rows(file, path, _open_index(index_path), rows)
                except sqlite3.DatabaseError:
                    _delete_index(index_path)
                    errors = self._append_new_rows(file, path, _open_index(index_path), rows)
                finally:
                    fcntl.flock(file, fcntl.LOCK_UN)
            # Outside the locks, so that concurrent calls share one flush of the disk.
            os.fsync(file.fileno())
        return errors

    def _append_new_rows(
        self, file: FileIO, path: str, index: sqlite3.Connection, rows: list[FeedbackRow]
    ) -> dict[int, FedRouterError]:
        with index:
            index.execute("BEGIN IMMEDIATE")
            size = _update_index(file, index)
            if size == 0:
                self._delete_expired_files(Path(path))
                sync_directory(self._directory)
            keys = [row.get_key() for row in rows]
            stored_rows = {row.get_key(): row for row in _find_rows(file, index, keys)}
            # Read under the file's lock, which an erasure takes after it has added its hashes.
            erased_hashes = self._erased_identifiers.get_hashes()
            content, offsets = bytearray(), {}
            errors: dict[int, FedRouterError] = {}
            for row_index, (key, row) in enumerate(zip(keys, rows, strict=True)):
                if erased_hashes and not erased_hashes.isdisjoint(
                    hash_row_identifiers(row.query_id, row.client, row.matter)
                ):
                    errors[row_index] = NotFoundError(f"the query of decision_id={row.query_id} was erased", "erased")
                elif (stored_row := stored_rows.get(key)) is None:
                    stored_rows[key], offsets[key] = row, size + len(content)
                    _encode_into(row, content, -1)
                    content += b"\n"
                elif (stored_row.quality, stored_row.cost) != (row.quality, row.cost):
                    message = f"decision_id={row.query_id} already has other feedback for model={row.model}"
                    errors[row_index] = ConflictError(message)
            _write_content(file, size, memoryview(content))
            _add_offsets(file, index, offsets, size + len(content))
        return errors

    def _delete_expired_files(self, new_path: Path) -> None:
        if self._retention_days is not None:
            first_kept_name = str((datetime.now(UTC) - timedelta(days=self._retention_days)).date())
            for path in self._directory.glob("????-??-??.jsonl"):
                if path.stem < first_kept_name and path != new_path:
                    path.unlink(missing_ok=True)
        for index_path in self._index_directory.glob("*.sqlite"):
            path = self._directory / f"{index_path.name[:10]}.jsonl"
            if not path.exists() or (path != new_path and path.stat().st_mtime < time.time() - FEEDBACK_WINDOW_SECONDS):
                _delete_index(str(index_path))


def _write_content(file: FileIO, offset: int, content: memoryview) -> None:
    try:
        file.seek(offset)
        while content:
            content = content[file.write(content) :]
    except OSError:
        file.truncate(offset)
        raise


def _parse_row(line: bytes) -> Evaluation | None:
    """Return None for an erased or damaged row. `client check` reports the damaged ones."""
    try:
        return _decode_evaluation(line)
    except ValueError:
        return None


def _find_rows(file: FileIO, index: sqlite3.Connection, keys: list[str]) -> Iterator[Evaluation]:
    statement = "SELECT offset FROM json_each(?) AS entry CROSS JOIN offsets ON offsets.key = entry.value"
    for (offset,) in index.execute(statement, [msgspec.json.encode(keys).decode()]):
        if row := _parse_row(os.pread(file.fileno(), _MAX_ROW_SIZE, offset).partition(b"\n")[0]):
            yield row


def _update_index(file: FileIO, index: sqlite3.Connection) -> int:
    """Add the rows that the index lacks, and return the size of the file."""
    size, tail_digest = index.execute("SELECT indexed_size, tail_digest FROM progress").fetchone()
    if tail_digest != _hash_tail(file, size):
        size = 0
    if size == file.seek(0, os.SEEK_END):
        return int(size)
    with open(file.fileno(), "rb", _READ_SIZE, closefd=False) as reader:
        reader.seek(size)
        while lines := reader.readlines(_READ_SIZE):
            offsets = {}
            for line in lines:
                if line.endswith(b"\n"):
                    if row := _parse_row(line):
                        offsets[row.get_key()] = size
                    size += len(line)
            _add_offsets(file, index, offsets, size)
    # A crash or a full disk may have cut the last row short. Such a row was not acknowledged.
    return file.truncate(size)


def _add_offsets(file: FileIO, index: sqlite3.Connection, offsets: dict[str, int], indexed_size: int) -> None:
    """One statement adds all rows, because each step of a statement releases and takes the interpreter lock."""
    index.execute("REPLACE INTO offsets SELECT key, value FROM json_each(?)", [msgspec.json.encode(offsets).decode()])
    index.execute(
        "UPDATE progress SET indexed_size = ?, tail_digest = ?", [indexed_size, _hash_tail(file, indexed_size)]
    )


def _hash_tail(file: FileIO, size: int) -> bytes:
    return xxh3_64_digest(os.pread(file.fileno(), min(size, _TAIL_SIZE), max(size - _TAIL_SIZE, 0)))


def _open_index(path: str) -> sqlite3.Connection:
    if path not in _indexes_by_path or not os.path.exists(path):
        if len(_indexes_by_path) >= _MAX_OPEN_INDEX_COUNT:
            _close_indexes()
        _close_index(path)
        if not os.path.exists(path):
            create_private_directory(os.path.dirname(path))
            open_private_file(path).close()
        _indexes_by_path[path] = sqlite3.connect(path, isolation_level=None, check_same_thread=False)
        _indexes_by_path[path].executescript(_INDEX_SCHEMA)
    return _indexes_by_path[path]


def _delete_index(path: str) -> None:
    _close_index(path)
    for suffix in ("-wal", "-shm", ""):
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
