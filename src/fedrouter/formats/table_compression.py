"""The lossless compression of a table on its way to a node. See journal/table-distribution.md.

The region centers are a third of a table. Each is nearly a linear combination of its region's vector, the mean region
vector and the feature vectors, so its coefficients and a small residual stand in for it. xz then compresses all bytes.
"""

import lzma
import math

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidTableError
from fedrouter.formats.container import Arrays, ContainerFormat, read_array_offsets
from fedrouter.formats.table import MAX_TABLE_SIZE, decode_table

XZ_MAGIC = b"\xfd7zXZ\0"
# `lc` and `lp` suit arrays of 4-byte values. A larger dictionary saves 1% and doubles the time.
_FILTERS = [{"id": lzma.FILTER_LZMA2, "dict_size": 4096, "lc": 2, "lp": 2}]
# Below a center's largest coordinate, as in the int8 vectors that decisions use.
_CENTER_BIT_COUNT = 7
_COEFFICIENT_SCALE = 256


class _Header(msgspec.Struct, frozen=True):
    """Byte offsets of three arrays in the table."""

    region_centers: int
    region_vectors: int
    feature_vectors: int


_FORMAT = ContainerFormat("compressed table", b"FRTABLEZ", 1, _Header, InvalidTableError)


def compute_center_steps(centers: NDArray[np.float16]) -> NDArray[np.float32]:
    """Return [K, 1] powers of two. Centers [K, D] that are multiples of them compress best."""
    magnitudes = np.abs(centers).max(axis=1, keepdims=True).astype(np.float32)
    return np.asarray(np.ldexp(np.float32(1), np.frexp(np.nextafter(magnitudes, 0))[1] - _CENTER_BIT_COUNT))


def compress_table(content: bytes) -> bytes:
    table = decode_table(content)[0].arrays
    header = msgspec.convert(read_array_offsets(content), _Header)
    vectors, steps = table.region_vectors, compute_center_steps(table.region_centers)
    targets, basis = table.region_centers / steps, _create_basis(vectors, table.feature_vectors)
    # Least squares: first along the part of each region vector that is orthogonal to `basis`, then along `basis`.
    inverse = np.linalg.pinv(basis, 1e-3)
    orthogonal = vectors - vectors @ inverse @ basis
    scales = (targets * orthogonal).sum(axis=1, keepdims=True) / (1 + (orthogonal**2).sum(axis=1, keepdims=True))
    fitted = np.hstack([scales, (targets - scales * vectors) @ inverse])
    coefficients = np.rint(_COEFFICIENT_SCALE * fitted).clip(-32767, 32767).astype(np.int16)
    residuals = np.rint(targets - _predict_centers(coefficients, vectors, basis)).clip(-127, 127).astype(np.int8)
    arrays = {"coefficients": coefficients, "residuals": residuals, "steps": steps}
    remainder = _xor_centers(np.frombuffer(content, np.uint8), header, arrays)
    return lzma.compress(_FORMAT.encode(header, {**arrays, "remainder": remainder}), filters=_FILTERS)


def decompress_table(content: bytes) -> bytes:
    """Return the input of `compress_table`. The caller verifies its signature."""
    try:
        decompressor = lzma.LZMADecompressor(memlimit=MAX_TABLE_SIZE)
        header, arrays = _FORMAT.decode(decompressor.decompress(content, 2 * MAX_TABLE_SIZE))
        return _xor_centers(arrays["remainder"], header, arrays).tobytes()
    except (lzma.LZMAError, LookupError, TypeError, ValueError) as error:
        raise InvalidTableError(f"compressed table of {len(content)} bytes is damaged: {error}") from error


def _create_basis(vectors: NDArray[np.int8], features: NDArray[np.int8]) -> NDArray[np.int64]:
    return np.vstack([vectors.sum(axis=0, dtype=np.int64) * 16 // len(vectors), features])


def _predict_centers(
    coefficients: NDArray[np.int16], vectors: NDArray[np.int8], basis: NDArray[np.int64]
) -> NDArray[np.int64]:
    """Integer arithmetic gives the same result on every CPU."""
    sums = coefficients[:, :1].astype(np.int64) * vectors + coefficients[:, 1:] @ basis
    return np.asarray((sums + _COEFFICIENT_SCALE // 2) // _COEFFICIENT_SCALE)


def _xor_centers(content: NDArray[np.uint8], header: _Header, arrays: Arrays) -> NDArray[np.uint8]:
    """XOR the centers in a copy of `content` with those that `arrays` encode. A second call undoes the first."""
    result, (region_count, dimension) = content.copy(), arrays["residuals"].shape

    def get_view(offset: int, *shape: int) -> NDArray[np.int8]:
        return result[offset : offset + math.prod(shape)].view(np.int8).reshape(shape)

    vectors = get_view(header.region_vectors, region_count, dimension)
    features = get_view(header.feature_vectors, arrays["coefficients"].shape[1] - 2, dimension)
    multiples = (
        _predict_centers(arrays["coefficients"], vectors, _create_basis(vectors, features)) + arrays["residuals"]
    )
    center_bytes = get_view(header.region_centers, region_count, 2 * dimension)
    center_bytes ^= (multiples * arrays["steps"]).astype(np.float16).view(np.int8)
    return result
