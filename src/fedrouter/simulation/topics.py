"""Topics, the latent description of a query, and its embedding."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.compilation import njit
from fedrouter.simulation.families import WorldSettings

AREA_COUNT = 24
TOPICS_PER_AREA = 16
COMMON_TOPIC_COUNT = AREA_COUNT * TOPICS_PER_AREA
LATENT_COUNT = 12
# Norms of the parts of an embedding before normalization.
_AREA_NORM, _TOPIC_NORM, _LATENT_NORM, _NOISE_NORM = 0.55, 0.4, 0.11, 0.6


@dataclass(frozen=True, repr=False)
class LatentQueries:
    """What determines n queries. A router sees only their embeddings."""

    topics: NDArray[np.intp]  # [n]
    latents: NDArray[np.float32]  # [n, LATENT_COUNT]; standard normal, and visible in the embedding up to noise.
    noise_keys: NDArray[np.uint32]  # [n, 2]; seeds of the two noise vectors.
    noise_shares: NDArray[np.float32]  # [n]; weight of the second noise vector, which varies a template.
    times: NDArray[np.float64]  # [n]; 0 at a log's first row, and 1 at its last row and afterwards.

    def select_rows(self, rows: Any) -> "LatentQueries":
        return LatentQueries(*(array[rows] for array in vars(self).values()))


class TopicSpace:
    """Topics grouped into practice areas. A rare topic is in an area of its own as far as embeddings show."""

    def __init__(self, settings: WorldSettings, dimension: int, rng: np.random.Generator) -> None:
        spectrum = (np.arange(dimension) + 4.0) ** (-settings.spectrum_exponent / 2)
        spectrum /= np.linalg.norm(spectrum)

        def sample_directions(count: int) -> NDArray[np.float64]:
            vectors = rng.normal(size=(count, dimension)) * spectrum
            directions: NDArray[np.float64] = vectors / np.linalg.norm(vectors, axis=1, keepdims=True)
            return directions

        rare_areas = AREA_COUNT + np.arange(settings.rare_topic_count)
        self.areas = np.concatenate([np.arange(COMMON_TOPIC_COUNT) // TOPICS_PER_AREA, rare_areas])
        self.area_count = AREA_COUNT + settings.rare_topic_count
        self.topic_count = len(self.areas)
        centers = _AREA_NORM * sample_directions(self.area_count)[self.areas]
        centers += _TOPIC_NORM * sample_directions(self.topic_count) + settings.shared_mean_norm * sample_directions(1)
        self._centers = centers.astype(np.float32)
        self._latent_basis = (_LATENT_NORM * sample_directions(LATENT_COUNT)).astype(np.float32)
        # The noise is a uniform int32, whose standard deviation is 2**31 / sqrt(3).
        self._noise_scales = (_NOISE_NORM * np.sqrt(3) / 2**31 * spectrum).astype(np.float32)
        self._rare_topic_share = settings.rare_topic_share
        self._topic_popularity = rng.dirichlet(np.ones(TOPICS_PER_AREA), AREA_COUNT).ravel()

    def sample_mixture(self, rng: np.random.Generator) -> NDArray[np.float64]:
        """Return one firm's share of each topic. Area popularity follows Zipf's law, and firms specialize."""
        area_shares = rng.dirichlet(3 * compute_zipf_shares(AREA_COUNT))
        mixture = np.repeat(area_shares, TOPICS_PER_AREA) * rng.gamma(8 * self._topic_popularity)
        mixture *= (1 - self._rare_topic_share) / mixture.sum()
        if self.topic_count == COMMON_TOPIC_COUNT:
            return mixture
        rare_shares = rng.dirichlet(20 * compute_zipf_shares(self.topic_count - COMMON_TOPIC_COUNT, 0.5))
        return np.concatenate([mixture, self._rare_topic_share * rare_shares])

    def compute_embeddings(self, queries: LatentQueries) -> NDArray[np.float32]:
        """Return unit-length embeddings [n, dimension]."""
        embeddings = np.empty((len(queries.topics), self._centers.shape[1]), np.float32)
        _fill_embeddings(
            queries.topics, queries.latents, queries.noise_keys, queries.noise_shares,
            self._centers, self._latent_basis, self._noise_scales, embeddings,
        )  # fmt: skip
        return embeddings


def sample_latent_queries(
    topics: NDArray[np.intp], times: NDArray[np.float64], rng: np.random.Generator
) -> LatentQueries:
    latents = rng.standard_normal((len(topics), LATENT_COUNT), np.float32)
    noise_keys = rng.integers(2**32, size=(len(topics), 2), dtype=np.uint32)
    return LatentQueries(topics, latents, noise_keys, np.zeros(len(topics), np.float32), times)


def compute_zipf_shares(count: int, exponent: float = 1.0) -> NDArray[np.float64]:
    weights = np.arange(1.0, count + 1) ** -exponent
    shares: NDArray[np.float64] = weights / weights.sum()
    return shares


@njit(cache=True, inline="always")
def _compute_noise(key: Any, column: int) -> Any:
    """Hash `key` and `column` to a uniform int32. The casts keep the arithmetic in 32-bit lanes."""
    value = np.uint32(key ^ np.uint32(np.uint32(column) * np.uint32(0x9E3779B9)))
    value = np.uint32(np.uint32(value ^ (value >> np.uint32(16))) * np.uint32(0x85EBCA6B))
    value = np.uint32(np.uint32(value ^ (value >> np.uint32(13))) * np.uint32(0xC2B2AE35))
    return np.float32(np.int32(np.uint32(value ^ (value >> np.uint32(16)))))


@njit(cache=True, error_model="numpy", nogil=True)
def _fill_embeddings(
    topics: Any, latents: Any, keys: Any, shares: Any, centers: Any, basis: Any, noise_scales: Any, embeddings: Any
) -> None:
    """Use no BLAS call and no `fastmath`: the ledger recognizes a row by its bytes, which must not vary."""
    dimension = embeddings.shape[1]
    vector = np.empty(dimension, np.float32)
    for row in range(len(topics)):
        center, key, share = centers[topics[row]], keys[row, 0], shares[row]
        for column in range(dimension):
            vector[column] = center[column] + noise_scales[column] * _compute_noise(key, column)
        if share:
            key = keys[row, 1]
            for column in range(dimension):
                vector[column] += share * noise_scales[column] * _compute_noise(key, column)
        for index in range(0, LATENT_COUNT, 4):
            first, second, third, fourth = latents[row, index : index + 4]
            for column in range(dimension):
                value = vector[column] + first * basis[index, column] + second * basis[index + 1, column]
                vector[column] = value + third * basis[index + 2, column] + fourth * basis[index + 3, column]
        # An integer sum is exact in any order, so it vectorizes without `fastmath`.
        squared_norm = np.int32(0)
        for column in range(dimension):
            squared_norm = np.int32(squared_norm + np.int32(vector[column] * vector[column] * np.float32(2**26)))
        scale = np.float32(2**13 / np.sqrt(squared_norm + dimension / 2))
        for column in range(dimension):
            embeddings[row, column] = vector[column] * scale
