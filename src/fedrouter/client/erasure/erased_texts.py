"""Recognizes a text that was erased under another embedder than the present one."""

import itertools
from collections.abc import Callable, Sequence

from fedrouter.client.erasure.erased_queries import ErasedQueries
from fedrouter.embedders import load_embedder
from fedrouter.formats.federation import EmbeddingSpace


class EarlierErasedTexts:
    """Only the embedder that gave a signature can match it. Each runs in this process, so no text is sent."""

    def __init__(
        self, queries: ErasedQueries, present_space: EmbeddingSpace, fetch_file: Callable[[str], bytes] | None
    ) -> None:
        specs = {spec.embedding_space: spec for spec in queries.embedder_specs if spec.embedding_space != present_space}
        self._queries, self._embedders = (
            queries,
            [load_embedder(spec, fetch_file=fetch_file) for spec in specs.values()],
        )

    def select_erased_texts(self, texts: Sequence[str], max_distance: int) -> set[str]:
        erased_texts: set[str] = set()
        for embedder in self._embedders if texts else ():
            is_match = self._queries.match_embeddings(embedder.embed_texts(texts), max_distance)
            erased_texts.update(itertools.compress(texts, is_match))
        return erased_texts
