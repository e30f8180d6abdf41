"""Finds the text to embed in a cell: plain text, or a request or its messages, possibly as JSON or Python text."""

import ast
import re
from collections.abc import Callable

import msgspec
import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedrouter.client.logs.columns import RawBatch, decode_json_cell, list_values
from fedrouter.client.logs.labels import LABEL_KINDS, RowLabels
from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.scalars import map_cells
from fedrouter.client.vocabulary.word_list import LabeledTexts
from fedrouter.embedders import Embedder
from fedrouter.embedders.text_digest import compute_text_digests
from fedrouter.formats.identifiers import parse_hash

# It starts with a dictionary or with an object such as `Message(role=`, alone or in a list or tuple.
_MESSAGES_PATTERN = re.compile(
    r"""\s*+[\[(]?\s*+(?:\{\s*+(?=(["']))|\w++\((?=\w++=))"""
    r""".*?\brole(?:\1\s*+:\s*+|=)["'](?:system|developer|user|assistant|tool)["']""",
    re.DOTALL,
)


def extract_texts(
    cells: pa.Array, rows: NDArray[np.intp], extract_text: Callable[[object], str], problems: NDArray[np.uint8]
) -> dict[int, str]:
    """Return the text to embed for each of `rows` that has one, and replace their entries in `problems`."""
    texts = {}
    problems[rows] = Problem.NONE
    for row, cell in zip(rows.tolist(), list_values(cells.take(rows)), strict=True):
        value = decode_json_cell(cell)
        if isinstance(value, str) and (match := _MESSAGES_PATTERN.match(value)):
            # Embedded whole, unreadable messages would bring their system prompt and earlier answers.
            value = _decode_python_text(value) if match[1] == "'" else []
        is_request = isinstance(value, dict) or (
            isinstance(value, list) and all(isinstance(entry, dict | str) for entry in value)
        )
        text = extract_text(value) if is_request else cell.strip() if isinstance(cell, str) else ""
        if not text or text == "\\N":
            problems[row] = Problem.MISSING_TEXT
        elif "redacted-by-litellm" in text:
            problems[row] = Problem.REDACTED_TEXT
        elif "litellm_truncated" in text:
            problems[row] = Problem.TRUNCATED_TEXT
        else:
            texts[row] = text
    return texts


def read_texts(
    batch: RawBatch, rows: NDArray[np.intp], embedder: Embedder, problems: NDArray[np.uint8]
) -> dict[int, str]:
    """Do what `extract_texts` does for the column of queries, or take the excerpt that a feedback row has."""
    texts = extract_texts(batch.get_cells("query"), rows, embedder.extract_text, problems)
    if "excerpt" in batch.cells:
        excerpts = zip(rows.tolist(), list_values(batch.cells["excerpt"].take(rows)), strict=True)
        texts = {row: cell for row, cell in excerpts if cell and isinstance(cell, str)} | texts
        problems[list(texts)] = Problem.NONE
    return texts


def read_recorded_digests(batch: RawBatch) -> NDArray[np.uint64]:
    """Return the digest of the text that each feedback row was made from, or 0."""
    return map_cells(batch.get_cells("text_digest"), parse_hash, np.uint64)


def compute_digests(texts: dict[int, str], recorded_digests: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Return a digest for each of `texts`. That of an excerpt is the recorded one of the whole text."""
    digests = recorded_digests[list(texts)]
    return np.where(digests, digests, np.array(compute_text_digests(list(texts.values())), np.uint64))


def label_texts(texts: dict[int, str], labels: RowLabels, embedder: Embedder, row_count: int) -> LabeledTexts:
    clients, matters = (labels.by_kind[kind].split_first(row_count)[0][list(texts)] for kind in LABEL_KINDS)
    return LabeledTexts(list(map(embedder.sample_text, texts.values())), clients, matters)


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
