"""The share of a firm's uploaded evaluations and credit that is left after 3% of its rows are withdrawn."""

import argparse

import numpy as np

from fedrouter.client.ledger.retirement import withdraw_queries
from fedrouter.client.ledger.state import Ledger, WithholdReason
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.simulation.world import create_world

WITHDRAWN_SHARE, FIRM_COUNT = 0.03, 12


class _BatchLog:
    def __init__(self, batch):
        self._batch = batch

    def read_batches(self, models, embedding_space):
        yield self._batch

    def estimate_row_count(self):
        return len(self._batch.cost)


def measure_firm(world, index, row_count):
    """Return the shares of the evaluations in the next two uploads, and of the credit in the next one."""
    rng, ledger = np.random.default_rng(index), Ledger()
    models = rng.choice(world.firms[index].tried_models, row_count)
    log = _BatchLog(world.evaluate_models(index, world.sample_queries(index, row_count, 100), models, 100))
    options = {"firm_id": "firm", "models": world.models, "settings": ReleaseSettings(thread_count=1)}
    first = summarize_with_ledger(ledger, log, **options)
    queries = rng.choice(ledger.queries.count, round(WITHDRAWN_SHARE * row_count), replace=False)
    withdraw_queries(ledger, queries, WithholdReason.ERASED)
    later = [summarize_with_ledger(ledger, log, **options) for _ in range(2)]
    counts = [summary.list_entries()["count"].sum() for summary in (first, *later)]
    return counts[1] / counts[0], counts[2] / counts[0], later[0].summarized_weight / row_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=11)
    seed = parser.parse_args().seed
    for family in ("default", "rare-topics"):
        world = create_world(family, seed=seed, firm_count=FIRM_COUNT)
        for row_count in (500, 1500, 5000, 20000):
            shares = np.array([measure_firm(world, index, row_count) for index in range(FIRM_COUNT)])
            evaluations, later_evaluations, coverage = shares.mean(axis=0)
            print(
                f"{family} {row_count=}: evaluations={evaluations:.1%} (worst firm {shares[:, 0].min():.1%}), "
                f"a round later {later_evaluations:.1%}, coverage={coverage:.1%}"
            )


if __name__ == "__main__":
    main()
