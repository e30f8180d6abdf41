"""ONNX Runtime's int8 matrix product, through the library's C API.

Unlike the Python binding, it can be called from a kernel without the GIL, which the client needs. This module does not
import Numba, which a routing node must not wait for. See journal/client-pipeline.md.
"""

import ctypes
import importlib.util
import weakref
from ctypes import byref, c_char_p, c_int, c_size_t, c_void_p
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedrouter.numerics.arrays import QUERY_ZERO_POINT

# Indices into `struct OrtApi` of onnxruntime_c_api.h. Later releases keep the layout of API version 1.
_API_VERSION = 1
_FUNCTION_INDICES = {
    "GetErrorMessage": 2,
    "CreateEnv": 3,
    "DisableTelemetryEvents": 6,
    "CreateSessionFromArray": 8,
    "Run": 9,
    "CreateSessionOptions": 10,
    "DisableMemPattern": 17,
    "DisableCpuMemArena": 19,
    "SetSessionGraphOptimizationLevel": 23,
    "SetIntraOpNumThreads": 24,
    "CreateTensorWithDataAsOrtValue": 49,
    "CreateCpuMemoryInfo": 69,
    "ReleaseSession": 95,
    "ReleaseValue": 96,
}
_LOGGING_LEVEL_ERROR, _DEVICE_ALLOCATOR, _DEFAULT_MEMORY, _NO_OPTIMIZATION = 3, 0, 0, 0
# Values of TensorProto.DataType in onnx.proto, and of ONNXTensorElementDataType.
UINT8, _INT8, INT32 = 2, 3, 6
_TENSOR_NAMES = (c_char_p * 2)(b"queries", b"products")

# The addresses of a session, a description of CPU memory and the tensor names.
ProductHandle = tuple[int, int, int]


class _Runtime:
    """The objects that all sessions share. They live as long as the process."""

    def __init__(self) -> None:
        # Importing the package would load a second copy of the library, inside its Python binding.
        package = importlib.util.find_spec("onnxruntime")
        assert package and package.origin
        (path,) = (Path(package.origin).parent / "capi").glob("libonnxruntime.*")
        library = ctypes.CDLL(str(path))
        library.OrtGetApiBase.restype = ctypes.POINTER(ctypes.CFUNCTYPE(ctypes.POINTER(c_void_p), ctypes.c_uint32))
        table = library.OrtGetApiBase()[0](_API_VERSION)
        self.addresses = {name: table[index] for name, index in _FUNCTION_INDICES.items()}
        tensor_prototype = ctypes.CFUNCTYPE(c_void_p, *[c_void_p] * 5, c_int, c_void_p)
        self.create_tensor = tensor_prototype(self.addresses["CreateTensorWithDataAsOrtValue"])
        self.run_session = ctypes.CFUNCTYPE(c_void_p, *[c_void_p] * 8)(self.addresses["Run"])
        self.release_value = ctypes.CFUNCTYPE(None, c_void_p)(self.addresses["ReleaseValue"])
        self.release_session = ctypes.CFUNCTYPE(None, c_void_p)(self.addresses["ReleaseSession"])
        self.environment = self.create_object("CreateEnv", c_int(_LOGGING_LEVEL_ERROR), c_char_p(b"fedrouter"))
        self.call_function("DisableTelemetryEvents", self.environment)
        self.memory_info = self.create_object("CreateCpuMemoryInfo", c_int(_DEVICE_ALLOCATOR), c_int(_DEFAULT_MEMORY))
        self.options = self.create_object("CreateSessionOptions")
        self.call_function("SetIntraOpNumThreads", self.options, c_int(1))
        self.call_function("SetSessionGraphOptimizationLevel", self.options, c_int(_NO_OPTIMIZATION))
        for name in ("DisableMemPattern", "DisableCpuMemArena"):
            self.call_function(name, self.options)

    def call_function(self, name: str, *arguments: Any) -> None:
        self.check_status(name, ctypes.CFUNCTYPE(c_void_p)(self.addresses[name])(*arguments))

    def check_status(self, name: str, status: int | None) -> None:
        if status:
            message = ctypes.CFUNCTYPE(c_char_p, c_void_p)(self.addresses["GetErrorMessage"])(status)
            raise RuntimeError(f"ONNX Runtime's {name} failed: {message.decode()}")

    def create_object(self, name: str, *arguments: Any) -> c_void_p:
        result = c_void_p()
        self.call_function(name, *arguments, byref(result))
        return result


get_runtime = cache(_Runtime)


class ProductSession:
    """The single-threaded product with the rows of `matrix`. `handle` is valid as long as this object is referenced."""

    def __init__(self, matrix: NDArray[np.int8], is_signed: bool = True) -> None:
        runtime, model = get_runtime(), encode_product_model(matrix, is_signed)
        arguments = (runtime.environment, c_char_p(model), c_size_t(len(model)), runtime.options)
        session, self._column_count = runtime.create_object("CreateSessionFromArray", *arguments), len(matrix)
        # At exit, a daemon thread may still be using the session.
        weakref.finalize(self, runtime.release_session, session).atexit = False
        names = ctypes.addressof(_TENSOR_NAMES)
        self.handle: ProductHandle = (session.value or 0, runtime.memory_info.value or 0, names)

    def multiply_rows(self, queries: NDArray[np.uint8]) -> NDArray[np.int32]:
        """Return the products [n, len(matrix)] of `queries` [n, dimension]."""
        runtime, queries = get_runtime(), np.ascontiguousarray(queries, np.uint8)
        products = np.empty((len(queries), self._column_count), np.int32)
        session, memory_info, names = self.handle
        # The two shapes, then the two tensors. Plain addresses are faster than ctypes objects.
        words = (ctypes.c_int64 * 6)(*queries.shape, *products.shape)
        base, size = ctypes.addressof(words), ctypes.sizeof(c_void_p)
        inputs, outputs, create_tensor = base + 4 * size, base + 5 * size, runtime.create_tensor
        status = (
            create_tensor(memory_info, queries.ctypes.data, queries.nbytes, base, 2, UINT8, inputs)
            or create_tensor(memory_info, products.ctypes.data, products.nbytes, base + 2 * size, 2, INT32, outputs)
            or runtime.run_session(session, None, names, inputs, 1, names + size, 1, outputs)
        )
        runtime.release_value(words[4])
        runtime.release_value(words[5])
        runtime.check_status("Run", status)
        return products


def encode_product_model(matrix: NDArray[np.int8], is_signed: bool) -> bytes:
    """Return a ModelProto with one MatMulInteger node. The numbers are the field numbers of onnx.proto.

    The `onnx` package could build it, but importing that takes longer than the rest of a node's start.
    """
    inputs = [b"queries", b"matrix", b"zero_point"] + ([] if is_signed else [b"zero_point"])
    node = _encode_message(*((1, name) for name in inputs), (2, b"products"), (4, b"MatMulInteger"))
    element_type, values = (_INT8, matrix) if is_signed else (UINT8, matrix.view(np.uint8) ^ QUERY_ZERO_POINT)
    shape = (1, matrix.shape[1]), (1, len(matrix))
    weights = _encode_message(*shape, (2, element_type), (8, b"matrix"), (9, values.T.tobytes()))
    zero_point = _encode_message((2, UINT8), (8, b"zero_point"), (9, bytes([QUERY_ZERO_POINT])))
    queries, products = _encode_value_info(b"queries", UINT8), _encode_value_info(b"products", INT32)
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
