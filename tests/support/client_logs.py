"""Small evaluation logs for the client's tests."""

from contextlib import suppress
from dataclasses import dataclass, fields, replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fedrouter.client.ledger.holds import resolve_hold
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.log_source import LogBatch
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.identifiers import hash_identifier
from fedrouter.formats.tasks import hash_task

MODELS = ("small", "medium", "large")


@dataclass(frozen=True)
class Rows:
    """A LogSource in memory. Index it to select rows, and add two to concatenate them."""

    embedding: np.ndarray
    model: np.ndarray
    quality: np.ndarray
    cost: np.ndarray
    query_id: np.ndarray
    client: np.ndarray
    timestamp: np.ndarray
    input_tokens: np.ndarray
    table_version: np.ndarray
    cached_tokens: np.ndarray = None
    output_tokens: np.ndarray = None
    task: np.ndarray = None

    def __post_init__(self):
        for name, default in (("cached_tokens", -1), ("output_tokens", -1), ("task", "")):
            if getattr(self, name) is None:
                object.__setattr__(self, name, np.full(len(self), default))

    def __len__(self):
        return len(self.model)

    def __getitem__(self, selection):
        return Rows(*(values[selection] for values in vars(self).values()))

    def __add__(self, other):
        return Rows(*(np.concatenate([getattr(self, f.name), getattr(other, f.name)]) for f in fields(self)))

    def replace_columns(self, **columns):
        arrays = {name: np.array(np.broadcast_to(value, getattr(self, name).shape)) for name, value in columns.items()}
        return replace(self, **arrays)

    def estimate_row_count(self):
        return len(self)

    def read_batches(self, models, embedding_space):
        rows = self[np.isin(self.model, models)]

        def hash_column(kind):
            return np.array([hash_identifier(kind, text) if text else 0 for text in getattr(rows, kind)], np.uint64)

        yield LogBatch(
            rows.embedding.astype(np.float32),
            np.array([models.index(name) for name in rows.model], np.int32),
            rows.quality,
            rows.cost,
            query_id_hashes=hash_column("query_id"),
            timestamps_ms=rows.timestamp,
            client_hashes=hash_column("client"),
            input_tokens=rows.input_tokens,
            cached_tokens=rows.cached_tokens,
            output_tokens=rows.output_tokens,
            table_versions=rows.table_version,
            task_hashes=np.array([hash_task(tag) for tag in rows.task], np.uint32),
        )

    def write_parquet(self, path, **options):
        columns = {name: values for name, values in vars(self).items() if name != "timestamp"}
        for name in ("input_tokens", "cached_tokens", "output_tokens", "table_version"):
            if (is_known := columns.pop(name) >= 0).any():
                columns[name] = pa.array(getattr(self, name), mask=~is_known)
        if not any(self.task):
            del columns["task"]
        flat_embeddings = pa.array(self.embedding.astype(np.float32).reshape(-1))
        columns["embedding"] = pa.FixedSizeListArray.from_arrays(flat_embeddings, self.embedding.shape[1])
        pq.write_table(pa.table(columns), path, **options)
        return path


def create_rows(row_count, seed=0, topics=range(4), models=MODELS, dimension=256, noise=0.7):
    """Distinct queries around the given topics. `client` names a row's topic, and query IDs are unique per seed."""
    rng = np.random.default_rng(seed)
    labels = rng.choice(list(topics), row_count)
    embeddings = get_topic_centers(max(topics) + 1, dimension)[labels]
    embeddings = embeddings + rng.normal(0, noise / np.sqrt(dimension), embeddings.shape)
    return Rows(
        embedding=embeddings / np.linalg.norm(embeddings, axis=1, keepdims=True),
        model=rng.choice(models, row_count),
        quality=rng.uniform(0.1, 0.9, row_count),
        cost=rng.uniform(0.001, 0.01, row_count),
        query_id=np.array([f"query-{seed}-{index}" for index in range(row_count)]),
        client=np.array([f"client-{label}" for label in labels]),
        timestamp=np.full(row_count, -1),
        input_tokens=np.full(row_count, -1),
        table_version=np.full(row_count, -1),
    )


def get_topic_centers(topic_count, dimension=256):
    centers = np.random.default_rng(12345).normal(size=(topic_count, dimension))
    return centers / np.linalg.norm(centers, axis=1, keepdims=True)


def summarize_rows(rows, ledger=None, models=MODELS, table=None, **settings):
    space = EmbeddingSpace(dimension=rows.embedding.shape[1])
    return summarize_with_ledger(
        ledger or Ledger(),
        rows,
        firm_id="firm",
        models=models,
        table=table,
        embedding_space=space,
        settings=ReleaseSettings(**settings),
    )


def resolve_holds(ledger, resolution):
    """Answer every pending hold, and return the number of their evaluations."""
    holds = [hold for hold in ledger.header.holds if hold.resolution is None]
    return sum(resolve_hold(ledger, hold.hold_id, resolution).evaluation_count for hold in holds)


def summarize_new_rows(rows, ledger, *arguments, **settings):
    """Summarize, answer that every held row is new, and summarize again."""
    with suppress(InvalidLogError):
        summarize_rows(rows, ledger, *arguments, **settings)
    resolve_holds(ledger, "new")
    return summarize_rows(rows, ledger, *arguments, **settings)


def assert_same_content(summary, expected):
    for name in ("centroids", "sizes", "counts", "quality_sums", "cost_sums"):
        np.testing.assert_array_equal(getattr(summary, name), getattr(expected, name), name)


def find_withheld_queries(ledger):
    return ledger.queries.values["withhold_reasons"] > 0
