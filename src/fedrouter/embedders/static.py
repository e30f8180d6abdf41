"""A static embedding model in Model2Vec's format: a text's vector is the sum of its tokens' vectors."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from safetensors.numpy import load_file
from tokenizers import Tokenizer

from fedrouter.embedders.base import Embedder, estimate_token_count, normalize_into, translate_load_errors
from fedrouter.formats.embedder import EmbedderSpec


class StaticEmbedder(Embedder):
    is_inline = True

    def __init__(self, spec: EmbedderSpec, tokenizer_path: Path, weights_path: Path) -> None:
        with translate_load_errors(spec.model):
            self._tokenizer = Tokenizer.from_file(str(tokenizer_path))
            self._token_vectors = load_file(weights_path)["embeddings"]
        super().__init__(spec.embedding_space, self._token_vectors.shape[1])

    def embed_into(self, texts: Sequence[str], vectors: NDArray[np.float32]) -> list[int]:
        excerpts = (text[-4000:].encode(errors="replace").decode() for text in texts)
        token_ids = (self._tokenizer.encode(text, add_special_tokens=False).ids or [1] for text in excerpts)
        normalize_into([self._token_vectors[ids].sum(axis=0) for ids in token_ids], vectors)
        return list(map(estimate_token_count, texts))
