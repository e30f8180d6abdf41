"""The regression design: each cell's region, firm, slope group and position within its region."""

from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedrouter.formats.federation import ModelSpec
from fedrouter.numerics.clustering import compute_squared_norms, fit_clusters, run_on_chunks
from fedrouter.numerics.grouping import rank_keys
from fedrouter.policy.builder.evidence import Evidence
from fedrouter.policy.builder.model.directions import compute_linear_directions, select_features
from fedrouter.policy.builder.model.query_spread import QuerySpread, estimate_query_spread
from fedrouter.policy.builder.model.shrinkage import Tree, create_tree
from fedrouter.policy.builder.model.similarity import Similarity
from fedrouter.policy.builder.regions import Regions, compute_spreads
from fedrouter.policy.builder.settings import PolicySettings

MIN_COST = 1e-9
_REGIONS_PER_GROUP = 10
# A centroid is of another topic, which has no region, if its projection on its region's center is less than this share
# of that center. Both are measured from the mean region.
_MIN_PROJECTION_SHARE = 0.4
_MEAN_NAMES = ("quality", "costs", "dollars", "input_tokens", "cached_tokens", "quality_offsets", "cost_offsets")


@dataclass(frozen=True, eq=False)
class Design:
    """C cells, sorted by slope group and then by model. Combined indices are `outer * model_count + model`."""

    model_count: int
    firm_count: int
    region_count: int
    similarity: Similarity
    trees: list[Tree]
    region_groups: NDArray[np.intp]  # [K]
    feature_directions: NDArray[np.float32]  # [F, D]; scaled so that features have unit variance over centroids.
    feature_gains: NDArray[np.float32]  # [F]; the share of a slope that applies to single queries.
    region_features: NDArray[np.float32]  # [K, F]; relative to the mean region.
    query_variance: float  # Of single queries around their centroid, per dimension.
    linear_directions: NDArray[np.float32]  # [L, D]
    region_coordinates: NDArray[np.float64]  # [K, L]; relative to the mean region.
    centroid_coordinates: NDArray[np.float32]  # [N, L]; relative to the region's center.
    centroid_firms: NDArray[np.intp]  # [N]
    centroid_regions: NDArray[np.intp]  # [N]
    centroid_firm_regions: NDArray[np.intp]  # [N]; one index per firm and region.
    centroid_sizes: NDArray[np.float64]  # [N]
    centroid_shares: NDArray[np.float32]  # [N]; of the firm's queries in the region.
    centroid_features: NDArray[np.float32]  # [N, F]
    spread: QuerySpread
    mixture_distances: NDArray[np.float32]  # [C]; squared distance from the center that features and noise leave.
    centroids: NDArray[np.intp]  # [C]
    models: NDArray[np.intp]  # [C]
    firms: NDArray[np.intp]  # [C]
    firm_models: NDArray[np.intp]  # [C]
    region_models: NDArray[np.intp]  # [C]
    group_models: NDArray[np.intp]  # [C]
    contributions: NDArray[np.intp]  # [C]; one index per firm, model and region, in that order.
    contribution_firm_models: NDArray[np.intp]  # The firm and model of each contribution.
    contribution_region_models: NDArray[np.intp]
    contribution_counts: NDArray[np.float64]
    contribution_topic_shares: NDArray[np.float64]  # Of the samples, those whose centroid is of the region's topic.
    sample_counts: NDArray[np.float64]  # [K + 1, M]; the cooperative's totals are last.
    firm_counts: NDArray[np.float64]  # [K + 1, M]
    source_counts: NDArray[np.float64]  # [firm_count, M]; samples.
    is_routed: NDArray[np.bool_]  # [C]
    quality_offsets: NDArray[np.float32]  # [C]
    cost_offsets: NDArray[np.float32]  # [C]
    counts: NDArray[np.float32]  # [C]
    quality: NDArray[np.float32]  # [C]
    costs: NDArray[np.float32]  # [C]
    dollars: NDArray[np.float32]  # [C]
    input_tokens: NDArray[np.float32]  # [C]; NaN if unknown.
    cached_tokens: NDArray[np.float32]  # [C]

    def count_evidence(self, is_excluded: NDArray[np.bool_], shares: ArrayLike = 1.0) -> list[NDArray[np.float64]]:
        """Return the samples and the firms [K, M] that remain without the sources `is_excluded` [firm_count, M].

        Only `shares` of each contribution's samples count.
        """
        is_included = ~is_excluded.ravel()[self.contribution_firm_models] & np.greater(shares, 0)
        return [
            sum_cells(self.contribution_region_models, is_included * values, self.region_count, self.model_count)
            for values in (np.multiply(self.contribution_counts, shares), 1.0)
        ]

    def sum_by_source(self, values: NDArray[Any] | None) -> NDArray[np.float64]:
        """Return sums [firm_count, M] of `values` [C]. A source is one firm's evidence on one model."""
        return sum_cells(self.firm_models, values, self.firm_count, self.model_count)


def sum_cells(
    indices: NDArray[np.intp], values: NDArray[Any] | None, row_count: int, model_count: int
) -> NDArray[np.float64]:
    """Return sums [row_count, model_count] of `values` by combined index."""
    return np.bincount(indices, values, row_count * model_count).reshape(row_count, model_count).astype(np.float64)


def create_design(
    evidence: Evidence, regions: Regions, pool: Sequence[ModelSpec], settings: PolicySettings, executor: Executor
) -> Design:
    model_count, region_count = evidence.model_count, len(regions.centers)
    points = regions.metric.compute_unit_points(regions.centers)
    group_count = int(np.clip(region_count // _REGIONS_PER_GROUP, 1, settings.max_group_count))
    region_groups = fit_clusters(points, group_count, seed=settings.seed).labels

    seeds = range(settings.seed, settings.seed + settings.tree_count)
    trees = executor.submit(lambda: [create_tree(points, settings.branching, seed) for seed in seeds])
    firm_regions = rank_keys(evidence.firms * region_count + regions.labels)
    future_cells = executor.submit(_arrange_cells, evidence, regions, region_groups, executor)

    spreads, (deviations, gains) = (
        compute_spreads(evidence.centroids, executor),
        select_features(regions.spectrum, settings),
    )
    directions = regions.spectrum.directions[: len(gains)]
    linear_directions = compute_linear_directions(evidence, regions.spectrum, settings, executor)
    coordinates = np.empty((len(spreads), len(linear_directions)), np.float32)
    features, distances = np.empty((len(spreads), len(directions)), np.float32), np.empty_like(spreads)
    offsets, is_in_topic = regions.centers - regions.centers.mean(axis=0), np.empty(len(spreads), bool)
    min_products = (_MIN_PROJECTION_SHARE - 1) * compute_squared_norms(offsets)

    def project_centroids(rows: slice) -> None:
        labels = regions.labels[rows]
        residuals = evidence.centroids[rows] - regions.centers[labels]
        is_in_topic[rows] = np.einsum("ij,ij->i", residuals, offsets[labels]) >= min_products[labels]
        features[rows], coordinates[rows] = residuals @ directions.T, residuals @ linear_directions.T
        distances[rows] = compute_squared_norms(residuals) - compute_squared_norms(features[rows])

    run_on_chunks(project_centroids, len(spreads), executor)
    features /= deviations
    distances = np.maximum(distances - spreads / evidence.sizes, 0).astype(np.float32)

    spread = executor.submit(estimate_query_spread, features, distances, evidence.sizes, firm_regions, deviations)
    counts, cells = future_cells.result()
    topic_counts = np.bincount(cells["contributions"], counts * is_in_topic[cells["centroids"]])
    return Design(
        model_count=model_count,
        firm_count=len(evidence.firm_ids),
        region_count=region_count,
        similarity=Similarity(pool),
        trees=trees.result(),
        region_groups=region_groups,
        feature_directions=directions / deviations[:, None],
        feature_gains=gains,
        region_features=offsets @ directions.T / deviations,
        query_variance=regions.spectrum.query_variance,
        linear_directions=linear_directions,
        region_coordinates=(offsets @ linear_directions.T).astype(np.float64),
        centroid_coordinates=coordinates,
        centroid_firms=evidence.firms,
        centroid_regions=regions.labels,
        centroid_firm_regions=firm_regions,
        centroid_sizes=evidence.sizes,
        centroid_shares=(evidence.sizes / np.bincount(firm_regions, evidence.sizes)[firm_regions]).astype(np.float32),
        centroid_features=features,
        spread=spread.result(),
        mixture_distances=distances[cells["centroids"]],
        contribution_topic_shares=topic_counts / cells["contribution_counts"],
        **cells,
    )


def _arrange_cells(
    evidence: Evidence, regions: Regions, region_groups: NDArray[np.intp], executor: Executor
) -> tuple[NDArray[np.float64], dict[str, Any]]:
    """Return the sorted cells' counts in float64, and the fields of Design that do not depend on any feature."""
    model_count, region_count = evidence.model_count, len(regions.centers)
    group_models = region_groups[regions.labels[evidence.cell_centroids]] * model_count + evidence.cell_models
    order = np.argsort(group_models.astype(np.uint16), kind="stable")
    means = {
        name: executor.submit(lambda values: values.astype(np.float32)[order], getattr(evidence, f"cell_{name}"))
        for name in _MEAN_NAMES
    }
    centroids, models = evidence.cell_centroids[order], evidence.cell_models[order]
    firms, cell_regions = evidence.firms[centroids], regions.labels[centroids]
    firm_models, region_models = firms * model_count + models, cell_regions * model_count + models
    contributions = rank_keys(firm_models * region_count + cell_regions)
    contribution_firm_models, contribution_region_models = np.empty((2, contributions.max() + 1), np.intp)
    contribution_firm_models[contributions], contribution_region_models[contributions] = firm_models, region_models
    counts = evidence.cell_counts[order]
    sample_counts = sum_cells(region_models, counts, region_count, model_count)
    firm_counts = sum_cells(contribution_region_models, None, region_count, model_count)
    source_counts = sum_cells(firm_models, counts, len(evidence.firm_ids), model_count)
    return counts, {name: future.result() for name, future in means.items()} | {
        "centroids": centroids,
        "models": models,
        "firms": firms,
        "firm_models": firm_models,
        "region_models": region_models,
        "group_models": group_models[order],
        "contributions": contributions,
        "contribution_firm_models": contribution_firm_models,
        "contribution_region_models": contribution_region_models,
        "contribution_counts": np.bincount(contributions, counts).astype(np.float64),
        "sample_counts": np.vstack([sample_counts, sample_counts.sum(axis=0)]),
        "firm_counts": np.vstack([firm_counts, np.count_nonzero(source_counts, axis=0)]),
        "source_counts": source_counts,
        "is_routed": evidence.cell_is_routed[order],
        "counts": counts.astype(np.float32),
    }
