"""The atoms without each of their parts, and with the earlier sharing along the directions in which firms differ.

python -m benchmarks.alternatives.atom_groups --cache-directory DIR

Regret on a tuning world of varied legal text. See journal/atom-groups.md.
"""

import argparse
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.policy.legal_cache import LegalCase
from benchmarks.policy.legal_text import score_table
from fedrouter.numerics.clustering import compute_cluster_means
from fedrouter.policy import builder
from fedrouter.policy.builder import atoms
from fedrouter.policy.builder.atoms import dictionary, encoding
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.workers import create_worker_pool

_RANK = 48


def find_firm_directions(codes, firms, sizes, _max_count) -> np.ndarray:
    """Return the directions [A, R] of the `codes` along which firms differ most, relative to single centroids."""
    codes.sum_duplicates()
    variances = (codes * codes).mean(axis=0)
    scales = 1 / np.sqrt(variances + variances.mean())
    means, labels = compute_cluster_means(codes.toarray(), firms, sizes)
    weights = np.sqrt(np.bincount(labels, sizes))
    means = (means - np.average(means, axis=0, weights=weights)) * scales
    directions = scales[:, None] * np.linalg.svd(means * np.sqrt(weights)[:, None], full_matrices=False)[2][:_RANK].T
    return directions / np.abs(directions).max(axis=0)


DESIGNS = {
    "The builder": [],
    "Firm directions instead of groups": [
        (encoding, "_group_atoms", find_firm_directions),
        (atoms, "_GROUP_OVERLAP", -1),
    ],
    "No correction by the cells": [(atoms, "_CORRECTION_VARIANCE", 1e-8)],
    "Only differences within a source": [(atoms, "_MIN_SOURCE_VARIANCE", 1e3)],
    "Only the regions' centers": [(dictionary, "_CYCLE_COUNT", 0)],
    "Duplicate atoms stay": [(dictionary, "_MAX_OVERLAP", 1)],
    "Synonyms count twice": [(atoms, "_GROUP_OVERLAP", -1)],
    "Half present at half the height": [(atoms, "_HALF_HEIGHT", 0.5), (atoms, "_ABSENCE_LOG_ODDS", 0)],
    "Twelve steps and half the prior variance": [
        (encoding, "_ENCODING", (12, 0.1)),
        (atoms, "_CORRECTION_VARIANCE", 0.03),
    ],
    "Atoms of one or two firms": [(dictionary, "_MIN_CODE", -1)],
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    arguments = parser.parse_args()
    case = LegalCase(LegalWorld(arguments.seed, arguments.firms, 1000, 7000), arguments.cache_directory)
    with create_worker_pool(arguments.workers) as executor:
        case.fill_cache(executor)

    def compare_designs(table, evidence, _encoding, flagged_firms, damping, settings, executor):
        regions = table.arrays.region_centers, table.arrays.region_weights
        for name, patches in DESIGNS.items():
            with ExitStack() as stack:
                for entry in patches:
                    stack.enter_context(patch.object(*entry))
                codes = encoding.encode_centroids(evidence, *regions, settings, executor)
                data = atoms.add_atom_arrays(table, evidence, codes, flagged_firms, damping, settings, executor)
            score = score_table(RoutingTable(data), case.queries, case.load_embeddings("current"))
            print(f"| {name} | {1000 * score.mean_regret:.1f} |", flush=True)
        return table

    print("| Design | Regret x 1,000 |\n|---|---|")
    with patch.object(builder, "add_atom_arrays", compare_designs):
        builder.build_table(case.load_summaries("current"), case.world.model_specs)


if __name__ == "__main__":
    main()
