"""The grades after which a table follows a drop of 0.2 in the most used model's quality, by rows per round.

Each federation starts from the same state for every cadence. `reported` is the count at the first table that lists the
change, and `moved` that at the first one that has taken 80% of the model's traffic away. `single` is the fewest grades
that suffice if one round holds them all. Counts are over all firms and models.
"""

import argparse
import copy
import dataclasses
import itertools
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.policy.builder import build_table_data
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.world import create_world

QUALITY_DROP, MOVED_SHARE = 0.2, 0.8
FIRST_ROW_COUNT, BASELINE_ROUND_COUNT, BASELINE_ROW_COUNT = 4000, 2, 100
QUERY_STREAM = 9


class Federation:
    """Firms that route by the latest table and grade every answer. Row counts are per firm."""

    def __init__(self, seed: int, firm_count: int, max_row_count: int) -> None:
        self.world, firms = create_world(seed=seed, firm_count=firm_count), range(firm_count)
        query_count = BASELINE_ROUND_COUNT * BASELINE_ROW_COUNT + max_row_count
        self.queries = [self.world.sample_queries(firm, query_count, QUERY_STREAM) for firm in firms]
        self.logs = [self.world.get_log(firm, FIRST_ROW_COUNT) for firm in firms]
        self.test_embeddings = np.vstack([self.world.sample_queries(firm, 300).embeddings for firm in firms])
        self.ledgers, self.table, self.row_count = [Ledger() for _ in firms], None, 0
        self.publish_table()

    def publish_table(self) -> None:
        options = {"models": self.world.models, "table": self.table, "settings": ReleaseSettings(thread_count=1)}
        summaries = [
            summarize_with_ledger(ledger, log, firm_id=firm_id, **options)
            for ledger, log, firm_id in zip(self.ledgers, self.logs, self.world.firm_ids, strict=True)
        ]
        previous = self.table and self.table.data
        self.table = RoutingTable(
            build_table_data(summaries, self.world.models, previous, version=10 + self.row_count).data
        )

    def run_round(self, row_count: int) -> None:
        for firm, all_queries in enumerate(self.queries):
            queries = all_queries.select_rows(np.arange(self.row_count, self.row_count + row_count))
            models = list(map(self.world.models.index, self.table.route_batch(queries.embeddings).models))
            batch = self.world.evaluate_models(firm, queries, models, 11 + self.row_count)
            batch = dataclasses.replace(batch, table_versions=np.full(row_count, self.table.version))
            self.logs[firm] = self.logs[firm].append_batch(batch)
        self.row_count += row_count
        self.publish_table()

    def count_choices(self, model: str) -> int:
        return self.table.route_batch(self.test_embeddings).models.count(model)


def measure_grade_counts(seed: int, options: argparse.Namespace) -> str:
    firm_count, max_row_count = options.firms, options.max_grades // options.firms
    initial = Federation(seed, firm_count, max_row_count)
    for _ in range(BASELINE_ROUND_COUNT):
        initial.run_round(BASELINE_ROW_COUNT)
    model = max(initial.world.models, key=initial.count_choices)
    column, choice_count = initial.world.models.index(model), initial.count_choices(model)
    for queries in initial.queries:
        queries.quality[:, column] = (queries.quality[:, column] - QUALITY_DROP).clip(0.01, 1)
    results = []
    for size in (*options.round_sizes, "single"):
        federation, counts = copy.deepcopy(initial), {}
        steps = np.unique(np.geomspace(5, max_row_count, 25).astype(int)).tolist()
        if size != "single":
            steps = range(step := max(size // firm_count, 1), max_row_count + 1, step)
        for row_count in steps:
            federation = copy.deepcopy(initial) if size == "single" else federation
            federation.run_round(initial.row_count + row_count - federation.row_count)
            if any(change.model == model for change in federation.table.header.model_changes):
                counts.setdefault("reported", row_count * firm_count)
            if federation.count_choices(model) <= (1 - MOVED_SHARE) * choice_count:
                counts.setdefault("moved", row_count * firm_count)
            if len(counts) == 2:
                break
        results.append(f"{size}: reported={counts.get('reported')} moved={counts.get('moved')}")
    return f"seed={seed} " + "; ".join(results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", nargs="+", type=int, default=[301], help="1 to 99 are for tuning")
    parser.add_argument("--firms", type=int, default=3)
    parser.add_argument("--round-sizes", nargs="+", type=int, default=[12, 60])
    parser.add_argument("--max-grades", type=int, default=600)
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.workers) as executor:
        for line in executor.map(measure_grade_counts, options.seeds, itertools.repeat(options)):
            print(line, flush=True)


if __name__ == "__main__":
    main()
