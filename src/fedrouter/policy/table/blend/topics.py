"""How a firm's preferences vary with the query: linearly in the embedding, and by region.

The second term is fitted to what the first leaves. Each prior variance is a moment estimate less its critical value,
so a firm that is like the others gets none.
"""

import functools
import math
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import TableArrays
from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.linear_systems import round_rows, sum_pairwise
from fedrouter.policy.table.blend.posterior import CRITICAL_SCORE, MIN_SLOPE, Posterior
from fedrouter.policy.table.reference import apply_quality_link, compute_inverse_norms

# The table limits each firm's weight, so the firm's rows can still explain its variance in a region, up to this.
_MAX_REGION_VARIANCE = 0.2
# Each model with a linear term adds a feature to every decision.
_MAX_LINEAR_MODEL_COUNT, _MIN_LINEAR_ROW_COUNT = 11, 100
_SOLVER_STEP_COUNT = 20
# In float32, a sum of this many products of int8 values is exact.
_EXACT_ROW_COUNT = 1024


def add_preferences(
    arrays: TableArrays, posterior: Posterior, queries: NDArray[np.int8], table_rows: NDArray[np.intp]
) -> TableArrays:
    """Add the posterior's means, and the terms that its rows show. The last two arguments have one entry per row."""
    arrays, gradients = _add_linear_term(arrays, posterior, queries)
    quality = apply_quality_link(arrays.quality_scores)
    table_variances = np.square(arrays.quality_deviations / np.maximum(quality * (1 - quality), MIN_SLOPE))
    effects = _fit_region_effects(table_rows, posterior, gradients, np.minimum(table_variances, _MAX_REGION_VARIANCE))
    return replace(arrays, quality_scores=(arrays.quality_scores + posterior.means + effects).astype(np.float32))


def _estimate_variance(excess: float, information: float) -> float:
    return max(excess - CRITICAL_SCORE * math.sqrt(2 * information), 0) / (information + 1e-12)


def _sum_all(values: Floats) -> float:
    return float(sum_pairwise(values.ravel()))


def _add_linear_term(
    arrays: TableArrays, posterior: Posterior, queries: NDArray[np.int8]
) -> tuple[TableArrays, Floats]:
    """Add slopes for the T models with the most rows, and one that all share. Also return the remaining gradients."""
    selected = np.argsort(-posterior.row_counts, kind="stable")[:_MAX_LINEAR_MODEL_COUNT]
    selected = selected[posterior.row_counts[selected] >= _MIN_LINEAR_ROW_COUNT]
    if not len(selected):
        return arrays, posterior.gradients
    inverse_norms = compute_inverse_norms(queries)
    gradients, precisions = posterior.gradients.copy(), posterior.precisions
    model_rows = [np.flatnonzero((posterior.models == model) & (precisions > 0)) for model in selected]
    totals = np.array([sum_pairwise(precisions[rows]) for rows in model_rows])
    moments = [
        _sum_moments(queries[rows], inverse_norms[rows], gradients[rows], precisions[rows]) for rows in model_rows
    ]
    centers, scores, grams = map(np.array, zip(*moments, strict=True))
    slopes = _solve_slopes(scores, grams, totals / sum_pairwise(totals))
    if not slopes.any():
        return arrays, gradients
    for rows, center, model_slopes in zip(model_rows, centers, slopes[:-1] + slopes[-1], strict=True):
        rounded_slopes = round_rows(model_slopes)
        products = np.concatenate([queries[rows[chunk]] @ rounded_slopes for chunk in _list_chunks(len(rows))])
        gradients[rows] -= precisions[rows] * (products * inverse_norms[rows] - sum_pairwise(model_slopes * center))
    # A preference is the mean over its model's rows, so each slope is centered on those.
    loadings = np.vstack([np.eye(len(posterior.means))[selected], np.ones(len(posterior.means))])
    center = sum_pairwise(centers.T * totals) / sum_pairwise(totals)
    scores = arrays.quality_scores.copy()
    scores[:, selected] += sum_pairwise((center - centers) * (slopes[:-1] + slopes[-1]))
    return _append_features(replace(arrays, quality_scores=scores), slopes, loadings, center), gradients


def _list_chunks(row_count: int) -> list[slice]:
    """The temporary arrays of a chunk stay in the CPU's cache, and cause no page faults."""
    return [slice(start, start + _EXACT_ROW_COUNT) for start in range(0, row_count, _EXACT_ROW_COUNT)]


def _sum_moments(
    queries: NDArray[np.int8], inverse_norms: Floats, gradients: Floats, precisions: Floats
) -> tuple[Floats, Floats, Floats]:
    """Return the mean of the unit queries, and around it the gradient [D] and the information [D, D] of a slope."""
    weights, total = np.sqrt(precisions) * inverse_norms, sum_pairwise(precisions)
    unit, factors = weights.max(), np.array([precisions, gradients]) / np.sqrt(precisions)
    scales, factor_unit = (weights / unit).astype(np.float32)[:, None], np.abs(factors).max() / 2**20
    gram, products = np.zeros((queries.shape[1],) * 2), np.zeros((len(factors), queries.shape[1]))
    # These integers have exact sums of products, in any order.
    for chunk in _list_chunks(len(queries)):
        rows = np.rint(queries[chunk] * scales[chunk])
        gram += rows.T @ rows
        products += np.rint(factors[:, chunk] / factor_unit) @ rows
    sums, score = products * (unit * factor_unit)
    center = sums / total
    return center, score - sum_pairwise(gradients) * center, gram * (unit * unit) - np.outer(sums, center)


def _solve_slopes(scores: Floats, grams: Floats, shares: Floats) -> Floats:
    """Return the ridge estimates [T + 1, D] by conjugate gradients. The last is the slope that all models share."""
    score, gram = sum_pairwise(scores.T), functools.reduce(np.add, grams)
    traces, squares = sum_pairwise(grams.diagonal(0, 1, 2)), np.array([_sum_all(entry * entry) for entry in grams])
    excess = _sum_all(np.square(scores - shares[:, None] * score)) - _sum_all(traces * (1 - shares))
    own_variance = _estimate_variance(excess, _sum_all(squares * np.square(1 - shares)))
    excess = _sum_all(score * score) - _sum_all(traces + own_variance * squares)
    variances = np.append(np.full(len(scores), own_variance), _estimate_variance(excess, _sum_all(gram * gram)))
    deviations, grams = np.sqrt(variances)[:, None], round_rows(grams)
    residuals = deviations * np.vstack([scores, score])
    values, direction, norm = np.zeros_like(residuals), residuals, _sum_all(residuals * residuals)
    for _ in range(_SOLVER_STEP_COUNT):
        if norm < 1e-9:
            break
        slopes = deviations * direction
        products = (grams @ round_rows(slopes[:-1] + slopes[-1])[..., None])[..., 0]
        image = direction + deviations * np.vstack([products, sum_pairwise(products.T)])
        step = norm / _sum_all(direction * image)
        values, residuals, last_norm = values + step * direction, residuals - step * image, norm
        norm = _sum_all(residuals * residuals)
        direction = residuals + norm / last_norm * direction
    return np.asarray(deviations * values)


def _append_features(arrays: TableArrays, vectors: Floats, loadings: Floats, center: Floats) -> TableArrays:
    """Add `(query - center) @ vectors.T @ loadings` to the scores, for `vectors` [R, D] and `loadings` [R, M]."""
    units = np.abs(vectors).max(axis=1, keepdims=True) / 127
    is_used = units[:, 0] > 0
    vectors, loadings = np.rint(vectors[is_used] / units[is_used]), (loadings * units)[is_used]

    def append(array: Array, values: Array | float) -> Array:
        shape = len(array), len(vectors), *array.shape[2:]
        return np.concatenate([array, np.broadcast_to(values, shape).astype(array.dtype)], axis=1)

    return replace(
        arrays,
        feature_vectors=append(arrays.feature_vectors[None], vectors)[0],
        feature_means=append(arrays.feature_means, sum_pairwise(vectors * center)),
        quality_slopes=append(arrays.quality_slopes, loadings),
        cost_slopes=append(arrays.cost_slopes, 0),
        curvature_directions=append(arrays.curvature_directions, 0),
    )


def _fit_region_effects(table_rows: Array, posterior: Posterior, gradients: Floats, min_variances: Array) -> Floats:
    """Return each model's effect [K + 1, M] in each region, beyond what all models share there."""
    shape, columns = min_variances.shape, (gradients, posterior.precisions)
    sums = np.array([np.bincount(table_rows * shape[1] + posterior.models, x, min_variances.size) for x in columns])
    scores, precisions = sums.reshape(2, *shape)
    shares = precisions / np.maximum(sum_pairwise(precisions)[:, None], 1e-12)
    scores, precisions = scores - shares * sum_pairwise(scores)[:, None], np.maximum(precisions * (1 - shares), 0)
    variance = _estimate_variance(_sum_all(scores * scores - precisions), _sum_all(precisions * precisions))
    variances = np.maximum(variance, min_variances.astype(np.float64))
    return np.asarray(variances * scores / (1 + variances * precisions))
