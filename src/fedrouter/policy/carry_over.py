"""Carrying over the previous table's regions that lost evidence because firms were absent.

Summaries are cumulative, so the previous estimates already contain most of this round's evidence. Averaging the
two would count it twice: each estimate is taken whole from one table or the other.
"""

from collections.abc import Sequence
from concurrent.futures import Executor
from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableArrays, TableData
from fedrouter.policy.assembly import quantize_regions
from fedrouter.policy.derivation import select_models
from fedrouter.policy.evidence import Evidence, is_evidence_thin
from fedrouter.policy.reference import apply_cost_link, apply_quality_link
from fedrouter.policy.regions import Metric, compute_merge_distances, count_firms
from fedrouter.policy.settings import PolicySettings

_CELL_ARRAYS = ("quality_scores", "quality_margins", "costs", "sample_counts", "firm_counts")
_RETAINED_SHARE = 0.9
# In units of the merge distance.
_REPLACEMENT_DISTANCE = 3.0
# Differences between two estimates from the same evidence stay below these, plus sampling noise.
_QUALITY_TOLERANCE, _LOG_COST_TOLERANCE = 0.05, 0.2


def carry_over_regions(
    current: TableArrays,
    previous_table: TableData,
    models: Sequence[ModelSpec],
    evidence: Evidence,
    metric: Metric,
    settings: PolicySettings,
    executor: Executor,
) -> TableArrays:
    """Return `current` with each weakened region of `previous_table` added, in place of the regions that match it."""
    previous = select_models(previous_table, models)
    is_carried = previous.region_ages < settings.max_region_age
    # Absent small firms take few samples with them. If many are absent and little is new, every region is weakened.
    has_lost_firms = len(evidence.firm_ids) < _RETAINED_SHARE * previous_table.header.firm_count
    if not has_lost_firms or _RETAINED_SHARE * current.sample_counts[-1].sum() > previous.sample_counts[-1].sum():
        is_carried &= _find_weakened_regions(previous, evidence, executor)
    if not is_carried.any():
        return current
    old_centers, new_centers = (arrays.region_centers.astype(np.float32) for arrays in (previous, current))
    distances = 2 - 2 * metric.compute_unit_points(old_centers) @ metric.compute_unit_points(new_centers).T
    distances /= compute_merge_distances(old_centers, settings)[:, None]
    nearest = distances.argmin(axis=1)
    renewed = _estimate_at_centers(current, old_centers, nearest)
    is_contradicted, is_model_changed = _find_contradictions(previous, renewed, distances.min(axis=1) < 1)
    is_carried &= ~is_contradicted
    if not is_carried.any():
        return current

    # A region of this round is dropped if the previous region nearest to it is carried and covers the same queries.
    is_replaced = is_carried[distances.argmin(axis=0)] & (distances.min(axis=0) < _REPLACEMENT_DISTANCE)
    carried, kept = np.flatnonzero(is_carried), np.flatnonzero(~is_replaced)
    # A model that has changed or has gained evidence, such as a new one, gets this round's estimates everywhere.
    is_model_renewed = is_model_changed | (_RETAINED_SHARE * current.sample_counts[-1] > previous.sample_counts[-1])
    is_renewed = is_model_renewed | (
        (previous.quality_margins[carried] >= NO_EVIDENCE_MARGIN) & (current.sample_counts[-1] > 0)
    )

    def join_rows(values: NDArray[Any], carried_values: NDArray[Any]) -> NDArray[Any]:
        return np.concatenate([values[kept], carried_values.astype(values.dtype), values[len(new_centers) :]])

    arrays = {
        name: join_rows(
            getattr(current, name), np.where(is_renewed, renewed[name][carried], getattr(previous, name)[carried])
        )
        for name in _CELL_ARRAYS
    }
    old_groups, first_indices, groups = np.unique(
        previous.slope_groups[carried], return_index=True, return_inverse=True
    )
    # Least squares expresses the previous features in this round's.
    projection = previous.feature_vectors @ np.linalg.pinv(current.feature_vectors.astype(np.float32))
    for name in ("quality_slopes", "cost_slopes"):
        values = getattr(current, name)
        old_slopes = np.einsum("of,gom->gfm", projection, getattr(previous, name)[old_groups])
        new_slopes = values[current.slope_groups[nearest[carried[first_indices]]]]
        arrays[name] = np.concatenate([values, np.where(is_model_renewed, new_slopes, old_slopes).astype(np.float32)])
    # A renewed model's curvatures belong to this round's directions, so it has none in a carried region.
    old_curvatures = np.where(is_model_renewed, 0, previous.quality_curvatures[old_groups])
    old_directions = projection.T @ previous.curvature_directions[old_groups]
    arrays["quality_curvatures"] = _join_groups(current.quality_curvatures, old_curvatures)
    arrays["curvature_directions"] = _join_groups(current.curvature_directions, old_directions)
    centers, weights = (
        join_rows(new_centers, old_centers[carried]),
        join_rows(current.region_weights, previous.region_weights[carried]),
    )
    region_vectors, min_region_scores = quantize_regions(centers, metric)
    return replace(
        current,
        **arrays,
        region_vectors=region_vectors,
        min_region_scores=min_region_scores,
        feature_means=join_rows(current.feature_means, old_centers[carried] @ current.feature_vectors.T),
        slope_groups=join_rows(current.slope_groups, len(current.quality_slopes) + groups),
        region_centers=centers.astype(np.float16),
        region_weights=weights / weights.sum(),
        region_ages=join_rows(current.region_ages, previous.region_ages[carried] + 1),
    )


def _join_groups(values: NDArray[np.float32], old_values: NDArray[Any]) -> NDArray[np.float32]:
    """Concatenate two arrays of slope groups. Zeros pad the one with fewer curvatures."""
    joined = np.zeros((len(values) + len(old_values), *np.maximum(values.shape, old_values.shape)[1:]), np.float32)
    joined[: len(values), : values.shape[1], : values.shape[2]] = values
    joined[len(values) :, : old_values.shape[1], : old_values.shape[2]] = old_values
    return joined


def _find_weakened_regions(previous: TableArrays, evidence: Evidence, executor: Executor) -> NDArray[np.bool_]:
    """Return whether this round has clearly fewer samples or firms in each previous region than that region had."""
    region_count, vectors = len(previous.region_ages), previous.region_vectors.T.astype(np.float32)

    def assign_centroids(centroids: NDArray[np.float32]) -> NDArray[np.intp]:
        scores = centroids @ vectors
        labels = scores.argmax(axis=1)
        return np.where(
            scores[np.arange(len(labels)), labels] < previous.min_region_scores[labels], region_count, labels
        )

    chunks = np.array_split(evidence.centroids, 1 + len(evidence.centroids) // 1024)
    labels = np.concatenate(list(executor.map(assign_centroids, chunks)))[evidence.cell_centroids]
    sample_counts = np.bincount(labels, evidence.cell_counts, region_count + 1)
    firm_models = evidence.firms[evidence.cell_centroids] * evidence.model_count + evidence.cell_models
    firm_counts = count_firms(labels, firm_models, region_count + 1)
    is_weakened = sample_counts < _RETAINED_SHARE * previous.sample_counts.sum(axis=1)
    is_weakened |= firm_counts < _RETAINED_SHARE * previous.firm_counts.sum(axis=1)
    return np.asarray(is_weakened[:-1])


def _estimate_at_centers(
    current: TableArrays, centers: NDArray[np.float32], regions: NDArray[np.intp]
) -> dict[str, NDArray[Any]]:
    """Return the rows of `current` for `regions`, moved along their slopes to `centers`."""
    rows = {name: getattr(current, name)[regions] for name in _CELL_ARRAYS}
    offsets, groups = (
        centers @ current.feature_vectors.T - current.feature_means[regions],
        current.slope_groups[regions],
    )
    rows["quality_scores"] += np.einsum("kf,kfm->km", offsets, current.quality_slopes[groups])
    rows["costs"] *= apply_cost_link(np.clip(np.einsum("kf,kfm->km", offsets, current.cost_slopes[groups]), -3, 3))
    return rows


def _find_contradictions(
    previous: TableArrays, renewed: dict[str, NDArray[Any]], has_match: NDArray[np.bool_]
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return the previous regions [K] and the models [M] whose estimates this round's evidence contradicts."""
    is_compared = ~is_evidence_thin(renewed["sample_counts"], renewed["firm_counts"]) & has_match[:, None]
    is_compared &= previous.sample_counts[:-1] > 0
    quality_changes = apply_quality_link(renewed["quality_scores"]) - apply_quality_link(previous.quality_scores[:-1])
    cost_changes = np.log(renewed["costs"] + 1e-9) - np.log(previous.costs[:-1] + 1e-9)
    changes = np.stack([quality_changes / _QUALITY_TOLERANCE, cost_changes / _LOG_COST_TOLERANCE])
    weights = is_compared * np.minimum(renewed["sample_counts"], 1000).astype(np.float64)
    model_weights = np.maximum(weights.sum(axis=0), 1)
    # One standard error of a mean of n scores is at most 10 / sqrt(n) tolerances.
    is_model_changed = np.abs((weights * changes).sum(axis=1) / model_weights) > 1 + 20 / np.sqrt(model_weights)
    is_cell_changed = is_compared & (np.abs(changes) > 2 + 20 / np.sqrt(np.maximum(weights, 1)))
    return is_cell_changed.any(axis=(0, 2)), is_model_changed.any(axis=0)
