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
from fedrouter.numerics.clustering import run_on_chunks
from fedrouter.policy.builder.assembly import quantize_regions
from fedrouter.policy.builder.evidence import Evidence, is_evidence_thin
from fedrouter.policy.builder.model.design import MIN_COST, sum_cells
from fedrouter.policy.builder.model.regression import Regression
from fedrouter.policy.builder.regions import MIN_REGION_FIRM_COUNT, Metric, compute_merge_distances, count_firms
from fedrouter.policy.builder.settings import PolicySettings
from fedrouter.policy.builder.succession.residuals import find_new_topics, find_regions
from fedrouter.policy.derivation import select_models
from fedrouter.policy.table.pricing import MAX_INPUT_SHARE, TOKENS_PER_PRICE_UNIT
from fedrouter.policy.table.reference import apply_cost_link, apply_quality_link

CELL_ARRAYS = ("quality_scores", "quality_margins", "quality_deviations", "costs", "sample_counts", "firm_counts")
_SLOPE_ARRAYS = ("quality_slopes", "cost_slopes")
# This many samples replace an estimate that had none.
_MIN_RENEWAL_COUNT = 20
_RETAINED_SHARE = 0.9
# The share if no fewer firms took part. Smaller losses then come from centroids that moved to a neighboring region.
_FULL_ROUND_RETAINED_SHARE = 0.5
# In units of the merge distance.
_REPLACEMENT_DISTANCE = 3.0
# Differences between two estimates from the same evidence stay below these, plus sampling noise.
_QUALITY_TOLERANCE, _LOG_COST_TOLERANCE = 0.05, 0.2
_STANDARD_ERROR_COUNT = 4.0


def carry_over_regions(
    current: TableArrays,
    previous_table: TableData,
    models: Sequence[ModelSpec],
    evidence: Evidence,
    metric: Metric,
    regressions: tuple[Regression, Regression],
    has_new_change: NDArray[np.bool_],
    has_new_period: bool,
    is_erased: NDArray[np.bool_],
    settings: PolicySettings,
    executor: Executor,
) -> TableArrays:
    """Return `current` with each weakened region of `previous_table` added, in place of the regions that match it.

    `regressions` are this round's fits of quality and of cost. `has_new_change` [M] is from the change analysis.
    A region that `is_erased` [K] holds erased evidence, and is not carried.
    """
    selected = select_models(previous_table, models)
    previous = split_costs(selected, current)
    is_carried = (previous.region_ages < settings.max_region_age) & ~is_erased
    labels = _assign_centroids(previous, evidence.centroids, executor)
    sample_counts, firm_counts = _count_evidence(evidence, labels, len(is_carried))
    # Absent small firms take few samples with them. If many are absent and little is new, every region is weakened.
    has_lost_firms = len(evidence.firm_ids) < _RETAINED_SHARE * previous_table.header.firm_count
    if not has_lost_firms or _RETAINED_SHARE * current.sample_counts[-1].sum() > previous.sample_counts[-1].sum():
        # The firms that were absent from an already carried region are not in the previous firm count.
        may_lack_firms = (len(evidence.firm_ids) < previous_table.header.firm_count) | (previous.region_ages > 0)
        min_shares = np.where(may_lack_firms, _RETAINED_SHARE, _FULL_ROUND_RETAINED_SHARE)
        has_lost_samples = sample_counts.sum(axis=1) < min_shares * previous.sample_counts[:-1].sum(axis=1)
        is_carried &= has_lost_samples | (firm_counts.sum(axis=1) < min_shares * previous.firm_counts[:-1].sum(axis=1))
    if not is_carried.any():
        return current
    is_contradicted, is_model_changed = _find_contradictions(previous, evidence, labels, regressions, executor)
    is_carried &= ~is_contradicted
    if not is_carried.any():
        return current

    old_centers, new_centers = (arrays.region_centers.astype(np.float32) for arrays in (previous, current))
    distances = 2 - 2 * metric.compute_unit_points(old_centers) @ metric.compute_unit_points(new_centers).T
    distances /= compute_merge_distances(old_centers, settings)[:, None]
    # A region of this round is dropped if the previous region nearest to it is carried and covers the same queries.
    is_replaced = is_carried[distances.argmin(axis=0)] & (distances.min(axis=0) < _REPLACEMENT_DISTANCE)
    # This round's fit says nothing about a topic for which it has no samples or no region.
    is_covered = (sample_counts.any(axis=1) & ~find_new_topics(current, old_centers, distances.argmin(axis=1)))[:, None]
    is_retained = sample_counts >= _RETAINED_SHARE * previous.sample_counts[:-1]
    is_observed = is_covered & (is_retained | ~is_evidence_thin(sample_counts, firm_counts))
    has_gained = _RETAINED_SHARE * current.sample_counts[-1] > previous.sample_counts[-1]
    has_changed = is_model_changed | has_new_change
    is_renewed = (has_gained & is_retained) | (has_changed & is_observed)
    current = keep_token_costs(current, selected, models, ~has_changed & ~has_gained)
    previous = split_costs(_shift_changed_models(selected, current, has_changed, is_observed, metric), current)
    # Without new rows, this round's fit has only a part of the carried evidence, and must not alter it.
    is_subset = not has_new_period and previous.sample_counts[:-1][is_carried].sum() > current.sample_counts[-1].sum()
    if is_subset and not is_erased.any():
        current = project_features(current, previous.feature_vectors)
    else:
        previous = project_features(previous, current.feature_vectors)
    previous = replace(previous, region_ages=previous.region_ages + 1)
    max_counts = sample_counts if is_subset else np.inf
    joined = join_tables(current, previous, ~is_replaced, is_carried, is_covered, is_renewed, metric, max_counts)
    # The cooperative-wide row covers all regions, and so any erased evidence.
    is_absent = (current.sample_counts[-1] == 0) & joined.sample_counts.any(axis=0) & ~is_erased.any()
    copy_cooperative_rows(previous, joined, is_absent)
    return joined


def copy_cooperative_rows(source: TableArrays, target: TableArrays, is_copied: NDArray[np.bool_]) -> None:
    """Overwrite the cooperative-wide estimates in `target` of each model that `is_copied` [M]."""
    for name in CELL_ARRAYS:
        np.copyto(getattr(target, name)[-1], getattr(source, name)[-1], where=is_copied)


def find_carried_provisional_models(
    arrays: TableArrays, previous: TableData, models: Sequence[ModelSpec]
) -> NDArray[np.bool_]:
    """Return the provisional models [M] of `previous` that have carried samples in `arrays`, and no more sources."""
    was_provisional = np.array([model.name in previous.header.provisional_models for model in models])
    is_carried = arrays.sample_counts[:-1][arrays.region_ages > 0].any(axis=0)
    has_more_sources = arrays.firm_counts[-1] > select_models(previous, models).firm_counts[-1]
    return np.asarray(was_provisional & is_carried & ~has_more_sources)


def _shift_changed_models(
    previous: TableArrays,
    current: TableArrays,
    has_changed: NDArray[np.bool_],
    is_observed: NDArray[np.bool_],
    metric: Metric,
) -> TableArrays:
    """Shift each model that `has_changed` [M] by its change in the nearest region where it `is_observed` [K, M]."""
    centers = previous.region_centers.astype(np.float32)
    points = metric.compute_unit_points(centers)
    nearest = (points @ metric.compute_unit_points(current.region_centers.astype(np.float32)).T).argmax(axis=1)
    estimates, cosines = _estimate_at_centers(current, centers, nearest), points @ points.T
    new_costs = estimates["costs"] + np.outer(current.typical_input_tokens[nearest], current.input_token_costs)
    scores, costs, old_costs = previous.quality_scores.copy(), previous.costs.copy(), previous.compute_typical_costs()
    for model in np.flatnonzero(has_changed):
        candidates = np.flatnonzero(is_observed[:, model] & (previous.quality_margins[:-1, model] < NO_EVIDENCE_MARGIN))
        if len(candidates):
            cells = candidates[cosines[:, candidates].argmax(axis=1)], model
            scores[:-1, model] += estimates["quality_scores"][cells] - previous.quality_scores[cells]
            ratios = np.maximum(old_costs[:-1, model], MIN_COST) / np.maximum(old_costs[cells], MIN_COST)
            # The sum can be negative until `split_costs` applies this round's cost per token.
            costs[:-1, model] += ratios * new_costs[cells] - old_costs[:-1, model]
    return replace(previous, quality_scores=scores, costs=costs)


def fill_missing_models(arrays: TableArrays, fitted: TableArrays) -> TableArrays:
    """Return `arrays` with the estimates of `fitted` for each model without evidence."""
    centers, is_missing = arrays.region_centers.astype(np.float32), arrays.sample_counts[-1] == 0
    filled = {
        name: np.where(is_missing, np.vstack([rows, getattr(fitted, name)[-1]]), getattr(arrays, name))
        for name, rows in _estimate_at_centers(fitted, centers, find_regions(fitted, centers)).items()
    }
    token_costs = np.where(is_missing, fitted.input_token_costs, arrays.input_token_costs)
    return replace(arrays, **filled, input_token_costs=token_costs)


def keep_token_costs(
    current: TableArrays, previous: TableArrays, models: Sequence[ModelSpec], is_kept: NDArray[np.bool_]
) -> TableArrays:
    """Return `current` with the `previous` cost per token of each model whose previous costs are kept, `is_kept` [M].

    That applies where the two tables disagree on how far the cost per token is below the list price.
    """
    list_costs = np.array([model.input_price or 0 for model in models]) / TOKENS_PER_PRICE_UNIT
    token_costs = np.minimum(previous.input_token_costs, list_costs.astype(np.float32))
    prompt_costs = previous.typical_input_tokens[-1] * current.input_token_costs
    is_too_high = prompt_costs > MAX_INPUT_SHARE * previous.compute_typical_costs()[-1]
    is_measured = (token_costs > 0) & (previous.sample_counts[-1] > 0) & (previous.has_assumed_split == 0)
    is_too_low = (current.input_token_costs > 0) & (current.input_token_costs < token_costs)
    token_costs = np.where(is_kept & is_measured & (is_too_high | is_too_low), token_costs, current.input_token_costs)
    costs = current.costs + np.outer(current.typical_input_tokens, current.input_token_costs - token_costs)
    return replace(current, costs=np.maximum(costs, 0), input_token_costs=token_costs)


def split_costs(arrays: TableArrays, current: TableArrays) -> TableArrays:
    """Return `arrays` with its costs split into an input part and the rest as those of `current` are."""
    tokens = arrays.typical_input_tokens * current.typical_input_tokens.any()
    if current.has_measured_lengths() and not arrays.has_measured_lengths():
        tokens = np.full_like(tokens, current.typical_input_tokens[-1])
    costs = np.maximum(arrays.compute_typical_costs() - tokens[:, None] * current.input_token_costs, 0)
    return replace(arrays, costs=costs, typical_input_tokens=tokens, input_token_costs=current.input_token_costs)


def project_features(arrays: TableArrays, feature_vectors: NDArray[np.int8]) -> TableArrays:
    """Return `arrays` expressed in other `feature_vectors`, by least squares."""
    projection = arrays.feature_vectors @ np.linalg.pinv(feature_vectors.astype(np.float32))
    names, means = (
        (*_SLOPE_ARRAYS, "curvature_directions"),
        arrays.region_centers.astype(np.float32) @ feature_vectors.T,
    )
    projected = {name: projection.T @ getattr(arrays, name) for name in names}
    means = np.vstack([means, arrays.region_weights @ means])
    return replace(arrays, feature_vectors=feature_vectors, feature_means=means, **projected)


def join_tables(
    current: TableArrays,
    previous: TableArrays,
    is_kept: NDArray[np.bool_],
    is_carried: NDArray[np.bool_],
    is_covered: NDArray[np.bool_],
    is_outdated: NDArray[np.bool_],
    metric: Metric,
    max_counts: NDArray[Any] | float = np.inf,
) -> TableArrays:
    """Return the kept regions of `current` and the carried ones of `previous`, which has the same features.

    Where a carried region `is_covered` [K, 1] by `current`, that replaces each estimate that is missing or
    `is_outdated` [K, M]. At most `max_counts` [K, M] samples of a current region count for a carried one.
    """
    old_centers, new_centers = (arrays.region_centers.astype(np.float32) for arrays in (previous, current))
    cosines = metric.compute_unit_points(old_centers) @ metric.compute_unit_points(new_centers).T
    nearest = cosines.argmax(axis=1)
    renewed = _estimate_at_centers(current, old_centers, nearest)
    carried, kept = np.flatnonzero(is_carried), np.flatnonzero(is_kept)
    is_missing = (previous.quality_margins[:-1] >= NO_EVIDENCE_MARGIN) & (current.sample_counts[-1] > 0)
    is_renewed = (is_covered & (is_outdated | is_missing))[carried]
    # Unless two regions are nearest to each other, the samples of the current one belong to another topic.
    new_counts = renewed["sample_counts"][carried] * (cosines.argmax(axis=0)[nearest[carried]] == carried)[:, None]
    new_counts = np.minimum(new_counts, np.broadcast_to(max_counts, is_missing.shape)[carried])
    is_renewed |= (previous.sample_counts[carried] == 0) & (new_counts >= _MIN_RENEWAL_COUNT)

    def join_rows(values: NDArray[Any], carried_values: NDArray[Any]) -> NDArray[Any]:
        return np.concatenate([values[kept], carried_values.astype(values.dtype), values[len(new_centers) :]])

    arrays = {
        name: join_rows(
            getattr(current, name), np.where(is_renewed, renewed[name][carried], getattr(previous, name)[carried])
        )
        for name in CELL_ARRAYS
    }
    old_groups, first_indices, groups = np.unique(
        previous.slope_groups[carried], return_index=True, return_inverse=True
    )
    for name in ("feature_means", "typical_input_tokens", "region_centers", "region_weights", "region_ages"):
        arrays[name] = join_rows(getattr(current, name), getattr(previous, name)[carried])
    # A slope group keeps a model's slopes as long as one of its regions keeps an estimate of that model.
    is_model_renewed = np.ones((len(old_groups), is_renewed.shape[1]), bool)
    np.logical_and.at(is_model_renewed, groups, is_renewed | is_missing[carried])
    for name in _SLOPE_ARRAYS:
        values, old_slopes = getattr(current, name), getattr(previous, name)[old_groups]
        new_slopes = values[current.slope_groups[nearest[carried[first_indices]]]]
        slopes = np.where(is_model_renewed[:, None], new_slopes, old_slopes)
        arrays[name] = np.concatenate([values, slopes.astype(np.float32)])
    # A renewed model's curvatures belong to this round's directions, so it has none in a carried region.
    old_curvatures = np.where(is_model_renewed[:, None], 0, previous.quality_curvatures[old_groups])
    old_directions = previous.curvature_directions[old_groups]
    arrays["quality_curvatures"] = _join_groups(current.quality_curvatures, old_curvatures)
    arrays["curvature_directions"] = _join_groups(current.curvature_directions, old_directions)
    arrays["slope_groups"] = join_rows(current.slope_groups, len(current.quality_slopes) + groups)
    arrays["region_weights"] /= arrays["region_weights"].sum()
    region_vectors, min_region_scores = quantize_regions(arrays["region_centers"].astype(np.float32), metric)
    return replace(current, **arrays, region_vectors=region_vectors, min_region_scores=min_region_scores)


def _join_groups(values: NDArray[np.float32], old_values: NDArray[Any]) -> NDArray[np.float32]:
    """Concatenate two arrays of slope groups. Zeros pad the one with fewer curvatures."""
    joined = np.zeros((len(values) + len(old_values), *np.maximum(values.shape, old_values.shape)[1:]), np.float32)
    joined[: len(values), : values.shape[1], : values.shape[2]] = values
    joined[len(values) :, : old_values.shape[1], : old_values.shape[2]] = old_values
    return joined


def _assign_centroids(previous: TableArrays, centroids: NDArray[np.float32], executor: Executor) -> NDArray[np.intp]:
    """Return each centroid's region in `previous`, or the region count if it is unfamiliar."""
    vectors, labels = previous.region_vectors.T.astype(np.float32), np.empty(len(centroids), np.intp)

    def assign_chunk(rows: slice) -> None:
        scores = centroids[rows] @ vectors
        regions = scores.argmax(axis=1)
        is_unfamiliar = scores[np.arange(len(regions)), regions] < previous.min_region_scores[regions]
        labels[rows] = np.where(is_unfamiliar, len(previous.region_ages), regions)

    run_on_chunks(assign_chunk, len(centroids), executor)
    return labels


def _count_evidence(
    evidence: Evidence, centroid_labels: NDArray[np.intp], region_count: int
) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return this round's sample counts and firm counts [K, M] in the previous regions."""
    centroids, shape = evidence.cell_centroids, (region_count + 1, evidence.model_count)
    region_models = centroid_labels[centroids] * evidence.model_count + evidence.cell_models
    sample_counts = sum_cells(region_models, evidence.cell_counts, *shape)
    firm_counts = count_firms(region_models, evidence.firms[centroids], sample_counts.size).reshape(shape)
    return sample_counts[:-1], firm_counts[:-1]


def _estimate_at_centers(
    arrays: TableArrays, centers: NDArray[np.float32], regions: NDArray[np.intp]
) -> dict[str, NDArray[Any]]:
    """Return the rows of `arrays` for `regions`, moved along their slopes to `centers`."""
    rows = {name: getattr(arrays, name)[regions] for name in CELL_ARRAYS}
    offsets, groups = (
        centers @ arrays.feature_vectors.T - arrays.feature_means[regions],
        arrays.slope_groups[regions],
    )
    rows["quality_scores"] += np.einsum("kf,kfm->km", offsets, arrays.quality_slopes[groups])
    rows["costs"] *= apply_cost_link(np.clip(np.einsum("kf,kfm->km", offsets, arrays.cost_slopes[groups]), -3, 3))
    return rows


def _find_contradictions(
    previous: TableArrays,
    evidence: Evidence,
    centroid_labels: NDArray[np.intp],
    regressions: tuple[Regression, Regression],
    executor: Executor,
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return the previous regions [K] and the models [M] whose estimates this round's evidence contradicts.

    Each cell, less its firm's effects, is compared with the previous estimate at its own centroid. Comparing regions
    would not do: this round's have other borders, so their estimates cover other queries.
    """
    design, shape = regressions[0].design, previous.sample_counts.shape
    predictions = np.empty((2, len(centroid_labels), design.model_count), np.float32)

    def predict_chunk(rows: slice) -> None:
        estimates = _estimate_at_centers(previous, evidence.centroids[rows], centroid_labels[rows])
        predictions[:, rows] = estimates["quality_scores"], np.log(np.maximum(estimates["costs"], MIN_COST))

    run_on_chunks(predict_chunk, len(centroid_labels), executor)
    region_models = centroid_labels[design.centroids] * design.model_count + design.models
    # One or two firms cannot overrule more firms: their own effects are confounded with the region's.
    firm_counts = count_firms(region_models, design.firms, previous.sample_counts.size).reshape(shape)
    is_compared = (previous.firm_counts > 0) & (firm_counts >= np.minimum(previous.firm_counts, MIN_REGION_FIRM_COUNT))
    is_compared[-1] = False  # The row of unfamiliar centroids.
    qualities = apply_quality_link(previous.quality_scores)
    scales = qualities * (1 - qualities) / _QUALITY_TOLERANCE, np.full(shape, 1 / _LOG_COST_TOLERANCE)
    is_cell_changed, is_model_changed = np.zeros(shape, bool), np.zeros(design.model_count, bool)
    for regression, predicted, scale in zip(regressions, predictions, scales, strict=True):
        weights = regression.capped_weights * is_compared.ravel()[region_models]
        precisions = sum_cells(region_models, weights, *shape) + 1e-12
        differences = regression.regions.values + regression.slopes.values - predicted[design.centroids, design.models]
        differences += (regression.initial_scores + regression.trend).ravel()[design.region_models]
        fitted, observed = (
            scale * sum_cells(region_models, weights * values, *shape) / precisions
            for values in (differences, differences + regression.residuals)
        )
        # The fit alone differs where it pools other queries, and the observations alone where they are outliers.
        changes = np.clip(observed, np.minimum(fitted, 0), np.maximum(fitted, 0))
        errors = scale / np.sqrt(precisions)
        is_cell_changed |= np.abs(changes) > 2 + _STANDARD_ERROR_COUNT * errors
        shares = precisions / precisions.sum(axis=0)
        model_errors = np.sqrt(((shares * errors) ** 2).sum(axis=0))
        is_model_changed |= np.abs((shares * changes).sum(axis=0)) > 1 + _STANDARD_ERROR_COUNT * model_errors
    return np.asarray(is_cell_changed[:-1].any(axis=1)), is_model_changed
