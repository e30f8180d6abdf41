"""Finds the requested fields among a file's columns."""

import re
import sys
import unicodedata
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path
from typing import Any, NamedTuple, Self

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedrouter.client.logs.report import DESCRIPTIONS, Problem
from fedrouter.errors import InvalidLogError

# A row of text takes several times its size while it is embedded, and its vector can have 12 KB.
MAX_TEXT_BATCH_ROW_COUNT = 4096
# Each batch refills the CPU's caches with the code and the tables of every step. See journal/text-pipeline.md.
MAX_INLINE_BATCH_ROW_COUNT = 16384
_STRING_TYPES = pa.string(), pa.large_string()
_Locations = dict[str, list[tuple[str, list[str]]]]
_MAX_CACHED_LAYOUT_COUNT = 1024
_MembersByKeys = dict[tuple[str, ...], list[dict[str, Any]]]


class FileVersion(NamedTuple):
    inode: int = 0
    size: int = 0
    change_time_ns: int = 0


def read_file_version(path: Path) -> FileVersion:
    try:
        status = path.stat()
    except OSError:
        return FileVersion()
    return FileVersion(status.st_ino, status.st_size, status.st_ctime_ns)


class FileSegment(NamedTuple):
    """A text file from the byte offset `start`, or one row group of a Parquet file with the file's metadata.

    `first_row` is the number of earlier rows. `size` is the number of the text's bytes, or of the row group's rows, at
    which reading ends, however the file grows.
    """

    path: Path
    row_group_index: int = 0
    first_row: int = 0
    metadata: Any = None
    size: int = sys.maxsize
    version: FileVersion = FileVersion()
    start: int = 0


@dataclass(frozen=True, repr=False)
class RawBatch:
    """Consecutive rows of one file: an Arrow array for each field that the file has.

    `unterminated_row` is the number of a last CSV row without a line break, which may be cut, or else 0.
    `last_row` is the number of the last whole line so far, or 0 if a later read cannot continue after it.
    """

    segment: FileSegment
    row_numbers: NDArray[np.int64]
    cells: dict[str, pa.Array]
    unreadable_rows: dict[int, Problem] = field(default_factory=dict)
    unterminated_row: int = 0
    last_row: int = 0

    @property
    def path(self) -> Path:
        return self.segment.path

    def get_cells(self, name: str) -> pa.Array:
        """Return the cells of a field, all null if the file lacks it."""
        return self.cells[name] if name in self.cells else pa.nulls(len(self.row_numbers), pa.string())

    def take_rows(self, rows: NDArray[np.intp]) -> "RawBatch":
        """Return only the cells and the numbers of these readable rows."""
        cells = {name: column.take(rows) for name, column in self.cells.items()}
        return RawBatch(self.segment, self.row_numbers[rows], cells)

    def check_rows(self) -> Self:
        """Return the batch, or raise InvalidLogError if it has a malformed row."""
        for number, problem in self.unreadable_rows.items():
            if problem == Problem.MALFORMED_ROW:
                raise InvalidLogError(f"{self.path}:{number}: {DESCRIPTIONS[problem]}")
        return self


@lru_cache(maxsize=1024)
def normalize_name(name: str) -> str:
    """Make `traceId`, `trace_id` and `Trace ID` equal."""
    return re.sub(r"[^\w.]|_", "", unicodedata.normalize("NFKC", name).casefold())


@dataclass(frozen=True)
class FieldRequest:
    """The fields to read, each with its candidate columns in order of preference.

    A candidate `a.b` is the column of that name or else the key `b` inside the column `a`.
    """

    candidates: Mapping[str, Sequence[str]]
    required_fields: Sequence[str]
    max_row_count: int = MAX_TEXT_BATCH_ROW_COUNT  # Of a batch of text, which its size in bytes also limits.
    _locations: dict[tuple[str, ...], _Locations] = field(default_factory=dict, repr=False, compare=False)

    def find_locations(self, column_names: Iterable[str]) -> _Locations:
        """Return, for each field that the columns can hold, its (column name, nested keys) pairs."""
        if (column_names := tuple(column_names)) in self._locations:
            return self._locations[column_names]
        names_by_key: dict[str, list[str]] = {}
        for name in column_names:
            names_by_key.setdefault(normalize_name(name), []).append(name)
        locations: _Locations = {}
        for field_name, candidates in self.candidates.items():
            for candidate in candidates:
                parts = normalize_name(candidate).split(".")
                for length in range(len(parts), 0, -1):
                    names = names_by_key.get(".".join(parts[:length]), [])
                    if names.count(candidate) == 1:
                        names = [candidate]
                    if len(names) > 1:
                        raise InvalidLogError(f"{len(names)} columns are named like {candidate!r}, expected one")
                    if names:
                        locations.setdefault(field_name, []).append((names[0], parts[length:]))
                        break
        if len(self._locations) < _MAX_CACHED_LAYOUT_COUNT:
            self._locations[column_names] = locations
        return locations

    def select_columns(self, column_names: Iterable[str]) -> list[str]:
        return sorted({name for pairs in self.find_locations(column_names).values() for name, _ in pairs})

    def check_fields(self, found_fields: Iterable[str], subject: object) -> None:
        """Raise InvalidLogError if a required field is not among `found_fields`."""
        for name in self.required_fields:
            # With an embedder, a file may still hold vectors of the embedder's space in place of text.
            if name not in found_fields and not (name == "query" and "embedding" in found_fields):
                remedy = _REMEDIES.get(name, "correct the column name")
                raise InvalidLogError(f"{subject} has no column {' or '.join(self.candidates[name])!r}; {remedy}")

    def extract_fields(self, columns: Mapping[str, pa.Array]) -> dict[str, pa.Array]:
        """Return the cells of each field. A row's cell is from the first of its candidates that has a value."""
        decoded_members: dict[str, _MembersByKeys] = {name: {} for name in columns}
        cells: dict[str, pa.Array] = {}
        for field_name, locations in self.find_locations(columns).items():
            for name, keys in locations:
                array = columns[name]
                if keys:
                    array = _encode_values(_get_nested_values(array, tuple(keys), decoded_members[name]))
                if array.null_count < len(array) or not (keys or field_name in cells):
                    cells[field_name] = _fill_missing_cells(cells[field_name], array) if field_name in cells else array
        return cells


_REMEDIES = {
    "embedding": (
        "text needs the embedder of a federation (give --credentials, or table= in Python); "
        "otherwise name the column in [columns], or set [embedder] or [embeddings], in the log config"
    ),
    "quality": "name it in [columns], or set [scores], in the log config",
} | dict.fromkeys(["model", "cost", "query", "client", "matter"], "name it in [columns] of the log config")


def list_values(cells: pa.Array) -> list[Any]:
    """Return the cells as Python objects, with maps as dicts. That option makes a column of strings 5 times slower."""
    return list(cells.to_pylist(maps_as_pydicts=None if cells.type in _STRING_TYPES else "lossy"))


def decode_json_cell(value: Any) -> Any:
    """Return the object or array that a cell holds as JSON text, also if encoded twice, or else the cell itself."""
    if isinstance(value, str) and value.lstrip().startswith(("{", "[", '"{\\"')):
        try:
            return decode_json_cell(msgspec.json.decode(value))
        except (msgspec.DecodeError, RecursionError):
            pass
    return value


def _get_nested_values(column: pa.Array, keys: tuple[str, ...], members_by_keys: _MembersByKeys) -> list[Any]:
    """Return each row's value at `keys`. `members_by_keys` caches the decoded objects, with normalized keys."""
    if not keys:
        return list_values(column)
    if keys[:-1] not in members_by_keys:
        members_by_keys[keys[:-1]] = [
            {normalize_name(str(key)): member for key, member in value.items()} if isinstance(value, dict) else {}
            for value in map(decode_json_cell, _get_nested_values(column, keys[:-1], members_by_keys))
        ]
    values = [members.get(keys[-1]) for members in members_by_keys[keys[:-1]]]
    # An exporter may flatten an object into keys with dots.
    for depth in range(len(keys) - 1):
        key, pairs = ".".join(keys[depth:]), zip(values, members_by_keys[keys[:depth]], strict=True)
        values = [members.get(key) if value is None else value for value, members in pairs]
    return values


def _encode_values(values: Iterable[Any]) -> pa.Array:
    """Return a string array, or a binary one if `values` has bytes."""
    values = list(values)
    cells = [value if value is None or isinstance(value, str | bytes) else _encode_value(value) for value in values]
    return pa.array(cells, pa.binary() if bytes in set(map(type, values)) else pa.string())


def _encode_value(value: object) -> str | bytes:
    """As JSON text, a decimal, a UUID or a time would have quotes."""
    return msgspec.json.encode(value) if isinstance(value, dict | list | int | float) else str(value)


def _fill_missing_cells(cells: pa.Array, other_cells: pa.Array) -> pa.Array:
    if cells.null_count == len(cells):
        return other_cells
    if not cells.null_count and cells.type not in _STRING_TYPES:
        return cells
    pairs = zip(cells.to_pylist(), other_cells.to_pylist(), strict=True)
    return _encode_values(other if value in (None, "", "{}") else value for value, other in pairs)
