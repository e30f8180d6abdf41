"""Replaces the expired uploads of the largest fifth of 100 firms by the previous table's estimates, and prints regrets.

Such a table keeps evidence that may have been erased. See journal/bug-expired-uploads-raise-regret.md.
"""

import argparse
from dataclasses import replace

import numpy as np

from benchmarks.policy.cache import summarize_firm
from benchmarks.policy.cases import Case
from fedrouter import build_table
from fedrouter.formats.summary import Summary
from fedrouter.policy.builder.incremental.residuals import find_regions
from fedrouter.policy.table.reference import compute_center_estimates
from fedrouter.simulation.scoring import score_table

SUBSTITUTE_COUNT, MIN_CELL_COUNT, MAX_CENTROID_COUNT = 3, 5, 256


def create_substitutes(previous, summaries):
    """Return summaries of the samples that `previous` has beyond `summaries`, at its own estimates."""
    arrays = previous.data.arrays
    counts = arrays.sample_counts[:-1].astype(np.int64)
    for summary in summaries:
        entries = summary.list_entries()
        regions = find_regions(arrays, summary.centroids)[entries["centroid"]]
        np.subtract.at(counts, (regions, entries["model"]), entries["count"].astype(np.int64))
    counts = counts // SUBSTITUTE_COUNT * (counts >= SUBSTITUTE_COUNT * MIN_CELL_COUNT)
    rows = np.argsort(-counts.sum(axis=1))[: min(MAX_CENTROID_COUNT, np.count_nonzero(counts.any(axis=1)))]
    centers, counts = arrays.region_centers[rows].astype(np.float32), counts[rows]
    centers /= np.maximum(np.linalg.norm(centers, axis=1, keepdims=True), 1)
    estimates = compute_center_estimates(previous.data, centers)
    substitute = Summary(
        firm_id="substitute",
        models=summaries[0].models,
        embedding_space=previous.embedding_space,
        centroids=centers,
        sizes=np.maximum(counts.sum(axis=1), 20),
        counts=counts,
        quality_sums=counts * estimates.quality.astype(float),
        cost_sums=counts * estimates.cost.astype(float),
    )
    return [replace(substitute, firm_id=f"substitute-{index}") for index in range(SUBSTITUTE_COUNT)]


def print_regrets(world, summaries):
    absent_firms = np.argsort(world.row_counts)[-world.firm_count // 5 :].tolist()
    present = [summary for index, summary in enumerate(summaries) if index not in absent_firms]
    previous = build_table(summaries, world.model_specs)
    variants = {"reused": summaries, "expired": present, "replaced": present + create_substitutes(previous, present)}
    for name, inputs in variants.items():
        regret = score_table(build_table(inputs, world.model_specs, previous), world, absent_firms).mean_regret
        print(f"seed={world.seed} {name} regret_of_absent_firms={1000 * regret:.1f}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[301, 302])
    for seed in parser.parse_args().seeds:
        world = Case("default", "100-firms", seed).create_world()
        print_regrets(world, [summarize_firm(world, index) for index in range(world.firm_count)])


if __name__ == "__main__":
    main()
