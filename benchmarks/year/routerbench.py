"""The closed loop on RouterBench's real texts, answers and costs, with the default embedder.

python -m benchmarks.year.routerbench routerbench.npz routerbench_text.parquet

Real data has no true expected quality, so the reference is a router that knows each query's task, and every model's
current result on every training query. Each series is the utility lost against it, in thousandths, and can be negative.
"""

import argparse
import itertools
import tempfile
from dataclasses import replace
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet

from benchmarks.policy.routerbench_protocol import load_data_set
from benchmarks.year.loop import TEST_REQUEST_COUNT, Run, compute_regrets, simulate_rounds
from benchmarks.year.refitted import RefittedBaselines
from benchmarks.year.report import CHANGE_PERIOD, REGRET_SERIES, count_alarms
from fedrouter import ModelSpec
from fedrouter.embedders import load_embedder, resolve_embedder
from fedrouter.simulation.events import EVENTS
from fedrouter.simulation.models import MODEL_NAMES
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.year import FIRM_COST_WEIGHTS, PERIOD_TRAFFIC_SHARE, Requests

EVENT_NAMES = ("unchanged", "worse", "better", "better-in-area", "good-model", "new-topics", "expiry")
_FIRM_COUNT, _FIRST_ROW_COUNT, _TRIED_MODEL_COUNT, _TRAINING_SHARE = 40, 2000, 4, 0.75
# A model that gets worse answers like the weakest. One that gets better answers like the strongest.
_MOST_USED, _RARELY_USED = "zero-one-ai/Yi-34B-Chat", "meta/llama-2-70b-chat"
_WEAKEST, _STRONGEST = "mistralai/mistral-7b-chat", "gpt-4-1106-preview"
_CHANGED_AREA, _NEW_AREAS = "mmlu", ("grade", "mbpp", "winogrande")


class Cooperative(NamedTuple):
    firm_count: int = _FIRM_COUNT
    firm_ids: tuple[str, ...] = tuple(f"firm-{index}" for index in range(_FIRM_COUNT))


class RecordedYear:
    """Takes the place of `simulation.year.Year`. Firms draw from the same training queries, and none repeats one."""

    world = Cooperative()

    def __init__(self, data_path: Path, text_path: Path, event_name: str, seed: int) -> None:
        self._arguments, self._seed = (data_path, text_path, event_name, seed), seed
        self.event, self.change_period = replace(EVENTS[event_name], has_token_counts=False), CHANGE_PERIOD
        data, rng = load_data_set(data_path), np.random.default_rng(seed)
        texts = pyarrow.parquet.read_table(text_path)["query"].to_pylist()
        self._embeddings = load_embedder(resolve_embedder("default")).embed_texts(texts)
        task_names, self._tasks = np.unique(data.tasks, return_inverse=True)
        areas = np.char.partition(data.tasks, "-")[:, 0]
        self._is_new_topic = np.isin(areas, _NEW_AREAS) & (self.event.new_topic_share > 0)
        self._is_training = rng.random(len(texts)) < _TRAINING_SHARE
        self._task_weights = rng.gamma(0.6, size=(_FIRM_COUNT, len(task_names))) + 1e-9
        # The changed model comes last, because a pool is a prefix of the models.
        changed_index = data.models.index(_RARELY_USED if self.event.skill_change > 0 else _MOST_USED)
        columns = np.roll(np.arange(len(data.models)), -1 - changed_index)
        self.changed_model = len(columns) - 1
        self._quality, self._cost = data.quality[:, columns], data.cost[:, columns]
        self._later_quality = self._quality.copy()
        if self.event.skill_change:
            rows = (areas == _CHANGED_AREA) | (not self.event.is_in_one_area)
            source_index = data.models.index(_STRONGEST if self.event.skill_change > 0 else _WEAKEST)
            self._later_quality[rows, -1] = data.quality[rows, source_index]

    def __reduce__(self):
        return load_year, self._arguments

    def get_pool(self, period: int) -> tuple[ModelSpec, ...]:
        is_withheld = period < CHANGE_PERIOD and self.event.new_model_skill_change is not None
        return tuple(map(ModelSpec, MODEL_NAMES[: self._cost.shape[1] - is_withheld]))

    def get_price_factors(self, period: int) -> np.ndarray:
        return np.ones(len(MODEL_NAMES))

    def get_cost_weight(self, firm_index: int) -> float:
        return FIRM_COST_WEIGHTS[firm_index % len(FIRM_COST_WEIGHTS)]

    def count_graded_requests(self, firm_index: int) -> int:
        return round(PERIOD_TRAFFIC_SHARE * _FIRST_ROW_COUNT)

    def sample_requests(self, firm_index: int, period: int, count: int) -> Requests:
        """Every period draws from the queries that the firm's earlier periods left."""
        rng, is_unused = np.random.default_rng([self._seed, firm_index, 0]), self._is_training.copy()
        for earlier_period in range(period + 1):
            probabilities = self._compute_probabilities(firm_index, earlier_period, is_unused)
            rows = rng.choice(len(is_unused), count if earlier_period else _FIRST_ROW_COUNT, False, probabilities)
            is_unused[rows] = False
        return self._create_requests(rows, period)

    def sample_test_requests(self, firm_index: int, period: int, count: int) -> Requests:
        probabilities = self._compute_probabilities(firm_index, period, ~self._is_training)
        rows = np.random.default_rng([self._seed, firm_index, 1]).choice(len(probabilities), count, p=probabilities)
        return self._create_requests(rows, period)

    def create_first_log(self, firm_index: int) -> dict:
        rng = np.random.default_rng([self._seed, firm_index, 2])
        models = rng.choice(rng.permutation(len(self.get_pool(0)))[:_TRIED_MODEL_COUNT], _FIRST_ROW_COUNT)
        return self.grade_answers(firm_index, 0, self.sample_requests(firm_index, 0, _FIRST_ROW_COUNT), models)

    def grade_answers(self, firm_index: int, period: int, requests: Requests, models: np.ndarray) -> dict:
        cells = np.arange(len(models)), models
        return {
            "embedding": pa.FixedSizeListArray.from_arrays(requests.embeddings.ravel(), requests.embeddings.shape[1]),
            "model": pa.array(MODEL_NAMES).take(models),
            "quality": requests.quality[cells],
            "cost": requests.cost[cells],
        }

    def score_reference(self, period: int) -> tuple[float, float]:
        """Return the reference's mean regret against the best answers, and its traffic share of the changed model."""
        training, results = self._create_requests(np.flatnonzero(self._is_training), period), []
        memberships = np.eye(self._task_weights.shape[1])[training.topics].T
        quality_sums, cost_sums = memberships @ training.quality, memberships @ training.cost
        for firm_index in range(_FIRM_COUNT):
            utilities = (quality_sums - self.get_cost_weight(firm_index) * cost_sums)[:, : len(self.get_pool(period))]
            requests = self.sample_test_requests(firm_index, period, TEST_REQUEST_COUNT)
            models = utilities.argmax(axis=1)[requests.topics]
            regrets = compute_regrets(self, firm_index, period, requests)[np.arange(len(models)), models]
            results.append((regrets.mean(), np.mean(models == self.changed_model)))
        return tuple(np.mean(results, axis=0))

    def _compute_probabilities(self, firm_index: int, period: int, is_allowed: np.ndarray) -> np.ndarray:
        is_available = is_allowed & (~self._is_new_topic | (period >= CHANGE_PERIOD))
        weights = self._task_weights[firm_index, self._tasks] * is_available
        return weights / weights.sum()

    def _create_requests(self, rows: np.ndarray, period: int) -> Requests:
        quality, cost = (self._later_quality if period >= CHANGE_PERIOD else self._quality)[rows], self._cost[rows]
        lengths = {"input_tokens": np.zeros(len(rows), np.int64), "input_cost": np.zeros_like(cost)}
        return Requests(
            embeddings=self._embeddings[rows], topics=self._tasks[rows], quality=quality, cost=cost, **lengths
        )


@lru_cache(maxsize=1)
def load_year(*arguments) -> RecordedYear:
    return RecordedYear(*arguments)


def summarize_round(year: RecordedYear, period: int, results: dict) -> dict[str, float]:
    reference_regret, reference_share = year.score_reference(period)
    row = {name: 1000 * (results[name].mean() - reference_regret) for name in REGRET_SERIES if name in results}
    row |= {"share": 100 * results["shares"][:, year.changed_model].mean(), "reference_share": 100 * reference_share}
    return row | dict(zip(("true_alarms", "false_alarms"), count_alarms(year, results["table"]), strict=True))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_path", type=Path)
    parser.add_argument("text_path", type=Path)
    parser.add_argument("--events", nargs="+", choices=EVENT_NAMES, default=EVENT_NAMES)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="1 to 99 are for tuning")
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--baselines", nargs="+", choices=("own", "pooled"), default=())
    parser.add_argument("--released-blend", action="store_true", help="apply blends as release 0.3.4 did")
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    with create_worker_pool(options.workers) as executor:
        for seed, event_name in itertools.product(options.seeds, options.events):
            year = load_year(options.data_path, options.text_path, event_name, seed)
            with tempfile.TemporaryDirectory() as directory:
                run = Run(year, Path(directory), options.rounds, has_released_blend=options.released_blend)
                baselines = RefittedBaselines(options.baselines)
                rounds = enumerate(simulate_rounds(run, executor, baselines.score_round), 1)
                rows = [summarize_round(year, period, results) for period, results in rounds]
            print(event_name, seed, "(the last column is the mean after the event's first round)")
            for name in rows[0]:
                values = [row[name] for row in rows]
                print(
                    f"  {name:16}",
                    *(f"{value:5.1f}" for value in [*values, np.mean(values[CHANGE_PERIOD:])]),
                    flush=True,
                )


if __name__ == "__main__":
    main()
