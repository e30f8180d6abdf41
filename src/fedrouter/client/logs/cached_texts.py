"""The vectors of a log's texts in the embedding cache, for an embedder that is too slow to run in every pass."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedrouter.client.logs.report import Problem
from fedrouter.client.logs.rows import ConvertedBatch
from fedrouter.embedders import Embedder
from fedrouter.embedders.cache import EmbeddingCache


class CachedTexts:
    """The text of an excluded or erased row never reaches `embedder`, which may be another company's service."""

    def __init__(self, embedder: Embedder, directory: Path | None, erased_hashes: Sequence[int]) -> None:
        self._embedder, self._directory, self._erased_hashes = embedder, directory, erased_hashes
        self._erased_texts: set[str] = set()

    def embed_rows(self, batch: ConvertedBatch) -> None:
        """Fill in the embeddings of `batch.texts`. An erased row stays usable only if its vector is cached."""
        texts, identifiers = batch.texts, batch.list_identifiers()
        with EmbeddingCache(self._embedder, self._directory) as cache:
            for row in texts.keys() & identifiers.find_rows(self._erased_hashes).tolist():
                if cache.has_text(texts[row]):
                    self._erased_texts.add(texts[row])
                else:
                    batch.problems[row] = Problem.ERASED
                    del texts[row]
            pairs = zip(identifiers.rows.tolist(), identifiers.hashes.tolist(), strict=True)
            cache.record_identifiers((value, texts[row]) for row, value in pairs if row in texts)
            batch.rows.embeddings[list(texts)] = cache.embed_texts(list(texts.values()))

    def look_up_texts(self, texts: Sequence[str]) -> NDArray[np.float32]:
        """Return the vectors of those `texts` that are in the cache."""
        with EmbeddingCache(self._embedder, self._directory) as cache:
            return cache.embed_texts(list(filter(cache.has_text, texts)))

    def delete_erased_texts(self) -> None:
        if self._erased_texts:
            with EmbeddingCache(self._embedder, self._directory) as cache:
                cache.delete_texts(self._erased_texts)
            self._erased_texts.clear()
