"""The int8 product of quantized queries and a matrix, by the fastest method that is exact on this CPU."""

from collections.abc import Callable
from functools import cache
from importlib.resources import files

import numpy as np
import onnxruntime
from numpy.typing import NDArray

from fedrouter.numerics.arrays import QUERY_ZERO_POINT, get_exact_product_dtype

MatrixProduct = Callable[[NDArray[np.uint8]], NDArray[np.int32]]


def create_matrix_product(matrix: NDArray[np.int8]) -> MatrixProduct:
    """Return a function from queries [n, D] to their products [n, len(matrix)] with the rows of `matrix`."""
    # Signed weights are fastest, but saturate on x86 without VNNI. Unsigned ones take a slower, wider kernel there.
    for is_signed in (True, False):
        if is_onnx_product_exact(is_signed):
            return create_onnx_product(matrix, is_signed)
    return create_numpy_product(matrix)


@cache
def is_onnx_product_exact(is_signed: bool) -> bool:
    """Return False if the kernel saturates on this CPU, as one that adds two products in 16 bits does."""
    matrix = np.repeat(np.array([[127], [-127]] * 32, np.int8), 256, axis=1)
    queries = np.full((8, 256), 255, np.uint8)
    multiply, expected = create_onnx_product(matrix, is_signed), create_numpy_product(matrix)(queries)
    # A single row takes another code path than a batch.
    return all(np.array_equal(multiply(queries[:count]), expected[:count]) for count in (1, len(queries)))


def create_onnx_product(matrix: NDArray[np.int8], is_signed: bool) -> MatrixProduct:
    """Return a single-threaded ONNX Runtime product. Unless `is_signed`, the matrix has the queries' zero point too."""
    weights = np.ascontiguousarray((matrix if is_signed else matrix.view(np.uint8) ^ QUERY_ZERO_POINT).T)
    # One MatMulInteger node, from scripts/create_product_models.py.
    model = files("fedrouter.numerics").joinpath(f"product_{weights.dtype}.onnx").read_bytes()
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads, options.enable_cpu_mem_arena, options.enable_mem_pattern = 1, False, False
    options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL
    session = onnxruntime.InferenceSession(model, options, providers=["CPUExecutionProvider"])
    return lambda queries: session.run(["products"], {"queries": queries, "weights": weights})[0]


def create_numpy_product(matrix: NDArray[np.int8]) -> MatrixProduct:
    dtype = get_exact_product_dtype(matrix.shape[1])
    weights = matrix.T.astype(dtype)
    return lambda queries: ((queries.astype(dtype) - QUERY_ZERO_POINT) @ weights).astype(np.int32)
