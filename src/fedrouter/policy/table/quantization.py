"""The first step of the compiled decision function: embeddings to 8-bit queries."""

import numpy as np

from fedrouter.numerics.arrays import QUERY_ZERO_POINT, Array
from fedrouter.numerics.compilation import define_kernel
from fedrouter.policy.table.kernels import DECISION_DTYPE, STATUS_NOT_FINITE, STATUS_OK, STATUS_ZERO_VECTOR

_INFINITY_BITS = 0x7F800000
# Adding this to a float64 rounds it half to even, and leaves the integer plus the zero point in the low bits.
_ROUNDING_OFFSET = 1.5 * 2**52 + QUERY_ZERO_POINT
# Each step runs over this many rows before the next, which hides the latency of its reduction and division.
_CHUNK_ROW_COUNT = 8


@define_kernel((np.float32, 2), int, (np.uint8, 2), (np.float64, 1), (DECISION_DTYPE, 1))
def load_quantization(embeddings: Array, row_count: int, queries: Array, scales: Array, decisions: Array) -> None:
    """For the first `row_count` rows, fill `queries`, the status, and `scales` with the inverse norms of the queries.

    An invalid embedding becomes the zero vector.
    """
    if row_count > min(len(embeddings), len(queries)) or embeddings.shape[1] != queries.shape[1]:
        raise ValueError("row_count or the dimension of embeddings does not match the buffers")
    bits = embeddings.view(np.uint32)
    for start in range(0, row_count, _CHUNK_ROW_COUNT):
        rows = range(np.uint64(start), np.uint64(min(start + _CHUNK_ROW_COUNT, row_count)))
        for row in rows:
            # Magnitudes order like their bit patterns, NaN above all, and an integer maximum vectorizes.
            largest = np.uint32(0)
            for column in range(queries.shape[1]):
                largest = max(largest, np.uint32(bits[row, column] & np.uint32(0x7FFFFFFF)))
            is_finite = largest < _INFINITY_BITS
            decisions[row].status = STATUS_NOT_FINITE if not is_finite else STATUS_OK if largest else STATUS_ZERO_VECTOR
            scales[row] = 127.0 / np.float64(np.uint32(largest).view(np.float32))
        for row in rows:
            scale = scales[row]
            if decisions[row].status != STATUS_OK:
                for column in range(queries.shape[1]):
                    queries[row, column] = QUERY_ZERO_POINT
                continue
            for column in range(queries.shape[1]):
                queries[row, column] = np.float64(embeddings[row, column] * scale + _ROUNDING_OFFSET).view(np.int64)
        for row in rows:
            squared_norm = np.int32(0)
            for column in range(queries.shape[1]):
                value = np.int16(queries[row, column] - QUERY_ZERO_POINT)
                squared_norm = np.int32(squared_norm + np.int32(np.int32(value) * np.int32(value)))
            scales[row] = 1.0 / np.sqrt(np.float64(squared_norm or 1))
