"""Reads JSON Lines in batches, and files that hold one JSON array of rows."""

import itertools
import json
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedrouter.client.logs.columns import MAX_TEXT_BATCH_ROW_COUNT, FieldRequest, FileSegment, RawBatch, normalize_name
from fedrouter.client.logs.csv_reader import open_text
from fedrouter.client.logs.report import Problem
from fedrouter.errors import InvalidLogError

ValueT = TypeVar("ValueT")

BLOCK_SIZE = 8 << 20
MAX_LINE_LENGTH = 64 << 20
MAX_ARRAY_LENGTH = 256 << 20
# Values stay undecoded: most are never needed, and `vectors.py` parses embeddings without the GIL.
Row = dict[str, msgspec.Raw]
_ROW_DECODER, _ARRAY_DECODER = msgspec.json.Decoder(Row), msgspec.json.Decoder(list[Row])
_NULL = msgspec.Raw(b"null")
_DECODING_ERRORS = (ValueError, msgspec.DecodeError, RecursionError)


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
            *lines, incomplete_line = block.split("\n")
            incomplete_number = line_count + len(lines) + 1
            lines += [incomplete_line] if incomplete_line else []
            if len(lines[-1]) >= MAX_LINE_LENGTH:
                raise InvalidLogError(f"{path}:{line_count + len(lines)} is longer than {MAX_LINE_LENGTH >> 20} MiB")
            for start in range(0, len(lines), MAX_TEXT_BATCH_ROW_COUNT):
                numbered_lines = enumerate(lines[start : start + MAX_TEXT_BATCH_ROW_COUNT], line_count + start + 1)
                yield partial(_decode_lines, path, request, numbered_lines, incomplete_number)
            line_count, is_first_block = line_count + len(lines), is_first_block and block.isspace()


def _read_array(path: Path, request: FieldRequest, content: str) -> Iterator[Callable[[], RawBatch]]:
    if len(content) > MAX_ARRAY_LENGTH:
        raise InvalidLogError(f"{path} is one JSON array of over {MAX_ARRAY_LENGTH >> 20} MiB; export JSON Lines")
    try:
        rows = _decode_json(_ARRAY_DECODER, content)
    except _DECODING_ERRORS:
        rows = None
    if rows is None:
        raise InvalidLogError(f"{path} starts with '[' but is not one valid JSON array of objects")
    for start in range(0, len(rows), MAX_TEXT_BATCH_ROW_COUNT):
        numbered_rows = dict(enumerate(rows[start : start + MAX_TEXT_BATCH_ROW_COUNT], start + 1))
        yield partial(_create_batch, path, request, numbered_rows, {})


def _decode_lines(
    path: Path, request: FieldRequest, lines: Iterable[tuple[int, str]], incomplete_number: int
) -> RawBatch:
    """The line with `incomplete_number`, if there is one, ends the file without a line break."""
    rows, unreadable_rows, number = {}, {}, 0
    for number, line in lines:
        if not line or line.isspace():
            continue
        try:
            rows[number] = _decode_json(_ROW_DECODER, line)
        except _DECODING_ERRORS:
            unreadable_rows[number] = Problem.INCOMPLETE_LINE if number == incomplete_number else Problem.MALFORMED_ROW
    last_row = 0 if incomplete_number in rows else min(number, incomplete_number - 1)
    return replace(_create_batch(path, request, rows, unreadable_rows), last_row=last_row)


def _decode_json(decoder: msgspec.json.Decoder[ValueT], content: str) -> ValueT:
    try:
        return decoder.decode(content)
    except _DECODING_ERRORS:
        # Python's json module writes NaN and unpaired surrogates, which are not valid JSON.
        value = json.loads(content, parse_constant=lambda name: None if name == "NaN" else name)
        return decoder.decode(json.dumps(value, ensure_ascii=False).encode(errors="replace"))


def _create_batch(path: Path, request: FieldRequest, rows: dict[int, Row], unreadable: dict[int, Problem]) -> RawBatch:
    # Unlike columns, keys can be spelled differently from row to row.
    spellings: dict[str, list[str]] = {}
    for name in sorted(set().union(*rows.values())):
        if request.select_columns([name]):
            spellings.setdefault(normalize_name(name), []).append(name)
    columns = {}
    for names in spellings.values():
        arrays = [_create_column([row.get(name, _NULL) for row in rows.values()]) for name in names]
        columns[names[0]] = pc.coalesce(*arrays) if len(arrays) > 1 else arrays[0]
    return RawBatch(FileSegment(path), np.fromiter(rows, np.int64), request.extract_fields(columns), unreadable)


def _create_column(values: list[msgspec.Raw]) -> pa.Array:
    """Return each string's text, and the JSON text of any other value, as CSV cells would hold them."""
    content, offsets = b"".join(values), np.fromiter(itertools.accumulate(map(len, values), initial=0), np.int32)
    first_bytes = np.frombuffer(content, np.uint8)[offsets[:-1]]
    validity = pa.array(first_bytes != ord("n")).buffers()[1]
    column = pa.StringArray.from_buffers(len(values), pa.py_buffer(offsets), pa.py_buffer(content), validity)
    is_string = first_bytes == ord('"')
    if not is_string.any():
        return column
    # A string without an escape only loses its quotes.
    texts = pc.binary_slice(column.view(pa.binary()), 1, -1).cast(pa.string())
    column = texts if is_string.all() else pc.if_else(is_string, texts, column)
    if b"\\" not in content:
        return column
    is_escaped = is_string & np.logical_or.reduceat(np.frombuffer(content, np.uint8) == ord("\\"), offsets[:-1])
    escaped_texts = msgspec.json.decode(b"[%b]" % b",".join(itertools.compress(values, is_escaped.tolist())))
    return pc.replace_with_mask(column, is_escaped, pa.array(escaped_texts, pa.string()))
