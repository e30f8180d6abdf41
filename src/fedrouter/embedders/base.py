"""The interface of all embedders, and what those of an `[embedder]` table share."""

import abc
import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders.messages import LAST_USER_RULE, extract_query_text, extract_question_text
from fedrouter.embedders.question import sample_texts
from fedrouter.embedders.settings import EmbedderSettings
from fedrouter.embedders.word_filter import DEFAULT_ALLOWLIST_PATH, WordFilter, read_allowlist
from fedrouter.embedders.words import FilteredTexts
from fedrouter.errors import FedRouterError, InvalidInputError
from fedrouter.formats.embedder import create_embedding_space, create_filtered_space
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.signatures import compute_digest

BYTES_PER_TOKEN = 4
# Bounds the characters that are filtered to fill `max_bytes`.
_MAX_FILTERED_SIZE_FACTOR = 2


class EmbedderError(FedRouterError):
    """An embedder cannot be loaded, or refuses or garbles a request."""

    code = "embedder_error"
    http_status = 502


@contextmanager
def translate_load_errors(model: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # tokenizers, safetensors and ONNX Runtime have no common base class below Exception.
        raise EmbedderError(f"cannot load the embedder model={model!r}: {error}") from error


def estimate_token_count(text: str) -> int:
    """Estimate a language model's input tokens from the UTF-8 size, which varies less by script than the length."""
    return (len(text) if text.isascii() else len(text.encode(errors="replace"))) // BYTES_PER_TOKEN or 1


class Embedder(abc.ABC):
    """Turns texts into unit vectors. Methods are thread-safe.

    An embedder with `is_inline` takes microseconds for a text, so it needs neither a thread nor a cache.
    `word_filter` is applied to every text. It is None only in a space without an allowlist.
    """

    is_inline = False
    provider: str | None = None  # The host of a service that receives the texts.

    def __init__(
        self, embedding_space: EmbeddingSpace, model_dimension: int, word_filter: WordFilter | None = None
    ) -> None:
        if embedding_space.dimension > model_dimension:
            raise EmbedderError(
                f"dimension={embedding_space.dimension}, expected at most the model's {model_dimension}"
            )
        self.embedding_space, self.model_dimension, self.word_filter = embedding_space, model_dimension, word_filter

    def extract_text(self, request: object) -> str:
        """Return the text to embed for a decoded request or its messages, by the rule of this embedding space."""
        return extract_question_text(request)

    def sample_texts(self, texts: Sequence[str]) -> list[str]:
        """Return the parts of each text that can affect its vector."""
        return sample_texts(texts)

    @abc.abstractmethod
    def embed_into(self, texts: Sequence[str], vectors: NDArray[np.float32]) -> list[int]:
        """Fill the leading rows of the C-contiguous `vectors`, and return each text's estimated input tokens."""

    def embed_texts(self, texts: Sequence[str]) -> NDArray[np.float32]:
        """Return [len(texts), dimension]."""
        vectors = self._allocate_vectors(texts)
        self.embed_into(texts, vectors)
        return vectors

    def embed_filtered_texts(self, texts: FilteredTexts) -> NDArray[np.float32]:
        """Return [n, dimension] for samples that have passed `word_filter`."""
        return self.embed_texts(texts.decode())

    async def embed_texts_async(self, texts: Sequence[str]) -> NDArray[np.float32]:
        return self.embed_texts(texts) if self.is_inline else await asyncio.to_thread(self.embed_texts, texts)

    async def embed_request(self, request: object) -> NDArray[np.float32]:
        """Return [dimension] for a decoded request or its messages."""
        return np.asarray((await self.embed_texts_async([self.extract_text(request)]))[0])

    def close(self) -> None:  # noqa: B027
        """Close the connections of `embed_texts`."""

    async def close_async(self) -> None:
        """Close all connections."""
        self.close()

    def _allocate_vectors(self, texts: Sequence[str]) -> NDArray[np.float32]:
        if isinstance(texts, str) or not all(isinstance(text, str) for text in texts):
            raise InvalidInputError("texts is not a sequence of strings")
        return np.empty((len(texts), self.embedding_space.dimension), np.float32)


class ConfiguredEmbedder(Embedder):
    """The embedder of an `[embedder]` table. It reads the leading `max_bytes` of the last user message."""

    def __init__(self, settings: EmbedderSettings, model_dimension: int, *identity_terms: object) -> None:
        self._max_bytes = settings.max_bytes
        dimension = settings.dimension or model_dimension
        space = create_embedding_space(settings.model, dimension, LAST_USER_RULE, settings.max_bytes, *identity_terms)
        word_filter = None
        if settings.filter_words:
            word_filter = read_allowlist(path := settings.allowlist or DEFAULT_ALLOWLIST_PATH)
            space = create_filtered_space(space, compute_digest(path.read_bytes()))
        super().__init__(space, model_dimension, word_filter)

    def extract_text(self, request: object) -> str:
        return extract_query_text(request)

    def sample_texts(self, texts: Sequence[str]) -> list[str]:
        return [text[: _MAX_FILTERED_SIZE_FACTOR * self._max_bytes] for text in texts]

    def embed_into(self, texts: Sequence[str], vectors: NDArray[np.float32]) -> list[int]:
        normalize_into(self._compute_vectors(self._truncate_texts(texts)), vectors)
        return list(map(estimate_token_count, texts))

    @abc.abstractmethod
    def _compute_vectors(self, texts: list[str]) -> Sequence[NDArray[np.float32]]: ...

    def _truncate_texts(self, texts: Sequence[str]) -> list[str]:
        limit = self._max_bytes
        if word_filter := self.word_filter:
            texts = list(map(word_filter.filter_text, self.sample_texts(texts)))
        # Endpoints refuse an empty input, which a request with only an image gives.
        return [text[:limit].encode(errors="replace")[:limit].decode(errors="ignore").strip() or "?" for text in texts]


def normalize_into(model_vectors: Sequence[NDArray[np.float32]], vectors: NDArray[np.float32]) -> None:
    """Fill the leading rows of `vectors` with the leading values of `model_vectors`, scaled to unit length."""
    matrix, dimension = vectors[: len(model_vectors)], vectors.shape[1]
    for row, vector in enumerate(model_vectors):
        if len(vector) < dimension:
            raise EmbedderError(f"the embedder returned dimension={len(vector)}, expected >= {dimension}")
        matrix[row] = vector[:dimension]
    norms = np.sqrt(np.einsum("ij,ij->i", matrix, matrix))[:, None]
    if not (np.isfinite(norms) & (norms > 0)).all():
        raise EmbedderError("the embedder returned a zero or non-finite vector")
    matrix /= norms
