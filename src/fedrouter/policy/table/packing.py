"""Lays a table out for the kernels, and computes the bounds that `fedrouter.policy.table.region_search` prunes with."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from fedrouter.formats.table import EXTENDED_FORMAT_VERSION, MAX_CURVATURE_COUNT, TableData
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import allocate_arrays, round_up
from fedrouter.policy.table.exploration import compute_bonuses
from fedrouter.policy.table.pricing import get_cache_savings
from fedrouter.policy.table.reference import compute_min_quality_margins, get_context_sizes

# The fixed-point value of a coordinate of 1. It leaves room for rounding in int16.
COORDINATE_SCALE = 32000
TERMS_PER_PASS = 8
SLOPES_PER_PASS = MAX_CURVATURE_COUNT
# Rows are padded to multiples of these lengths, so that vectorized loops have no scalar remainder.
_INT16_ALIGNMENT, _MODEL_ALIGNMENT = 32, 16
_TERM_COUNTS = (8, 16, 24, 32, 40, 48, 64, 80, 96)
# The term count is chosen for queries at this cosine from a region, which is typical of text embeddings.
_PROBE_COSINE = 0.7
_MAX_PROBE_COUNT = 64


class PackedTable(NamedTuple):
    """For K regions, M models, F features, G slope groups, T bound terms and dimension D. A prime marks padding.

    Padding regions repeat real ones, so they lose every tie. Any other padding is zero.
    The task features come first. With task scores, a second copy of each slope group serves tagged queries.
    """

    directions: NDArray[np.int16]  # [T + F', D']: T - 1 principal components, a row of zeros, the feature vectors.
    region_coordinates: NDArray[np.int16]  # [T / TERMS_PER_PASS, TERMS_PER_PASS, K']: projection, then residual norm.
    region_vectors: NDArray[np.int16]  # [K', D']
    min_region_scores: NDArray[np.float32]  # [K]
    scales: NDArray[np.float64]  # [2]: a unit query's product with a component to a coordinate; its score to a cosine.
    feature_means: NDArray[np.float32]  # [K + 1, F']
    slope_groups: NDArray[np.int32]  # [K + 1]
    # The S columns are M negated quality scores, M cost scores, and the positions along the curvature directions.
    scores: NDArray[np.float32]  # [K + 1, S]
    slopes: NDArray[np.float32]  # [G, passes, SLOPES_PER_PASS, S]: F' features, then any curvatures.
    # Costs at current prices, margins, bonuses, and the margins for `min_quality`.
    costs_and_margins: NDArray[np.float32]  # [K + 1, 4, M']
    typical_prompts: NDArray[np.float32]  # [K + 1, 2]: the length, and the share of it that is cached.
    # The current cost per input token, the context size, whether the bonus is in logits, `has_assumed_split`, and the
    # share of its cost that a cached token saves.
    model_values: NDArray[np.float32]  # [5, M']
    task_scores: NDArray[np.float32]  # [task_count, S]
    # The A' atoms are the last features. A padding atom keeps the lowest value.
    atom_means: NDArray[np.float32]  # [A']
    atom_overlaps: NDArray[np.int8]  # [A, A']
    atom_ramps: NDArray[np.float32]  # [A, 2]
    atom_scores: NDArray[np.float32]  # [A, 2, M']; negated.

    @property
    def feature_count(self) -> int:
        return int(self.feature_means.shape[1]) + len(self.atom_means)

    @property
    def term_count(self) -> int:
        return len(self.region_coordinates) * TERMS_PER_PASS


def pack_table(table: TableData) -> PackedTable:
    # Spinning BLAS threads make these small factorizations take seconds on a busy machine.
    with threadpool_limits(1):
        sources = (*_pack_regions(table), *_pack_estimates(table))
    aligned_arrays = allocate_arrays(*((source.dtype, source.shape) for source in sources))
    for array, source in zip(aligned_arrays, sources, strict=True):
        array[:] = source
    return PackedTable(*aligned_arrays)


def _pack_regions(table: TableData) -> tuple[Array, ...]:
    arrays = table.arrays
    max_norm = max(float(np.linalg.norm(arrays.region_vectors.astype(np.float64), axis=1).max()), 1)
    regions = arrays.region_vectors / max_norm
    # Any components give valid bounds, so float32 suffices to choose them.
    components = _find_components(regions.astype(np.float32), _TERM_COUNTS[-1] - 1)
    term_count = _choose_term_count(regions.astype(np.float32), components)
    components = np.rint(COORDINATE_SCALE * components[: term_count - 1].astype(np.float64))
    # Rounded components are not quite orthonormal. Divided by this norm, they lengthen no projection.
    component_norm = np.sqrt(np.linalg.eigvalsh(components @ components.T)[-1]) * (1 + 1e-6)
    coordinates = _compute_region_coordinates(regions, components / component_norm, term_count)
    region_indices = np.arange(round_up(len(regions), _INT16_ALIGNMENT)) % len(regions)
    feature_vectors = _pad_axis(np.vstack([arrays.task_vectors, arrays.feature_vectors]), SLOPES_PER_PASS, axis=0)
    feature_vectors = np.vstack([feature_vectors, _pad_axis(arrays.atom_vectors, _INT16_ALIGNMENT, axis=0)])
    directions = _pad_axis(components, term_count, axis=0), _pad_axis(feature_vectors, TERMS_PER_PASS, axis=0)
    return (
        _pad_axis(np.concatenate(directions), _INT16_ALIGNMENT).astype(np.int16),
        coordinates[region_indices].T.reshape(-1, TERMS_PER_PASS, len(region_indices)),
        _pad_axis(arrays.region_vectors[region_indices], _INT16_ALIGNMENT).astype(np.int16),
        arrays.min_region_scores,
        np.array([COORDINATE_SCALE / component_norm, 1 / max_norm]),
    )


def _pack_estimates(table: TableData) -> tuple[Array, ...]:
    """Negation is exact, and lets one link function serve quality and cost."""
    header, arrays, model_count = table.header, table.arrays, len(table.header.models)
    padded_model_count = round_up(model_count, _MODEL_ALIGNMENT)
    width = round_up(model_count + max(model_count + MAX_CURVATURE_COUNT, padded_model_count), _MODEL_ALIGNMENT)
    task_factors, factors = np.split(arrays.compute_slope_factors()[:, None], [len(arrays.task_vectors)])
    linear_slopes = np.dstack([-arrays.quality_slopes * factors, arrays.cost_slopes, arrays.curvature_directions])
    task_scores, task_slopes = (
        _pad_axis(np.hstack([-values[:, 0], values[:, 1]]), width)
        for values in (arrays.task_scores, arrays.task_slopes)
    )
    task_slopes[:, :model_count] *= task_factors
    linear_slopes = np.pad(linear_slopes, ((0, 0), (len(task_slopes), 0), (0, 0)))
    slopes = [_pad_axis(values, SLOPES_PER_PASS, axis=1) for values in (linear_slopes, -arrays.quality_curvatures)]
    padded_slopes, groups = np.concatenate([_pad_axis(values, width) for values in slopes], axis=1), arrays.slope_groups
    if len(task_scores):
        # The task slopes do not apply to an unfamiliar query, so it gets a group of its own.
        groups = np.append(groups[:-1], np.int32(len(padded_slopes)))
        padded_slopes = np.tile(np.vstack([padded_slopes, padded_slopes[arrays.slope_groups[-1:]]]), (2, 1, 1))
        padded_slopes[groups[-1] + 1 : -1, : len(task_slopes)] = task_slopes
    task_means = np.tile(arrays.task_means, (len(groups), 1))
    costs, token_costs = table.compute_current_costs()
    is_in_logits = np.full(model_count, header.format_version >= EXTENDED_FORMAT_VERSION)
    model_values = (
        token_costs,
        get_context_sizes(table),
        is_in_logits,
        arrays.has_assumed_split,
        get_cache_savings(header.models),
    )
    region_values = costs, arrays.quality_margins, compute_bonuses(table), compute_min_quality_margins(table)
    return (
        _pad_axis(np.hstack([task_means, arrays.feature_means]), SLOPES_PER_PASS),
        groups,
        _pad_axis(-(arrays.quality_scores + arrays.atom_offsets), width),
        padded_slopes.reshape(len(padded_slopes), padded_slopes.shape[1] // SLOPES_PER_PASS, SLOPES_PER_PASS, width),
        _pad_axis(np.stack(region_values, axis=1), padded_model_count),
        np.stack([arrays.typical_input_tokens, arrays.cached_shares], axis=1),
        _pad_axis(np.stack(model_values), padded_model_count),
        task_scores,
        np.pad(arrays.atom_means, (0, -len(arrays.atom_means) % _INT16_ALIGNMENT), constant_values=np.inf),
        _pad_axis(arrays.atom_overlaps, _INT16_ALIGNMENT),
        arrays.atom_ramps,
        _pad_axis(-arrays.atom_scores, padded_model_count),
    )


def _pad_axis(array: Array, multiple: int, axis: int = -1) -> Array:
    widths = [(0, 0)] * array.ndim
    widths[axis] = 0, -array.shape[axis] % multiple
    return np.pad(array, widths)


def _find_components(regions: Array, max_count: int) -> Array:
    """Return orthonormal rows near the leading principal components, by subspace iteration from some of the regions."""
    basis = regions[np.linspace(0, len(regions) - 1, min(max_count, *regions.shape)).astype(int)].T
    for _ in range(2):
        basis = np.linalg.qr(regions.T @ (regions @ basis))[0]
    projections = regions @ basis
    return np.asarray(basis @ np.linalg.eigh(projections.T @ projections)[1][:, ::-1]).T


def _choose_term_count(regions: Array, components: Array) -> int:
    """Return the count with the fewest expected multiplications: more terms cost more, but leave fewer candidates."""
    region_count, dimension = regions.shape
    projections, squared_norms = regions @ components.T, (regions * regions).sum(axis=1)
    probes = slice(None, None, -(-region_count // _MAX_PROBE_COUNT))

    def estimate_cost(term_count: int) -> float:
        leading = projections[:, : term_count - 1]
        residuals = np.sqrt(np.maximum(squared_norms - (leading * leading).sum(axis=1), 0))
        queries = _PROBE_COSINE * leading[probes]
        query_residuals = np.sqrt(1 - (queries * queries).sum(axis=1))
        bounds = queries @ leading.T + np.outer(query_residuals, residuals)
        candidate_count = (bounds >= _PROBE_COSINE * squared_norms[probes, None]).sum(axis=1).mean()
        return float(term_count * (dimension + region_count) + 3 * candidate_count * dimension)

    return min(_TERM_COUNTS, key=estimate_cost)


def _compute_region_coordinates(regions: Array, components: Array, term_count: int) -> NDArray[np.int16]:
    """Return [K, term_count]: the least-squares coefficients of the components, and the residual's norm rounded up."""
    coefficients = regions @ np.linalg.solve(components @ components.T, components).T
    coordinates = np.zeros((len(regions), term_count), np.int16)
    coordinates[:, : len(components)] = np.rint(COORDINATE_SCALE * coefficients)
    coordinates[:, -1] = np.ceil(COORDINATE_SCALE * np.linalg.norm(regions - coefficients @ components, axis=1))
    return coordinates
