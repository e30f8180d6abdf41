"""Reads JSON Lines in batches, and files that hold one JSON array of rows."""

import itertools
import json
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedrouter.client.logs.columns import FieldRequest, RawBatch, Segment, normalize_name
from fedrouter.client.logs.csv_reader import open_text
from fedrouter.client.logs.report import Problem
from fedrouter.errors import InvalidLogError

ValueT = TypeVar("ValueT")

BLOCK_SIZE = 8 << 20
_MAX_BATCH_ROW_COUNT = 4096
MAX_LINE_LENGTH = 64 << 20
MAX_ARRAY_LENGTH = 256 << 20
# Values stay undecoded: most are never needed, and `vectors.py` parses embeddings without the GIL.
Row = dict[str, msgspec.Raw]
_ROW_DECODER, _ARRAY_DECODER = msgspec.json.Decoder(Row), msgspec.json.Decoder(list[Row])
_NULL = msgspec.Raw(b"null")
_DECODING_ERRORS = (ValueError, msgspec.DecodeError, RecursionError)


def read_json(segment: Segment, request: FieldRequest, encoding: str) -> Iterator[Callable[[], RawBatch]]:
    """Yield functions that each decode one batch and can run on any thread."""
    path = segment.path
    with open_text(path, encoding) as file:
        lines: dict[int, str] = {}
        size, is_first_line = 0, True
        for number, line in enumerate(iter(partial(file.readline, MAX_LINE_LENGTH), ""), 1):
            if line.isspace():
                continue
            if is_first_line and line.lstrip().startswith("["):
                yield from _read_array(path, request, line + file.read(MAX_ARRAY_LENGTH))
                return
            if len(line) == MAX_LINE_LENGTH:
                raise InvalidLogError(f"{path}:{number} is longer than {MAX_LINE_LENGTH >> 20} MiB")
            lines[number], size, is_first_line = line, size + len(line), False
            if size >= BLOCK_SIZE or len(lines) == _MAX_BATCH_ROW_COUNT:
                yield partial(_decode_lines, path, request, lines)
                lines, size = {}, 0
    if lines:
        yield partial(_decode_lines, path, request, lines)


def _read_array(path: Path, request: FieldRequest, content: str) -> Iterator[Callable[[], RawBatch]]:
    if len(content) > MAX_ARRAY_LENGTH:
        raise InvalidLogError(f"{path} is one JSON array of over {MAX_ARRAY_LENGTH >> 20} MiB; export JSON Lines")
    try:
        rows = _decode_json(_ARRAY_DECODER, content)
    except _DECODING_ERRORS:
        rows = None
    if rows is None:
        raise InvalidLogError(f"{path} starts with '[' but is not one valid JSON array of objects")
    for start in range(0, len(rows), _MAX_BATCH_ROW_COUNT):
        numbered_rows = dict(enumerate(rows[start : start + _MAX_BATCH_ROW_COUNT], start + 1))
        yield partial(_create_batch, path, request, numbered_rows, {})


def _decode_lines(path: Path, request: FieldRequest, lines: dict[int, str]) -> RawBatch:
    rows, unreadable_rows = {}, {}
    for number, line in lines.items():
        try:
            rows[number] = _decode_json(_ROW_DECODER, line)
        except _DECODING_ERRORS:
            unreadable_rows[number] = Problem.MALFORMED_ROW if line.endswith("\n") else Problem.INCOMPLETE_LINE
    return _create_batch(path, request, rows, unreadable_rows)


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
    return RawBatch(Segment(path), np.fromiter(rows, np.int64), request.extract_fields(columns), unreadable)


def _create_column(values: list[msgspec.Raw]) -> pa.Array:
    """Return each string's text, and the JSON text of any other value, as CSV cells would hold them."""
    content, offsets = b"".join(values), np.cumsum([0, *map(len, values)], dtype=np.int32)
    first_bytes = np.frombuffer(content, np.uint8)[offsets[:-1]]
    validity = pa.array(first_bytes != ord("n")).buffers()[1]
    column = pa.StringArray.from_buffers(len(values), pa.py_buffer(offsets), pa.py_buffer(content), validity)
    is_string = first_bytes == ord('"')
    if not is_string.any():
        return column
    texts = pa.array(msgspec.json.decode(b"[%b]" % b",".join(itertools.compress(values, is_string.tolist()))))
    return texts if is_string.all() else pc.replace_with_mask(column, is_string, texts)
