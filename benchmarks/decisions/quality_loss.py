"""What each `max_quality_loss` gives and costs at one `cost_weight`, on a first table.

python -m benchmarks.decisions.quality_loss --seeds 301 302 303

Each request is routed with its own length and again behind a document. Quality is the true one. Spend is relative to
no limit, and at the true costs for the requests' own lengths.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

import fedrouter
from benchmarks.year import loop
from benchmarks.year.__main__ import SIZES
from fedrouter.simulation.events import Event
from fedrouter.simulation.workers import create_worker_pool
from fedrouter.simulation.world import create_world
from fedrouter.simulation.year import create_year

# None is the default, which counts from the choice for the bare question.
LIMITS = 1.0, None, 0.15, 0.1, 0.05
QUESTION_TOKENS, DOCUMENT_TOKENS = 100, 100_000


def score_firm(run: loop.Run, cost_weight: float, firm_index: int) -> np.ndarray:
    """Return [limit, prompt kind, (quality, cost)] for the own length, the bare question and the document."""
    table = fedrouter.load_table(run.get_table_path(1))
    requests = run.year.sample_test_requests(firm_index, 1, loop.TEST_REQUEST_COUNT)
    input_prices = np.array([model.input_price for model in table.header.models]) / 1e6
    rows, results = np.arange(len(requests.embeddings)), np.empty((len(LIMITS), 3, 2))
    for limit_index, limit in enumerate(LIMITS):
        for kind_index, lengths in enumerate((requests.input_tokens, QUESTION_TOKENS, DOCUMENT_TOKENS)):
            names = table.route_batch(
                requests.embeddings, cost_weight, input_tokens=lengths, max_quality_loss=limit
            ).models
            models = np.array([table.models.index(name) for name in names])
            costs = requests.cost[rows, models] + (lengths - requests.input_tokens) * input_prices[models]
            results[limit_index, kind_index] = requests.quality[rows, models].mean(), costs.mean()
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--families", nargs="+", default=["default"])
    parser.add_argument("--cost-weights", nargs="+", type=float, default=[10.0])
    parser.add_argument("--workers", type=int)
    options = parser.parse_args()
    print("| Family | Seed | Weight | Limit | Quality | Spend | Bare question | Behind a document | Its spend |")
    with create_worker_pool(options.workers) as executor:
        for family, seed in ((family, seed) for family in options.families for seed in options.seeds):
            with tempfile.TemporaryDirectory() as directory:
                run = loop.Run(create_year(create_world(family, seed, *SIZES["small"]), Event()), Path(directory))
                run.map_firms(loop.write_first_log, executor)
                summaries = run.map_firms(loop.summarize_firm, executor, 1)
                fedrouter.build_table(summaries, models=run.year.get_pool(1)).save(run.get_table_path(1))
                for weight in options.cost_weights:
                    quality, costs = np.mean(run.map_firms(score_firm, executor, weight), axis=0).transpose(2, 0, 1)
                    for limit, (own, bare, document), spend in zip(LIMITS, quality, costs / costs[0], strict=True):
                        cells = f"{own:.3f} | {spend[0]:.2f} | {bare:.3f} | {document:.3f} | {spend[2]:.1f}"
                        print(f"| {family} | {seed} | {weight:g} | {limit or 'default'} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
