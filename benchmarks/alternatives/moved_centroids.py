"""Leaves out the centroids that the rule against templates has moved far, and prints the regrets of 100 firms.

See journal/bug-template-rule-raises-regret.md.
"""

import argparse
from dataclasses import replace
from unittest import mock

import numpy as np

from benchmarks.policy.cache import summarize_firm
from benchmarks.policy.cases import Case
from fedrouter import build_table
from fedrouter.policy.builder.evidence import stack_cells
from fedrouter.policy.builder.private_directions import remove_private_directions
from fedrouter.simulation.scoring import score_table

MAX_MOVED_SHARE = 0.6


def find_moved_centroids(stacked, executor):
    result = remove_private_directions(stacked, executor)
    distances = np.linalg.norm(stacked.centroids - stacked.centroids.mean(axis=0), axis=1)
    return result, np.linalg.norm(result.centroids - stacked.centroids, axis=1) > MAX_MOVED_SHARE * distances


def remove_weights(stacked, executor):
    result, is_moved = find_moved_centroids(stacked, executor)
    return replace(result, sizes=np.where(is_moved, 1.0, result.sizes))


def remove_cells(ordered, stacked, pool, executor, tasks):
    evidence = stack_cells(ordered, stacked, pool, executor, tasks)
    is_kept = ~find_moved_centroids(stacked, executor)[1][evidence.cell_centroids]
    return replace(evidence, **{name: array[is_kept] for name, array in vars(evidence).items() if name[:5] == "cell_"})


VARIANTS = {
    "no rule": {"remove_private_directions": lambda stacked, _: stacked},
    "rule": {"stack_cells": stack_cells},
    "left out": {"remove_private_directions": remove_weights, "stack_cells": remove_cells},
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--family", default="nonlinear")
    parser.add_argument("--seed", type=int, default=301)
    options = parser.parse_args()
    world = Case(options.family, "100-firms", options.seed).create_world()
    summaries = [summarize_firm(world, index) for index in range(world.firm_count)]
    for name, functions in VARIANTS.items():
        with mock.patch.multiple("fedrouter.policy.builder", **functions):
            regret = score_table(build_table(summaries, world.model_specs), world).mean_regret
        print(f"{name}: regret={1000 * regret:.2f}", flush=True)


if __name__ == "__main__":
    main()
