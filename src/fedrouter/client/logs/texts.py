"""Finds the text to embed in a cell: plain text, or a request or its messages, possibly as JSON or Python text."""

import ast
import re
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property  # noqa: TID251

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedrouter.client.logs.columns import RawBatch, decode_json_cell, list_values
from fedrouter.client.logs.label_table import LABEL_KINDS
from fedrouter.client.logs.labels import RowLabels
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.scalars import convert_type, map_cells
from fedrouter.client.string_arrays import (
    check_utf_8,
    convert_strings,
    get_string_buffers,
    hash_texts,
    join_strings,
    replace_strings,
    select_strings,
    trim_strings,
)
from fedrouter.client.vocabulary.word_digests import compute_word_digests
from fedrouter.client.vocabulary.word_list import BUCKET_COUNT, LabeledTexts, WordList
from fedrouter.embedders import Embedder
from fedrouter.embedders.question import MAX_UNSAMPLED_LENGTH
from fedrouter.embedders.text_digest import compute_joined_digests
from fedrouter.formats.identifiers import parse_hash
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import define_kernel
from fedrouter.numerics.key_index import KeyIndex

# It starts with a dictionary or with an object such as `Message(role=`, alone or in a list or tuple.
_MESSAGES_PATTERN = re.compile(
    r"""\s*+[\[(]?\s*+(?:\{\s*+(?=(["']))|\w++\((?=\w++=))"""
    r""".*?\brole(?:\1\s*+:\s*+|=)["'](?:system|developer|user|assistant|tool)["']""",
    re.DOTALL,
)
_OPENING_BYTES, (_SPACE, _PARENTHESIS) = tuple(b'[{"\\'), b" ("
# LiteLLM's marks for a redacted or truncated text have this word.
_MARK = "litellm"
_MARK_BYTES = tuple(_MARK.encode())


class RowTexts(Mapping[int, str]):
    """The texts of some rows of a batch, by row. `decoded_rows` are those whose cells may be no plain text."""

    def __init__(self, rows: NDArray[np.intp], strings: pa.Array, decoded_rows: NDArray[np.intp]) -> None:
        self.rows, self.strings, self.decoded_rows = rows, strings, decoded_rows

    @cached_property
    def _texts(self) -> dict[int, str]:
        return dict(zip(self.rows.tolist(), self.strings.to_pylist(), strict=True))

    @cached_property
    def hashes(self) -> NDArray[np.uint64]:
        return hash_texts(self.strings)

    def __getitem__(self, row: int) -> str:
        return self._texts[row]

    def __iter__(self) -> Iterator[int]:
        return map(int, self.rows)

    def __len__(self) -> int:
        return len(self.rows)

    def omit_rows(self, rows: list[int]) -> None:
        if rows:
            indices = np.flatnonzero(~np.isin(self.rows, rows))
            self.rows, self.strings = self.rows[indices], self.strings.take(indices)
            for name in ("_texts", "hashes"):
                vars(self).pop(name, None)

    def compute_digests(self, recorded_digests: NDArray[np.uint64]) -> NDArray[np.uint64]:
        """Return `compute_text_digest` of each text. That of an excerpt is the recorded one of the whole text."""
        digests, recorded_digests = compute_joined_digests(*join_strings(self.strings)), recorded_digests[self.rows]
        return np.where(recorded_digests, recorded_digests, digests)


def extract_texts(
    cells: pa.Array, rows: NDArray[np.intp], extract_text: Callable[[object], str], problems: NDArray[np.uint8],
    excerpts: pa.Array | None = None,
) -> RowTexts:  # fmt: skip
    """Return the text to embed for each of `rows` that has one or an excerpt, and replace their `problems`."""
    problems[rows], cells = Problem.NONE, select_strings(cells, rows)
    is_string = pa.types.is_string(cells.type) or pa.types.is_large_string(cells.type)
    strings = convert_type(cells, pa.string()) if is_string else pa.repeat("", len(rows))
    check_utf_8(strings := strings.fill_null("") if strings.null_count else strings)
    strings, is_structured = trim_strings(strings), np.empty(len(rows), np.bool_)
    if _load_classification_kernel()(*get_string_buffers(strings), is_structured):
        is_structured |= np.asarray(pc.match_substring(strings, _MARK))
    if not is_structured.any():
        return RowTexts(rows, strings, rows[:0])
    needs_decoding, decoded_rows = pa.array(is_structured), rows[is_structured]
    texts = [_decode_text(cell, extract_text) for cell in list_values(cells.filter(needs_decoding))]
    if excerpts is not None:
        pairs = zip(texts, list_values(excerpts.take(decoded_rows)), strict=True)
        texts = [cell if isinstance(text, Problem) and cell and isinstance(cell, str) else text for text, cell in pairs]
    for index in [index for index, text in enumerate(texts) if not isinstance(text, str)]:
        problems[decoded_rows[index]], texts[index] = texts[index], ""
    strings = replace_strings(strings, needs_decoding, pa.array(texts, pa.string()))
    indices = np.flatnonzero(problems[rows] == Problem.NONE)
    return RowTexts(rows[indices], select_strings(strings, indices), decoded_rows)


@define_kernel((np.int32, 1), (np.uint8, 1), (np.bool_, 1), nogil=True)
def _load_classification_kernel(offsets: Array, data: Array, is_structured: Array) -> bool:
    """Flag each trimmed cell that may be empty, a null, JSON or a match of _MESSAGES_PATTERN. Search all for _MARK."""
    for row in range(len(is_structured)):
        index, end = offsets[row] + 0, offsets[row + 1]
        is_structured[row] = index == end or data[index] in _OPENING_BYTES
        while index < end and data[index] != _SPACE and data[index] != _PARENTHESIS:
            index += 1
        is_structured[row] |= index < end and data[index] == _PARENTHESIS
    has_mark = False
    for index in range(offsets[0], offsets[-1] - len(_MARK_BYTES) + 1):
        is_mark = True
        for offset in range(len(_MARK_BYTES)):
            is_mark &= data[np.uint64(index + offset)] == _MARK_BYTES[offset]
        has_mark |= is_mark
    return has_mark


def _decode_text(cell: object, extract_text: Callable[[object], str]) -> str | Problem:
    value = decode_json_cell(cell)
    if isinstance(value, str) and (match := _MESSAGES_PATTERN.match(value)):
        # Embedded whole, unreadable messages would bring their system prompt and earlier answers.
        value = _decode_python_text(value) if match[1] == "'" else []
    is_request = isinstance(value, dict) or (
        isinstance(value, list) and all(isinstance(entry, dict | str) for entry in value)
    )
    text = extract_text(value) if is_request else cell.strip() if isinstance(cell, str) else ""
    if not text or text == "\\N":
        return Problem.MISSING_TEXT
    if "redacted-by-litellm" in text:
        return Problem.REDACTED_TEXT
    return Problem.TRUNCATED_TEXT if "litellm_truncated" in text else text


def read_texts(batch: RawBatch, rows: NDArray[np.intp], embedder: Embedder, problems: NDArray[np.uint8]) -> RowTexts:
    return extract_texts(batch.get_cells("query"), rows, embedder.extract_text, problems, batch.cells.get("excerpt"))


def read_recorded_digests(batch: RawBatch) -> NDArray[np.uint64]:
    """Return the digest of the text that each feedback row was made from, or 0."""
    return map_cells(batch.get_cells("text_digest"), parse_hash, np.uint64)


def label_texts(texts: RowTexts, labels: RowLabels, embedder: Embedder, row_count: int) -> LabeledTexts:
    clients, matters = (labels.by_kind[kind].split_first(row_count)[0][texts.rows] for kind in LABEL_KINDS)
    strings, max_size = texts.strings, -1
    if embedder.is_inline:  # Its sample of a short text is that text, trimmed.
        strings, max_size = trim_strings(strings) if len(texts.decoded_rows) else strings, MAX_UNSAMPLED_LENGTH
    is_long = pc.greater(pc.binary_length(strings), max_size)
    return LabeledTexts(convert_strings(strings, is_long, embedder.sample_texts), clients, matters)


def embed_labeled_texts(
    embedder: Embedder, word_list: WordList, batch: LabeledTexts, hashes: Array
) -> tuple[Array, Array]:
    """Return the vectors and the word digests of what `word_list` leaves. Equal `hashes` are embedded once."""
    clients, matters = batch.find_buckets()
    keys = hashes.view(np.int64) + clients + (BUCKET_COUNT + 1) * matters
    indices, rows = KeyIndex().add_keys(keys.view(np.uint64))
    texts = word_list.filter_into_bytes(batch.select_rows(rows))
    vectors = embedder.embed_filtered_texts(texts)
    return vectors if len(rows) == len(keys) else vectors[indices], compute_word_digests(texts)[indices]


def _decode_python_text(cell: str) -> object:
    """Return the request or the messages whose `repr` is `cell`, or else an empty list."""
    try:
        content = msgspec.json.encode(ast.literal_eval(cell.strip()))
        return msgspec.json.decode(content, type=dict[str, object] | list[dict[str, object] | str])
    except (SyntaxError, ValueError, TypeError, RecursionError, MemoryError, msgspec.MsgspecError):
        return []


def embed_distinct_texts(embedder: Embedder, texts: list[str]) -> NDArray[np.float32]:
    """Return [len(texts), dimension]. A log that evaluates a query on several models repeats its text."""
    indices: dict[str, int] = {}
    text_indices = [indices.setdefault(text, len(indices)) for text in texts]
    return embedder.embed_texts(list(indices))[text_indices]
