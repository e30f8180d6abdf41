"""Other priors for the linear term, a plain ridge on the centroids, and other ways to cluster a text log.

python -m benchmarks.alternatives.linear_term --cache-directory DIR

Regret on a tuning world of generated legal text. The clusterings bypass the ledger, and drop cells below the floor.
See journal/linear-term.md.
"""

import argparse
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.policy.legal_cache import LegalCase
from benchmarks.policy.legal_text import score_table
from fedrouter import Summary, build_table
from fedrouter.client.evaluation.shrinkage import sum_cells
from fedrouter.formats.federation import MIN_CELL_SIZE, MIN_CENTROID_SIZE, EmbeddingSpace
from fedrouter.numerics.clustering import assign_clusters, compute_cluster_means, fit_clusters
from fedrouter.policy.builder.evidence import stack_summaries
from fedrouter.policy.builder.model import design, directions, linear
from fedrouter.simulation.legal import LegalWorld, attach_embeddings
from fedrouter.simulation.legal.baselines import score_best_estimates
from fedrouter.simulation.models import MODEL_NAMES, POOL_SIZE
from fedrouter.simulation.workers import create_worker_pool

_SHARED_PENALTY, _OWN_PENALTIES = 0.2, (1, 3, 10, 30)


def measure_builder(case: LegalCase, summaries: list[Summary] | None = None) -> float:
    table = build_table(summaries or case.load_summaries("current"), case.world.model_specs)
    return score_table(table, case.queries, case.load_embeddings("current")).mean_regret


def measure_isotropic_prior(case: LegalCase) -> float:
    with (
        patch.object(design, "compute_linear_directions", lambda _evidence, spectrum, _settings: spectrum.directions),
        patch.object(linear, "_BAND_STARTS", ()),
    ):
        return measure_builder(case)


def measure_covariance(case: LegalCase, is_true: bool) -> float:
    """Order the directions by the covariance of the test queries, or else by the centroids' scatter within regions."""

    def estimate_covariance(_evidence, spectrum) -> np.ndarray:
        queries = np.concatenate(case.load_embeddings("current")) @ spectrum.directions.T
        return np.cov(queries.T) if is_true else np.diag(spectrum.variances)

    with patch.object(directions, "_estimate_query_covariance", estimate_covariance):
        return measure_builder(case)


def measure_equal_correlations(case: LegalCase) -> float:
    with patch.object(linear, "_COVARIANCE_PRIOR_COUNT", 1e4):
        return measure_builder(case)


def measure_centroid_ridge(case: LegalCase) -> float:
    """One slope for all models and a shrunk one for each, with the true costs and the best penalty."""
    with ThreadPoolExecutor(1) as executor:
        cells = stack_summaries(case.load_summaries("current"), case.world.model_specs, {}, executor)
    points, queries = (
        np.pad(values, ((0, 0), (0, 1)), constant_values=1)
        for values in (cells.centroids[cells.cell_centroids], np.concatenate(case.load_embeddings("current")))
    )
    masks = [cells.cell_models == model for model in range(POOL_SIZE)]
    means = np.array([np.average(cells.cell_quality[mask], weights=cells.cell_counts[mask]) for mask in masks])
    weighted, residuals = points.T * cells.cell_counts, cells.cell_quality - means[cells.cell_models]
    grams = np.array([weighted[:, mask] @ points[mask] for mask in masks])
    moments = np.array([weighted[:, mask] @ residuals[mask] for mask in masks])
    identity = np.diag(np.append(np.ones(len(weighted) - 1), 1e-6))
    shared = np.linalg.solve(grams.sum(axis=0) + _SHARED_PENALTY * identity, moments.sum(axis=0))
    own = (
        np.linalg.solve(grams + value * identity, (moments - grams @ shared)[:, :, None]) for value in _OWN_PENALTIES
    )
    candidates = (means + queries @ (shared + slopes[:, :, 0]).T for slopes in own)
    truths = list(map(attach_embeddings, case.queries))
    return score_best_estimates(candidates, np.arange(POOL_SIZE), truths).mean_regret


def cluster_points(points: np.ndarray, cluster_size: int) -> np.ndarray:
    """Return k-means labels after dissolving the clusters below the floor."""
    centers, labels = fit_clusters(points, max(len(points) // cluster_size, 1), iteration_count=4)
    while len(centers) > 1 and (sizes := np.bincount(labels, minlength=len(centers))).min() < MIN_CENTROID_SIZE:
        small_count = np.count_nonzero(sizes < MIN_CENTROID_SIZE)
        centers = np.delete(centers, np.argsort(sizes)[: (small_count + 2) // 3], axis=0)
        labels = assign_clusters(points, centers)
    return labels


def measure_clustering(case: LegalCase, cluster_size=40, whitening=0.0, is_per_model=False, score_weight=0.0) -> float:
    """`score_weight` adds an earlier table's linear scores to the coordinates that k-means sees."""
    arrays = build_table(case.load_summaries("current"), case.world.model_specs).data.arrays
    slopes, summaries = arrays.feature_vectors.T @ arrays.quality_slopes[:-1].mean(axis=0), []
    for firm_index, firm_id in enumerate(case.world.firm_ids):
        rows = case.load_rows(firm_index)
        variances, axes = np.linalg.eigh(np.cov(rows.embeddings.T))
        points = rows.embeddings @ axes / (variances + 0.3 * variances.mean()) ** (whitening / 2)
        scores = rows.embeddings @ slopes
        points = np.hstack([points, score_weight * scores / np.sqrt(scores.var(axis=0).sum())]).astype(np.float32)
        parts, labels = rows.model_indices * is_per_model, np.full(len(points), -1)
        for part in np.unique(parts):
            labels[parts == part] = labels.max() + 1 + cluster_points(points[parts == part], cluster_size)
        sizes, centroids = (
            np.bincount(labels),
            compute_cluster_means(rows.embeddings, labels, np.ones(len(labels))).centers,
        )
        sums = np.array(sum_cells(labels, rows.model_indices, (rows.quality, rows.cost), (len(sizes), POOL_SIZE)))
        kept = np.flatnonzero(sizes >= MIN_CENTROID_SIZE)[:256]
        counts, quality_sums, cost_sums = (sums * (sums[0] >= MIN_CELL_SIZE))[:, kept]
        summaries.append(
            Summary(
                firm_id=firm_id, models=MODEL_NAMES[:POOL_SIZE], embedding_space=EmbeddingSpace(), sizes=sizes[kept],
                centroids=centroids[kept], counts=counts.astype(np.int64), quality_sums=quality_sums,
                cost_sums=cost_sums,
            )
        )  # fmt: skip
    return measure_builder(case, summaries)


DESIGNS = {
    "The builder": measure_builder,
    "One prior variance for all directions": measure_isotropic_prior,
    "Whitening with the scatter within regions": partial(measure_covariance, is_true=False),
    "Whitening with the queries' true covariance": partial(measure_covariance, is_true=True),
    "Equal correlations between models": measure_equal_correlations,
    "Ridge on the centroids": measure_centroid_ridge,
    "k-means, 40 queries per centroid": measure_clustering,
    "25 queries": partial(measure_clustering, cluster_size=25),
    "80 queries": partial(measure_clustering, cluster_size=80),
    "Half whitened": partial(measure_clustering, whitening=0.5),
    "Each model's rows apart, 25 queries": partial(measure_clustering, cluster_size=25, is_per_model=True),
    "With an earlier table's scores": partial(measure_clustering, score_weight=1.0),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--firms", type=int, default=150)
    parser.add_argument("--workers", type=int, help="process count; by default one per core")
    parser.add_argument("--formulaic", action="store_true")
    arguments = parser.parse_args()
    options = {"is_formulaic": True, "interaction_std": 0.0} if arguments.formulaic else {}
    case = LegalCase(LegalWorld(2, arguments.firms, 1000, 7000, **options), arguments.cache_directory)
    print("| Design | Regret x 1,000 |\n|---|---|")
    with create_worker_pool(arguments.workers) as executor:
        case.fill_cache(executor)
        for name, future in [(name, executor.submit(measure, case)) for name, measure in DESIGNS.items()]:
            print(f"| {name} | {1000 * future.result():.1f} |", flush=True)


if __name__ == "__main__":
    main()
