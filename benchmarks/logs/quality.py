"""Checks `client evaluate` and the local blend against the simulation's ground truth.

python -m benchmarks.logs.quality evaluate --families default confounded
python -m benchmarks.logs.quality blend --families heterogeneous default graders
"""

import argparse
from functools import partial

import numpy as np
import xxhash

from fedrouter.client.evaluation.blend_sample import create_blend
from fedrouter.client.evaluation.comparison import compare_routers, hold_out_rows
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.log_source import LogBatch
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.policy.builder import build_table
from fedrouter.policy.table.blend import apply_blend
from fedrouter.policy.table.reference import quantize_embeddings
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.baselines.local import score_local_router
from fedrouter.simulation.scoring import score_table
from fedrouter.simulation.workers import create_worker_pool, map_firms
from fedrouter.simulation.world import create_world

COST_WEIGHT = 10.0


def summarize_firm(world, firm_index):
    log, firm_id, settings = world.get_log(firm_index), world.firm_ids[firm_index], ReleaseSettings(thread_count=1)
    return summarize_with_ledger(Ledger(), log, firm_id=firm_id, models=world.model_specs[:14], settings=settings)


def measure_blend(table, world, firm_index):
    blend = create_blend(world.get_log(firm_index), table)
    tables = table, RoutingTable(apply_blend(table.data, blend))
    scores = [score_local_router(world, firm_index), *(score_table(entry, world, [firm_index]) for entry in tables)]
    return [score.mean_regret for score in scores]


def measure_estimator(table, world, firm_index):
    """Return the true gain of the table over the own router, its estimate and margin, and two simpler estimates."""
    data = hold_out_rows(world.get_log(firm_index), table.data)
    gain = compare_routers(data, COST_WEIGHT).results[1].shared_table_gain
    utility = compute_true_utility(world, firm_index, data)
    rows, (shared, own, _) = np.arange(len(data.rows)), data.choose_models(COST_WEIGHT, None)
    observed, logged = data.rows.quality - COST_WEIGHT * data.rows.cost, data.estimator.logged_models
    predicted = data.own_estimates[0] - COST_WEIGHT * data.own_estimates[1]
    return (
        np.mean(utility[rows, shared] - utility[rows, own]),
        gain.mean,
        gain.margin,
        observed[shared == logged].mean() - observed[own == logged].mean(),
        np.mean(predicted[rows, shared] - predicted[rows, own]),
    )


def compute_true_utility(world, firm_index, data):
    """Replay the log's generator to get the expected outcome of every tried model on the held-out rows."""
    firm, keys, utilities = world.firms[firm_index], [], []
    create_batch = world._create_batch

    def record_batch(queries, *arguments) -> LogBatch:
        batch = create_batch(queries, *arguments)
        quality, cost = world.simulated_models.compute_expectations(queries, data.models[None], firm.preferences)
        keys.extend(map(xxhash.xxh3_64_intdigest, quantize_embeddings(batch.embeddings)))
        utilities.append(quality - COST_WEIGHT * cost)
        return batch

    vars(world)["_create_batch"] = record_batch
    for _ in world.generate_batches(firm_index, world.row_counts[firm_index]):
        pass
    del vars(world)["_create_batch"]
    rows_by_key = {key: row for row, key in enumerate(keys)}
    return np.concatenate(utilities)[[rows_by_key[key] for key in data.rows.keys.tolist()]]


def print_blend_results(family, results):
    local, shared, blended = results.T
    print(f"{family}: local regret {local.mean():.4f}")
    for name, regrets in (("shared", shared), ("blended", blended)):
        print(
            f"  {name}: regret {regrets.mean():.4f}, worst firm {regrets.max():.4f}, "
            f"beats the local router for {(regrets < local).sum()} of {len(local)}"
        )


def print_estimator_results(family, results):
    truth, estimate, margin, matched, predicted = results.T
    coverage = np.mean(np.abs(estimate - truth) <= margin)
    print(f"{family}: true gain {truth.mean():.4f}, mean margin {margin.mean():.4f}, coverage {coverage:.0%}")
    for name, values in (("doubly robust", estimate), ("matched rows", matched), ("prediction only", predicted)):
        print(f"  {name}: bias {np.mean(values - truth):+.4f}, RMSE {np.sqrt(np.mean((values - truth) ** 2)):.4f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("subject", choices=["evaluate", "blend"])
    parser.add_argument("--families", nargs="+", default=["default"])
    parser.add_argument("--firms", type=int, default=100)
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=7)
    parser.add_argument("--unseen", action="store_true", help="Measure firms that did not upload.")
    arguments = parser.parse_args()
    measure, print_results = {
        "evaluate": (measure_estimator, print_estimator_results),
        "blend": (measure_blend, print_blend_results),
    }[arguments.subject]
    with create_worker_pool() as executor:
        for family in arguments.families:
            world = create_world(family, seed=arguments.seed, firm_count=arguments.firms, scale=arguments.scale)
            summaries = map_firms(summarize_firm, world, executor)
            table = build_table(summaries[1::2] if arguments.unseen else summaries, world.model_specs[:14])
            firm_indices = range(0, world.firm_count, 2 if arguments.unseen else 1)
            print_results(family, np.array(list(executor.map(partial(measure, table, world), firm_indices))))


if __name__ == "__main__":
    main()
