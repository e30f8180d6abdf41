"""Reads JSON Lines in batches, and files that hold one JSON array of rows."""

import codecs
import itertools
import json
import re
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedrouter.client.logs.columns import FieldRequest, RawBatch, Segment, normalize_name
from fedrouter.client.logs.csv_reader import open_stream
from fedrouter.client.logs.json_arrays import NumberLists, allocate_bytes, count_line_breaks, extract_number_lists
from fedrouter.client.logs.report import Problem
from fedrouter.errors import InvalidLogError

ValueT = TypeVar("ValueT")

# Blocks grow to this size: a small file is shared among threads, and a large one has few batches, each of which
# releases the GIL hundreds of times.
BLOCK_SIZE = 16 << 20
MAX_LINE_LENGTH = 64 << 20
MAX_ARRAY_LENGTH = 256 << 20
_ARRAY_BATCH_ROW_COUNT = 2048
_TYPICAL_LINE_LENGTH = 1 << 16
# Values stay undecoded: most are never needed, and `vectors.py` parses embeddings without the GIL.
Row = dict[str, msgspec.Raw]
_ROW_DECODER, _ARRAY_DECODER = msgspec.json.Decoder(Row), msgspec.json.Decoder(list[Row])
_NULL = msgspec.Raw(b"null")
_DECODING_ERRORS = (ValueError, msgspec.DecodeError, RecursionError)


def read_json(segment: Segment, request: FieldRequest, encoding: str) -> Iterator[Callable[[], RawBatch]]:
    """Yield functions that each decode one batch and can run on any thread."""
    path = segment.path
    with pa.transcoding_input_stream(open_stream(path), encoding, "utf-8") as file:
        first_number, tail = 1, b""
        for block_index in itertools.count():
            block_size = max(BLOCK_SIZE >> max(2 - block_index // 2, 0), len(tail), 1)
            # The bytes go from the file into a block without a copy under the GIL.
            block = allocate_bytes(len(tail) + block_size)
            block[: len(tail)] = np.frombuffer(tail, np.uint8)
            read_size = file.readinto(block[len(tail) :].data)
            block = block[: len(tail) + read_size]
            if first_number == 1:
                block = block[3:] if block[:3].tobytes() == codecs.BOM_UTF8 else block
                if re.match(rb"\s*\[", block.data):
                    yield from _read_array(path, request, block.tobytes() + file.read(MAX_ARRAY_LENGTH))
                    return
            end = _find_last_line_start(block) if read_size else len(block)
            if end:
                block.flags.writeable = False
                yield partial(_decode_lines, path, request, block[:end], first_number)
                first_number += count_line_breaks(block[:end])
            if not read_size:
                return
            if len(tail := block[end:].tobytes()) >= MAX_LINE_LENGTH:
                raise InvalidLogError(f"{path}:{first_number} is longer than {MAX_LINE_LENGTH >> 20} MiB")


def _find_last_line_start(block: NDArray[np.uint8]) -> int:
    """A final CR is no line break yet, because LF may follow."""
    for start in (max(len(block) - _TYPICAL_LINE_LENGTH, 0), 0):
        text = block[start:].tobytes()
        if (index := max(text.rfind(b"\n"), text.rfind(b"\r", 0, -1))) >= 0:
            return start + index + 1
    return 0


def _read_array(path: Path, request: FieldRequest, content: bytes) -> Iterator[Callable[[], RawBatch]]:
    if len(content) > MAX_ARRAY_LENGTH:
        raise InvalidLogError(f"{path} is one JSON array of over {MAX_ARRAY_LENGTH >> 20} MiB; export JSON Lines")
    content.decode()  # The JSON decoder does not validate the text of a raw value.
    try:
        rows = _decode_json(_ARRAY_DECODER, content)
    except _DECODING_ERRORS:
        rows = None
    if rows is None:
        raise InvalidLogError(f"{path} starts with '[' but is not one valid JSON array of objects")
    for start in range(0, len(rows), _ARRAY_BATCH_ROW_COUNT):
        numbered_rows = dict(enumerate(rows[start : start + _ARRAY_BATCH_ROW_COUNT], start + 1))
        yield partial(_create_batch, path, request, numbered_rows, {}, None)


def _decode_lines(path: Path, request: FieldRequest, content: NDArray[np.uint8], first_number: int) -> RawBatch:
    remainder, lists = extract_number_lists(content)
    remainder.decode()  # The JSON decoder does not validate the text of a raw value.
    rows, unreadable_rows = {}, {}
    for number, line in enumerate(remainder.splitlines(keepends=True), first_number):
        try:
            rows[number] = _decode_json(_ROW_DECODER, line)
        except _DECODING_ERRORS:
            if line.decode().strip():
                is_terminated = line.endswith((b"\n", b"\r"))
                unreadable_rows[number] = Problem.MALFORMED_ROW if is_terminated else Problem.INCOMPLETE_LINE
    return _create_batch(path, request, rows, unreadable_rows, lists)


def _decode_json(decoder: msgspec.json.Decoder[ValueT], content: bytes) -> ValueT:
    try:
        return decoder.decode(content)
    except _DECODING_ERRORS:
        # Python's json module writes NaN and unpaired surrogates, which are not valid JSON.
        value = json.loads(content.decode(), parse_constant=lambda name: None if name == "NaN" else name)
        return decoder.decode(json.dumps(value, ensure_ascii=False).encode(errors="replace"))


def _create_batch(
    path: Path, request: FieldRequest, rows: dict[int, Row], unreadable: dict[int, Problem], lists: NumberLists | None
) -> RawBatch:
    # Unlike columns, keys can be spelled differently from row to row.
    spellings: dict[str, list[str]] = {}
    for name in sorted(set().union(*rows.values())):
        if request.select_columns([name]):
            spellings.setdefault(normalize_name(name), []).append(name)
    columns = {}
    for names in spellings.values():
        arrays = [_create_column([row.get(name, _NULL) for row in rows.values()], lists) for name in names]
        columns[names[0]] = pc.coalesce(*arrays) if len(arrays) > 1 else arrays[0]
    return RawBatch(Segment(path), np.fromiter(rows, np.int64), request.extract_fields(columns), unreadable)


def _create_column(values: list[msgspec.Raw], lists: NumberLists | None) -> pa.Array:
    """Return each string's text, and the JSON text of any other value, as CSV cells would hold them."""
    content, offsets = b"".join(values), np.cumsum([0, *map(len, values)], dtype=np.int32)
    first_bytes = np.frombuffer(content, np.uint8)[offsets[:-1]]
    validity = pa.array(first_bytes != ord("n")).buffers()[1]
    buffers = lists.restore_values(offsets, content) if lists and ord("[") in first_bytes else (offsets, content)
    column = pa.StringArray.from_buffers(len(values), *map(pa.py_buffer, buffers), validity)
    is_string = first_bytes == ord('"')
    if not is_string.any():
        return column
    texts = pa.array(msgspec.json.decode(b"[%b]" % b",".join(itertools.compress(values, is_string.tolist()))))
    return texts if is_string.all() else pc.replace_with_mask(column, is_string, texts)
