"""A seeded cooperative of simulated firms. No log is stored: each is generated again whenever it is read."""

import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import lru_cache
from typing import Any

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedrouter.client.log_source import LogBatch
from fedrouter.errors import InvalidInputError
from fedrouter.formats.federation import (
    DEFAULT_DIMENSION,
    MAX_DIMENSION,
    MAX_MODEL_COUNT,
    EmbeddingSpace,
    ModelSpec,
    PriceChange,
    get_time_ms,
)
from fedrouter.simulation.catalog import Catalog
from fedrouter.simulation.families import get_family_settings
from fedrouter.simulation.firms import SimulatedFirm
from fedrouter.simulation.models import POOL_SIZE, SimulatedModels
from fedrouter.simulation.topics import LatentQueries, TopicSpace, compute_zipf_shares, sample_latent_queries

# The stream of queries on which routers are scored. Other callers use higher numbers.
TEST_STREAM = 1
MAX_FIRM_COUNT = 100_000
MAX_SCALE = 1000
_MIN_SCALED_ROW_COUNT = 100
# Each block of a log has its own generator, so a longer log starts with the rows of a shorter one.
_BLOCK_ROW_COUNT = 8192
_DAY_MS = 86_400_000
_LOG_DURATION_MS = 180 * _DAY_MS
_SHARED_KEY, _FIRM_KEY, _LOG_KEY, _QUERY_KEY, _EVALUATION_KEY, _TOPIC_KEY = range(6)


@dataclass(frozen=True, repr=False)
class Queries:
    """New queries with their ground truth, for the models of the pool and then the held-back model."""

    embeddings: NDArray[np.float32]  # [n, dimension]
    quality: NDArray[np.float64]  # [n, model_count + 1]; expected, free of any grader's bias.
    cost: NDArray[np.float64]  # [n, model_count + 1]; expected, in USD at the latest prices.
    topics: NDArray[np.intp]  # [n]

    def select_rows(self, rows: Any) -> "Queries":
        return Queries(*(array[rows] for array in vars(self).values()))


class World:
    """Topics, models and firms. Use `create_world`."""

    def __init__(
        self, family: str, seed: int, firm_count: int, scale: float, dimension: int, model_count: int | None = None
    ) -> None:
        self.family, self.seed, self.firm_count, self.scale = family, seed, firm_count, scale
        self.settings = get_family_settings(family)
        self.embedding_space = EmbeddingSpace(dimension=dimension)
        self.catalog = Catalog(seed, model_count) if model_count else None
        self.firm_ids = tuple(f"firm-{index:03d}" for index in range(firm_count))
        # Logs with drift end at the last midnight, so that a limit on the age of evidence acts alike on any day.
        self.end_time_ms = get_time_ms() // _DAY_MS * _DAY_MS
        rng = self._create_generator(_SHARED_KEY)
        self.topics = TopicSpace(self.settings, dimension, rng)
        self.simulated_models = SimulatedModels(self.settings, self.topics, rng, self.catalog)
        self.all_models = self.simulated_models.names
        self.models, self.held_back_model = self.all_models[:-1], self.all_models[-1]
        popularity = self.catalog.popularity if self.catalog else rng.permutation(compute_zipf_shares(POOL_SIZE, 1.5))
        self.firms = tuple(
            SimulatedFirm(
                self.settings,
                self.topics,
                self.simulated_models,
                popularity,
                index,
                self._create_generator(_FIRM_KEY, index),
            )
            for index in range(firm_count)
        )
        self.row_counts = tuple(max(round(scale * firm.full_row_count), _MIN_SCALED_ROW_COUNT) for firm in self.firms)

    def __repr__(self) -> str:
        return f"World(family={self.family!r}, seed={self.seed}, firm_count={self.firm_count}, scale={self.scale})"

    def __reduce__(self) -> tuple[Any, ...]:
        # A task for a worker process carries a few arguments instead of megabytes of arrays.
        sizes = self.embedding_space.dimension, self.catalog and len(self.models)
        return create_world, (self.family, self.seed, self.firm_count, self.scale, *sizes)

    @property
    def model_specs(self) -> tuple[ModelSpec, ...]:
        """The pool with the price changes that an operator would have registered."""
        models = self.simulated_models
        times_ms = self._convert_times(models.price_change_times).tolist()
        specs = self.catalog.list_specs()[:-1] if self.catalog else map(ModelSpec, self.models)
        return tuple(
            msgspec.structs.replace(spec, price_changes=() if factor == 1 else (PriceChange(time_ms, factor),))
            for spec, factor, time_ms in zip(specs, models.price_factors.tolist(), times_ms, strict=False)
        )

    def get_log(self, firm_index: int, row_count: int | None = None) -> "SimulatedLog":
        """Return the first `row_count` rows of a firm's endless log; by default `row_counts[firm_index]`."""
        self._check_firm_index(firm_index)
        return SimulatedLog(self, firm_index, self.row_counts[firm_index] if row_count is None else row_count)

    def sample_queries(self, firm_index: int, count: int, stream: int = TEST_STREAM) -> Queries:
        """Return queries that the firm asks after its log ends. Different streams are independent."""
        self._check_firm_index(firm_index)
        firm = self.firms[firm_index]
        queries = firm.sample_queries(np.ones(count), self._create_generator(_QUERY_KEY, firm_index, stream))
        return self._add_ground_truth(queries, firm.preferences)

    def sample_topic_queries(self, topic: int, count: int, stream: int) -> Queries:
        """Return queries of one topic, asked by a firm without preferences."""
        rng = self._create_generator(_TOPIC_KEY, topic, stream)
        queries = sample_latent_queries(np.full(count, topic), np.ones(count), rng)
        return self._add_ground_truth(queries, np.zeros(len(self.all_models)))

    def evaluate_models(self, firm_index: int, queries: Queries, model_indices: ArrayLike, stream: int) -> LogBatch:
        """Run one model on each query and grade it as the firm would. Indices are into `all_models`."""
        self._check_firm_index(firm_index)
        rows = np.arange(len(queries.topics))
        indices = np.broadcast_to(model_indices, rows.shape).astype(np.int32)
        rng = self._create_generator(_EVALUATION_KEY, firm_index, stream)
        firm = self.firms[firm_index]
        quality, cost = firm.sample_outcomes(queries.quality[rows, indices], queries.cost[rows, indices], rng)
        return LogBatch(queries.embeddings, indices, quality, cost, None, self._get_timestamps(np.ones(len(rows))))

    def generate_batches(self, firm_index: int, row_count: int) -> Iterator[LogBatch]:
        """Yield the first `row_count` rows of a firm's log, with indices into `all_models`."""
        firm = self.firms[firm_index]
        for start in range(0, row_count, _BLOCK_ROW_COUNT):
            rng = self._create_generator(_LOG_KEY, firm_index, start)
            times = np.minimum((start + np.arange(1, _BLOCK_ROW_COUNT + 1)) / self.row_counts[firm_index], 1)
            queries = firm.sample_queries(times, rng)
            models = firm.sample_logged_models(queries, self.simulated_models, rng)
            quality, cost = self.simulated_models.compute_expectations(queries, models[:, None], firm.preferences)
            quality, cost = firm.sample_outcomes(quality[:, 0], cost[:, 0], rng)
            rows = slice(row_count - start)
            yield self._create_batch(queries.select_rows(rows), models[rows], quality[rows], cost[rows])

    def _check_firm_index(self, firm_index: int) -> None:
        if not 0 <= firm_index < self.firm_count:
            raise InvalidInputError(f"firm_index={firm_index}, expected 0 to {self.firm_count - 1}")

    def _add_ground_truth(self, queries: LatentQueries, preferences: NDArray[np.float64]) -> Queries:
        quality, cost = self.simulated_models.compute_expectations(
            queries, np.arange(len(self.all_models))[None], preferences
        )
        return Queries(self.topics.compute_embeddings(queries), quality, cost, queries.topics)

    def _create_batch(
        self, queries: LatentQueries, models: NDArray[np.int32], quality: NDArray[np.float64], cost: NDArray[np.float64]
    ) -> LogBatch:
        embeddings = self.topics.compute_embeddings(queries)
        return LogBatch(embeddings, models, quality, cost, None, self._get_timestamps(queries.times))

    def _get_timestamps(self, times: NDArray[np.float64]) -> NDArray[np.int64] | None:
        return self._convert_times(times) if self.settings.has_drift else None

    def _convert_times(self, times: NDArray[np.float64]) -> NDArray[np.int64]:
        return self.end_time_ms + np.rint((times - 1) * _LOG_DURATION_MS).astype(np.int64)

    def _create_generator(self, purpose: int, firm_index: int = 0, stream: int = 0) -> np.random.Generator:
        key = [self.seed, zlib.crc32(self.family.encode()), purpose, firm_index, stream]
        return np.random.Generator(np.random.SFC64(key))


@dataclass(frozen=True)
class SimulatedLog:
    """A `LogSource`: `row_count` generated rows, then the appended batches."""

    world: World
    firm_index: int
    row_count: int
    appended_batches: tuple[LogBatch, ...] = field(default=(), repr=False)

    def append_batch(self, batch: LogBatch) -> "SimulatedLog":
        """Return a log that ends with `batch`, a result of `World.evaluate_models`."""
        return replace(self, appended_batches=(*self.appended_batches, batch))

    def estimate_row_count(self) -> int:
        return self.row_count + sum(len(batch.cost) for batch in self.appended_batches)

    def read_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LogBatch]:
        # Like a file without a declared space, a simulated log fits any space of its dimension.
        dimension = self.world.embedding_space.dimension
        embedding_space.check_match(EmbeddingSpace(embedding_space.name, dimension), "the simulated log")
        indices_by_name = {name: index for index, name in enumerate(models)}
        index_map = np.array([indices_by_name.get(name, -1) for name in self.world.all_models], np.int32)
        for batches in (self.world.generate_batches(self.firm_index, self.row_count), self.appended_batches):
            for batch in batches:
                batch = replace(batch, model_indices=index_map[batch.model_indices])
                is_usable = batch.model_indices >= 0
                if is_usable.all():
                    yield batch
                elif is_usable.any():
                    yield replace(
                        batch, **{name: array[is_usable] for name, array in vars(batch).items() if array is not None}
                    )


_create_cached_world = lru_cache(maxsize=4)(World)


def create_world(
    family: str = "default",
    seed: int = 0,
    firm_count: int = 400,
    scale: float = 1.0,
    dimension: int = DEFAULT_DIMENSION,
    model_count: int | None = None,
) -> World:
    """Return a world whose firms have `scale` times 20,000 to 2 million evaluations, and at least 100.

    With `model_count`, the pool is a `Catalog` of models in families, and otherwise it has 14 unrelated models.
    """
    for name, value, minimum, maximum in (
        ("seed", seed, 0, 2**32 - 1),
        ("firm_count", firm_count, 1, MAX_FIRM_COUNT),
        ("scale", scale, 1e-9, MAX_SCALE),
        ("dimension", dimension, 2, MAX_DIMENSION),
        ("model_count", POOL_SIZE if model_count is None else model_count, 6, MAX_MODEL_COUNT),
    ):
        if not minimum <= value <= maximum:
            raise InvalidInputError(f"{name}={value}, expected {minimum} to {maximum}")
    return _create_cached_world(family, seed, firm_count, scale, dimension, model_count)
