"""Operations on large matrices, in parallel chunks of rows. No result depends on the number of threads."""

from collections.abc import Callable
from concurrent.futures import Executor

import numpy as np

from fedrouter.numerics.arrays import Array, Floats
from fedrouter.numerics.clustering import TASK_ROW_COUNT, run_on_chunks


def sum_chunks(
    function: Callable[[slice], Array], row_count: int, executor: Executor | None, chunk_size: int = TASK_ROW_COUNT
) -> Floats:
    """Return the sum in float64 of the results of `run_on_chunks`. `row_count` must be positive."""
    parts = run_on_chunks(function, row_count, executor, chunk_size)
    total = np.zeros(parts[0].shape)
    for part in parts:
        total += part
    return total


def multiply_rows(values: Array, matrix: Array, executor: Executor | None) -> Array:
    """Return `values @ matrix`."""
    products = np.empty((len(values), *matrix.shape[1:]), np.result_type(values, matrix))
    chunk_size = TASK_ROW_COUNT * (4 if matrix.size < 1 << 14 else 1)
    run_on_chunks(lambda rows: np.matmul(values[rows], matrix, out=products[rows]), len(values), executor, chunk_size)
    return products


def take_rows(values: Array, indices: Array, executor: Executor | None) -> Array:
    """Return `values[indices]` for valid, nonnegative `indices`."""
    result = np.empty((len(indices), *values.shape[1:]), values.dtype)
    chunk_size = max((1 << 20) // max(values[:1].size, 1), 1)
    # The default mode would write to a temporary buffer first.
    run_on_chunks(lambda rows: values.take(indices[rows], 0, result[rows], "clip"), len(indices), executor, chunk_size)
    return result
