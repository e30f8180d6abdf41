"""A static embedding model in Model2Vec's format: a text's vector is the sum of its tokens' vectors.

All sums are of integers, and every other operation is correctly rounded, so a vector is identical on every CPU and in
every batch. journal/static-embedder.md has the measurements. A change to a constant needs a new architecture name.
"""

import hashlib
import math
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from safetensors.numpy import load_file

from fedrouter.embedders.base import Embedder, estimate_token_count, translate_load_errors
from fedrouter.embedders.excerpts import load_excerpt_kernel
from fedrouter.embedders.question import (
    FINGERPRINT_WEIGHT,
    FULL_FINGERPRINT_WORD_COUNT,
    MAX_QUESTION_SIZE,
    find_questions,
    load_question_kernel,
    search_samples,
)
from fedrouter.embedders.text_digest import load_folding_kernel
from fedrouter.embedders.word_filter import WordFilter
from fedrouter.embedders.wordpiece import UNKNOWN_ID_COUNT, StaticTokenizer, load_token_kernel
from fedrouter.embedders.words import FilteredTexts, load_filter_kernel, load_slot_kernel
from fedrouter.formats.embedder import EmbedderSpec
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import allocate_arrays, compile_inline, define_kernel, is_compiling
from fedrouter.numerics.xxh3 import load_hashing_kernel

# The norm of the median token's int8 vector.
_TOKEN_NORM = 300
# The context has the weight of about one word, so it counts only beside a question such as "Fix this:".
_CONTEXT_NORM = 300
_LENGTH_WEIGHT, _TYPICAL_TOKEN_COUNT = 0.4, 100
_QUESTION, _CONTEXT, _FINGERPRINT = range(3)
_FIXED_POINT_SCALE = 2**20
# The sum of this many steps of int8 rows fits an int16.
_ROWS_PER_STEP, _MAX_STEP_COUNT = 8, 32


class StaticEmbedder(Embedder):
    def __init__(
        self, spec: EmbedderSpec, word_filter: WordFilter | None, tokenizer_path: Path, weights_path: Path
    ) -> None:
        with translate_load_errors(spec.model):
            self._tokenizer = StaticTokenizer(tokenizer_path)
            model_vectors = _read_token_vectors(weights_path, self._tokenizer.vocabulary_size)
        super().__init__(spec.embedding_space, model_vectors.shape[1], word_filter)
        self._token_vectors = _quantize_token_vectors(model_vectors[:, : spec.dimension])
        self.is_inline = self._tokenizer.has_kernel
        self._empty_norm = _TOKEN_NORM**2 if word_filter and spec.dimension > 2 else 0

    def embed_into(
        self, texts: Sequence[str], vectors: NDArray[np.float32], questions: tuple[bytes, Array, Array] | None = None
    ) -> list[int]:
        """`questions` is the result of `find_questions`, if the caller has it."""
        dimension = self.embedding_space.dimension
        if len(vectors) < len(texts) or vectors.shape[1] != dimension or not vectors.flags.carray:
            raise ValueError(
                f"vectors has shape={vectors.shape}, expected at least {len(texts)} contiguous rows of {dimension}"
            )
        row = 0
        while row < len(texts) and (is_compiling() or not self.is_inline):
            vectors[row] = self.compute_reference_vector(texts[row])
            row += 1
        if row < len(texts):
            if row or not questions:
                questions = find_questions(texts[row:], dimension, self.word_filter)
            self._pool_tokens(*questions, vectors[row:])
        return list(map(estimate_token_count, texts))

    def embed_filtered_texts(self, texts: FilteredTexts) -> NDArray[np.float32]:
        if not self.is_inline:
            return super().embed_filtered_texts(texts)
        vectors = np.empty((len(texts.sizes), dimension := self.embedding_space.dimension), np.float32)
        ranges, _, fingerprints = search_samples(texts.content, texts.sizes, 0, dimension)
        self._pool_tokens(texts.content, ranges, fingerprints, vectors)
        return vectors

    def _pool_tokens(self, content: bytes, ranges: Array, fingerprints: Array, vectors: Array) -> None:
        token_ids, starts = self._tokenizer.tokenize_ranges(content, ranges, MAX_QUESTION_SIZE)
        sums, ids = np.empty((3, vectors.shape[1]), np.int32), np.empty(_ROWS_PER_STEP, np.uint32)
        kernel, short_sums = _load_pooling_kernel(), np.zeros(vectors.shape[1], np.int16)
        kernel(
            token_ids,
            starts,
            ranges,
            self._token_vectors,
            self._empty_norm,
            fingerprints,
            sums,
            short_sums,
            ids,
            vectors,
        )

    def compute_reference_vector(self, text: str) -> NDArray[np.float32]:
        """Return the vector of `embed_into` from the library's tokens and NumPy."""
        content, ranges, (fingerprint,) = find_questions([text], self.embedding_space.dimension, self.word_filter)
        token_ids = [self._tokenizer.tokenize_text(content[start:end].decode()) for start, end in ranges]
        sums = np.array([*(self._token_vectors[ids].sum(axis=0) for ids in token_ids), fingerprint], np.int32)
        vectors = np.empty((1, self.embedding_space.dimension), np.float32)
        _combine_sums(sums, True, len(token_ids[0]), self._empty_norm, vectors, 0)
        return vectors.ravel()


def _read_token_vectors(path: Path, vocabulary_size: int) -> Array:
    tensors = load_file(path)
    vectors = tensors["embeddings"][tensors.get("mapping", slice(None))]
    if "weights" in tensors:
        vectors = vectors * tensors["weights"].astype(np.float32)[:, None]
    if vectors.ndim != 2 or len(vectors) != vocabulary_size or not np.isfinite(vectors).all() or not vectors.any():
        raise ValueError(f"embeddings has shape={vectors.shape}, expected {vocabulary_size} rows of finite values")
    return vectors


def _quantize_token_vectors(model_vectors: Array) -> Array:
    """Return int8 rows for the model's tokens, pseudorandom ones for unknown words, and a last row of zeros.

    A row's norm follows the square root of the model's. The model nearly ignores punctuation and function words,
    which say little about a text's topic and much about its task.
    """
    token_count, dimension = model_vectors.shape
    scale = np.float32(2**14 / max(float(model_vectors.max()), -float(model_vectors.min())))
    integers = (model_vectors * scale).astype(np.int16)
    norms = np.sqrt(np.maximum(np.einsum("ij,ij->i", integers, integers, dtype=np.int64), 1))
    scaled = integers * (_TOKEN_NORM / np.sqrt(norms * np.median(norms))).astype(np.float32)[:, None]
    (rows,) = allocate_arrays((np.int8, (token_count + UNKNOWN_ID_COUNT + 1, dimension)))
    rows[:token_count] = np.rint(scaled, out=scaled).clip(-127, 127, out=scaled)
    random_bytes = np.frombuffer(hashlib.shake_128(b"unknown words").digest(UNKNOWN_ID_COUNT * dimension), np.int8)
    rows[token_count:-1] = np.sign(random_bytes).reshape(-1, dimension) * min(_TOKEN_NORM // math.isqrt(dimension), 127)
    return rows


@compile_inline
def _compute_norm(sums: Array, part: int, min_square: int) -> float:
    square = 0
    for column in range(sums.shape[1]):
        square += np.int64(sums[part, column]) * sums[part, column]
    return math.sqrt(square if square > min_square else min_square)


@compile_inline
def _combine_sums(
    sums: Array, has_remainder: bool, token_count: int, empty_norm: int, vectors: Array, row: int
) -> None:
    """Set `vectors[row]` from the int32 `sums` [3, dimension] and the question's `token_count`.

    Without `has_remainder`, the context and the fingerprint count as zeros.
    """
    # The length is an angle in the last two columns, which have the least variance. Its sine and cosine come from the
    # tangent of the half angle, because trigonometric functions differ between platforms.
    tangent = token_count / _TYPICAL_TOKEN_COUNT
    radius = _LENGTH_WEIGHT * _compute_norm(sums, _QUESTION, _TOKEN_NORM) / (1 + tangent * tangent)
    sums[_QUESTION, -2] += np.int32(radius * (1 - tangent * tangent))
    sums[_QUESTION, -1] += np.int32(radius * 2 * tangent)
    if empty_norm and not token_count:
        # Regions differ least in the last column of the words, so a text that has lost every word is unfamiliar.
        sums[_QUESTION, -3] = empty_norm
    scale = _FIXED_POINT_SCALE / _compute_norm(sums, _QUESTION, _TOKEN_NORM)
    if has_remainder:
        context_scale = scale * _CONTEXT_NORM / _compute_norm(sums, _CONTEXT, _CONTEXT_NORM * _CONTEXT_NORM)
        fingerprint_scale = (
            _FIXED_POINT_SCALE * FINGERPRINT_WEIGHT / _compute_norm(sums, _FINGERPRINT, FULL_FINGERPRINT_WORD_COUNT)
        )
        for column in range(sums.shape[1]):
            sums[_QUESTION, column] = np.int32(
                scale * sums[_QUESTION, column]
                + context_scale * sums[_CONTEXT, column]
                + fingerprint_scale * sums[_FINGERPRINT, column]
            )
    else:
        for column in range(sums.shape[1]):
            sums[_QUESTION, column] = np.int32(scale * sums[_QUESTION, column])
    scale = 1 / _compute_norm(sums, _QUESTION, 1)
    for column in range(sums.shape[1]):
        vectors[row, column] = sums[_QUESTION, column] * scale


@define_kernel(
    (np.uint32, 1),
    (np.int64, 1),
    (np.int64, 2),
    (np.int8, 2),
    int,
    (np.int16, 2),
    (np.int32, 2),
    (np.int16, 1),
    (np.uint32, 1),
    (np.float32, 2),
    nogil=True,
)
def _load_pooling_kernel(
    token_ids: Array, starts: Array, ranges: Array, token_vectors: Array, empty_norm: int, fingerprints: Array,
    sums: Array, short_sums: Array, ids: Array, vectors: Array,
) -> None:  # fmt: skip
    """Fill a row of `vectors` from each pair of ranges of `token_ids`: a question and its context."""
    dimension, step_count = token_vectors.shape[1], 0
    for row in range(len(fingerprints)):
        has_remainder = ranges[2 * row + 1, 0] < ranges[2 * row + 1, 1]
        for column in range(dimension if has_remainder else 0):
            sums[_FINGERPRINT, column] = fingerprints[row, column]
        for part in range(1 + has_remainder):
            for column in range(dimension):
                sums[part, column] = 0
            end = starts[2 * row + part + 1]
            for start in range(starts[2 * row + part], end, _ROWS_PER_STEP):
                for offset in range(_ROWS_PER_STEP):
                    ids[offset] = token_ids[start + offset] if start + offset < end else len(token_vectors) - 1
                # Adding eight rows overlaps their cache misses and spares most accesses to `short_sums`.
                a, b, c, d, e, f, g, h = ids[0], ids[1], ids[2], ids[3], ids[4], ids[5], ids[6], ids[7]
                for column in range(dimension):
                    short_sums[column] += np.int16(
                        np.int16(token_vectors[a, column]) + token_vectors[b, column] + token_vectors[c, column]
                        + token_vectors[d, column] + token_vectors[e, column] + token_vectors[f, column]
                        + token_vectors[g, column] + token_vectors[h, column]
                    )  # fmt: skip
                step_count += 1
                if step_count == _MAX_STEP_COUNT or start + _ROWS_PER_STEP >= end:
                    for column in range(dimension):
                        sums[part, column] += short_sums[column]
                        short_sums[column] = 0
                    step_count = 0
        _combine_sums(sums, has_remainder, starts[2 * row + 1] - starts[2 * row], empty_norm, vectors, row)


KERNEL_LOADERS = (
    load_folding_kernel,
    load_hashing_kernel,
    load_slot_kernel,
    load_filter_kernel,
    load_question_kernel,
    load_excerpt_kernel,
    load_token_kernel,
    _load_pooling_kernel,
)
