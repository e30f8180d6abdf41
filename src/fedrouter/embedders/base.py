"""What all embedders share: the identity of the space, truncation and normalization."""

import abc
import asyncio
import functools
from collections.abc import Awaitable, Callable, Sequence

import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders.messages import TEXT_RULE_NAME
from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.errors import FedRouterError, InvalidInputError
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.signatures import compute_digest

INVALID_VECTOR_MESSAGE = "the embedder returned a zero or non-finite vector"

PendingVectors = Callable[[], Awaitable[Sequence[NDArray[np.float32]]]]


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
        return self._normalize(await self._start_vectors(self._truncate_texts(texts))())

    def start_query(self, text: str) -> PendingVectors:
        """Start to embed a live query, so that the caller can work until it calls `finish_query`."""
        return self._start_vectors([self._truncate_text(text)])

    async def finish_query(self, pending: PendingVectors) -> NDArray[np.float32]:
        """Return the vector without normalizing it, because a decision does that itself."""
        return self._truncate_vector((await pending())[0])

    def close(self) -> None:  # noqa: B027
        """Close the connections of `embed_texts`."""

    async def close_async(self) -> None:
        """Close all connections."""
        self.close()

    @abc.abstractmethod
    def _compute_vectors(self, texts: list[str]) -> Sequence[NDArray[np.float32]]: ...

    def _start_vectors(self, texts: list[str]) -> PendingVectors:
        return functools.partial(asyncio.to_thread, self._compute_vectors, texts)

    def _truncate_texts(self, texts: Sequence[str]) -> list[str]:
        if isinstance(texts, str) or not all(isinstance(text, str) for text in texts):
            raise InvalidInputError("texts is not a sequence of strings")
        return list(map(self._truncate_text, texts))

    def _truncate_text(self, text: str) -> str:
        limit = self._max_bytes
        # Endpoints refuse an empty input, which a request with only an image gives.
        return text[:limit].encode(errors="replace")[:limit].decode(errors="ignore").strip() or "?"

    def _truncate_vector(self, vector: NDArray[np.float32]) -> NDArray[np.float32]:
        dimension = self.embedding_space.dimension
        if len(vector) < dimension:
            raise EmbedderError(f"the embedder returned dimension={len(vector)}, expected >= {dimension}")
        return vector if len(vector) == dimension else vector[:dimension]

    def _normalize(self, vectors: Sequence[NDArray[np.float32]]) -> NDArray[np.float32]:
        """Keep the leading `dimension` values of each vector, and scale it to unit length."""
        matrix = np.empty((len(vectors), self.embedding_space.dimension), np.float32)
        for row, vector in enumerate(vectors):
            matrix[row] = self._truncate_vector(vector)
        norms = np.sqrt(np.einsum("ij,ij->i", matrix, matrix))[:, None]
        if not (np.isfinite(norms) & (norms > 0)).all():
            raise EmbedderError(INVALID_VECTOR_MESSAGE)
        return np.asarray(matrix / norms)
