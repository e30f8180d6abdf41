"""Recovers words from mean embeddings, as anyone with the public model can. See journal/disclosure-measurement.md."""

import copy
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders.base import Embedder
from fedrouter.formats.federation import MIN_CENTROID_SIZE
from fedrouter.numerics.clustering import assign_clusters

# A word with this score counts as decoded. It is a coefficient's t statistic.
MIN_WORD_SCORE = 7.0
# A static embedder stores the text's length in the last columns, which no word explains.
_LENGTH_COLUMN_COUNT = 2
# Selected words per dimension, and per step of the pursuit.
_SUPPORT_SHARE, _WORDS_PER_STEP = 0.16, 4
_WHITENING_RIDGE, _GRAM_RIDGE = 1e-3, 1e-4
_CHUNK_ROW_COUNT = 256

Vectors = NDArray[np.float32]


class Means(NamedTuple):
    centroids: Vectors
    sizes: NDArray[np.int64]


def subtract_uploads(later: Means, earlier: Means) -> Means:
    """Return the mean of the queries that each cluster gained or lost. A merged cluster is nearest to its successor."""
    successors = assign_clusters(earlier.centroids, later.centroids)
    sums, sizes = later.centroids * later.sizes[:, None], later.sizes.copy()
    np.subtract.at(sums, successors, earlier.centroids * earlier.sizes[:, None])
    np.subtract.at(sizes, successors, earlier.sizes)
    is_changed = np.abs(sizes) >= MIN_CENTROID_SIZE
    return Means((sums[is_changed] / sizes[is_changed, None]).astype(np.float32), np.abs(sizes[is_changed]))


def remove_word_filter(embedder: Embedder) -> Embedder:
    """Return an embedder that shares the model, and embeds every word."""
    unfiltered_embedder = copy.copy(embedder)
    unfiltered_embedder.word_filter = None
    return unfiltered_embedder


class WordDecoder:
    """Orthogonal matching pursuit for positive weights of `word_vectors` [word_count, dimension], after whitening.

    `background` holds centroids of other logs. With it, the decoder finds the words that set a vector apart from those.
    """

    def __init__(self, word_vectors: Vectors, background: Vectors | None = None) -> None:
        self._origin = np.zeros(word_vectors.shape[1], np.float32) if background is None else background.mean(axis=0)
        column_count = max(len(self._origin) - _LENGTH_COLUMN_COUNT, 1)
        samples = (word_vectors if background is None else background - self._origin)[:, :column_count]
        variances, axes = np.linalg.eigh((samples.T @ samples).astype(np.float64))
        whitening = axes / np.sqrt(variances + _WHITENING_RIDGE * variances.mean())
        self._whitening = np.pad(whitening, ((0, len(self._origin) - column_count), (0, 0))).astype(np.float32)
        self.atoms = normalize_rows(word_vectors @ self._whitening)

    def whiten_vectors(self, vectors: Vectors) -> Vectors:
        """Return unit vectors in the coordinates of `atoms`."""
        return normalize_rows((vectors - self._origin) @ self._whitening)

    def score_words(self, vectors: Vectors) -> Vectors:
        """Return [len(vectors), word_count]: the t statistic of each word's weight in each vector."""
        targets = self.whiten_vectors(vectors)
        chunks = np.split(targets, range(_CHUNK_ROW_COUNT, len(targets), _CHUNK_ROW_COUNT))
        return np.concatenate([self._score_chunk(chunk) for chunk in chunks])

    def _score_chunk(self, targets: Vectors) -> Vectors:
        rows, dimension = np.arange(len(targets)), targets.shape[1]
        support_size = min(max(int(_SUPPORT_SHARE * dimension), 1), len(self.atoms))
        support, correlations = np.empty((len(targets), support_size), np.intp), targets @ self.atoms.T
        for start in range(0, support_size, _WORDS_PER_STEP):
            end = min(start + _WORDS_PER_STEP, support_size)
            correlations[rows[:, None], support[:, :start]] = -np.inf
            for column in range(start, end):
                support[:, column] = correlations.argmax(axis=1)
                correlations[rows, support[:, column]] = -np.inf
            atoms = self.atoms[support[:, :end]]
            inverse_gram = np.linalg.inv(atoms @ atoms.transpose(0, 2, 1) + _GRAM_RIDGE * np.eye(end, dtype=np.float32))
            weights = inverse_gram @ (atoms @ targets[:, :, None])
            residuals = targets - (weights * atoms).sum(axis=1)
            correlations = residuals @ self.atoms.T
        scores = correlations
        scores[rows[:, None], support] = weights[:, :, 0] / np.sqrt(np.einsum("nii->ni", inverse_gram))
        deviations = np.linalg.norm(residuals, axis=1, keepdims=True) / np.sqrt(max(dimension - support_size, 1))
        return np.asarray(scores / np.maximum(deviations, _GRAM_RIDGE), np.float32)


def normalize_rows(vectors: NDArray[np.floating]) -> Vectors:
    return np.asarray(vectors / np.maximum(np.linalg.norm(vectors, axis=1, keepdims=True), 1e-12), np.float32)
