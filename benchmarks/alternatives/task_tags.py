"""Other ways to upload task tags, each with the true tags and with random ones. See journal/task-tags.md.

python -m benchmarks.alternatives.task_tags --cache-directory DIR

Regret on a tuning world of generated legal text, from dollar sums and without atoms.
"""

import argparse
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
import pyarrow.parquet

from benchmarks.policy.legal_cache import LegalCase
from benchmarks.policy.legal_text import score_table
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.log_source import LogBatch
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.period_sums import clear_tasks
from fedrouter.formats.tasks import hash_task
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.legal.vocabulary import TASKS
from fedrouter.simulation.workers import create_worker_pool

# The length of the tag's coordinate beside a unit vector, and whether only cells with a single tag count.
DESIGNS = {
    "Cells count one member's tag": (0.0, False),
    "Only cells of one tag": (0.0, True),
    "Coordinates of length 0.15": (0.15, False),
    "Coordinates of length 0.4": (0.4, False),
}


@dataclass(frozen=True)
class BatchLog:
    batch: LogBatch

    def read_batches(self, _models, _embedding_space) -> Iterator[LogBatch]:
        yield self.batch

    def estimate_row_count(self) -> int:
        return len(self.batch.quality)


def append_tags(embeddings: np.ndarray, shares: np.ndarray, length: float) -> np.ndarray:
    tags = np.broadcast_to(length * shares, (len(embeddings), len(TASKS)))
    return np.hstack([embeddings, tags], dtype=np.float32) if length else embeddings


def measure_design(case: LegalCase, length: float, is_pure: bool, is_random: bool) -> list[float]:
    """Return the regret of requests with a tag, and of those without."""
    rng, identity, summaries, all_tasks = np.random.default_rng(0), np.eye(len(TASKS)), [], []
    for index, firm_id in enumerate(case.world.firm_ids):
        rows, log = case.load_rows(index), pyarrow.parquet.read_table(case.directory / firm_id / "log")
        tasks = np.array([TASKS.index(tag) for tag in log["task"].to_pylist()])
        all_tasks.append(tasks := rng.integers(len(TASKS), size=len(tasks)) if is_random else tasks)
        hashes = np.array(list(map(hash_task, TASKS)), np.uint32)[tasks] * (not length)
        rows = replace(rows, embeddings=append_tags(rows.embeddings, identity[tasks], length), task_hashes=hashes)
        space = EmbeddingSpace(dimension=rows.embeddings.shape[1])
        summary = summarize_with_ledger(
            Ledger(), BatchLog(rows), firm_id=firm_id, models=case.world.model_specs, embedding_space=space, tasks=TASKS
        )
        clear_tasks(summary.period_sums, is_pure & (summary.period_sums["task_count"] < summary.period_sums["count"]))
        summaries.append(summary)
    settings, embeddings = PolicySettings(max_atom_group_count=0), case.load_embeddings("current")
    queries = [
        replace(entry, tasks=rng.integers(len(TASKS), size=len(entry.tasks))) if is_random else entry
        for entry in case.queries
    ]
    regrets = []
    for tasks in (TASKS, ()):
        data = build_table_data(summaries, case.world.model_specs, None, version=1, settings=settings, tasks=tasks).data
        mean_shares = identity[np.concatenate(all_tasks)].mean(axis=0)
        shares = (identity[entry.tasks] if tasks else mean_shares for entry in queries)
        vectors = [append_tags(*pair, length) for pair in zip(embeddings, shares, strict=True)]
        regrets.append(1000 * score_table(RoutingTable(data), queries, vectors).mean_regret)
    return regrets


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--firms", type=int, default=150)
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    arguments = parser.parse_args()
    case = LegalCase(LegalWorld(1, arguments.firms, 1000, 7000), arguments.cache_directory)
    print("| Design | True tags | A request without one | Random tags | A request without one |\n|---|---|---|---|---|")
    with create_worker_pool(arguments.workers) as executor:
        case.fill_cache(executor)
        futures = {
            name: [executor.submit(measure_design, case, *design, is_random) for is_random in (False, True)]
            for name, design in DESIGNS.items()
        }
        for name, pair in futures.items():
            print(
                f"| {name} | {' | '.join(f'{value:.1f}' for future in pair for value in future.result())} |", flush=True
            )


if __name__ == "__main__":
    main()
