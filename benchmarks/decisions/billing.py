"""Firms whose bills differ from the list prices, on vectors or on legal text. It uses only the public API."""

from dataclasses import dataclass
from functools import cached_property, lru_cache  # noqa: TID251
from typing import NamedTuple

import numpy as np
import pyarrow as pa

import fedrouter
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.simulation.events import Event
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.models import MODEL_NAMES, POOL_SIZE
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import FIRM_COST_WEIGHTS, create_year

CACHED_PRICE_SHARE, DISCOUNT_COUNT = 0.1, 7
_CACHED_PROMPT_SHARE, _ANSWER_LENGTH_STD = 0.85, 0.5


class Requests(NamedTuple):
    embeddings: np.ndarray
    topics: np.ndarray
    quality: np.ndarray  # [n, POOL_SIZE]
    input_tokens: np.ndarray
    output_tokens: np.ndarray  # [n, POOL_SIZE]; expected.


@dataclass(frozen=True)
class Source:
    """`kind` is "vectors", "text" or "formulaic". Texts are embedded without a firm's own word list."""

    kind: str
    seed: int
    firm_count: int

    @cached_property
    def world(self):
        if self.kind == "vectors":
            return create_year(create_world("default", self.seed, self.firm_count, 0.01), Event())
        options = {"is_formulaic": True, "interaction_std": 0} if self.kind == "formulaic" else {}
        return LegalWorld(self.seed, self.firm_count, 1000, 7000, **options)

    @cached_property
    def pool(self):
        return self.world.get_pool(0) if self.kind == "vectors" else self.world.model_specs

    def __reduce__(self):
        return create_source, (self.kind, self.seed, self.firm_count)

    def create_first_log(self, firm_index: int) -> dict:
        """Return the embeddings, model indices, scores and token counts."""
        if self.kind == "vectors":
            log = self.world.create_first_log(firm_index)
            embeddings = log["embedding"].flatten().to_numpy().reshape(len(log["quality"]), -1)
        else:
            table = self.world.get_firm(firm_index).generate_log()
            log, embeddings = (
                {name: table[name] for name in table.column_names},
                _embed_texts(table["query"].to_pylist()),
            )
        columns = {name: np.asarray(log[name]) for name in ("quality", "input_tokens", "output_tokens")}
        models = np.array([MODEL_NAMES.index(name) for name in log["model"].to_pylist()])
        return columns | {"embedding": embeddings, "model": models}

    def sample_requests(self, firm_index: int, count: int, stream: int) -> Requests:
        if self.kind == "vectors":
            rows = self.world.sample_requests(firm_index, 100 + stream, count)
            embeddings, topics = rows.embeddings, rows.topics
            output_tokens = 1e6 * (rows.cost - rows.input_cost) / self.world.output_prices
        else:
            rows = self.world.get_firm(firm_index).sample_queries(count, 100 + stream)
            embeddings, topics, output_tokens = _embed_texts(rows.texts), rows.tasks, rows.output_tokens
        return Requests(
            embeddings, topics, rows.quality[:, :POOL_SIZE], rows.input_tokens, output_tokens[:, :POOL_SIZE]
        )


@lru_cache(maxsize=2)
def create_source(kind: str, seed: int, firm_count: int) -> Source:
    return Source(kind, seed, firm_count)


_load_embedder = lru_cache(maxsize=1)(lambda: load_embedder(resolve_embedder("default")))


def _embed_texts(texts: list[str]) -> np.ndarray:
    return _load_embedder().embed_texts(texts)


@dataclass(frozen=True)
class Scenario:
    # Each firm pays 30% to 70% for 7 random models. With "logged", only for those of them that its first log has.
    discounts: str = ""
    has_cache: bool = False
    has_cached_column: bool = True
    token_firm_share: float = 1.0


class Billing:
    """One firm's prices and cache. A firm's hit rate is 0.2 to 0.9, and the same for all models."""

    def __init__(self, source: Source, scenario: Scenario, firm_index: int, logged_models: np.ndarray) -> None:
        rng, self.scenario = np.random.default_rng([source.seed, firm_index, 77]), scenario
        has_discount, factors = rng.permutation(POOL_SIZE) < DISCOUNT_COUNT, rng.uniform(0.3, 0.7, POOL_SIZE)
        has_discount &= bool(scenario.discounts)
        has_discount &= np.isin(np.arange(POOL_SIZE), logged_models) | (scenario.discounts != "logged")
        self.list_prices = np.array([(model.input_price, model.output_price) for model in source.pool])
        self.prices = self.list_prices * np.where(has_discount, factors, 1)[:, None]
        self.hit_rate = rng.uniform(0.2, 0.9) * scenario.has_cache
        self.has_tokens = rng.random() < scenario.token_firm_share
        self.cost_weight = FIRM_COST_WEIGHTS[firm_index % len(FIRM_COST_WEIGHTS)]

    def list_own_prices(self) -> list[fedrouter.ModelSpec]:
        return [
            fedrouter.ModelSpec(MODEL_NAMES[index], input_price=input_price, output_price=output_price)
            for index, (input_price, output_price) in enumerate(self.prices.tolist())
            if input_price != self.list_prices[index, 0]
        ]

    def compute_expected_costs(self, requests: Requests) -> np.ndarray:
        """Return [n, POOL_SIZE], before it is known whether the cache is hit."""
        lengths = requests.input_tokens * (1 - self.hit_rate * _CACHED_PROMPT_SHARE * (1 - CACHED_PRICE_SHARE))
        return (lengths[:, None] * self.prices[:, 0] + requests.output_tokens * self.prices[:, 1]) / 1e6

    def create_log(self, columns: dict, rng: np.random.Generator) -> pa.Table:
        """Bill the rows of `Source.create_first_log`, and keep the columns that this firm logs."""
        columns, prices = dict(columns), self.prices[columns["model"]]
        is_hit = rng.random(len(prices)) < self.hit_rate
        columns["cached_tokens"] = cached = (is_hit * _CACHED_PROMPT_SHARE * columns["input_tokens"]).astype(np.int64)
        lengths = columns["input_tokens"] - cached * (1 - CACHED_PRICE_SHARE)
        columns["cost"] = (lengths * prices[:, 0] + columns["output_tokens"] * prices[:, 1]) / 1e6
        columns["model"], embeddings = pa.array(MODEL_NAMES).take(columns["model"]), columns["embedding"]
        columns["embedding"] = pa.FixedSizeListArray.from_arrays(embeddings.ravel(), embeddings.shape[1])
        omitted_names = ["cached_tokens"] * (not (self.has_tokens and self.scenario.has_cached_column))
        return pa.table(columns).drop_columns(omitted_names + ["input_tokens", "output_tokens"] * (not self.has_tokens))


def grade_answers(requests: Requests, models: np.ndarray, rng: np.random.Generator) -> dict:
    """Return the columns for `Billing.create_log`."""
    cells = np.arange(len(models)), models
    lengths = requests.output_tokens[cells] * rng.lognormal(
        -(_ANSWER_LENGTH_STD**2) / 2, _ANSWER_LENGTH_STD, len(models)
    )
    return {
        "embedding": requests.embeddings,
        "model": models,
        "quality": rng.beta(4 * requests.quality[cells], 4 * (1 - requests.quality[cells])),
        "input_tokens": requests.input_tokens,
        "output_tokens": np.ceil(lengths).astype(np.int64),
    }
