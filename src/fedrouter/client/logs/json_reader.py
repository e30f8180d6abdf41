"""Reads JSON Lines in batches, and files that hold one JSON array of rows."""

import json
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedrouter.client.logs.columns import FieldRequest, FileSegment, RawBatch, normalize_name
from fedrouter.client.logs.csv_reader import open_text
from fedrouter.client.logs.json_members import JsonMembers
from fedrouter.client.logs.report import Problem
from fedrouter.errors import InvalidLogError

BLOCK_SIZE = 8 << 20
MAX_LINE_LENGTH = 64 << 20
MAX_ARRAY_LENGTH = 256 << 20
_DECODING_ERRORS = (ValueError, msgspec.DecodeError, RecursionError)


class _Object(msgspec.Struct, gc=False):
    """Decoding only validates: most values are never needed, and `vectors.py` parses embeddings without the GIL."""


_ROW_DECODER, _ARRAY_DECODER = msgspec.json.Decoder(_Object), msgspec.json.Decoder(list[_Object])


def read_json(segment: FileSegment, request: FieldRequest, encoding: str) -> Iterator[Callable[[], RawBatch]]:
    """Yield functions that each decode one batch and can run on any thread."""
    path = segment.path
    with open_text(segment, encoding) as file:
        line_count, is_first_block = segment.first_row, not segment.start
        # Reading by line would release the GIL every 8 KiB, and then wait for the threads that decode.
        while block := file.read(BLOCK_SIZE):
            # A writer without O_APPEND leaves NUL bytes where a rotation has truncated its file.
            if not (block := block.lstrip("\0")):
                continue
            block += file.readline(MAX_LINE_LENGTH)
            if is_first_block and block.lstrip().startswith("["):
                yield from _read_array(path, request, block + file.read(MAX_ARRAY_LENGTH))
                return
            *lines, incomplete_line = block.encode().split(b"\n")
            incomplete_number = line_count + len(lines) + 1
            lines += [incomplete_line] if incomplete_line else []
            if len(lines[-1]) >= MAX_LINE_LENGTH:
                raise InvalidLogError(f"{path}:{line_count + len(lines)} is longer than {MAX_LINE_LENGTH >> 20} MiB")
            for start in range(0, len(lines), request.max_row_count):
                batch_lines = lines[start : start + request.max_row_count]
                yield partial(_decode_lines, path, request, batch_lines, line_count + start + 1, incomplete_number)
            line_count, is_first_block = line_count + len(lines), is_first_block and block.isspace()


def _read_array(path: Path, request: FieldRequest, content: str) -> Iterator[Callable[[], RawBatch]]:
    if len(content) > MAX_ARRAY_LENGTH:
        raise InvalidLogError(f"{path} is one JSON array of over {MAX_ARRAY_LENGTH >> 20} MiB; export JSON Lines")
    try:
        rows = msgspec.json.decode(_validate_json(_ARRAY_DECODER, content.encode()), type=list[msgspec.Raw])
    except _DECODING_ERRORS:
        rows = None
    if rows is None:
        raise InvalidLogError(f"{path} starts with '[' but is not one valid JSON array of objects")
    for start in range(0, len(rows), request.max_row_count):
        batch_rows = rows[start : start + request.max_row_count]
        yield partial(_create_batch, path, request, batch_rows, start + 1 + np.arange(len(batch_rows)), {})


def _decode_lines(
    path: Path, request: FieldRequest, lines: list[bytes], first_number: int, incomplete_number: int
) -> RawBatch:
    """The line with `incomplete_number`, if there is one, ends the file without a line break."""
    rows, numbers, unreadable_rows = lines, first_number + np.arange(len(lines)), {}
    try:
        deque(map(_ROW_DECODER.decode, lines), 0)
    except _DECODING_ERRORS:
        rows_by_number = {}
        for number, line in enumerate(lines, first_number):
            try:
                rows_by_number[number] = _validate_json(_ROW_DECODER, line)
            except _DECODING_ERRORS:
                if line.decode().strip():
                    is_incomplete = number == incomplete_number
                    unreadable_rows[number] = Problem.INCOMPLETE_LINE if is_incomplete else Problem.MALFORMED_ROW
        rows, numbers = list(rows_by_number.values()), np.fromiter(rows_by_number, np.int64)
    last_row = 0 if incomplete_number in numbers else min(first_number + len(lines), incomplete_number) - 1
    return replace(_create_batch(path, request, rows, numbers, unreadable_rows), last_row=last_row)


def _validate_json(decoder: msgspec.json.Decoder[Any], content: bytes) -> bytes:
    """Return `content` as valid JSON that `decoder` accepts."""
    try:
        decoder.decode(content)
    except _DECODING_ERRORS:
        # Python's json module writes NaN and unpaired surrogates, which are not valid JSON.
        value = json.loads(content.decode(), parse_constant=lambda name: None if name == "NaN" else name)
        decoder.decode(content := json.dumps(value, ensure_ascii=False).encode(errors="replace"))
    return content


def _create_batch(
    path: Path, request: FieldRequest, rows: Sequence[bytes | msgspec.Raw], numbers: NDArray[np.int64],
    unreadable_rows: dict[int, Problem],
) -> RawBatch:  # fmt: skip
    # Unlike columns, keys can be spelled differently from row to row.
    members, spellings, columns = JsonMembers(rows), dict[str, list[str]](), {}
    for name in sorted(members.names):
        if request.select_columns([name]):
            spellings.setdefault(normalize_name(name), []).append(name)
    for names in spellings.values():
        arrays = list(map(members.create_column, names))
        columns[names[0]] = pc.coalesce(*arrays) if len(arrays) > 1 else arrays[0]
    return RawBatch(FileSegment(path), numbers, request.extract_fields(columns), unreadable_rows)
