"""The 10-firm protocol of "Federate the Router" (arXiv 2601.22318) on RouterBench (Hu et al., 2024).

The data is not part of this project. It is an .npz file with `embeddings` [n, dimension], `quality` and `cost`
[n, model_count], `model_names` and `task_names` [n].
"""

import argparse
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.policy.cases import parse_seeds
from fedrouter.client.log_source import LogBatch
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.tasks import hash_task
from fedrouter.simulation.scoring import compute_upper_hull

FIRM_COUNT = 10
COST_WEIGHTS = np.geomspace(1e-2, 1e7, 100).tolist()
TUNING_SEEDS, REPORTED_SEEDS = range(5), range(301, 306)
TARGET_SCORE = 0.728
_TASK_CONCENTRATION, _MODEL_CONCENTRATION, _TRAINING_SHARE = 0.6, 0.45, 0.75


@dataclass(frozen=True)
class DataSet:
    embeddings: np.ndarray
    quality: np.ndarray
    cost: np.ndarray
    models: tuple[str, ...]
    tasks: np.ndarray


@dataclass(frozen=True)
class FirmLog:
    """A `LogSource` with one evaluation of each of the data set's `rows`."""

    data: DataSet
    rows: np.ndarray
    model_indices: np.ndarray

    def get_batch(self) -> LogBatch:
        cells = self.rows, self.model_indices
        task_hashes = np.array([hash_task(task) for task in self.data.tasks[self.rows].tolist()], np.uint32)
        values = self.data.quality[cells], self.data.cost[cells]
        return LogBatch(self.data.embeddings[self.rows], self.model_indices, *values, task_hashes=task_hashes)

    def read_batches(self, models: Sequence[str], embedding_space: EmbeddingSpace) -> Iterator[LogBatch]:
        assert tuple(models) == self.data.models
        yield self.get_batch()

    def estimate_row_count(self) -> int:
        return len(self.rows)


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("data_path", type=Path, help="RouterBench as an .npz file")
    parser.add_argument(
        "--seeds",
        type=lambda text: parse_seeds(text, TUNING_SEEDS, REPORTED_SEEDS),
        default="tuning",
        help="tuning, reported, or comma-separated integers",
    )
    return parser


def load_data_set(path: Path) -> DataSet:
    with np.load(path) as archive:
        return DataSet(
            archive["embeddings"].astype(np.float32),
            archive["quality"].astype(np.float64),
            archive["cost"].astype(np.float64),
            tuple(name.replace(" ", "-") for name in archive["model_names"].tolist()),
            archive["task_names"],
        )


def split_firms(data: DataSet, seed: int) -> tuple[list[FirmLog], np.ndarray]:
    """Return each firm's log and all test rows. Tasks and models are spread unevenly over the firms."""
    rng = np.random.default_rng(seed)
    owners = np.empty(len(data.tasks), np.intp)
    for task in np.unique(data.tasks):
        task_rows = rng.permutation(np.flatnonzero(data.tasks == task))
        ends = len(task_rows) * rng.dirichlet([_TASK_CONCENTRATION] * FIRM_COUNT).cumsum()
        for firm_index, rows in enumerate(np.split(task_rows, np.rint(ends[:-1]).astype(int))):
            owners[rows] = firm_index
    logs, test_rows = [], []
    for firm_index in range(FIRM_COUNT):
        rows = rng.permutation(np.flatnonzero(owners == firm_index))
        training_rows, held_out_rows = np.split(rows, [int(_TRAINING_SHARE * len(rows))])
        model_shares = rng.dirichlet([_MODEL_CONCENTRATION] * len(data.models))
        model_indices = rng.choice(len(data.models), len(training_rows), p=model_shares)
        logs.append(FirmLog(data, training_rows, model_indices.astype(np.int32)))
        test_rows.append(held_out_rows)
    return logs, np.concatenate(test_rows)


def compute_score(data: DataSet, test_rows: np.ndarray, choices: np.ndarray) -> float:
    """Return the mean quality over log-spaced budgets, from the cheapest model's mean cost to the dearest one's.

    `choices` [point_count, len(test_rows)] are the points of the frontier, which may be mixed. Below the cheapest
    point, the share of queries that the budget cannot pay for scores 0.
    """
    cost, quality = compute_upper_hull(
        data.cost[test_rows, choices].mean(axis=1), data.quality[test_rows, choices].mean(axis=1)
    )
    model_costs = data.cost[test_rows].mean(axis=0)
    budgets = np.geomspace(model_costs.min(), model_costs.max(), 2001)
    return float(np.interp(budgets, [0, *cost], [0, *quality]).mean())


def format_scores(scores_by_router: dict[str, list[float]]) -> str:
    lines = ["| Router | Score | Each seed |", "|---|---|---|"]
    for name, scores in scores_by_router.items():
        lines.append(f"| {name} | {np.mean(scores):.4f} | {' '.join(f'{score:.4f}' for score in scores)} |")
    return "\n".join(lines)
