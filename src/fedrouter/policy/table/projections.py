"""`reference.project_queries` for many rows, with 8-bit products and kernels. See journal/blend-speed.md."""

import functools
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from fedrouter.formats.table import TableArrays
from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.numerics.compilation import define_kernel, is_compiling
from fedrouter.policy.table.kernels import DECISION_DTYPE, start_pursuit, subtract_best_atom
from fedrouter.policy.table.reference import (
    ATOM_STEP_COUNT,
    Projections,
    Projector,
    compute_inverse_norms,
    project_queries,
)
from fedrouter.policy.table.region_products import load_region_selection

# From this many products in one call on, 8-bit arithmetic repays the loading of ONNX Runtime and the kernels.
_MIN_PRODUCT_COUNT = 1 << 20
# The products of one chunk stay in the CPU's cache between the kernels.
_CHUNK_ROW_COUNT = 256


def create_projector(arrays: TableArrays) -> Projector:
    """Return a thread-safe value for the parameter `project` of `compute_estimates`. It changes no estimate."""
    matrix = np.concatenate([arrays.region_vectors, arrays.feature_vectors, arrays.task_vectors, arrays.atom_vectors])

    @functools.cache
    def create_product() -> Callable[[Array], Array]:
        from fedrouter.numerics.matrix_product import create_matrix_product

        return create_matrix_product(matrix)

    def project(queries: NDArray[np.int8]) -> Projections:
        if len(queries) * len(matrix) < _MIN_PRODUCT_COUNT or is_compiling():
            return project_queries(arrays, queries)
        return _project_chunks(arrays, create_product(), np.ascontiguousarray(queries))

    return project


def _project_chunks(arrays: TableArrays, multiply: Callable[[Array], Array], queries: NDArray[np.int8]) -> Projections:
    row_count, atom_count = len(queries), len(arrays.atom_vectors)
    linear_count = len(arrays.feature_vectors) + len(arrays.task_vectors)
    min_scores, *atom_arrays = map(
        np.ascontiguousarray, (arrays.min_region_scores, arrays.atom_means, arrays.atom_overlaps, arrays.atom_ramps)
    )
    inverse_norms, decisions = compute_inverse_norms(queries), np.zeros(row_count, DECISION_DTYPE)
    features, values = np.empty((_CHUNK_ROW_COUNT, linear_count + atom_count), np.float32), np.empty(atom_count, "i4")
    linear_features = np.empty((row_count, linear_count), np.float32)
    atoms = np.zeros((row_count, ATOM_STEP_COUNT if atom_count else 0), np.int32)
    presences = np.zeros(atoms.shape, np.float32)
    for start in range(0, row_count, _CHUNK_ROW_COUNT):
        rows = slice(start, start + _CHUNK_ROW_COUNT)
        products = multiply(queries[rows].view(np.uint8) ^ np.uint8(QUERY_ZERO_POINT))
        load_region_selection()(min_scores, products, inverse_norms[rows], features, decisions[rows])
        load_atom_pursuit()(features, *atom_arrays, values, atoms[rows], presences[rows])
        linear_features[rows] = features[: len(products), :linear_count]
    region_features, task_features = np.hsplit(linear_features, [len(arrays.feature_vectors)])
    regions, is_unfamiliar = decisions["region"].astype(np.int64), decisions["flags"] != 0
    return Projections(regions, is_unfamiliar, region_features, task_features, atoms.T, presences.T)


@define_kernel(
    (np.float32, 2), (np.float32, 1), (np.int8, 2), (np.float32, 2), (np.int32, 1), (np.int32, 2), (np.float32, 2)
)
def load_atom_pursuit(
    features: Array, means: Array, overlaps: Array, ramps: Array, values: Array, atoms: Array, presences: Array
) -> None:
    """Fill the zeroed `atoms` and `presences` [n, steps] from the last columns of `features`. `values` is scratch."""
    if len(features) < len(atoms) or features.shape[1] < len(values) or len(means) != len(values):
        raise ValueError("features or means does not match the buffers")
    for row in range(len(atoms)):
        best_key = start_pursuit(features[row, features.shape[1] - len(values) :], means, values)
        for step in range(atoms.shape[1]):
            if best_key <= 0:
                break
            atoms[row, step], presences[row, step], best_key = subtract_best_atom(best_key, overlaps, ramps, values)
