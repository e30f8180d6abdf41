"""Linear algebra on small matrices with the same result on every CPU, which BLAS and LAPACK do not guarantee."""

import numpy as np

from fedrouter.numerics.arrays import Floats


def sum_in_order(values: Floats) -> Floats:
    """Sum along the last axis from left to right. Unlike that of `sum`, this order is the same in every release."""
    return np.cumsum(values, axis=-1)[..., -1] if values.shape[-1] else np.zeros(values.shape[:-1])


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
    """Return `left @ right` to about 6 digits. The factors are rounded to integers, whose sums BLAS cannot round."""
    limit = float(2 ** ((52 - left.shape[-1].bit_length()) // 2))
    left_unit = np.abs(left).max(axis=-1, keepdims=True, initial=1e-100) / limit
    right_unit = np.abs(right).max(axis=0, keepdims=True, initial=1e-100) / limit
    return np.asarray(np.rint(left / left_unit) @ np.rint(right / right_unit) * left_unit * right_unit)
