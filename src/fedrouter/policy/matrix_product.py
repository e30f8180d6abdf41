"""The exact int8 product of quantized queries and a matrix, through ONNX Runtime."""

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


def create_numpy_product(matrix: NDArray[np.int8]) -> MatrixProduct:
    # Float32 sums of integers are exact up to 2**24, in any order.
    dtype = "float32" if matrix.shape[1] * 127 * 128 <= 2**24 else "float64"
    weights = matrix.T.astype(dtype)
    return lambda queries: ((queries.astype(dtype) - QUERY_ZERO_POINT) @ weights).astype(np.int32)


def create_onnx_product(matrix: NDArray[np.int8], is_signed: bool) -> MatrixProduct:
    session, output_names = create_product_session(matrix, is_signed), ["products"]
    return lambda queries: session.run(output_names, {"queries": queries})[0]


def create_product_session(matrix: NDArray[np.int8], is_signed: bool) -> onnxruntime.InferenceSession:
    """Return a single-threaded session with the input `queries` and the output `products`."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = options.inter_op_num_threads = 1
    onnxruntime.disable_telemetry_events()
    model = encode_product_model(matrix, is_signed)
    return onnxruntime.InferenceSession(model, options, providers=["CPUExecutionProvider"])


def encode_product_model(matrix: NDArray[np.int8], is_signed: bool) -> bytes:
    """Return a ModelProto with one MatMulInteger node. The numbers are the field numbers of onnx.proto.

    The `onnx` package could build it, but importing that takes longer than the rest of a node's start.
    """
    inputs = [b"queries", b"matrix", b"zero_point"] + ([] if is_signed else [b"zero_point"])
    node = _encode_message(*((1, name) for name in inputs), (2, b"products"), (4, b"MatMulInteger"))
    element_type, values = (_INT8, matrix) if is_signed else (_UINT8, matrix.view(np.uint8) ^ QUERY_ZERO_POINT)
    shape = (1, matrix.shape[1]), (1, len(matrix))
    weights = _encode_message(*shape, (2, element_type), (8, b"matrix"), (9, values.T.tobytes()))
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
