"""The exact int8 product of quantized queries and a table's vectors, through ONNX Runtime."""

from collections.abc import Callable
from functools import cache

import numpy as np
import onnxruntime
from numpy.typing import NDArray

from fedrouter.policy.kernels import QUERY_ZERO_POINT

MatrixProduct = Callable[[NDArray[np.uint8]], NDArray[np.int32]]

# Values of TensorProto.DataType in onnx.proto.
_UINT8, _INT8, _INT32 = 2, 3, 6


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
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    onnxruntime.disable_telemetry_events()
    session = onnxruntime.InferenceSession(_encode_model(matrix), options, providers=["CPUExecutionProvider"])
    output_names = ["products"]
    return lambda queries: session.run(output_names, {"queries": queries})[0]


def _encode_model(matrix: NDArray[np.int8]) -> bytes:
    """Return a ModelProto with one MatMulInteger node. The numbers are the field numbers of onnx.proto.

    The `onnx` package could build it, but importing that takes longer than the rest of a node's start.
    """
    node = _encode_message((1, b"queries"), (1, b"matrix"), (1, b"zero_point"), (2, b"products"), (4, b"MatMulInteger"))
    row_count, dimension = matrix.shape
    weights = _encode_message((1, dimension), (1, row_count), (2, _INT8), (8, b"matrix"), (9, matrix.T.tobytes()))
    zero_point = _encode_message((2, _UINT8), (8, b"zero_point"), (9, bytes([QUERY_ZERO_POINT])))
    queries, products = _encode_value_info(b"queries", _UINT8), _encode_value_info(b"products", _INT32)
    graph = _encode_message((1, node), (2, b"products"), (5, weights), (5, zero_point), (11, queries), (12, products))
    ir_version, operator_set = 9, _encode_message((2, 17))
    return _encode_message((1, ir_version), (7, graph), (8, operator_set))


def _encode_value_info(name: bytes, element_type: int) -> bytes:
    return _encode_message((1, name), (2, _encode_message((1, _encode_message((1, element_type))))))


def _encode_message(*fields: tuple[int, int | bytes]) -> bytes:
    """Encode (field number, value) pairs in the wire format of Protocol Buffers."""
    parts = []
    for number, value in fields:
        if isinstance(value, int):
            parts += [_encode_varint(number << 3), _encode_varint(value)]
        else:
            parts += [_encode_varint(number << 3 | 2), _encode_varint(len(value)), value]
    return b"".join(parts)


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + _encode_varint(value >> 7)
