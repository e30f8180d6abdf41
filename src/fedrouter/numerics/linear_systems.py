"""Linear algebra on small matrices with the same result on every CPU, which BLAS and LAPACK do not guarantee."""

import numpy as np

from fedrouter.numerics.arrays import Floats

_MAX_SEQUENTIAL_SIZE, _MAX_BLOCK_SIZE = 1024, 40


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
    """Invert a positive definite matrix by Schur complements, which leave most of the work to BLAS."""
    if len(matrix) <= _MAX_BLOCK_SIZE:
        return invert_matrix(matrix)
    half = len(matrix) // 2
    upper, coupling = invert_blockwise(matrix[:half, :half]), matrix[:half, half:]
    gains = _multiply_precisely(upper, coupling)
    lower = invert_blockwise(matrix[half:, half:] - _multiply_precisely(coupling.T, gains))
    corner = -_multiply_precisely(gains, lower)
    return np.block([[upper - _multiply_precisely(corner, gains.T), corner], [corner.T, lower]])


def invert_matrix(matrix: Floats) -> Floats:
    """Invert a positive definite matrix by Gauss-Jordan elimination."""
    size = len(matrix)
    rows = np.hstack([matrix, np.eye(size)])
    for index in range(size):
        pivot_row = rows[index] / rows[index, index]
        rows -= rows[:, index, None] * pivot_row
        rows[index] = pivot_row
    return rows[:, size:]


def center_covariance(covariance: Floats, shares: Floats) -> Floats:
    """Return the covariance of the variables less their mean with the weights `shares`."""
    with_mean = sum_in_order(covariance * shares)
    return covariance - with_mean - with_mean[:, None] + sum_in_order(with_mean * shares)


def multiply_matrices(left: Floats, right: Floats) -> Floats:
    """Return `left @ right` to about 6 digits."""
    return _round_rows(left) @ _round_rows(right.T).T


def _multiply_precisely(left: Floats, right: Floats) -> Floats:
    """Return `left @ right` to about 12 digits."""
    high_left, high_right = _round_rows(left), _round_rows(right.T).T
    corrections = _round_rows(left - high_left) @ high_right + high_left @ _round_rows((right - high_right).T).T
    return high_left @ high_right + corrections


def _round_rows(values: Floats) -> Floats:
    """Round each row to small integers times a power of 2, so that BLAS cannot round a sum of their products."""
    exponents = np.frexp(np.abs(values).max(axis=-1, keepdims=True, initial=1e-100))[1]
    units = np.ldexp(1.0, exponents - (52 - values.shape[-1].bit_length()) // 2)
    return np.asarray(np.rint(values / units) * units)
