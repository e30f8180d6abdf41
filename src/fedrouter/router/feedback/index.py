"""Finds an evaluation's row in a feedback file, in bounded memory. See journal/feedback-commit.md.

A SQLite file maps the keys of older rows to their offsets. Each process holds those of the latest rows in memory,
because adding a few keys at a time would write a page for each. The index is a cache: it follows the feedback file,
each hit is checked against that file, and it is built again if it is missing or belongs to another file.
"""

import os
import sqlite3
from io import FileIO

import msgspec
from xxhash import xxh3_64_digest

from fedrouter.formats.files import create_private_directory
from fedrouter.router.state.locks import open_private_file

_MAX_RECENT_COUNT = 16384
_MAX_ROW_SIZE = 32 << 10
_READ_SIZE = 64 << 10
_TAIL_SIZE = 256
_SCHEMA = """
PRAGMA synchronous = NORMAL;
CREATE TABLE IF NOT EXISTS offsets (key TEXT PRIMARY KEY, offset INTEGER) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS progress AS SELECT 0 AS indexed_size, x'' AS tail_digest;
"""


class _Grade(msgspec.Struct, gc=False, kw_only=True):
    grader: str | None = None


class Evaluation(_Grade):
    query_id: str
    model: str
    quality: float
    cost: float

    def get_key(self) -> str:
        return f"{self.query_id} {self.model} {self.grader or ''}"


class StoredEvaluation(Evaluation, kw_only=True):
    """Adds the optional fields that a repeat may not contradict."""

    client: str | None = None
    matter: str | None = None
    input_tokens: int | None = None
    output_tokens: int | None = None


_decode_evaluation = msgspec.json.Decoder(StoredEvaluation).decode


class FeedbackIndex:
    """The caller holds the lock of the feedback file. `size` is that of the part of the file that is indexed."""

    def __init__(self, path: str) -> None:
        if not os.path.exists(path):
            create_private_directory(os.path.dirname(path))
            open_private_file(path).close()
        self._connection = sqlite3.connect(path, check_same_thread=False)
        # A write-ahead log is used through a mapping, which raises SIGBUS on a full copy-on-write disk.
        self._connection.execute("PRAGMA journal_mode = DELETE")
        self._connection.executescript(_SCHEMA)
        self._recent_offsets: dict[str, int] = {}
        self.size, self._tail_digest = 0, b""
        self._needs_database = True  # Otherwise `_recent_offsets` covers the whole file.

    def read_new_rows(self, file: FileIO) -> None:
        """Add the rows that other processes have written."""
        if self._tail_digest != _hash_tail(file, self.size):
            self._recent_offsets = {}
            self.add_offsets(file, {}, self._read_stored_size(file))
            self._needs_database = self.size > 0
        if self.size == file.seek(0, os.SEEK_END):
            return
        with open(file.fileno(), "rb", _READ_SIZE, closefd=False) as reader:
            size = reader.seek(self.size)
            while lines := reader.readlines(_READ_SIZE):
                offsets = {}
                for line in lines:
                    if line.endswith(b"\n"):
                        if row := parse_row(line):
                            offsets[row.get_key()] = size
                        size += len(line)
                self.add_offsets(file, offsets, size)
        # A crash or a full disk may have cut the last row short. Such a row was not acknowledged.
        if size < file.seek(0, os.SEEK_END):
            file.truncate(size)

    def find_rows(self, file: FileIO, keys: list[str]) -> dict[str, StoredEvaluation]:
        # One statement takes all keys, because each step of a statement releases and takes the interpreter lock.
        statement = "SELECT offset FROM json_each(?) AS entry CROSS JOIN offsets ON offsets.key = entry.value"
        entries = self._connection.execute(statement, [_encode_json(keys)]) if self._needs_database else ()
        offsets = [offset for (offset,) in entries]
        offsets += [self._recent_offsets[key] for key in keys if key in self._recent_offsets]
        rows = (parse_row(os.pread(file.fileno(), _MAX_ROW_SIZE, offset).partition(b"\n")[0]) for offset in offsets)
        return {row.get_key(): row for row in rows if row}

    def add_offsets(self, file: FileIO, offsets: dict[str, int], size: int, content: bytes | bytearray = b"") -> None:
        """Add the rows between the previous `size` and this one. Their `content` saves a read."""
        self._recent_offsets |= offsets
        self.size, tail = size, content[-_TAIL_SIZE:]
        self._tail_digest = xxh3_64_digest(tail) if len(tail) == _TAIL_SIZE else _hash_tail(file, size)
        if len(self._recent_offsets) >= _MAX_RECENT_COUNT:
            # Another process may have stored most of them.
            statement = "REPLACE INTO offsets SELECT key, value FROM json_each(?) WHERE value >= ? ORDER BY key"
            with self._connection as connection:
                connection.execute(statement, [_encode_json(self._recent_offsets), self._read_stored_size(file)])
                connection.execute("UPDATE progress SET indexed_size = ?, tail_digest = ?", [size, self._tail_digest])
            self._recent_offsets, self._needs_database = {}, True

    def close(self) -> None:
        self._connection.close()

    def _read_stored_size(self, file: FileIO) -> int:
        ((size, tail_digest),) = self._connection.execute("SELECT indexed_size, tail_digest FROM progress")
        return int(size) if tail_digest == _hash_tail(file, size) else 0


def _encode_json(value: object) -> str:
    return msgspec.json.encode(value).decode()


def parse_row(line: bytes) -> StoredEvaluation | None:
    """Return None for an erased or damaged row. `client check` reports the damaged ones."""
    try:
        return _decode_evaluation(line)
    except ValueError:
        return None


def _hash_tail(file: FileIO, size: int) -> bytes:
    return xxh3_64_digest(os.pread(file.fileno(), min(size, _TAIL_SIZE), max(size - _TAIL_SIZE, 0)))
