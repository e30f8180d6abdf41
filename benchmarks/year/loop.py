"""The closed loop, through the public Python API with default settings: summarize, build, blend, route, grade."""

import time
from collections.abc import Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet

import fedrouter
from fedrouter.client.settings import ReleaseSettings
from fedrouter.policy.table.kernels import FLAG_EXPLORED, NO_MODEL
from fedrouter.policy.table.routing_table import create_parameters, set_row_parameters
from fedrouter.router.migration.blend_rules import apply_released_rules
from fedrouter.router.settings import DEFAULT_EXPLORATION_RATE
from fedrouter.simulation.models import MODEL_NAMES
from fedrouter.simulation.year import Requests, Year

TEST_REQUEST_COUNT = 1000

load_table = lru_cache(maxsize=1)(fedrouter.load_table)


@dataclass(frozen=True)
class Run:
    """One simulated year. The firms' logs and ledgers, and the tables, are files under `directory`."""

    year: Year
    directory: Path
    round_count: int = 16
    has_blend: bool = True
    exploration_rate: float = DEFAULT_EXPLORATION_RATE
    expired_round_count: int | None = None
    # These firms act as in release 0.2.1: no blend, no exploration, no marks on routed rows and no table in a summary.
    old_firm_share: float = 0.0
    has_released_blend: bool = False

    def is_upgraded(self, firm_index: int) -> bool:
        return firm_index >= self.old_firm_share * self.year.world.firm_count

    def get_exploration_rate(self, firm_index: int) -> float:
        has_feedback = self.is_upgraded(firm_index) and self.year.count_graded_requests(firm_index)
        return self.exploration_rate if has_feedback else 0.0

    def get_log_path(self, firm_index: int, period: int) -> Path:
        return self.directory / f"log-{firm_index}" / f"{period:03d}.parquet"

    def get_table_path(self, round_number: int) -> Path:
        return self.directory / f"{round_number}.table"

    def map_firms(self, function, executor: Executor, *arguments) -> list:
        """Return `function(self, *arguments, firm_index)` for every firm."""
        return list(executor.map(partial(function, self, *arguments), range(self.year.world.firm_count)))


def compute_regrets(year: Year, firm_index: int, period: int, requests: Requests) -> np.ndarray:
    """Return the regret [n, model_count] of each model of the period's pool."""
    utility = (requests.quality - year.get_cost_weight(firm_index) * requests.cost)[:, : len(year.get_pool(period))]
    return utility.max(axis=1, keepdims=True) - utility


def write_period(run: Run, firm_index: int, period: int, columns: dict) -> None:
    path = run.get_log_path(firm_index, period)
    path.parent.mkdir(parents=True, exist_ok=True)
    pyarrow.parquet.write_table(pa.table(columns), path, compression="none", use_dictionary=["model"])
    if retained_count := run.year.event.retained_period_count:
        run.get_log_path(firm_index, period - retained_count).unlink(missing_ok=True)


def write_first_log(run: Run, firm_index: int) -> None:
    write_period(run, firm_index, 0, run.year.create_first_log(firm_index))


def summarize_firm(run: Run, round_number: int, firm_index: int) -> fedrouter.Summary:
    has_table = round_number > 1 and run.is_upgraded(firm_index)
    return fedrouter.summarize_log(
        run.get_log_path(firm_index, 0).parent,
        firm_id=run.year.world.firm_ids[firm_index],
        models=run.year.get_pool(round_number),
        state_directory=run.directory / f"state-{firm_index}",
        table=load_table(run.get_table_path(round_number - 1)) if has_table else None,
        settings=ReleaseSettings(expired_round_count=run.expired_round_count),
    )


def route_requests(run: Run, table, firm_index: int, requests: Requests, explore) -> np.ndarray:
    """Return the decision records, which unlike the result of `route_batch` hold each row's estimates."""
    fields = table.parse_parameters(run.year.get_cost_weight(firm_index), None, None, None, False, max_quality_loss=1)
    input_tokens = requests.input_tokens if run.year.event.has_token_counts else None
    parameters = set_row_parameters(create_parameters(*fields), len(requests.topics), input_tokens, explore)
    return table.decide(requests.embeddings, parameters)[1]


def get_models(decisions: np.ndarray) -> np.ndarray:
    return decisions["ranking"] & NO_MODEL


def apply_blend(table, blend, has_released_rules: bool):
    """`has_released_rules` selects those of release 0.3.4."""
    if has_released_rules:
        return fedrouter.RoutingTable(apply_released_rules(table.data, replace(blend, format_version=3)))
    return table.apply_blend(blend)


def run_period(run: Run, period: int, firm_index: int) -> dict:
    """Route and grade one period of a firm's traffic, and score the table that its nodes decide from."""
    table = load_table(run.get_table_path(period))
    if run.has_blend and run.is_upgraded(firm_index):
        blend = fedrouter.create_blend(run.get_log_path(firm_index, 0).parent, table)
        table = apply_blend(table, blend, run.has_released_blend)
    if run.year.count_graded_requests(firm_index):
        write_period(run, firm_index, period, route_period(run, table, period, firm_index))
    return score_period(run, table, period, firm_index)


def route_period(run: Run, table, period: int, firm_index: int) -> dict:
    """Return the columns that the period adds to the firm's log."""
    year, row_count = run.year, run.year.count_graded_requests(firm_index)
    requests = year.sample_requests(firm_index, period, row_count)
    explore = np.random.default_rng([firm_index, period]).random(row_count) < run.get_exploration_rate(firm_index)
    decisions = route_requests(run, table, firm_index, requests, explore)
    columns = year.grade_answers(firm_index, period, requests, get_models(decisions))
    marks = {
        "table_version": np.full(row_count, table.version),
        "is_exploration": decisions["flags"] & FLAG_EXPLORED != 0,
        "expected_quality": decisions["quality"].astype(np.float64),
        "expected_cost": decisions["cost"].astype(np.float64),
    }
    return columns | marks if run.is_upgraded(firm_index) else columns


def score_period(run: Run, table, period: int, firm_index: int) -> dict:
    year, shared_table = run.year, load_table(run.get_table_path(period))
    exploration_rate = run.get_exploration_rate(firm_index)
    requests, rows = year.sample_test_requests(firm_index, period, TEST_REQUEST_COUNT), np.arange(TEST_REQUEST_COUNT)
    regrets = compute_regrets(year, firm_index, period, requests)
    decisions = route_requests(run, table, firm_index, requests, False)
    probabilities = np.zeros(regrets.shape)
    probabilities[rows, get_models(decisions)] = 1 - exploration_rate
    probabilities[rows, get_models(route_requests(run, table, firm_index, requests, True))] += exploration_rate
    return {
        "regret": (probabilities * regrets).sum(axis=1),
        "greedy": regrets[rows, get_models(decisions)],
        "shared": regrets[rows, get_models(route_requests(run, shared_table, firm_index, requests, False))],
        "shares": np.pad(probabilities.mean(axis=0), (0, len(MODEL_NAMES) - regrets.shape[1])),
        "oracle_shares": np.bincount(regrets.argmin(axis=1), minlength=len(MODEL_NAMES)) / len(rows),
        "input_tokens": requests.input_tokens,
        "expected_cost": decisions["cost"].copy(),
        "true_cost": requests.cost[rows, get_models(decisions)],
    }


def stack_results(firms: Sequence[dict]) -> dict:
    return {name: np.stack([firm[name] for firm in firms]) for name in firms[0]}


def simulate_rounds(run: Run, executor: Executor, score_baselines=None) -> Iterator[dict]:
    """Yield each round's results: the arrays of `run_period`, stacked over firms, and those of `score_baselines`.

    The simulation continues after the last round whose table is in `run.directory`.
    """
    completed_count = len(list(run.directory.glob("*.table")))
    table = fedrouter.load_table(run.get_table_path(completed_count)) if completed_count else None
    if table is None:
        run.map_firms(write_first_log, executor)
    for round_number in range(completed_count + 1, run.round_count + 1):
        summaries = run.map_firms(summarize_firm, executor, round_number)
        start_time = time.perf_counter()
        table = fedrouter.build_table(summaries, models=run.year.get_pool(round_number), previous=table)
        results = {"table": table, "build_seconds": time.perf_counter() - start_time}
        table.save(run.get_table_path(round_number))
        if score_baselines:
            results |= score_baselines(run, round_number, executor)
        firms = run.map_firms(run_period, executor, round_number)
        yield results | stack_results(firms)
