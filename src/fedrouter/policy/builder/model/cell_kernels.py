"""Sums and products over the cells, without a copy of its centroid's features for each cell."""

from concurrent.futures import Executor

import numpy as np

from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.clustering import run_on_chunks
from fedrouter.numerics.compilation import define_kernel

CHUNK_CELL_COUNT = 65536

_INDICES, _VALUES, _ROWS = (np.intp, 1), (np.float32, 1), (np.float32, 2)


def sum_normal_equations(
    features: Array, rows: Array, responses: Array, weights: Array, labels: Array, label_count: int,
    executor: Executor | None,
) -> tuple[Floats, Floats]:  # fmt: skip
    """Return each label's weighted Gram matrix [F, F] of `features[rows]`, and their products [F] with `responses`."""
    features, responses, weights = (np.ascontiguousarray(entry, np.float32) for entry in (features, responses, weights))
    rows, labels = (
        _check_indices(rows, len(features), len(weights)),
        _check_indices(labels, label_count, len(responses)),
    )
    shape = features.shape[1] + 1, features.shape[1]

    def sum_chunk(cells: slice) -> tuple[slice, Floats]:
        first_label = labels[cells].min()
        sums = np.zeros((labels[cells].max() + 1 - first_label, *shape))
        scratch = np.empty((2, 4, shape[0]))
        load_normal_equations()(
            features, rows[cells], responses[cells], weights[cells], labels[cells] - first_label, sums, scratch
        )
        return slice(first_label, first_label + len(sums)), sums

    totals = np.zeros((label_count, *shape))
    for chunk_labels, sums in run_on_chunks(sum_chunk, len(rows), executor, CHUNK_CELL_COUNT):
        totals[chunk_labels] += sums
    return totals[:, :-1], totals[:, -1]


def multiply_row_pairs(
    left: Array, left_rows: Array, right: Array, right_rows: Array, executor: Executor | None
) -> Array:
    """Return the dot product of each of `left[left_rows]` with the corresponding one of `right[right_rows]`."""
    left, right = np.ascontiguousarray(left, np.float32), np.ascontiguousarray(right, np.float32)
    if left.shape[1] != right.shape[1]:
        raise ValueError(f"left has shape={left.shape} and right shape={right.shape}, expected equal column counts")
    products = np.empty(len(left_rows), np.float32)
    left_rows, right_rows = (
        _check_indices(rows, len(values), len(products)) for rows, values in ((left_rows, left), (right_rows, right))
    )
    run_on_chunks(
        lambda cells: load_row_products()(left, left_rows[cells], right, right_rows[cells], products[cells]),
        len(products),
        executor,
        CHUNK_CELL_COUNT,
    )
    return products


def _check_indices(indices: Array, row_count: int, length: int) -> Array:
    indices = np.ascontiguousarray(indices, np.intp)
    if indices.shape != (length,) or (length and indices.view(np.uintp).max() >= row_count):
        raise ValueError(f"indices have shape={indices.shape}, expected {length} values from 0 to {row_count - 1}")
    return indices


@define_kernel(_ROWS, _INDICES, _VALUES, _VALUES, _INDICES, (np.float64, 3), (np.float64, 3), nogil=True)
def load_normal_equations(
    features: Array, rows: Array, responses: Array, weights: Array, labels: Array, sums: Array, scratch: Array
) -> None:
    """Up to four consecutive cells of one label are added at once, because loading and storing `sums` is the limit."""
    feature_count, cell, values = features.shape[1], 0, scratch[0]
    while cell < len(rows):
        label, scaled = labels[cell], scratch[1]
        for lane in range(4):
            is_used = cell < len(rows) and labels[cell] == label
            # An unused lane repeats the last cell with a weight of 0.
            source = cell if is_used else cell - 1
            weight, row = np.float64(weights[source]) * is_used, rows[source]
            for column in range(feature_count):
                values[lane, column] = features[row, column]
                scaled[lane, column] = weight * features[row, column]
            scaled[lane, feature_count], cell = weight * responses[source], source + 1
        for row in range(feature_count + 1):
            a, b, c, d, totals = scaled[0, row], scaled[1, row], scaled[2, row], scaled[3, row], sums[label, row]
            for column in range(feature_count):
                pair = a * values[0, column] + b * values[1, column]
                totals[column] += pair + (c * values[2, column] + d * values[3, column])


@define_kernel(_ROWS, _INDICES, _ROWS, _INDICES, _VALUES, nogil=True)
def load_row_products(left: Array, left_rows: Array, right: Array, right_rows: Array, products: Array) -> None:
    for cell in range(len(products)):
        left_row, right_row, product = left[left_rows[cell]], right[right_rows[cell]], np.float32(0)
        for column in range(len(left_row)):
            product += left_row[column] * right_row[column]
        products[cell] = product


CELL_KERNELS = load_normal_equations, load_row_products
