"""Unaligned access to eight bytes, for kernels. LLVM merges each loop into one load or store."""

from typing import Any

from numpy import int64, uint64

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
def count_bytes_before(high_bits: Any) -> int:
    """Return the index of the first byte whose highest bit is set. `high_bits` has such a bit, and no other kind."""
    return int(int64(((high_bits ^ high_bits - uint64(1)) >> uint64(8) & LOW_BITS) * LOW_BITS >> uint64(56)))


@compile_inline
def find_either_byte(data: bytes | Array, index: int, first: int, second: int) -> int:
    """Return the index of the next byte with one of the two values, from `index` on, or else at least `len(data)`."""
    while index + 8 <= len(data):
        value = read_integer(data, index)
        firsts, seconds = value ^ uint64(first) * LOW_BITS, value ^ uint64(second) * LOW_BITS
        # Subtracting 1 sets the highest bit of the first zero byte.
        matches = (firsts - LOW_BITS & ~firsts | seconds - LOW_BITS & ~seconds) & HIGH_BITS
        if matches:
            return index + count_bytes_before(matches)
        index += 8
    while index < len(data) and data[index] != first and data[index] != second:
        index += 1
    return index


@compile_inline
def write_integer(data: Array, offset: Any, value: Any) -> None:
    for index in range(8):
        data[uint64(offset) + uint64(index)] = value >> uint64(8 * index) & uint64(0xFF)
