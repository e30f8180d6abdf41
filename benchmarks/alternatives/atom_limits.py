"""The regret of a table with atoms, if one of its parts is replaced by the truth.

python -m benchmarks.alternatives.atom_limits --cache-directory DIR

The true scores are a ridge fit to every model's true logits on the test queries. See journal/atom-groups.md.
"""

import argparse
from pathlib import Path

import numpy as np
from scipy.special import expit, logit

from benchmarks.policy.legal_cache import LegalCase
from fedrouter import build_table
from fedrouter.policy.table import reference
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.scoring import COST_WEIGHTS
from fedrouter.simulation.workers import create_worker_pool


def compute_presences(arrays, embeddings) -> np.ndarray:
    """Return the presence [n, A] of each atom in each query."""
    queries = reference.quantize_embeddings(embeddings)
    products = reference.multiply_queries(queries, arrays.atom_vectors)
    features = (products * reference.compute_inverse_norms(queries)[:, None]).astype(np.float32)
    presences = np.zeros_like(features)
    for atoms, values in reference._pursue_atoms(arrays, features):
        presences[np.arange(len(atoms)), atoms] += values
    return presences


def fit_logits(features, logits) -> np.ndarray:
    centered = features - features.mean(axis=0, dtype=float)
    gram = centered.T @ centered + np.eye(features.shape[1])
    return logits.mean(axis=0) + centered @ np.linalg.solve(gram, centered.T @ logits)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--models", type=int, help="the size of a pool in families")
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    arguments = parser.parse_args()
    directory = arguments.cache_directory / (f"{arguments.models}-models" if arguments.models else "")
    case = LegalCase(LegalWorld(arguments.seed, 400, 1000, 7000, model_count=arguments.models), directory)
    with create_worker_pool(arguments.workers) as executor:
        case.fill_cache(executor)
    table = build_table(case.load_summaries("current"), case.world.model_specs).data
    quality, cost, lengths, *levels = (
        np.concatenate([getattr(queries, name) for queries in case.queries])
        for name in ("quality", "cost", "input_tokens", "tasks", "subjects", "difficulties")
    )
    quality, cost, embeddings = quality[:, :-1], cost[:, :-1], np.concatenate(case.load_embeddings("current"))
    estimates, true_logits = reference.compute_estimates(table, embeddings, lengths), logit(quality)
    logits, presences = logit(estimates.quality.astype(float)), compute_presences(table.arrays, embeddings)
    factors = np.hstack([np.eye(values.max() + 1)[values] for values in levels])
    designs = {
        "Nothing": (logits, estimates.cost),
        "The costs": (logits, cost),
        "The models' mean logits": (logits - logits.mean(axis=0) + true_logits.mean(axis=0), estimates.cost),
        "The atoms' scores": (fit_logits(presences, true_logits), estimates.cost),
        "The scores and the factors": (fit_logits(factors, true_logits), estimates.cost),
    }
    print("| Replaced by the truth | Regret x 1,000 |\n|---|---|")
    for name, (scores, costs) in designs.items():
        regrets = []
        for weight in COST_WEIGHTS:
            choices = (expit(scores) - estimates.margins - weight * costs).argmax(axis=1)
            utilities = quality - weight * cost
            regrets.append(utilities.max(axis=1) - utilities[np.arange(len(choices)), choices])
        print(f"| {name} | {1000 * np.mean(regrets):.1f} |", flush=True)


if __name__ == "__main__":
    main()
