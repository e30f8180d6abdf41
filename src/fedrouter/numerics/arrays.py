"""Array types and constants that the kernels of several packages share."""

from typing import Any

from numpy.typing import NDArray

Array = NDArray[Any]

# A quantized query is stored as uint8: its int8 value plus this offset.
QUERY_ZERO_POINT = 128
