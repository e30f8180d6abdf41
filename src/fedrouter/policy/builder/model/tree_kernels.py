"""The loops of `shrinkage` over the nodes of a forest. See journal/build-speed.md.

A node has matrices [B, B] and vectors [B], whose rows are padded with zeros to ROW_WIDTH. Children come before their
parents, and the entry of a root in `parents` is -1. BLAS would take a global lock for each of these small products.
"""

import numpy as np

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline, define_kernel
from fedrouter.policy.builder.model.similarity import MAX_BLOCK_SIZE

ROW_WIDTH = MAX_BLOCK_SIZE

_INDICES, _VECTORS, _MATRICES = (np.intp, 1), (np.float64, 2), (np.float64, 3)


@compile_inline
def _add_scaled_row(result: Array, result_row: int, factor: float, values: Array, values_row: int) -> None:
    target, source = result[np.uint64(result_row)], values[np.uint64(values_row)]
    for column in range(len(target)):
        target[column] += factor * source[column]


@compile_inline
def _add_row_product(target: Array, sign: float, factors: Array, matrix: Array) -> None:
    """Add `sign * factors @ matrix`. Four rows at a time pay for the start of the short vectorized loop."""
    last = np.uint64(len(matrix) - 1)
    for step in range((len(matrix) + 3) // 4):
        first, second = np.uint64(4 * step), np.uint64(4 * step + 1)
        third, fourth = np.uint64(4 * step + 2), np.uint64(4 * step + 3)
        a, b, c, d = sign * factors[first], sign * factors[second], sign * factors[third], sign * factors[fourth]
        # A factor beyond the last row is 0.
        second, third, fourth = min(second, last), min(third, last), min(fourth, last)
        for column in range(len(target)):
            pair = a * matrix[first, column] + b * matrix[second, column]
            target[column] += pair + (c * matrix[third, column] + d * matrix[fourth, column])


@compile_inline
def _add_product(result: Array, sign: float, left: Array, right: Array) -> None:
    for row in range(len(result)):
        _add_row_product(result[row], sign, left[row], right)


@compile_inline
def _invert_matrix(matrix: Array, pivots: Array) -> None:
    """Invert in place by Gauss-Jordan elimination with partial pivoting."""
    size = len(matrix)
    for step in range(size):
        pivot = step
        for row in range(step + 1, size):
            pivot = row if abs(matrix[row, step]) > abs(matrix[pivot, step]) else pivot
        pivots[step], scale, matrix[pivot, step] = pivot, 1 / matrix[pivot, step], 1
        for column in range(size):
            matrix[pivot, column], matrix[step, column] = matrix[step, column], scale * matrix[pivot, column]
        for row in range(size):
            if row != step:
                factor = matrix[row, step]
                _add_scaled_row(matrix, row, -factor, matrix, step)
                matrix[row, step] = -factor * scale
    for step in range(size - 1, -1, -1):
        for row in range(size if pivots[step] != step else 0):
            matrix[row, step], matrix[row, pivots[step]] = matrix[row, pivots[step]], matrix[row, step]


@define_kernel(_INDICES, _INDICES, _MATRICES, _VECTORS, _VECTORS, (np.float64, 4), _MATRICES, _INDICES, nogil=True)
def load_factorization(
    parents: Array, prior_indices: Array, priors: Array, own_variances: Array, precisions: Array, matrices: Array,
    scratch: Array, pivots: Array,
) -> None:  # fmt: skip
    """Fill the zeroed `matrices` with the gains, their transposes, the conditional covariances and the messages.

    `own_variances` and `precisions` are those of the leaves. `scratch` has two matrices.
    """
    gains, transposed_gains, conditionals, messages = matrices[0], matrices[1], matrices[2], matrices[3]
    prior, information, size = scratch[0], scratch[1], len(pivots)
    for node in range(len(parents)):
        for row in range(size):
            # Until now, `messages[node]` has collected those of the children.
            for column in range(ROW_WIDTH):
                prior[row, column] = priors[prior_indices[node], row, column]
                information[row, column], messages[node, row, column] = messages[node, row, column], 0
            if node < len(precisions):
                prior[row, row] += own_variances[node, row]
                information[row, row] = precisions[node, row]
            gains[node, row, row] = 1
        _add_product(gains[node], 1.0, prior, information)
        _invert_matrix(gains[node], pivots)
        _add_product(conditionals[node], 1.0, gains[node], prior)
        _add_product(messages[node], 1.0, information, gains[node])
        for row in range(size):
            for column in range(size):
                transposed_gains[node, column, row] = gains[node, row, column]
            if parents[node] >= 0:
                _add_scaled_row(messages[parents[node]], row, 1.0, messages[node], row)


@define_kernel(_INDICES, (np.float64, 4), _VECTORS, _VECTORS, nogil=True)
def load_message_passing(parents: Array, matrices: Array, sums: Array, means: Array) -> None:
    """Complete `sums`, which holds the weighted sums of the leaves, and fill the zeroed `means`."""
    gains, transposed_gains, conditionals = matrices[0], matrices[1], matrices[2]
    for node in range(len(parents)):
        _add_row_product(means[node], 1.0, sums[node], conditionals[node])
        if parents[node] >= 0:
            _add_row_product(sums[parents[node]], 1.0, sums[node], gains[node])
    for node in range(len(parents) - 1, -1, -1):
        if parents[node] >= 0:
            _add_row_product(means[node], 1.0, means[parents[node]], transposed_gains[node])


@define_kernel(_INDICES, (np.float64, 4), (np.float64, 4), _VECTORS, nogil=True)
def load_marginalization(parents: Array, matrices: Array, results: Array, product: Array) -> None:
    """Fill `results` with the marginal covariances, and with the messages less what the parents explain."""
    size = matrices.shape[2]
    for node in range(len(parents) - 1, -1, -1):
        for index in range(2):
            result, left = results[index, node], matrices[3 * index, node]
            for row in range(size):
                for column in range(ROW_WIDTH):
                    result[row, column], product[row, column] = matrices[2 + index, node, row, column], 0
            if parents[node] >= 0:
                _add_product(product, 1.0, left, results[0, parents[node]])
                _add_product(result, 1.0 - 2 * index, product, matrices[1 + 2 * index, node])


TREE_KERNELS = load_factorization, load_message_passing, load_marginalization
