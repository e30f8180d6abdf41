"""Score routers against ground truth. Regret is the utility lost against the best model for each query."""

from collections.abc import Iterable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray
from scipy import stats

from fedrouter.errors import InvalidInputError
from fedrouter.policy.table.routing_table import DEFAULT_COST_WEIGHT, RoutingTable
from fedrouter.simulation.models import MODEL_NAMES, POOL_SIZE
from fedrouter.simulation.world import Queries, World

# Regret is the mean over these cost weights.
COST_WEIGHTS = (1.0, 3.0, 10.0, 30.0, 100.0)
# Further points of the quality-cost frontier.
FRONTIER_COST_WEIGHTS = (0.0, *COST_WEIGHTS, 300.0, 3000.0)
TEST_QUERY_COUNT = 2000
# Standard errors come from the means of this many blocks of each firm's queries.
BLOCK_COUNT = 50
_TASK_COUNT = 24
_REGRET_ROWS = [FRONTIER_COST_WEIGHTS.index(cost_weight) for cost_weight in COST_WEIGHTS]

Floats = NDArray[np.float64]


@dataclass(frozen=True, repr=False)
class Score:
    """One router's results on the queries of F firms."""

    quality: Floats  # [F, len(FRONTIER_COST_WEIGHTS)]; mean expected quality of the chosen models.
    cost: Floats  # [F, len(FRONTIER_COST_WEIGHTS)]; mean expected USD per query.
    block_regrets: Floats  # [F, BLOCK_COUNT]

    @property
    def firm_regrets(self) -> Floats:
        return np.asarray(self.block_regrets.mean(axis=1))

    @property
    def mean_regret(self) -> float:
        return float(self.block_regrets.mean())

    def get_frontier(self) -> tuple[Floats, Floats]:
        """Return cost and quality at each of FRONTIER_COST_WEIGHTS, as means over firms."""
        return self.cost.mean(axis=0), self.quality.mean(axis=0)

    def select_firms(self, firm_indices: Any) -> "Score":
        return Score(*(array[firm_indices] for array in vars(self).values()))


@dataclass(frozen=True, repr=False)
class Comparison:
    """The utility that a router gains over a baseline on the same queries."""

    gains: Floats  # [F]
    error_bars: Floats  # [F]; half-width of the paired 95% confidence interval of each gain.

    @property
    def won_count(self) -> int:
        return int((self.gains > 0).sum())

    @property
    def significant_won_count(self) -> int:
        return int((self.gains > self.error_bars).sum())

    @property
    def worst_firm_index(self) -> int:
        return int(self.gains.argmin())


def concatenate_scores(scores: Iterable[Score]) -> Score:
    return Score(*map(np.concatenate, zip(*(vars(score).values() for score in scores), strict=True)))


def choose_models(
    quality: NDArray[Any], cost: NDArray[Any], cost_weights: Sequence[float] = FRONTIER_COST_WEIGHTS
) -> NDArray[np.intp]:
    """Return the best model [len(cost_weights), n] for estimates [n, model_count]."""
    return np.stack([(quality - cost_weight * cost).argmax(axis=1) for cost_weight in cost_weights])


def compute_total_utility(choices: NDArray[np.intp], utilities: Floats) -> float:
    """Return the utility of `choices` [w, n], given true `utilities` [w, n, model_count]."""
    return float(np.take_along_axis(utilities, choices[:, :, None], axis=2).sum())


def choose_table_models(
    table: RoutingTable, embeddings: NDArray[np.float32], cost_weights: Sequence[float] = FRONTIER_COST_WEIGHTS
) -> NDArray[np.intp]:
    """Return the table's decisions [len(cost_weights), n] as indices into `World.all_models`."""
    return np.stack([get_model_indices(table.route_batch(embeddings, weight).models) for weight in cost_weights])


def get_model_indices(names: Sequence[str], models: Sequence[str] = MODEL_NAMES) -> NDArray[np.intp]:
    indices_by_name = {name: index for index, name in enumerate(models)}
    return np.fromiter(map(indices_by_name.__getitem__, names), np.intp, len(names))


def score_choices(choices: NDArray[np.integer], queries: Queries, model_count: int = POOL_SIZE) -> Score:
    """Score one firm's `choices` [len(FRONTIER_COST_WEIGHTS), n] against the best of the first `model_count` models."""
    query_count = len(queries.topics)
    if choices.shape != (len(FRONTIER_COST_WEIGHTS), query_count) or query_count % BLOCK_COUNT:
        raise InvalidInputError(
            f"choices has shape={choices.shape}, expected ({len(FRONTIER_COST_WEIGHTS)}, {query_count}) "
            f"with a query count that is a multiple of {BLOCK_COUNT}"
        )
    rows = np.arange(query_count)
    quality, cost = queries.quality[rows, choices], queries.cost[rows, choices]
    regrets = np.zeros(query_count)
    for row, cost_weight in zip(_REGRET_ROWS, COST_WEIGHTS, strict=True):
        best_utilities = (queries.quality - cost_weight * queries.cost)[:, :model_count].max(axis=1)
        regrets += (best_utilities - (quality[row] - cost_weight * cost[row])) / len(COST_WEIGHTS)
    return Score(quality.mean(axis=1)[None], cost.mean(axis=1)[None], regrets.reshape(1, BLOCK_COUNT, -1).mean(axis=2))


def score_table(
    table: RoutingTable,
    world: World,
    firm_indices: Iterable[int] | None = None,
    *,
    model_count: int = POOL_SIZE,
    executor: Executor | None = None,
) -> Score:
    """Score `table` on the test queries of `firm_indices`, by default of all firms."""
    indices = list(range(world.firm_count) if firm_indices is None else firm_indices)
    if executor:
        task_size = -(-len(indices) // _TASK_COUNT)
        tasks = [indices[start : start + task_size] for start in range(0, len(indices), task_size)]
        return concatenate_scores(executor.map(partial(score_table, table, world, model_count=model_count), tasks))
    return concatenate_scores(
        score_choices(choose_table_models(table, queries.embeddings), queries, model_count)
        for queries in (world.sample_queries(index, TEST_QUERY_COUNT) for index in indices)
    )


def compare_scores(score: Score, baseline: Score) -> Comparison:
    differences = baseline.block_regrets - score.block_regrets
    standard_errors = differences.std(axis=1, ddof=1) / np.sqrt(BLOCK_COUNT)
    return Comparison(differences.mean(axis=1), stats.t.ppf(0.975, BLOCK_COUNT - 1) * standard_errors)


def compute_upper_hull(cost: Floats, quality: Floats) -> tuple[Floats, Floats]:
    """Return the points, by increasing cost and quality, that no random mixture of other points dominates."""
    hull: list[tuple[float, float]] = []
    for index in np.lexsort((-quality, cost)):
        point = cost[index], quality[index]
        if hull and point[1] <= hull[-1][1]:
            continue
        while len(hull) > 1 and _compute_slope(hull[-2], hull[-1]) <= _compute_slope(hull[-1], point):
            hull.pop()
        hull.append(point)
    hull_cost, hull_quality = np.array(hull).T
    return hull_cost, hull_quality


def compute_costs_at_equal_quality(score: Score, baseline: Score, cost_weight: float = DEFAULT_COST_WEIGHT) -> Floats:
    """Return USD per query [2, F]: with `score` at the quality that `baseline` gives each firm, and with `baseline`.

    A firm whose quality at `cost_weight` is out of the reach of `score` keeps `baseline` and saves nothing.
    """
    column = FRONTIER_COST_WEIGHTS.index(cost_weight)
    costs = np.stack([baseline.cost[:, column]] * 2)
    for index, required_quality in enumerate(baseline.quality[:, column]):
        hull_cost, hull_quality = compute_upper_hull(score.cost[index], score.quality[index])
        costs[0, index] = np.interp(required_quality, hull_quality, hull_cost, right=costs[1, index])
    return costs


def compute_spend_saved(costs_at_equal_quality: Floats) -> float:
    """Return the share of spend saved, if every firm asks equally many queries."""
    spend, baseline_spend = costs_at_equal_quality.sum(axis=1)
    return float(1 - spend / baseline_spend)


def _compute_slope(start: tuple[float, float], end: tuple[float, float]) -> float:
    return (end[1] - start[1]) / (end[0] - start[0])
