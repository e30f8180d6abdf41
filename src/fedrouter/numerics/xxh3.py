"""The 64-bit XXH3 hash of many texts at once. A call of the `xxhash` library costs more than hashing a text."""

from typing import Any

import numpy as np
from numpy import uint64
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.byte_access import read_integer
from fedrouter.numerics.compilation import compile_inline, define_kernel

# The algorithm's constants.
_SECRET = np.frombuffer(
    bytes.fromhex(
        "b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671fcb79e64eccc0e578825ad07dccff7221"
        "b8084674f743248ee03590e6813a264c3c2852bb91c300cb88d0658b1b532ea371644897a20df94e3819ef46a9deacd8"
        "a8fa763fe39c343ff9dcbbc7c70b4f1d8a51e04bcdb45931c89f7ec9d9787364eac5ac8334d3ebc3c581a0fffa1363eb"
        "170ddd51b7f0da49d316552629d4689e2b16be587d47a1fc8ff8b8d17ad031ce45cb3a8f95160428afd7fbcabb4b407e"
    ),
    np.uint8,
)
_PRIMES = np.array(
    [
        *(0xC2B2AE3D, 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x85EBCA77),
        *(0x27D4EB2F165667C5, 0x9E3779B1),
    ],
    np.uint64,
)
_AVALANCHE_FACTOR, _SHORT_FACTOR, _LOW_HALF = uint64(0x165667919E3779F9), uint64(0x9FB21C651E98DF25), uint64(2**32 - 1)
_STRIPE_SIZE, _BLOCK_STRIPE_COUNT = 64, 16


@compile_inline
def _fold_product(first: Any, second: Any) -> Any:
    """Return the XOR of the halves of the 128-bit product of two uint64 values."""
    shift = uint64(32)
    first_low, first_high = first & _LOW_HALF, first >> shift
    second_low, second_high = second & _LOW_HALF, second >> shift
    middle = first_high * second_low + (first_low * second_low >> shift)
    carry = first_low * second_high + (middle & _LOW_HALF) >> shift
    return first * second ^ first_high * second_high + (middle >> shift) + carry


@compile_inline
def _mix_bits(value: Any) -> Any:
    value = (value ^ value >> uint64(37)) * _AVALANCHE_FACTOR
    return value ^ value >> uint64(32)


@compile_inline
def _mix_pair(first: Any, second: Any, secret_offset: int) -> Any:
    return _fold_product(
        first ^ read_integer(_SECRET, secret_offset), second ^ read_integer(_SECRET, secret_offset + 8)
    )


@compile_inline
def _mix_block(data: Array, offset: int, secret_offset: int) -> Any:
    return _mix_pair(read_integer(data, offset), read_integer(data, offset + 8), secret_offset)


@compile_inline
def _read_half(data: Array, offset: int) -> Any:
    value = uint64(0)
    for index in range(4):  # LLVM merges these into one load.
        value |= uint64(data[uint64(offset + index)]) << uint64(8 * index)
    return value


@compile_inline
def _hash_short_range(data: Array, start: int, size: int) -> Any:
    """`size` is 1 to 16."""
    if size > 8:
        low = read_integer(data, start) ^ read_integer(_SECRET, 24) ^ read_integer(_SECRET, 32)
        high = read_integer(data, start + size - 8) ^ read_integer(_SECRET, 40) ^ read_integer(_SECRET, 48)
        swapped = uint64(0)
        for shift in range(0, 64, 8):
            swapped = swapped << uint64(8) | low >> uint64(shift) & uint64(0xFF)
        return _mix_bits(uint64(size) + swapped + high + _fold_product(low, high))
    if size >= 4:
        value = _read_half(data, start + size - 4) + (_read_half(data, start) << uint64(32))
        value ^= read_integer(_SECRET, 8) ^ read_integer(_SECRET, 16)
        value ^= (value << uint64(49) | value >> uint64(15)) ^ (value << uint64(24) | value >> uint64(40))
        value *= _SHORT_FACTOR
        value = (value ^ (value >> uint64(35)) + uint64(size)) * _SHORT_FACTOR
        return value ^ value >> uint64(28)
    value = uint64(data[start]) << uint64(16) | uint64(data[start + size // 2]) << uint64(24) | uint64(size << 8)
    value = (value | uint64(data[start + size - 1])) ^ (read_integer(_SECRET, 0) ^ read_integer(_SECRET, 4)) & _LOW_HALF
    value = (value ^ value >> uint64(33)) * _PRIMES[2]
    value = (value ^ value >> uint64(29)) * _PRIMES[3]
    return value ^ value >> uint64(32)


@compile_inline
def _accumulate_lane(data: Array, offset: int, other_offset: int, secret_offset: int) -> Any:
    keyed = read_integer(data, offset) ^ read_integer(_SECRET, secret_offset)
    return (keyed & _LOW_HALF) * (keyed >> uint64(32)) + read_integer(data, other_offset)


@compile_inline
def _sum_lane(data: Array, start: int, size: int, lane: int) -> Any:
    """Return one of the eight accumulators of a range of over 240 bytes. They do not depend on each other."""
    total, own, other = _PRIMES[lane], start + 8 * lane, start + 8 * (lane ^ 1)
    for stripe in range((size - 1) // _STRIPE_SIZE):
        offset, index = stripe * _STRIPE_SIZE, stripe % _BLOCK_STRIPE_COUNT
        total += _accumulate_lane(data, own + offset, other + offset, 8 * (index + lane))
        if index == _BLOCK_STRIPE_COUNT - 1:
            total = (total ^ total >> uint64(47) ^ read_integer(_SECRET, 128 + 8 * lane)) * _PRIMES[7]
    return total + _accumulate_lane(data, own + size - _STRIPE_SIZE, other + size - _STRIPE_SIZE, 121 + 8 * lane)


@compile_inline
def _hash_range(data: Array, start: int, size: int) -> Any:
    """Return `xxhash.xxh3_64_intdigest(data[start : start + size])` as a uint64."""
    if size <= 16:
        return _hash_short_range(data, start, size) if size else uint64(0x2D06800538D394C2)
    total = uint64(size) * _PRIMES[1]
    if size <= 128:
        for index in range((size + 31) // 32):
            total += _mix_block(data, start + 16 * index, 32 * index)
            total += _mix_block(data, start + size - 16 * (index + 1), 32 * index + 16)
    elif size <= 240:
        for index in range(8):
            total += _mix_block(data, start + 16 * index, 16 * index)
        total = _mix_bits(total) + _mix_block(data, start + size - 16, 119)
        for index in range(8, size // 16):
            total += _mix_block(data, start + 16 * index, 16 * (index - 8) + 3)
    else:
        for lane in range(0, 8, 2):
            total += _mix_pair(
                _sum_lane(data, start, size, lane), _sum_lane(data, start, size, lane + 1), 11 + 8 * lane
            )
    return _mix_bits(total)


def hash_ranges(data: Array, offsets: Array) -> NDArray[np.uint64]:
    """Return the hash of the uint8 `data` between each of `offsets` and the next, with 1 in place of 0."""
    load_hashing_kernel()(data, offsets.astype(np.int64, copy=False), hashes := np.empty(len(offsets) - 1, np.uint64))
    return hashes


@define_kernel((np.uint8, 1), (np.int64, 1), (np.uint64, 1), nogil=True)
def load_hashing_kernel(data: Array, offsets: Array, hashes: Array) -> None:
    for row in range(len(hashes)):
        hashes[row] = max(_hash_range(data, offsets[row], offsets[row + 1] - offsets[row]), uint64(1))
