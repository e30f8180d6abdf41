"""Array types and constants that the kernels of several packages share."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Floats = NDArray[np.float64]

# A quantized query is stored as uint8: its int8 value plus this offset.
QUERY_ZERO_POINT = 128


def get_exact_product_dtype(dimension: int) -> type[np.floating[Any]]:
    """Return the smallest float type in which dot products of int8 vectors are exact, in any order of summation."""
    return np.float32 if dimension * 128 * 128 <= 2**24 else np.float64
