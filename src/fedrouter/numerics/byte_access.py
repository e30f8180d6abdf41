"""Unaligned access to eight bytes, for kernels. LLVM merges each loop into one load or store."""

from typing import Any

from numpy import uint64

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline

# The lowest and the highest bit of each byte.
LOW_BITS, HIGH_BITS = uint64(0x0101010101010101), uint64(0x8080808080808080)


@compile_inline
def read_integer(data: bytes | Array, offset: Any) -> Any:
    """Return the little-endian uint64 at `offset`."""
    value = uint64(0)
    for index in range(8):
        value |= uint64(data[uint64(offset) + uint64(index)]) << uint64(8 * index)
    return value


@compile_inline
def write_integer(data: Array, offset: Any, value: Any) -> None:
    for index in range(8):
        data[uint64(offset) + uint64(index)] = value >> uint64(8 * index) & uint64(0xFF)
