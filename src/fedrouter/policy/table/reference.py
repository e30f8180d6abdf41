"""The decision function in plain NumPy: the specification that the compiled kernel must match bit for bit.

It uses exact integer products, and floating-point operations that IEEE 754 rounds uniquely (+, -, *, /, sqrt) in
a fixed order, so the result is the same on every CPU and at every batch size.
"""

from collections.abc import Callable, Collection, Iterator
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedrouter.formats.table import (
    EXTENDED_FORMAT_VERSION,
    MEAN_ERROR_FORMAT_VERSION,
    NO_EVIDENCE_MARGIN,
    TableArrays,
    TableData,
)
from fedrouter.formats.tasks import NO_TASK
from fedrouter.numerics.arrays import Array, Floats, get_exact_product_dtype
from fedrouter.numerics.linear_systems import center_covariance, sum_in_order
from fedrouter.policy.decision import NO_QUALITY_LOSS_LIMIT, UNKNOWN_CACHED_TOKENS
from fedrouter.policy.table.pricing import get_cache_savings

# Larger scores are clipped, which keeps both link functions finite.
MAX_LINK_SCORE = 32.0
# In standard deviations. A quadratic term is constant beyond it, which bounds its effect on an unusual query.
MAX_CURVATURE_POSITION = 2.5
# Matching pursuit runs on integers: scaled products with the atoms, and overlaps with this many fraction bits.
ATOM_STEP_COUNT, ATOM_VALUE_SCALE, MAX_ATOM_VALUE, OVERLAP_SHIFT = 6, 16, 2**15 - 1, 7
# The standard deviation of the scores of a region's subjects, if the region spans all queries. It falls to 0 where
# the region has this share of the variance of all embeddings, or the median region's share if that is less.
# See journal/bug-min-quality.md.
_MAX_SUBJECT_DEVIATION, _SINGLE_SUBJECT_VARIANCE_SHARE = 1.0, 1 / 3
# Near a quality of 1, an error in the score removes little. `min_quality` accepts these odds plus 1 per sample.
_MAX_UNSAMPLED_ODDS = 10.0
_MIN_VARIANCE = 1e-6


class Estimates(NamedTuple):
    """Per query: its region, whether it is far from every region, and [n, model_count] estimates."""

    regions: NDArray[np.int64]
    is_unfamiliar: NDArray[np.bool_]
    quality: NDArray[np.float32]
    cost: NDArray[np.float32]
    margins: NDArray[np.float32]
    output_cost: NDArray[np.float32]  # The part of `cost` that does not depend on the prompt's length.


class Projections(NamedTuple):
    """The part of the estimates of n queries that depends on no model."""

    regions: NDArray[np.int64]
    is_unfamiliar: NDArray[np.bool_]
    features: NDArray[np.float32]  # [n, feature_count]
    task_features: NDArray[np.float32]
    # [step_count, n]; from matching pursuit. An atom with a presence of 0 is arbitrary.
    atoms: Array
    presences: NDArray[np.float32]


Projector = Callable[[NDArray[np.int8]], Projections]


def quantize_embeddings(embeddings: NDArray[np.float32]) -> NDArray[np.int8]:
    """Scale each row so that its largest magnitude is 127, and round half to even."""
    values = np.asarray(embeddings, np.float32).astype(np.float64)
    return np.asarray(np.rint(values * (127 / np.abs(values).max(axis=1, keepdims=True))), np.int8)


def apply_cost_link(scores: NDArray[np.float32]) -> NDArray[np.float32]:
    """Map scores to positive cost factors: exp(16 asinh(score / 16)), within 0.6% of exp(score) up to |score| = 2.

    Unlike exp, it needs only operations that round the same way on every CPU.
    """
    reduced = np.minimum(np.abs(scores), MAX_LINK_SCORE) * 0.0625
    magnitude = reduced + np.sqrt(1 + reduced * reduced)
    for _ in range(4):
        magnitude = magnitude * magnitude
    return np.where(scores < 0, 1 / magnitude, magnitude)


def apply_quality_link(scores: NDArray[np.float32]) -> NDArray[np.float32]:
    """Map scores to qualities in 0 to 1: the logistic function to within 0.001."""
    return np.asarray(1 / (1 + apply_cost_link(-scores)))


def invert_quality_link(quality: NDArray[np.float64]) -> NDArray[np.float64]:
    clipped = np.clip(quality, 0.001, 0.999)
    return np.asarray(16 * np.sinh(np.log(clipped / (1 - clipped)) / 16))


def compute_inverse_norms(queries: NDArray[np.int8]) -> Floats:
    return np.asarray(1 / np.sqrt(np.einsum("ij,ij->i", queries, queries, dtype=np.int32), dtype=np.float64))


def multiply_queries(queries: NDArray[np.int8], vectors: NDArray[np.int8]) -> Array:
    """Return the exact dot products [n, len(vectors)]."""
    dtype = get_exact_product_dtype(queries.shape[1])
    return queries.astype(dtype) @ vectors.T.astype(dtype) if len(vectors) else np.zeros((len(queries), 0), dtype)


def project_queries(arrays: TableArrays, queries: NDArray[np.int8]) -> Projections:
    inverse_norms, region_scores = compute_inverse_norms(queries), multiply_queries(queries, arrays.region_vectors)
    regions = region_scores.argmax(axis=1)
    is_unfamiliar = region_scores[np.arange(len(regions)), regions] * inverse_norms < arrays.min_region_scores[regions]
    features, task_features, atom_features = (
        (multiply_queries(queries, vectors) * inverse_norms[:, None]).astype(np.float32)
        for vectors in (arrays.feature_vectors, arrays.task_vectors, arrays.atom_vectors)
    )
    steps = list(_pursue_atoms(arrays, atom_features))
    atoms, presences = (np.array([step[index] for step in steps]) for index in range(2))
    return Projections(regions, is_unfamiliar, features, task_features, atoms, presences)


def compute_estimates(
    table: TableData, embeddings: Array, input_tokens: ArrayLike = 0, is_unfamiliar: Any = False,
    cached_tokens: ArrayLike = UNKNOWN_CACHED_TOKENS, models: NDArray[np.intp] | None = None,
    task_numbers: ArrayLike = NO_TASK, project: Projector | None = None,
) -> Estimates:  # fmt: skip
    """`input_tokens` is one length or one per query. A value below 1 stands for the region's typical length.

    `cached_tokens` count up to that length. If unknown, they are the region's usual share of it.
    A query for which `is_unfamiliar` holds gets the cooperative-wide estimates, whatever its embedding.
    With `models` [n], the estimates are [n, 1], of that model alone. `embeddings` of dtype int8 are already quantized.
    `project` replaces `project_queries`; for many rows, pass the result of `projections.create_projector`.
    """
    arrays = table.arrays
    queries = embeddings if embeddings.dtype == np.int8 else quantize_embeddings(embeddings)
    projections = project(queries) if project else project_queries(arrays, queries)
    regions, features, task_features = projections.regions, projections.features, projections.task_features
    is_ignored, select = np.reshape(is_unfamiliar, (-1, 1)), partial(_select_models, models)
    is_unfamiliar = is_unfamiliar | projections.is_unfamiliar
    rows, numbers = (
        np.where(is_unfamiliar, len(arrays.region_vectors), regions),
        np.broadcast_to(task_numbers, len(regions)),
    )
    offsets, groups = np.where(is_ignored, 0, features - arrays.feature_means[rows]), arrays.slope_groups[rows]
    is_tagged = (numbers != NO_TASK) & (numbers <= len(arrays.task_scores))
    task_factors, factors = np.split(arrays.compute_slope_factors(), [len(arrays.task_vectors)])

    quality_scores = select(arrays.quality_scores, rows) + select(arrays.atom_offsets, rows)
    cost_scores = np.zeros_like(quality_scores)
    if is_tagged.any():
        for metric, scores in enumerate((quality_scores, cost_scores)):
            scores += select(arrays.task_scores, np.where(is_tagged, numbers, 1) - 1, metric) * is_tagged[:, None]
        for index, offset in enumerate((task_features - arrays.task_means).T * (is_tagged & ~is_unfamiliar)):
            quality_scores += offset[:, None] * (select(arrays.task_slopes, index, 0) * task_factors[index])
            cost_scores += offset[:, None] * select(arrays.task_slopes, index, 1)
    positions = np.zeros((len(rows), arrays.curvature_directions.shape[2]), np.float32)
    for index, offset in enumerate(offsets.T):
        quality_scores += offset[:, None] * (select(arrays.quality_slopes, groups, index) * factors[index])
        cost_scores += offset[:, None] * select(arrays.cost_slopes, groups, index)
        positions += offset[:, None] * arrays.curvature_directions[groups, index]
    for index, position in enumerate(np.minimum(np.abs(positions), MAX_CURVATURE_POSITION).T):
        quality_scores += (position * position - 1)[:, None] * select(arrays.quality_curvatures, groups, index)
    for atoms, presences in zip(projections.atoms, projections.presences, strict=True):
        quality_scores += (presences * ~is_unfamiliar)[:, None] * select(arrays.atom_scores, atoms, 1 * is_tagged)
    return _apply_links(table, regions, is_unfamiliar, quality_scores, cost_scores, input_tokens, cached_tokens, models)


def _pursue_atoms(arrays: TableArrays, features: NDArray[np.float32]) -> Iterator[tuple[Array, Array]]:
    """Yield the atom [n] that each step of matching pursuit finds, and its presence from 0 to 1."""
    values = np.clip((features - arrays.atom_means) * ATOM_VALUE_SCALE, -MAX_ATOM_VALUE, MAX_ATOM_VALUE).astype(
        np.int32
    )
    for _ in range(ATOM_STEP_COUNT if values.shape[1] else 0):
        atoms = values.argmax(axis=1)
        best_values = np.maximum(values[np.arange(len(atoms)), atoms], 0)
        starts, slopes = arrays.atom_ramps[atoms].T
        yield atoms, np.clip((best_values.astype(np.float32) - starts) * slopes, 0, 1) * (best_values > 0)
        values -= best_values[:, None] * arrays.atom_overlaps[atoms] >> OVERLAP_SHIFT


def compute_center_estimates(table: TableData, centers: NDArray[np.float32]) -> Estimates:
    """Return the estimates at means of unit queries, such as centroids. Unlike queries, they are not rescaled.

    The curvatures, tasks and atoms have a mean of about 0 over such queries, so they are left out.
    """
    return estimate_located_centers(table, *locate_centers(table.arrays, centers))


def locate_centers(arrays: TableArrays, centers: NDArray[np.float32]) -> tuple[Array, Array]:
    """Return the regions [n] of means of unit queries, and their features [n, F] relative to those regions."""
    regions = (centers @ arrays.region_vectors.T.astype(np.float32)).argmax(axis=1)
    return regions, centers @ arrays.feature_vectors.T.astype(np.float32) - arrays.feature_means[regions]


def estimate_located_centers(table: TableData, regions: Array, offsets: Array) -> Estimates:
    arrays = table.arrays
    quality_scores, groups = arrays.quality_scores[regions], arrays.slope_groups[regions]
    cost_scores = np.zeros_like(quality_scores)
    for group in np.unique(groups):
        rows = np.flatnonzero(groups == group)
        group_offsets = offsets[rows]
        quality_scores[rows] += group_offsets @ arrays.quality_slopes[group]
        cost_scores[rows] = group_offsets @ arrays.cost_slopes[group]
    return _apply_links(table, regions, np.zeros(len(regions), bool), quality_scores, cost_scores)


def _select_models(models: NDArray[np.intp] | None, values: Array, *indices: Any) -> Array:
    return np.asarray(values[indices] if models is None else values[(*indices, models)][:, None])


def _apply_links(
    table: TableData, regions: NDArray[np.int64], is_unfamiliar: NDArray[np.bool_], quality_scores: Array,
    cost_scores: Array, input_tokens: ArrayLike = 0, cached_tokens: ArrayLike = UNKNOWN_CACHED_TOKENS,
    models: NDArray[np.intp] | None = None,
) -> Estimates:  # fmt: skip
    arrays, select = table.arrays, partial(_select_models, models)
    rows = np.where(is_unfamiliar, len(arrays.region_vectors), regions)
    costs, token_costs = table.compute_current_costs()
    factors, lengths = apply_cost_link(cost_scores), np.asarray(input_tokens, np.float32).reshape(-1, 1)
    typical_lengths = arrays.typical_input_tokens[rows, None] * np.where(select(arrays.has_assumed_split), factors, 1)
    quality, output_cost = apply_quality_link(quality_scores), select(costs, rows) * factors
    lengths, cached_tokens = np.where(lengths > 0, lengths, typical_lengths), np.reshape(cached_tokens, (-1, 1))
    cached_lengths = np.where(
        cached_tokens == UNKNOWN_CACHED_TOKENS,
        lengths * arrays.cached_shares[rows, None],
        np.minimum(cached_tokens.astype(np.float32), lengths),
    )
    # This is `Prices.compute_base_cost`, in an order that gives earlier tables the same rounding as before.
    paid_lengths = lengths - cached_lengths * select(get_cache_savings(table.header.models))
    cost = output_cost + paid_lengths * select(token_costs)
    return Estimates(regions, is_unfamiliar, quality, cost, select(arrays.quality_margins, rows), output_cost)


def get_context_sizes(table: TableData) -> NDArray[np.float32]:
    return np.array([model.context_tokens or np.inf for model in table.header.models], np.float32)


def compute_min_quality_margins(table: TableData) -> NDArray[np.float32]:
    """Return [K + 1, M]: by how much an expected quality must exceed a positive `min_quality`."""
    arrays, model_count = table.arrays, len(table.header.models)
    if table.header.format_version <= EXTENDED_FORMAT_VERSION:
        return np.zeros_like(arrays.quality_margins)
    margins = np.maximum(arrays.quality_margins, 2 * arrays.quality_deviations)
    if table.header.format_version <= MEAN_ERROR_FORMAT_VERSION:
        return margins
    quality = apply_quality_link(arrays.quality_scores)
    variances = np.square(arrays.quality_deviations / np.maximum(quality * (1 - quality), _MIN_VARIANCE), dtype=float)
    variances += _compute_subject_variances(table)
    # Centering removes the graders' leniency, which is no difference in quality.
    firm_covariance = center_covariance(arrays.firm_covariance.astype(float), np.full(model_count, 1 / model_count))
    variances += np.maximum(firm_covariance.diagonal(), 0)
    odds = np.minimum(apply_cost_link(arrays.quality_scores), arrays.sample_counts + _MAX_UNSAMPLED_ODDS)
    bounds = odds / (odds + apply_cost_link(2 * np.sqrt(variances).astype(np.float32)))
    return np.asarray(np.maximum(margins, quality - bounds), np.float32)


def _compute_subject_variances(table: TableData) -> Floats:
    """Return the variance [K + 1, M] of the scores of each region's subjects.

    Sums do not show it, so it is assumed to grow with the region's share of the variance of all unit embeddings.
    That of the cooperative-wide row is the mean within the regions plus the variance between them.
    """
    centers, weights = table.arrays.region_centers.astype(float), table.arrays.region_weights.astype(float)
    weights /= np.maximum(sum_in_order(weights), _MIN_VARIANCE)
    mean_center, scores = sum_in_order(centers.T * weights), table.arrays.quality_scores.astype(float)
    variances = np.maximum(1 - sum_in_order(np.square(np.vstack([centers, mean_center]))), _MIN_VARIANCE)
    shares = variances / variances[-1]
    subject_share = min(np.median(shares), _SINGLE_SUBJECT_VARIANCE_SHARE)
    deviations = _MAX_SUBJECT_DEVIATION * np.clip((shares[:-1] - subject_share) / (1 - subject_share), 0, 1)
    region_variances = np.broadcast_to(np.square(deviations)[:, None], scores[:-1].shape)
    total_variances = sum_in_order((region_variances + np.square(scores[:-1] - scores[-1])).T * weights)
    return np.vstack([region_variances, total_variances])


def find_candidates(
    table: TableData, estimates: Estimates, is_allowed: NDArray[np.bool_], min_quality: Any, max_cost: Any,
    input_tokens: ArrayLike,
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:  # fmt: skip
    """Return whether each model is eligible [n, M], and whether it also has evidence, unless no eligible model has."""
    has_evidence = estimates.margins < NO_EVIDENCE_MARGIN
    margins = compute_min_quality_margins(table)[np.where(estimates.is_unfamiliar, -1, estimates.regions)]
    meets_quality = (((estimates.quality - margins).astype(np.float64) >= min_quality) & has_evidence) | (
        min_quality <= 0
    )
    fits_context = np.asarray(input_tokens, np.float32).reshape(-1, 1) <= get_context_sizes(table)
    is_eligible = is_allowed & meets_quality & (estimates.cost.astype(np.float64) <= max_cost) & fits_context
    is_candidate = is_eligible & has_evidence
    return is_eligible, np.where(is_candidate.any(axis=1, keepdims=True), is_candidate, is_eligible)


def choose_models(
    table: TableData,
    estimates: Estimates,
    cost_weight: float | NDArray[np.float64],
    allowed_models: Collection[str] | None = None,
    min_quality: float = 0.0,
    max_cost: float = np.inf,
    input_tokens: ArrayLike = 0,
    max_length_loss: ArrayLike = NO_QUALITY_LOSS_LIMIT,
) -> NDArray[np.int64]:
    """Return the index of the eligible model with the highest utility less margin, or -1 if there is none.

    `cost_weight` and `max_length_loss` are each a number or one number per query. Ties go to the lowest index.
    """
    is_allowed = np.array([allowed_models is None or model.name in allowed_models for model in table.header.models])
    _, is_candidate = find_candidates(table, estimates, is_allowed, min_quality, max_cost, input_tokens)
    weights, max_losses = np.reshape(cost_weight, (-1, 1)), np.reshape(max_length_loss, (-1, 1))
    if (max_losses < NO_QUALITY_LOSS_LIMIT).any():
        lower_quality = np.where(is_candidate, estimates.quality.astype(float) - estimates.margins, -np.inf)
        thresholds = compute_loss_thresholds(lower_quality, weights * estimates.output_cost, max_losses)
        is_candidate = is_candidate & (lower_quality >= thresholds)
    utility = estimates.quality - weights * estimates.cost.astype(float) - estimates.margins
    return np.where(is_candidate.any(axis=1), np.where(is_candidate, utility, -np.inf).argmax(axis=1), -1)


def compute_loss_thresholds(lower_quality: Array, weighted_costs: Array, max_losses: Array) -> Array:
    """Return [n, 1]: `lower_quality` of the model that is best at `weighted_costs`, less `max_losses` [n, 1]."""
    best_models = (lower_quality - weighted_costs).argmax(axis=1, keepdims=True)
    thresholds = np.take_along_axis(lower_quality, best_models, axis=1) - max_losses
    return np.where(max_losses < NO_QUALITY_LOSS_LIMIT, thresholds, -np.inf)
