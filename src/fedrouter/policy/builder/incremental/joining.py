"""Moves estimates between two tables with different regions, features and splits of costs."""

from dataclasses import replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableArrays
from fedrouter.policy.builder.assembly import quantize_regions
from fedrouter.policy.builder.incremental.residuals import find_regions
from fedrouter.policy.builder.model.design import MIN_COST
from fedrouter.policy.builder.regions import Metric
from fedrouter.policy.builder.settings import compute_critical_score
from fedrouter.policy.builder.slope_arrays import quantize_features
from fedrouter.policy.table.reference import apply_cost_link

CELL_ARRAYS = ("quality_scores", "quality_margins", "quality_deviations", "costs", "sample_counts", "firm_counts")
_SLOPE_ARRAYS = ("quality_slopes", "cost_slopes")
# This many samples replace an estimate that had none.
_MIN_RENEWAL_COUNT = 20
# In logits per unit of embedding. A slope of this norm moves a typical query's score by about 0.01.
_MIN_REMAINDER_NORM = 0.2
_MAX_FEATURE_COUNT = 64


def copy_cooperative_rows(source: TableArrays, target: TableArrays, is_copied: NDArray[np.bool_]) -> None:
    """Overwrite the cooperative-wide estimates in `target` of each model that `is_copied` [M]."""
    for name in CELL_ARRAYS:
        np.copyto(getattr(target, name)[-1], getattr(source, name)[-1], where=is_copied)


def fill_missing_models(arrays: TableArrays, fitted: TableArrays) -> TableArrays:
    """Return `arrays` with the estimates of `fitted` for each model without evidence."""
    centers, is_missing = arrays.region_centers.astype(np.float32), arrays.sample_counts[-1] == 0
    filled = {
        name: np.where(is_missing, np.vstack([rows, getattr(fitted, name)[-1]]), getattr(arrays, name))
        for name, rows in _estimate_at_centers(fitted, centers, find_regions(fitted, centers)).items()
    }
    token_costs = np.where(is_missing, fitted.input_token_costs, arrays.input_token_costs)
    has_token_costs = np.where(is_missing, fitted.has_token_costs, arrays.has_token_costs)
    return replace(arrays, **filled, input_token_costs=token_costs, has_token_costs=has_token_costs)


def follow_costs(arrays: TableArrays, fitted: TableArrays, is_trusted: NDArray[np.bool_]) -> TableArrays:
    """Return `arrays` with the prompts of `fitted`, and its level of costs where a model that `is_trusted` [M] differs.

    Routed rows show what a model costs where it is used. Only the differences among regions need the prior.
    """
    tokens = arrays.typical_input_tokens * fitted.typical_input_tokens.any()
    if fitted.has_measured_lengths() and not arrays.has_measured_lengths():
        tokens = np.full_like(tokens, fitted.typical_input_tokens[-1])
    regions, counts = find_regions(arrays, fitted.region_centers), fitted.sample_counts[:-1] + 1e-9
    old_totals, totals = (
        arrays.compute_typical_costs(),
        fitted.costs[:-1] + np.outer(tokens[regions], fitted.input_token_costs),
    )
    steps = np.log(((counts * totals).sum(axis=0) + MIN_COST) / ((counts * old_totals[regions]).sum(axis=0) + MIN_COST))
    is_followed = is_trusted & (np.abs(steps) * np.sqrt(counts.sum(axis=0)) > compute_critical_score())
    # Dollars may hold a price that nobody has entered, so a model's first token sums replace their level.
    is_followed |= fitted.has_token_costs > arrays.has_token_costs
    is_split_kept = ~is_followed & (arrays.has_assumed_split == 0) & (fitted.has_token_costs == 0)
    token_costs = np.where(is_split_kept, arrays.input_token_costs, fitted.input_token_costs)
    costs = np.maximum(old_totals * np.exp(steps * is_followed) - np.outer(tokens, token_costs), 0).astype(np.float32)
    # No prior is needed for the use of the cache, which every firm's latest rows show.
    cached_shares = fitted.cached_shares[np.append(find_regions(fitted, arrays.region_centers), -1)]
    return replace(
        arrays, costs=costs, cached_shares=cached_shares, typical_input_tokens=tokens, input_token_costs=token_costs
    )


def share_features(
    previous: TableArrays, current: TableArrays, is_outdated: NDArray[np.bool_]
) -> tuple[TableArrays, TableArrays]:
    """Return both tables with the same features. `previous` keeps its slopes, unless a model `is_outdated` [M].

    `current` is projected on the features that those slopes use. What that loses of an outdated model's mean slope
    becomes a further feature, so a table grows by at most two features per model.
    """
    retained = [getattr(previous, name)[:, :, ~is_outdated] for name in _SLOPE_ARRAYS]
    is_used = np.concatenate([*retained, previous.curvature_directions], axis=2).any(axis=(0, 2))
    used_vectors = previous.feature_vectors[is_used]
    projection = current.feature_vectors @ np.linalg.pinv(used_vectors.astype(np.float32))
    slopes = np.hstack([getattr(current, name)[current.slope_groups[:-1]].mean(axis=0) for name in _SLOPE_ARRAYS])
    remainders = slopes.T @ (current.feature_vectors - projection @ used_vectors)
    is_large = np.linalg.norm(remainders, axis=1) > _MIN_REMAINDER_NORM
    columns = np.flatnonzero(np.tile(is_outdated, 2) & is_large)[: max(_MAX_FEATURE_COUNT - len(used_vectors), 0)]
    new_vectors, scales = quantize_features(remainders[columns])
    new_slopes = np.split((np.arange(len(remainders)) == columns[:, None]) / scales, 2, axis=1)

    def convert_table(arrays: TableArrays, mapping: NDArray[Any], means: NDArray[Any]) -> TableArrays:
        names, padding = (*_SLOPE_ARRAYS, "curvature_directions"), ((0, 0), (0, len(columns)), (0, 0))
        converted: dict[str, Any] = {name: np.pad(mapping.T @ getattr(arrays, name), padding) for name in names}
        means = np.hstack([means, _compute_feature_means(arrays, new_vectors)])
        return replace(arrays, feature_vectors=np.vstack([used_vectors, new_vectors]), feature_means=means, **converted)

    current = convert_table(current, projection, _compute_feature_means(current, used_vectors))
    for name, values in zip(_SLOPE_ARRAYS, new_slopes, strict=True):
        getattr(current, name)[np.unique(current.slope_groups[:-1]), len(used_vectors) :] = values
    selection = np.eye(len(previous.feature_vectors), dtype=np.float32)[:, is_used]
    return convert_table(previous, selection, previous.feature_means[:, is_used]), current


def _compute_feature_means(arrays: TableArrays, feature_vectors: NDArray[np.int8]) -> NDArray[np.float32]:
    means = arrays.region_centers.astype(np.float32) @ feature_vectors.T
    return np.vstack([means, arrays.region_weights @ means])


def join_tables(
    current: TableArrays,
    previous: TableArrays,
    is_added: NDArray[np.bool_],
    is_retained: NDArray[np.bool_],
    is_outdated: NDArray[np.bool_],
    metric: Metric,
) -> TableArrays:
    """Return the `is_added` regions of `current` and the `is_retained` ones of `previous`, which has the same features.

    In a retained region, `current` replaces each estimate that is missing or whose model `is_outdated` [M].
    """
    old_centers, new_centers = (arrays.region_centers.astype(np.float32) for arrays in (previous, current))
    cosines = metric.compute_unit_points(old_centers) @ metric.compute_unit_points(new_centers).T
    nearest = cosines.argmax(axis=1)
    renewed = _estimate_at_centers(current, old_centers, nearest)
    retained, added = np.flatnonzero(is_retained), np.flatnonzero(is_added)
    is_missing = (previous.quality_margins[:-1] >= NO_EVIDENCE_MARGIN) & (current.sample_counts[-1] > 0)
    is_renewed = (is_outdated | is_missing)[retained]
    # Unless two regions are nearest to each other, the samples of the current one belong to another topic.
    new_counts = renewed["sample_counts"][retained] * (cosines.argmax(axis=0)[nearest[retained]] == retained)[:, None]
    is_renewed |= (previous.sample_counts[retained] == 0) & (new_counts >= _MIN_RENEWAL_COUNT)

    def join_rows(values: NDArray[Any], retained_values: NDArray[Any]) -> NDArray[Any]:
        return np.concatenate([values[added], retained_values.astype(values.dtype), values[len(new_centers) :]])

    arrays = {
        name: join_rows(
            getattr(current, name), np.where(is_renewed, renewed[name][retained], getattr(previous, name)[retained])
        )
        for name in CELL_ARRAYS
    }
    old_groups, first_indices, groups = np.unique(
        previous.slope_groups[retained], return_index=True, return_inverse=True
    )
    for name in (
        "feature_means",
        "typical_input_tokens",
        "cached_shares",
        "region_centers",
        "region_weights",
        "region_ages",
    ):
        arrays[name] = join_rows(getattr(current, name), getattr(previous, name)[retained])
    # A slope group keeps a model's slopes as long as one of its regions keeps an estimate of that model.
    is_model_renewed = np.ones((len(old_groups), is_renewed.shape[1]), bool)
    np.logical_and.at(is_model_renewed, groups, is_renewed | is_missing[retained])
    for name in _SLOPE_ARRAYS:
        values, old_slopes = getattr(current, name), getattr(previous, name)[old_groups]
        new_slopes = values[current.slope_groups[nearest[retained[first_indices]]]]
        slopes = np.where(is_model_renewed[:, None], new_slopes, old_slopes)
        arrays[name] = np.concatenate([values, slopes.astype(np.float32)])
    # A renewed model's curvatures belong to this round's directions, so it has none in a retained region.
    old_curvatures = np.where(is_model_renewed[:, None], 0, previous.quality_curvatures[old_groups])
    old_directions = previous.curvature_directions[old_groups]
    arrays["quality_curvatures"] = _join_groups(current.quality_curvatures, old_curvatures)
    arrays["curvature_directions"] = _join_groups(current.curvature_directions, old_directions)
    arrays["slope_groups"] = join_rows(current.slope_groups, len(current.quality_slopes) + groups)
    arrays["region_weights"] /= arrays["region_weights"].sum()
    # The regions keep their borders unless one is added, which needs one metric for all.
    region_vectors, min_region_scores = previous.region_vectors[retained], previous.min_region_scores[retained]
    if len(added):
        region_vectors, min_region_scores = quantize_regions(arrays["region_centers"].astype(np.float32), metric)
    return replace(current, **arrays, region_vectors=region_vectors, min_region_scores=min_region_scores)


def _join_groups(values: NDArray[np.float32], old_values: NDArray[Any]) -> NDArray[np.float32]:
    """Concatenate two arrays of slope groups. Zeros pad the one with fewer curvatures."""
    joined = np.zeros((len(values) + len(old_values), *np.maximum(values.shape, old_values.shape)[1:]), np.float32)
    joined[: len(values), : values.shape[1], : values.shape[2]] = values
    joined[len(values) :, : old_values.shape[1], : old_values.shape[2]] = old_values
    return joined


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
