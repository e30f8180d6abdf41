"""The exact int8 product of quantized queries and a table's vectors, through ONNX Runtime."""

from collections.abc import Callable
from functools import cache

import numpy as np
import onnxruntime
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper

from fedrouter.policy.kernels import QUERY_ZERO_POINT

MatrixProduct = Callable[[NDArray[np.uint8]], NDArray[np.int32]]


def create_matrix_product(matrix: NDArray[np.int8]) -> MatrixProduct:
    """Return a function from queries [n, D] to their products [n, len(matrix)] with the rows of `matrix`."""
    if not is_onnx_product_exact():
        return create_numpy_product(matrix)
    return create_onnx_product(matrix)


@cache
def is_onnx_product_exact() -> bool:
    """Return False on a CPU without VNNI, where the kernel saturates 16-bit sums of two products."""
    matrix = np.repeat(np.array([[127], [-127]] * 32, np.int8), 256, axis=1)
    queries = np.full((8, 256), 255, np.uint8)
    multiply, expected = create_onnx_product(matrix), create_numpy_product(matrix)(queries)
    # A single row takes another code path than a batch.
    return all(np.array_equal(multiply(queries[:count]), expected[:count]) for count in (1, len(queries)))


def create_numpy_product(matrix: NDArray[np.int8]) -> MatrixProduct:
    # Float32 sums of integers are exact up to 2**24, in any order.
    dtype = "float32" if matrix.shape[1] * 127 * 128 <= 2**24 else "float64"
    weights = matrix.T.astype(dtype)
    return lambda queries: ((queries.astype(dtype) - QUERY_ZERO_POINT) @ weights).astype(np.int32)


def create_onnx_product(matrix: NDArray[np.int8]) -> MatrixProduct:
    graph = helper.make_graph(
        [helper.make_node("MatMulInteger", ["queries", "matrix", "zero_point"], ["products"])],
        "products",
        [helper.make_tensor_value_info("queries", TensorProto.UINT8, [None, matrix.shape[1]])],
        [helper.make_tensor_value_info("products", TensorProto.INT32, [None, len(matrix)])],
        [
            numpy_helper.from_array(np.ascontiguousarray(matrix.T), "matrix"),
            numpy_helper.from_array(np.array(QUERY_ZERO_POINT, np.uint8), "zero_point"),
        ],
    )
    model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=9)
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    onnxruntime.disable_telemetry_events()
    session = onnxruntime.InferenceSession(model.SerializeToString(), options, providers=["CPUExecutionProvider"])
    return lambda queries: session.run(["products"], {"queries": queries})[0]
