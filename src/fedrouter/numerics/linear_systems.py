"""Linear algebra on small matrices with the same result on every CPU, which BLAS and LAPACK do not guarantee."""

import numpy as np

from fedrouter.numerics.arrays import Floats

_MAX_SEQUENTIAL_SIZE, _MAX_BLOCK_SIZE = 1024, 64


def sum_in_order(values: Floats) -> Floats:
    """Sum along the last axis from left to right. Unlike that of `sum`, this order is the same in every release."""
    return np.cumsum(values, axis=-1)[..., -1] if values.shape[-1] else np.zeros(values.shape[:-1])


def sum_pairwise(values: Floats) -> Floats:
    """Sum along the last axis, in an order that depends only on the shape. It is faster than `sum_in_order`."""
    while values.size > _MAX_SEQUENTIAL_SIZE and (half := values.shape[-1] // 2) > 8:
        sums = values[..., :half] + values[..., half : 2 * half]
        if values.shape[-1] % 2:
            sums[..., 0] += values[..., -1]
        values = sums
    return sum_in_order(values)


def invert_blockwise(matrix: Floats) -> Floats:
    """Like `invert_matrix`, but eliminate a block of columns at a time from the other rows, which BLAS can do."""
    if len(matrix) <= _MAX_BLOCK_SIZE:
        return invert_matrix(matrix)
    # The products round each row by its largest value, so all variables need one scale.
    scales = np.sqrt(np.outer(matrix.diagonal(), matrix.diagonal()))
    rows = matrix / scales
    for start in range(0, len(rows), _MAX_BLOCK_SIZE):
        block = slice(start, start + _MAX_BLOCK_SIZE)
        columns = rows[:, block].copy()
        rows[:, block] = np.eye(len(rows), columns.shape[1], -start)
        pivot_rows = _solve_system(columns[block], rows[block])
        rows -= _multiply_precisely(columns, pivot_rows)
        rows[block] = pivot_rows
    return np.asarray(rows / scales)


def invert_matrix(matrix: Floats) -> Floats:
    """Invert a positive definite matrix by Gauss-Jordan elimination."""
    return _solve_system(matrix, np.eye(len(matrix)))


def _solve_system(matrix: Floats, targets: Floats) -> Floats:
    rows = np.hstack([matrix, targets])
    for index in range(len(matrix)):
        pivot_row = rows[index] / rows[index, index]
        rows -= rows[:, index, None] * pivot_row
        rows[index] = pivot_row
    return rows[:, len(matrix) :]


def center_covariance(covariance: Floats, shares: Floats) -> Floats:
    """Return the covariance of the variables less their mean with the weights `shares`."""
    with_mean = sum_in_order(covariance * shares)
    return covariance - with_mean - with_mean[:, None] + sum_in_order(with_mean * shares)


def multiply_matrices(left: Floats, right: Floats) -> Floats:
    """Return `left @ right` to about 6 digits."""
    return round_rows(left) @ round_rows(right.T).T


def _multiply_precisely(left: Floats, right: Floats) -> Floats:
    """Return `left @ right` to about 12 digits."""
    high_left, high_right = round_rows(left), round_rows(right.T).T
    corrections = round_rows(left - high_left) @ high_right + high_left @ round_rows((right - high_right).T).T
    return high_left @ high_right + corrections


def round_rows(values: Floats) -> Floats:
    """Round each row to small integers times a power of 2, so that BLAS cannot round a sum of their products."""
    exponents = np.frexp(np.abs(values).max(axis=-1, keepdims=True, initial=1e-100))[1]
    units = np.ldexp(1.0, exponents - (52 - values.shape[-1].bit_length()) // 2)
    return np.asarray(np.rint(values / units) * units)
