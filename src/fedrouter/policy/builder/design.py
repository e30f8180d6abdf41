"""The regression design: each cell's region, firm, slope group and position within its region."""

from concurrent.futures import Executor
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.clustering import Clustering, compute_squared_norms, fit_clusters, run_on_chunks
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.regions import Regions, compute_residual_spectrum
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.builder.shrinkage import Tree, create_tree

MIN_COST = 1e-9
_REGIONS_PER_GROUP = 10
_MIN_FEATURE_GAIN = 0.3
_MIN_FIRM_SAMPLE_COUNT = 30
_MAX_STRAY_SHARE = 0.02
# Centroids of more queries than this weigh the same in the choice of features.
_MAX_FEATURE_WEIGHT = 500


@dataclass(frozen=True, eq=False)
class Design:
    """C cells, sorted by slope group and then by model. Combined indices are `outer * model_count + model`."""

    model_count: int
    firm_count: int
    region_count: int
    trees: list[Tree]
    median_costs: NDArray[np.float64]  # [M]; at least MIN_COST.
    region_groups: NDArray[np.intp]  # [K]
    feature_directions: NDArray[np.float32]  # [F, D]; scaled so that features have unit variance over centroids.
    feature_gains: NDArray[np.float32]  # [F]; the share of a slope that applies to single queries.
    centroid_firms: NDArray[np.intp]  # [N]
    centroid_regions: NDArray[np.intp]  # [N]
    centroid_firm_regions: NDArray[np.intp]  # [N]; one index per firm and region.
    centroid_sizes: NDArray[np.float64]  # [N]
    centroid_shares: NDArray[np.float32]  # [N]; of the firm's queries in the region.
    centroid_features: NDArray[np.float32]  # [N, F]
    centroid_mixture_distances: NDArray[np.float32]  # [N]
    block_starts: NDArray[np.intp]  # [G * M + 1]; the first cell of each group and model.
    features: NDArray[np.float32]  # [C, F]; relative to the region's center.
    mixture_distances: NDArray[np.float32]  # [C]; squared distance from the center that features and noise leave.
    centroids: NDArray[np.intp]  # [C]
    models: NDArray[np.intp]  # [C]
    firms: NDArray[np.intp]  # [C]
    firm_models: NDArray[np.intp]  # [C]
    region_models: NDArray[np.intp]  # [C]
    contributions: NDArray[np.intp]  # [C]; one index per firm, region and model.
    contribution_firm_models: NDArray[np.intp]  # The firm and model of each contribution.
    is_fitted: NDArray[np.bool_]  # [C]; false for a cell that is counted as evidence but moves no estimate.
    counts: NDArray[np.float32]  # [C]
    quality: NDArray[np.float32]  # [C]
    costs: NDArray[np.float32]  # [C]


def create_design(evidence: Evidence, regions: Regions, settings: PolicySettings, executor: Executor) -> Design:
    model_count, region_count = evidence.model_count, len(regions.centers)
    points = regions.metric.compute_unit_points(regions.centers)
    group_count = int(np.clip(region_count // _REGIONS_PER_GROUP, 1, settings.max_group_count))
    region_groups = fit_clusters(points, group_count, seed=settings.seed).labels

    # A centroid is a mean of unit vectors, so its norm gives the variance of its queries.
    squared_norms = compute_squared_norms(evidence.centroids)
    spreads = np.maximum(1 - squared_norms, 1e-3)
    directions, deviations, gains = _select_features(evidence, regions, spreads, settings)
    features, distances = np.empty((len(spreads), len(directions)), np.float32), np.empty_like(spreads)

    def project_centroids(rows: slice) -> None:
        residuals = evidence.centroids[rows] - regions.centers[regions.labels[rows]]
        features[rows] = residuals @ directions.T
        distances[rows] = compute_squared_norms(residuals) - compute_squared_norms(features[rows])

    run_on_chunks(project_centroids, len(spreads), executor)
    features /= deviations
    distances = np.maximum(distances - spreads / evidence.sizes, 0).astype(np.float32)

    blocks = region_groups[regions.labels[evidence.cell_centroids]] * model_count + evidence.cell_models
    order = np.argsort(blocks.astype(np.uint16), kind="stable")
    centroids, models = evidence.cell_centroids[order], evidence.cell_models[order]
    firm_regions = np.unique(evidence.firms * region_count + regions.labels, return_inverse=True)[1]
    contribution_keys = firm_regions[centroids] * model_count + models
    firms = evidence.firms[centroids]
    contributions = (np.cumsum(np.bincount(contribution_keys) > 0) - 1)[contribution_keys]
    contribution_firm_models = np.empty(contributions.max() + 1, np.intp)
    contribution_firm_models[contributions] = firms * model_count + models
    return Design(
        model_count=model_count,
        firm_count=len(evidence.firm_ids),
        region_count=region_count,
        trees=[create_tree(points, settings.branching, settings.seed + index) for index in range(settings.tree_count)],
        median_costs=_compute_median_costs(evidence),
        region_groups=region_groups,
        feature_directions=directions / deviations[:, None],
        feature_gains=gains,
        centroid_firms=evidence.firms,
        centroid_regions=regions.labels,
        centroid_firm_regions=firm_regions,
        centroid_sizes=evidence.sizes,
        centroid_shares=(evidence.sizes / np.bincount(firm_regions, evidence.sizes)[firm_regions]).astype(np.float32),
        centroid_features=features,
        centroid_mixture_distances=distances,
        block_starts=np.searchsorted(blocks[order], np.arange((region_groups.max() + 1) * model_count + 1)),
        features=features[centroids],
        mixture_distances=distances[centroids],
        centroids=centroids,
        models=models,
        firms=firms,
        firm_models=firms * model_count + models,
        region_models=regions.labels[centroids] * model_count + models,
        contributions=contributions,
        contribution_firm_models=contribution_firm_models,
        is_fitted=~_find_stray_cells(evidence)[order],
        counts=evidence.cell_counts[order].astype(np.float32),
        quality=evidence.cell_quality[order].astype(np.float32),
        costs=evidence.cell_costs[order].astype(np.float32),
    )


def _compute_median_costs(evidence: Evidence) -> NDArray[np.float64]:
    """A model without cells gets the highest cost of any cell."""
    medians = np.full(evidence.model_count, evidence.cell_costs.max())
    for model in np.flatnonzero(np.bincount(evidence.cell_models)):
        medians[model] = np.median(evidence.cell_costs[evidence.cell_models == model])
    return np.asarray(np.maximum(medians, MIN_COST))


def _find_stray_cells(evidence: Evidence) -> NDArray[np.bool_]:
    """Return the cells of firms that barely tried a model, if they are a negligible share of its evidence.

    Where firms differ widely, each firm has a similar say in a model's overall level, however few its samples.
    """
    models, counts = evidence.cell_models, evidence.cell_counts
    firm_models = evidence.firms[evidence.cell_centroids] * evidence.model_count + models
    is_stray = np.bincount(firm_models, counts)[firm_models] < _MIN_FIRM_SAMPLE_COUNT
    is_negligible = np.bincount(models, counts * is_stray) < _MAX_STRAY_SHARE * np.bincount(models, counts)
    return np.asarray(is_stray & is_negligible[models])


def _select_features(
    evidence: Evidence, regions: Regions, spreads: NDArray[np.float32], settings: PolicySettings
) -> tuple[NDArray[np.float32], NDArray[np.float32], NDArray[np.float32]]:
    """Return the directions in which centroids vary within regions, their standard deviations and their gains.

    A slope fitted where centroids barely vary would amplify the much larger noise of single queries. Validation on
    centroids cannot detect that, so the gain falls with the ratio of centroid variance to query variance.
    """
    weights = np.minimum(evidence.sizes, _MAX_FEATURE_WEIGHT) * regions.typicalities
    clustering = Clustering(regions.centers, regions.labels)
    variances, directions = compute_residual_spectrum(evidence.centroids, clustering, weights)
    query_variance = float(np.average(spreads, weights=weights)) / evidence.embedding_space.dimension
    gains = variances**2 / (variances**2 + (settings.slope_floor * query_variance) ** 2 + 1e-20)
    feature_count = min(int(np.count_nonzero(gains >= _MIN_FEATURE_GAIN)), settings.max_feature_count)
    return directions[:feature_count], np.sqrt(variances[:feature_count]), gains[:feature_count].astype(np.float32)
