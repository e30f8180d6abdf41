"""A world over a year: prompts have lengths, models have list prices, and an event changes the truth.

Period 0 is each firm's first log, in which no router chose the models. The table of round r routes period r.
"""

import copy
from dataclasses import dataclass
from functools import lru_cache
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from scipy.special import expit, logit

from fedrouter.formats.federation import ModelSpec, PriceChange
from fedrouter.simulation.events import Event
from fedrouter.simulation.firms import SimulatedFirm
from fedrouter.simulation.models import MODEL_NAMES, POOL_SIZE
from fedrouter.simulation.topics import AREA_COUNT, LatentQueries
from fedrouter.simulation.world import Queries, World

# Firm i routes with entry i modulo the length.
FIRM_COST_WEIGHTS = (10.0, 3.0, 30.0)
# The queries of one period, as a share of the rows of the firm's first log.
PERIOD_TRAFFIC_SHARE = 0.1
_PERIOD_MS = 21 * 86_400_000
_YEAR_MS = 365 * 86_400_000
_MEAN_INPUT_TOKENS, _TYPICAL_OUTPUT_TOKENS = 2000, 500
_QUERY_LENGTH_STD, _FIRM_LENGTH_STD = 1.2, 0.5
_OUTPUT_COST_SHARE = 0.5
_NEW_AREA_COUNT = 3
_GROUP_COUNT = 4
_LOW_TRAFFIC_SHARE = 0.01
_SHARED_KEY, _TRAFFIC_KEY, _TEST_KEY, _GRADE_KEY = range(4)


@dataclass(frozen=True, repr=False)
class Requests(Queries):
    """Queries with prompt lengths. `cost` includes `input_cost`."""

    input_tokens: NDArray[np.int64]  # [n]; independent of the embedding.
    input_cost: NDArray[np.float64]  # [n, 15]


class Year:
    """Use `create_year`. The event starts with period `change_period`, and concerns the model `changed_model`."""

    def __init__(self, world: World, event: Event, change_period: int) -> None:
        self.world, self.event, self.change_period = world, event, change_period
        rng, model_count = self._create_generator(_SHARED_KEY), len(MODEL_NAMES)
        prices = 1e6 * world.simulated_models.prices
        self.output_prices = _OUTPUT_COST_SHARE * prices / _TYPICAL_OUTPUT_TOKENS
        self.input_prices = (1 - _OUTPUT_COST_SHARE) * prices / _MEAN_INPUT_TOKENS * rng.lognormal(0, 0.25, model_count)
        self._length_offsets = rng.normal(0, _FIRM_LENGTH_STD, world.firm_count)
        group_preferences = rng.normal(0, event.group_preference_std, (_GROUP_COUNT, model_count))
        self._preferences = rng.normal(0, event.firm_preference_std, (world.firm_count, model_count))
        self._preferences += group_preferences[rng.integers(_GROUP_COUNT, size=world.firm_count)]
        areas = world.topics.areas
        is_new = (areas >= AREA_COUNT - _NEW_AREA_COUNT) & (areas < AREA_COUNT)
        popularity = is_new * rng.gamma(1, size=len(areas))
        self._firms_before = [_replace_topics(firm, popularity, 0.0) for firm in world.firms]
        self._firms_after = [
            _replace_topics(firm, popularity * rng.gamma(0.5, size=len(areas)), event.new_topic_share)
            for firm in world.firms
        ]
        self._skill_changes = np.zeros((world.topics.area_count, model_count))
        self._price_factors = np.ones(model_count)
        self.changed_model: int | None = None
        self._configure_event()

    def __reduce__(self) -> tuple[Any, ...]:
        return create_year, (self.world, self.event, self.change_period)

    def get_pool(self, period: int) -> tuple[ModelSpec, ...]:
        """Return the models, a prefix of MODEL_NAMES, as the operator has registered them when `period` starts."""
        has_new_model = period >= self.change_period and self.event.new_model_skill_change is not None
        change_time_ms = self._get_start_time_ms(self.change_period)
        return tuple(
            ModelSpec(
                MODEL_NAMES[index],
                price_changes=(PriceChange(change_time_ms, factor),) * (factor != 1 and self.event.is_price_entered),
                input_price=float(self.input_prices[index]),
                output_price=float(self.output_prices[index]),
            )
            for index, factor in enumerate(self.get_price_factors(period)[: POOL_SIZE + has_new_model].tolist())
        )

    def get_price_factors(self, period: int) -> NDArray[np.float64]:
        return self._price_factors if period >= self.change_period else np.ones(len(MODEL_NAMES))

    def get_cost_weight(self, firm_index: int) -> float:
        return FIRM_COST_WEIGHTS[firm_index % len(FIRM_COST_WEIGHTS)]

    def count_graded_requests(self, firm_index: int) -> int:
        """Return the number of rows that each period after the first adds to the firm's log."""
        if self.event.has_firms_without_grades and firm_index // len(FIRM_COST_WEIGHTS) % 3 == 2:
            return 0
        return max(round(self.event.graded_share * PERIOD_TRAFFIC_SHARE * self.world.row_counts[firm_index]), 1)

    def sample_requests(self, firm_index: int, period: int, count: int) -> Requests:
        rng = self._create_generator(_TRAFFIC_KEY, firm_index, period)
        return self._sample_requests(firm_index, period, count, rng)[1]

    def sample_test_requests(self, firm_index: int, period: int, count: int) -> Requests:
        """Return requests that are in no log. They are the same in every period, except for the event's effect."""
        return self._sample_requests(firm_index, period, count, self._create_generator(_TEST_KEY, firm_index))[1]

    def create_first_log(self, firm_index: int, part_index: int = 0, part_count: int = 1) -> dict[str, Any]:
        """Return the columns of period 0, or of one of `part_count` parts of it."""
        rng = self._create_generator(_TRAFFIC_KEY, firm_index, 0, part_index)
        row_count = len(range(part_index, self.world.row_counts[firm_index], part_count))
        queries, requests = self._sample_requests(firm_index, 0, row_count, rng)
        models = self.world.firms[firm_index].sample_logged_models(queries, self.world.simulated_models, rng)
        return self.grade_answers(firm_index, 0, requests, models, part_index)

    def grade_answers(
        self, firm_index: int, period: int, requests: Requests, models: NDArray[np.integer], stream: int = 0
    ) -> dict[str, Any]:
        """Run one model on each request, and return the columns of the firm's log."""
        rng, rows = self._create_generator(_GRADE_KEY, firm_index, period, stream), np.arange(len(models))
        firm, input_cost = self.world.firms[firm_index], requests.input_cost[rows, models]
        quality, output_cost = firm.sample_outcomes(
            requests.quality[rows, models], requests.cost[rows, models] - input_cost, rng
        )
        if self.event.overrating and self.changed_model in firm.tried_models:
            quality = np.minimum(quality + self.event.overrating * (models == self.changed_model), 1)
        times_ms = self._get_start_time_ms(period) + rows * _PERIOD_MS // len(rows)
        columns = {
            "embedding": pa.FixedSizeListArray.from_arrays(requests.embeddings.ravel(), requests.embeddings.shape[1]),
            "model": pa.array(MODEL_NAMES).take(models),
            "quality": quality,
            "cost": input_cost + output_cost,
            "timestamp": pa.array(times_ms, pa.timestamp("ms", "UTC")),
        }
        if self.event.has_token_counts:
            output_prices = (self.output_prices * self.get_price_factors(period))[models]
            columns["input_tokens"] = requests.input_tokens
            columns["output_tokens"] = np.rint(1e6 * output_cost / output_prices).astype(np.int64)
        return columns

    def _configure_event(self) -> None:
        """Choose the models that the event concerns by the traffic that an oracle gave them before it."""
        event, world = self.event, self.world
        counts = np.zeros((world.topics.area_count, POOL_SIZE))
        for firm_index in range(world.firm_count):
            requests = self.sample_test_requests(firm_index, 0, 200)
            utility = (requests.quality - self.get_cost_weight(firm_index) * requests.cost)[:, :POOL_SIZE]
            np.add.at(counts, (world.topics.areas[requests.topics], utility.argmax(axis=1)), 1)
        areas = counts.sum(axis=1).argmax(keepdims=True) if event.is_in_one_area else np.arange(len(counts))
        shares = counts[areas].sum(axis=0) / counts[areas].sum()
        most_used = int(shares.argmax())
        if event.overrating:
            firm_counts = np.bincount(np.concatenate([firm.tried_models for firm in world.firms]))
            self.changed_model = int(np.where(firm_counts > 0, firm_counts, np.inf).argmin())
        if event.new_model_skill_change is not None:
            self.changed_model = POOL_SIZE
            self._skill_changes[:, POOL_SIZE] = event.new_model_skill_change
        if event.price_factor != 1:
            self.changed_model = most_used
            self._price_factors[[min(most_used + 3, POOL_SIZE - 1), most_used]] = event.price_factor ** np.array(
                [-1, 1]
            )
        if event.skill_change:
            rarely_used = int(np.abs(shares - _LOW_TRAFFIC_SHARE).argmin())
            self.changed_model = most_used if event.skill_change < 0 else rarely_used
            self._skill_changes[areas, self.changed_model] = event.skill_change

    def _sample_requests(
        self, firm_index: int, period: int, count: int, rng: np.random.Generator
    ) -> tuple[LatentQueries, Requests]:
        world, has_changed = self.world, period >= self.change_period
        firm = (self._firms_after if has_changed else self._firms_before)[firm_index]
        queries = firm.sample_queries(np.ones(count), rng)
        quality, cost = world.simulated_models.compute_expectations(
            queries, np.arange(len(MODEL_NAMES))[None], firm.preferences + self._preferences[firm_index]
        )
        if has_changed:
            quality = expit(logit(quality) + self._skill_changes[world.topics.areas[queries.topics]])
        log_median = np.log(_MEAN_INPUT_TOKENS) - (_QUERY_LENGTH_STD**2 + _FIRM_LENGTH_STD**2) / 2
        lengths = rng.lognormal(log_median + self._length_offsets[firm_index], _QUERY_LENGTH_STD, count)
        input_tokens, factors = np.ceil(lengths).astype(np.int64), self.get_price_factors(period)
        input_cost = factors * self.input_prices / 1e6 * input_tokens[:, None]
        cost = input_cost + _OUTPUT_COST_SHARE * factors * cost
        embeddings = world.topics.compute_embeddings(queries)
        return queries, Requests(embeddings, quality, cost, queries.topics, input_tokens, input_cost)

    def _get_start_time_ms(self, period: int) -> int:
        return self.world.end_time_ms - _YEAR_MS + period * _PERIOD_MS

    def _create_generator(
        self, purpose: int, firm_index: int = 0, period: int = 0, stream: int = 0
    ) -> np.random.Generator:
        return np.random.default_rng([self.world.seed, purpose, firm_index, period, stream])


def _replace_topics(firm: SimulatedFirm, weights: NDArray[np.float64], share: float) -> SimulatedFirm:
    """Return a copy of `firm` that sends exactly `share` of its queries to the topics with positive `weights`."""
    result, other_shares = copy.copy(firm), np.where(weights > 0, 0, firm.topic_shares)
    result.topic_shares = (1 - share) * other_shares / other_shares.sum() + share * weights / weights.sum()
    return result


@lru_cache(maxsize=4)
def create_year(world: World, event: Event, change_period: int = 4) -> Year:
    return Year(world, event, change_period)
