"""Finds the text to embed in a cell: plain text, or a request or its messages, possibly as JSON or Python text."""

import ast
import re
from collections.abc import Callable, Iterator, Mapping
from functools import cached_property

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash
from numpy.typing import NDArray

from fedrouter.client.logs.columns import RawBatch, decode_json_cell, list_values
from fedrouter.client.logs.labels import LABEL_KINDS, RowLabels
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.scalars import hash_texts, map_cells
from fedrouter.client.string_arrays import convert_strings, join_strings, select_strings
from fedrouter.client.vocabulary.word_list import BUCKET_COUNT, LabeledTexts, WordList
from fedrouter.embedders import Embedder
from fedrouter.embedders.question import MAX_UNSAMPLED_LENGTH
from fedrouter.embedders.text_digest import compute_text_digests, fold_ascii_texts
from fedrouter.formats.identifiers import parse_hash
from fedrouter.numerics.arrays import Array

# It starts with a dictionary or with an object such as `Message(role=`, alone or in a list or tuple.
_MESSAGES_PATTERN = re.compile(
    r"""\s*+[\[(]?\s*+(?:\{\s*+(?=(["']))|\w++\((?=\w++=))"""
    r""".*?\brole(?:\1\s*+:\s*+|=)["'](?:system|developer|user|assistant|tool)["']""",
    re.DOTALL,
)
# Matches each trimmed cell that may be other than plain text: empty, a null, JSON, or the start of _MESSAGES_PATTERN.
_STRUCTURED_PATTERN = r"""^($|[\[{"\\]|[^ ]*\()"""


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
        contents, recorded_digests = fold_ascii_texts(*join_strings(self.strings)), recorded_digests[self.rows]
        digests = np.maximum(np.fromiter(map(xxhash.xxh3_64_intdigest, contents), np.uint64, len(contents)), 1)
        is_other = (digests == xxhash.xxh3_64_intdigest(b"")) | ~np.asarray(pc.string_is_ascii(self.strings))
        digests[is_other] = np.array(compute_text_digests(self.strings.filter(is_other).to_pylist()), np.uint64)
        return np.where(recorded_digests, recorded_digests, digests)


def extract_texts(
    cells: pa.Array, rows: NDArray[np.intp], extract_text: Callable[[object], str], problems: NDArray[np.uint8],
    excerpts: pa.Array | None = None,
) -> RowTexts:  # fmt: skip
    """Return the text to embed for each of `rows` that has one or an excerpt, and replace their `problems`."""
    problems[rows], cells = Problem.NONE, select_strings(cells, rows)
    strings = pa.repeat("", len(rows))
    if pa.types.is_string(cells.type) or pa.types.is_large_string(cells.type):
        cells.validate(full=True)
        strings = pc.utf8_trim_whitespace(cells.cast(pa.string()).fill_null(""))
    needs_decoding = pc.match_substring_regex(strings, _STRUCTURED_PATTERN)
    if b"litellm" in join_strings(strings)[0]:
        needs_decoding = pc.or_(needs_decoding, pc.match_substring(strings, "litellm"))
    decoded_rows = rows[np.asarray(needs_decoding)]
    texts = [_decode_text(cell, extract_text) for cell in list_values(cells.filter(needs_decoding))]
    if excerpts is not None:
        pairs = zip(texts, list_values(excerpts.take(decoded_rows)), strict=True)
        texts = [cell if isinstance(text, Problem) and cell and isinstance(cell, str) else text for text, cell in pairs]
    problems[decoded_rows] = [text if isinstance(text, Problem) else Problem.NONE for text in texts]
    strings = convert_strings(strings, needs_decoding, lambda _: list(map(str, texts)))
    indices = np.flatnonzero(problems[rows] == Problem.NONE)
    return RowTexts(rows[indices], select_strings(strings, indices), decoded_rows)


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
        strings, max_size = pc.utf8_trim_whitespace(strings), MAX_UNSAMPLED_LENGTH
    is_long = pc.greater(pc.binary_length(strings), max_size)
    return LabeledTexts(convert_strings(strings, is_long, embedder.sample_texts), clients, matters)


def embed_labeled_texts(embedder: Embedder, word_list: WordList, batch: LabeledTexts, hashes: Array) -> Array:
    """Return the vectors of what `word_list` leaves of the texts. Texts with equal `hashes` are embedded once."""
    keys = hashes.view(np.int64) + np.array([1, BUCKET_COUNT + 1]) @ batch.find_buckets()
    _, first_rows, indices = np.unique(keys, return_index=True, return_inverse=True)
    vectors = embedder.embed_filtered_texts(word_list.filter_into_bytes(batch.select_rows(rows := np.sort(first_rows))))
    return vectors if len(rows) == len(keys) else vectors[rows.searchsorted(first_rows)[indices]]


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
