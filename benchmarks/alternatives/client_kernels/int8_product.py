"""Calls a ProductSession from a Numba kernel.

Called from Python, each product takes the GIL, so tiles must be larger than the cache and threads still wait for each
other. See journal/client-pipeline.md.
"""

from typing import Any

import numpy as np
from llvmlite.binding import add_symbol
from numba import njit, types

from benchmarks.alternatives.client_kernels.product_session import INT32, UINT8, ProductHandle, get_runtime
from fedrouter.numerics.arrays import Array

NO_PRODUCT: ProductHandle = (0, 0, 0)


def _declare_function(name: str, signature: Any) -> Any:
    """A cached kernel refers to the function by its symbol, so it stays valid in another process."""
    add_symbol(f"fedrouter_Ort{name}", get_runtime().addresses[name])
    return types.ExternalFunction(f"fedrouter_Ort{name}", signature)


_ADDRESS = types.intp
_create_tensor = _declare_function("CreateTensorWithDataAsOrtValue", _ADDRESS(*[_ADDRESS] * 5, types.intc, _ADDRESS))
_run_session = _declare_function("Run", _ADDRESS(*[_ADDRESS] * 8))
_release_value = _declare_function("ReleaseValue", types.void(_ADDRESS))


@njit(cache=True, nogil=True)
def multiply_rows(handle: ProductHandle, quantized: Array, products: Array) -> None:
    """Fill the contiguous int32 `products` [n, len(matrix)] from the contiguous uint8 `quantized` [n, dimension]."""
    session, memory_info, names = handle
    # The two shapes, then the two tensors.
    words = np.zeros(6, np.int64)
    words[0], words[1], words[2], words[3] = len(quantized), quantized.shape[1], len(products), products.shape[1]
    base, size = words.ctypes.data, words.itemsize
    inputs, outputs = base + 4 * size, base + 5 * size
    status = _create_tensor(memory_info, quantized.ctypes.data, quantized.nbytes, base, 2, UINT8, inputs)
    status |= _create_tensor(memory_info, products.ctypes.data, products.nbytes, base + 2 * size, 2, INT32, outputs)
    if status == 0:
        status = _run_session(session, 0, names, inputs, 1, names + size, 1, outputs)
    _release_value(words[4])
    _release_value(words[5])
    if status != 0:
        raise RuntimeError("ONNX Runtime failed to compute an int8 product")
