"""Where the regret on varied legal text comes from: noise-free fits to every model's true logits, at true costs.

python -m benchmarks.alternatives.text_limits --cache-directory DIR

Each fit is scored on a held-out fifth of the test queries. See journal/matching-pursuit.md.
"""

import argparse
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from scipy import sparse
from scipy.special import expit, logit, softmax

from benchmarks.alternatives.text_features import get_embedder, normalize_rows, tokenize_questions
from benchmarks.policy.legal_cache import LegalCase
from fedrouter import build_table
from fedrouter.policy.builder.atoms.pursuit import pursue_atoms
from fedrouter.simulation.legal import LegalWorld
from fedrouter.simulation.models import POOL_SIZE
from fedrouter.simulation.scoring import COST_WEIGHTS
from fedrouter.simulation.workers import create_worker_pool


def stack_field(case: LegalCase, name: str) -> np.ndarray:
    return np.concatenate([getattr(entry, name) for entry in case.queries])


def measure_limit(features: np.ndarray, quality: np.ndarray, costs: np.ndarray) -> float:
    points, is_test = np.pad(features, ((0, 0), (0, 1)), constant_values=1), np.arange(len(features)) % 5 == 0
    training = points[~is_test].astype(float)
    slopes = np.linalg.solve(
        training.T @ training + 0.01 * np.eye(len(training.T)), training.T @ logit(quality[~is_test])
    )
    estimates, regrets = expit(points[is_test] @ slopes), []
    for weight in COST_WEIGHTS:
        utilities, choices = (quality - weight * costs)[is_test], (estimates - weight * costs[is_test]).argmax(axis=1)
        regrets.append((utilities.max(axis=1) - utilities[np.arange(len(choices)), choices]).mean())
    return 1000 * np.mean(regrets)


def classify_points(points: np.ndarray, labels: np.ndarray) -> np.ndarray:
    """Return the class probabilities of linear discriminant analysis."""
    means = np.array([points[labels == label].mean(axis=0) for label in range(labels.max() + 1)])
    slopes = np.linalg.solve(np.cov((points - means[labels]).T), means.T)
    return softmax(points @ slopes - (means * slopes.T).sum(axis=1) / 2 + np.log(np.bincount(labels)), axis=1)


def iterate_features(case: LegalCase, quality: np.ndarray) -> Iterator[tuple[str, np.ndarray]]:
    points = np.concatenate(case.load_embeddings("current"))
    factors = [stack_field(case, name) for name in ("tasks", "subjects", "difficulties")]
    yield "The embedding", points
    yield "The true factors, additive", np.hstack([np.eye(values.max() + 1)[values] for values in factors])
    yield "With class probabilities", np.hstack([points, *(classify_points(points, values) for values in factors[:2])])

    center, (variances, rotation) = points.mean(axis=0), np.linalg.eigh(np.cov(points.T))
    whitening = (rotation / np.sqrt(variances + 0.1 * variances.mean())).astype(np.float32)
    centers = build_table(case.load_summaries("current"), case.world.model_specs).data.arrays.region_centers
    whitened, atoms = (points - center) @ whitening, normalize_rows((centers - center) @ whitening)
    yield "With rectified products with the regions", np.hstack([points, np.maximum(whitened @ atoms.T - 2, 0)])
    yield "Six steps of matching pursuit on the regions", pursue_atoms(whitened, atoms, 6, 1, None).toarray()

    ids, lengths = tokenize_questions(get_embedder(), [text for entry in case.queries for text in entry.texts])
    ids, columns = np.unique(ids, return_inverse=True)
    counts = sparse.csr_array((np.ones(len(columns), np.float32), columns, np.append(0, lengths.cumsum()))).toarray()
    yield "Token counts", counts
    for dimension in (384, 512, 1024):
        yield f"{dimension} random dimensions", counts @ np.random.default_rng(0).normal(0, 0.03, (len(ids), dimension))
    vectors, centered = normalize_rows(get_embedder()._token_vectors[ids] * 1.0), counts - counts.mean(axis=0)
    yield "Tokens weighted by the root of their frequency", counts @ (vectors * np.sqrt(counts.mean(axis=0))[:, None])
    slopes = np.linalg.solve(centered.T @ centered + 100 * np.eye(len(ids)), centered.T @ logit(quality))
    yield "Tokens weighted by their true effect", counts @ (vectors * slopes.std(axis=1)[:, None])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--firms", type=int, default=400)
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    arguments = parser.parse_args()
    case = LegalCase(LegalWorld(1, arguments.firms, 1000, 7000), arguments.cache_directory)
    with create_worker_pool(arguments.workers) as executor:
        case.fill_cache(executor)
    quality, costs = (stack_field(case, name)[:, :POOL_SIZE] for name in ("quality", "cost"))
    print("| Features | Regret x 1,000 |\n|---|---|")
    for name, features in iterate_features(case, quality):
        print(f"| {name} | {measure_limit(features, quality, costs):.1f} |", flush=True)


if __name__ == "__main__":
    main()
