"""The vectors that earlier releases gave a log's rows. A ledger of such a release may know a row by no other."""

from collections.abc import Mapping
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedrouter.client.logs.texts import RowTexts, embed_distinct_texts
from fedrouter.embedders import Embedder
from fedrouter.embedders.cache import read_cached_texts
from fedrouter.formats.federation import EmbeddingSpace


def find_python_cells(cells: pa.Array, texts: RowTexts) -> dict[int, str]:
    """Return the cells from which `extract_texts` read `texts` as Python text. Release 0.3.2 embedded them whole."""
    rows = texts.decoded_rows[np.isin(texts.decoded_rows, texts.rows)]
    if not len(rows) or pa.types.is_nested(cells.type) or isinstance(cells, pa.ExtensionArray):
        return {}
    text = cells.take(rows).cast(pa.string()).fill_null("")
    is_candidate = pc.match_substring_regex(text, r"^\s*[\[(]?\s*\{\s*'")
    pairs = zip(rows[np.asarray(is_candidate)].tolist(), text.filter(is_candidate).to_pylist(), strict=True)
    return {row: cell.strip() for row, cell in pairs if cell.strip() != texts[row]}


def compute_earlier_vectors(
    texts: Mapping[int, str],
    row_count: int,
    space: EmbeddingSpace,
    embedder: Embedder | None,
    cache_directory: Path | None,
) -> NDArray[np.float32]:
    """Return [row_count, dimension], with zeros for an unknown vector. Only an inline embedder gets a text."""
    vectors = np.zeros((row_count, space.dimension), np.float32)
    if embedder and embedder.is_inline:
        vectors[list(texts)] = embed_distinct_texts(embedder, list(texts.values()))
    elif texts and cache_directory:
        vectors[list(texts)] = read_cached_texts(cache_directory, space, list(texts.values()))
    return vectors
