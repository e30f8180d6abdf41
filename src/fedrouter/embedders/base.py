"""What all embedders share: the identity of the space, truncation and normalization."""

import abc
import asyncio
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders.messages import TEXT_RULE_NAME
from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.errors import FedRouterError, InvalidInputError
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.signatures import compute_digest


class EmbedderError(FedRouterError):
    """An embedder cannot be loaded, or refuses or garbles a request."""

    code = "embedder_error"
    http_status = 502


class Embedder(abc.ABC):
    """Turns texts into unit vectors. Methods are thread-safe."""

    def __init__(self, settings: EmbedderSettings, dimension: int, *identity_terms: object) -> None:
        """`identity_terms` is whatever else changes the vectors; equal names must imply comparable vectors."""
        self._max_bytes = settings.max_bytes
        terms = (settings.model, dimension, TEXT_RULE_NAME, settings.max_bytes, *identity_terms)
        digest = compute_digest("\n".join(map(str, terms)).encode())
        self.embedding_space = EmbeddingSpace(f"{settings.model}@{digest[:12]}", dimension)

    def embed_texts(self, texts: Sequence[str]) -> NDArray[np.float32]:
        """Return [len(texts), dimension]. Only a copy of a long text is truncated."""
        return self._normalize(self._compute_vectors(self._truncate_texts(texts)))

    async def embed_texts_async(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return self._normalize(await self._compute_vectors_async(self._truncate_texts(texts)))

    def close(self) -> None:  # noqa: B027
        """Close the connections of `embed_texts`."""

    async def close_async(self) -> None:
        """Close all connections."""
        self.close()

    @abc.abstractmethod
    def _compute_vectors(self, texts: list[str]) -> Sequence[NDArray[np.float32]]: ...

    async def _compute_vectors_async(self, texts: list[str]) -> Sequence[NDArray[np.float32]]:
        return await asyncio.to_thread(self._compute_vectors, texts)

    def _truncate_texts(self, texts: Sequence[str]) -> list[str]:
        if isinstance(texts, str) or not all(isinstance(text, str) for text in texts):
            raise InvalidInputError("texts is not a sequence of strings")
        limit = self._max_bytes
        # Endpoints refuse an empty input, which a request with only an image gives.
        return [text[:limit].encode(errors="replace")[:limit].decode(errors="ignore").strip() or "?" for text in texts]

    def _normalize(self, vectors: Sequence[NDArray[np.float32]]) -> NDArray[np.float32]:
        """Keep the leading `dimension` values of each vector, and scale it to unit length."""
        dimension = self.embedding_space.dimension
        matrix = np.empty((len(vectors), dimension), np.float32)
        for row, vector in enumerate(vectors):
            if len(vector) < dimension:
                raise EmbedderError(f"the embedder returned dimension={len(vector)}, expected >= {dimension}")
            matrix[row] = vector[:dimension]
        norms = np.sqrt(np.einsum("ij,ij->i", matrix, matrix))[:, None]
        if not (np.isfinite(norms) & (norms > 0)).all():
            raise EmbedderError("the embedder returned a zero or non-finite vector")
        return np.asarray(matrix / norms)
