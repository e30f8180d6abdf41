"""ONNX Runtime's int8 matrix product, callable from a Numba kernel through the library's C API.

Through the Python binding, each product takes the GIL, so tiles must be larger than the cache and threads still wait
for each other. See journal/client-pipeline.md.
"""

import ctypes
import weakref
from ctypes import byref, c_char_p, c_int, c_size_t, c_void_p
from functools import cache
from pathlib import Path
from typing import Any

import numpy as np
import onnxruntime
from llvmlite.binding import add_symbol
from numba import njit, types
from numpy.typing import NDArray

from fedrouter.client.ledger import Array
from fedrouter.policy.matrix_product import encode_product_model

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
_UINT8, _INT32 = 2, 6
_TENSOR_NAMES = (c_char_p * 2)(b"queries", b"products")

_ADDRESS = types.intp
_create_tensor: Any = types.ExternalFunction(
    "fedrouter_OrtCreateTensorWithDataAsOrtValue", _ADDRESS(*[_ADDRESS] * 5, types.intc, _ADDRESS)
)
_run_session: Any = types.ExternalFunction("fedrouter_OrtRun", _ADDRESS(*[_ADDRESS] * 8))
_release_value: Any = types.ExternalFunction("fedrouter_OrtReleaseValue", types.void(_ADDRESS))

# The addresses of a session, a description of CPU memory and the tensor names.
ProductHandle = tuple[int, int, int]
NO_PRODUCT: ProductHandle = (0, 0, 0)


class _Runtime:
    """The objects that all sessions share. They live as long as the process."""

    def __init__(self) -> None:
        (path,) = (Path(onnxruntime.__file__).parent / "capi").glob("libonnxruntime.*")
        library = ctypes.CDLL(str(path))
        library.OrtGetApiBase.restype = ctypes.POINTER(ctypes.CFUNCTYPE(ctypes.POINTER(c_void_p), ctypes.c_uint32))
        table = library.OrtGetApiBase()[0](_API_VERSION)
        self._addresses = {name: table[index] for name, index in _FUNCTION_INDICES.items()}
        for name, address in self._addresses.items():
            add_symbol(f"fedrouter_Ort{name}", address)
        self.environment = self.create_object("CreateEnv", c_int(_LOGGING_LEVEL_ERROR), c_char_p(b"fedrouter"))
        self.call_function("DisableTelemetryEvents", self.environment)
        self.memory_info = self.create_object("CreateCpuMemoryInfo", c_int(_DEVICE_ALLOCATOR), c_int(_DEFAULT_MEMORY))
        self.options = self.create_object("CreateSessionOptions")
        self.call_function("SetIntraOpNumThreads", self.options, c_int(1))
        self.call_function("SetSessionGraphOptimizationLevel", self.options, c_int(_NO_OPTIMIZATION))
        for name in ("DisableMemPattern", "DisableCpuMemArena"):
            self.call_function(name, self.options)

    def call_function(self, name: str, *arguments: Any) -> None:
        if status := ctypes.CFUNCTYPE(c_void_p)(self._addresses[name])(*arguments):
            message = ctypes.CFUNCTYPE(c_char_p, c_void_p)(self._addresses["GetErrorMessage"])(status)
            raise RuntimeError(f"ONNX Runtime's {name} failed: {message.decode()}")

    def create_object(self, name: str, *arguments: Any) -> c_void_p:
        result = c_void_p()
        self.call_function(name, *arguments, byref(result))
        return result

    def release_session(self, session: c_void_p) -> None:
        ctypes.CFUNCTYPE(None, c_void_p)(self._addresses["ReleaseSession"])(session)


_get_runtime = cache(_Runtime)


class Int8Product:
    """The product with the rows of `matrix`. `handle` is valid as long as this object is referenced."""

    def __init__(self, matrix: NDArray[np.int8]) -> None:
        runtime, model = _get_runtime(), encode_product_model(matrix, is_signed=True)
        arguments = (runtime.environment, c_char_p(model), c_size_t(len(model)), runtime.options)
        session = runtime.create_object("CreateSessionFromArray", *arguments)
        # At exit, a daemon thread may still be using the session.
        weakref.finalize(self, runtime.release_session, session).atexit = False
        self.handle: ProductHandle = (
            session.value or 0,
            runtime.memory_info.value or 0,
            ctypes.addressof(_TENSOR_NAMES),
        )


@njit(cache=True, nogil=True)
def multiply_rows(handle: ProductHandle, quantized: Array, products: Array) -> None:
    """Fill the contiguous int32 `products` [n, len(matrix)] from the contiguous uint8 `quantized` [n, dimension]."""
    session, memory_info, names = handle
    # The two shapes, then the two tensors.
    words = np.zeros(6, np.int64)
    words[0], words[1], words[2], words[3] = len(quantized), quantized.shape[1], len(products), products.shape[1]
    base, size = words.ctypes.data, words.itemsize
    inputs, outputs = base + 4 * size, base + 5 * size
    status = _create_tensor(memory_info, quantized.ctypes.data, quantized.nbytes, base, 2, _UINT8, inputs)
    status |= _create_tensor(memory_info, products.ctypes.data, products.nbytes, base + 2 * size, 2, _INT32, outputs)
    if status == 0:
        status = _run_session(session, 0, names, inputs, 1, names + size, 1, outputs)
    _release_value(words[4])
    _release_value(words[5])
    if status != 0:
        raise RuntimeError("ONNX Runtime failed to compute an int8 product")
