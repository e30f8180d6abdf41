"""Reads JSON Lines in batches, and files that hold one JSON array of rows."""

import itertools
import json
import re
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedrouter.client.logs.columns import FieldRequest, RawBatch, Segment, normalize_name
from fedrouter.client.logs.csv_reader import BLOCK_SIZE, open_text
from fedrouter.client.logs.report import Problem
from fedrouter.errors import InvalidLogError

MAX_LINE_LENGTH = 64 << 20
MAX_ARRAY_LENGTH = 256 << 20
_ARRAY_BATCH_ROW_COUNT = 2048
# Values stay undecoded: most are never needed, and `vectors.py` parses embeddings without the GIL.
Row = dict[str, msgspec.Raw]
_ROW_DECODER = msgspec.json.Decoder(Row)
_NULL = msgspec.Raw(b"null")
_DECODING_ERRORS = (ValueError, msgspec.DecodeError, RecursionError)


def read_json(segment: Segment, request: FieldRequest, encoding: str) -> Iterator[Callable[[], RawBatch]]:
    """Yield functions that each decode one batch and can run on any thread."""
    path = segment.path
    with open_text(path, encoding) as file:
        first_number = 1
        while block := file.read(BLOCK_SIZE):
            if first_number == 1 and re.match(r"\s*\[", block):
                yield from _read_array(path, request, block + file.read(MAX_ARRAY_LENGTH))
                return
            lines = block.split("\n")
            lines[-1] += file.readline(MAX_LINE_LENGTH)
            if len(lines[-1]) >= MAX_LINE_LENGTH:
                raise InvalidLogError(
                    f"{path}:{first_number + len(lines) - 1} is longer than {MAX_LINE_LENGTH >> 20} MiB"
                )
            yield partial(_decode_lines, path, request, lines, first_number)
            first_number += len(lines)


def _read_array(path: Path, request: FieldRequest, content: str) -> Iterator[Callable[[], RawBatch]]:
    if len(content) > MAX_ARRAY_LENGTH:
        raise InvalidLogError(f"{path} is one JSON array of over {MAX_ARRAY_LENGTH >> 20} MiB; export JSON Lines")
    try:
        rows = msgspec.json.decode(content, type=list[Row])
    except _DECODING_ERRORS:
        rows = None
    if rows is None:
        raise InvalidLogError(f"{path} starts with '[' but is not one valid JSON array of objects")
    for start in range(0, len(rows), _ARRAY_BATCH_ROW_COUNT):
        numbered_rows = dict(enumerate(rows[start : start + _ARRAY_BATCH_ROW_COUNT], start + 1))
        yield partial(_create_batch, path, request, numbered_rows, {})


def _decode_lines(path: Path, request: FieldRequest, lines: list[str], first_number: int) -> RawBatch:
    rows, unreadable_rows = {}, {}
    for number, line in enumerate(lines, first_number):
        try:
            rows[number] = _ROW_DECODER.decode(line)
        except _DECODING_ERRORS:
            try:
                # Python's json module writes NaN and unpaired surrogates, which are not valid JSON.
                row = json.loads(line, parse_constant=lambda name: None if name == "NaN" else name)
                rows[number] = _ROW_DECODER.decode(json.dumps(row, ensure_ascii=False).encode(errors="replace"))
            except _DECODING_ERRORS:
                if line.strip():
                    is_unterminated = number == first_number + len(lines) - 1 and not line.endswith("\n")
                    unreadable_rows[number] = Problem.INCOMPLETE_LINE if is_unterminated else Problem.MALFORMED_ROW
    return _create_batch(path, request, rows, unreadable_rows)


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
