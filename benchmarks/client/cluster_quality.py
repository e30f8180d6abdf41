"""What the client's clustering costs the cooperative: regret by queries per centroid and by number of rounds.

    python -m benchmarks.client.cluster_quality [--family default] [--firms 400] [--scale 0.05] [--seed 1]
    python -m benchmarks.client.cluster_quality --routerbench routerbench.npz

A variant is QUERIES_PER_CENTROID:ROUND_COUNT. With 0 rounds, a firm runs 20 iterations of k-means on its whole log
in memory and has no ledger, which is the reference for the streaming clusters.
"""

import argparse
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.policy import routerbench_protocol as protocol
from fedrouter import build_table
from fedrouter.client.evaluation.shrinkage import sum_cells
from fedrouter.client.ledger.state import Ledger
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.summarize.summarizer import summarize_with_ledger
from fedrouter.errors import InvalidLogError
from fedrouter.formats.federation import MAX_CENTROID_COUNT, MIN_CELL_SIZE, MIN_CENTROID_SIZE, EmbeddingSpace
from fedrouter.formats.summary import Summary
from fedrouter.numerics.clustering import fit_clusters
from fedrouter.simulation.scoring import get_model_indices, score_table
from fedrouter.simulation.workers import create_worker_pool, map_firms
from fedrouter.simulation.world import create_world


def summarize_in_memory(log, firm_id, models, queries_per_centroid):
    batches = list(log.read_batches(models, EmbeddingSpace()))
    names = ("embeddings", "model_indices", "quality", "cost")
    points, model_indices, quality, cost = (np.concatenate([getattr(b, name) for b in batches]) for name in names)
    centers, labels = fit_clusters(
        points, min(len(points) // queries_per_centroid, MAX_CENTROID_COUNT), iteration_count=20
    )
    is_large = np.bincount(labels) >= MIN_CENTROID_SIZE
    centers, labels = fit_clusters(points, is_large.sum(), initial_centers=centers[is_large], iteration_count=1)
    counts, *sums = sum_cells(labels, model_indices, (quality, cost), (len(centers), len(models)))
    counts, *sums = (values * (counts >= MIN_CELL_SIZE) for values in (counts, *sums))
    return Summary(
        firm_id, tuple(models), EmbeddingSpace(), centers, np.bincount(labels), counts.astype(np.int64), *sums
    )


def summarize_firm(queries_per_centroid, round_count, world, firm_index):
    firm_id, row_count = world.firm_ids[firm_index], world.row_counts[firm_index]
    if round_count == 0:
        return summarize_in_memory(world.get_log(firm_index), firm_id, world.models, queries_per_centroid)
    ledger, settings = Ledger(), ReleaseSettings(queries_per_centroid=queries_per_centroid)
    for number in range(1, round_count + 1):
        with suppress(InvalidLogError):
            log = world.get_log(firm_index, row_count * number // round_count)
            summary = summarize_with_ledger(ledger, log, firm_id=firm_id, models=world.model_specs, settings=settings)
    return summary


def describe_summaries(summaries, row_count):
    inertia = np.mean([1 - s.sizes @ np.square(s.centroids).sum(axis=1) / s.sizes.sum() for s in summaries])
    centroid_count = np.mean([len(summary.sizes) for summary in summaries])
    withheld_share = 1 - sum(summary.counts.sum() for summary in summaries) / row_count
    return f"inertia {inertia:.4f}  centroids {centroid_count:.0f}  withheld {withheld_share:.1%}"


def score_routerbench(data_path, queries_per_centroid, seed):
    data, settings = protocol.load_data_set(data_path), ReleaseSettings(queries_per_centroid=queries_per_centroid)
    logs, test_rows = protocol.split_firms(data, seed)
    summaries = [
        summarize_with_ledger(Ledger(), log, firm_id=f"firm-{index}", models=data.models, settings=settings)
        for index, log in enumerate(logs)
    ]
    table, embeddings = build_table(summaries, data.models), data.embeddings[test_rows]
    decisions = (table.route_batch(embeddings, weight) for weight in protocol.COST_WEIGHTS)
    choices = np.stack([get_model_indices(decision.models, data.models) for decision in decisions])
    row_count = sum(len(log.rows) for log in logs)
    return protocol.compute_score(data, test_rows, choices), describe_summaries(summaries, row_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--variants", default="30:1,40:1,60:1,100:1,40:0,40:10")
    parser.add_argument("--routerbench", type=Path)
    for name, default in (("family", "default"), ("firms", 400), ("scale", 0.05), ("seed", 1)):
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    with create_worker_pool() as executor:
        for variant in options.variants.split(","):
            queries_per_centroid, round_count = map(int, variant.split(":"))
            if options.routerbench and round_count == 1:
                function = partial(score_routerbench, options.routerbench, queries_per_centroid)
                scores, descriptions = zip(*executor.map(function, protocol.TUNING_SEEDS), strict=True)
                print(f"{variant:8} score {np.mean(scores):.4f}  {descriptions[0]}", flush=True)
            elif not options.routerbench:
                world = create_world(options.family, options.seed, options.firms, options.scale)
                summaries = map_firms(partial(summarize_firm, queries_per_centroid, round_count), world, executor)
                regret = score_table(build_table(summaries, world.model_specs), world, executor=executor).mean_regret
                description = describe_summaries(summaries, sum(world.row_counts))
                print(f"{variant:8} regret {regret:.5f}  {description}", flush=True)


if __name__ == "__main__":
    main()
