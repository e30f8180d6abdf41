"""Arrow arrays of strings. Kernels read their bytes, and only exceptional texts become Python strings."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.xxh3 import hash_ranges


def get_string_buffers(text: pa.Array) -> tuple[NDArray[np.int32], NDArray[np.uint8]]:
    """Return the offsets [n + 1] and the bytes of a string array, without a copy."""
    _, offset_buffer, data_buffer = text.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32)[text.offset : text.offset + len(text) + 1]
    data = np.frombuffer(data_buffer or b"", np.uint8)
    # Numba compiles once per combination of flags.
    offsets.flags.writeable = data.flags.writeable = False
    return offsets, data


def join_strings(strings: pa.Array) -> tuple[memoryview, Array]:
    """Return the joined UTF-8 of `strings` without a copy, and the size of each."""
    offsets, data = get_string_buffers(strings)
    return data[offsets[0] : offsets[-1]].data, np.subtract(offsets[1:], offsets[:-1], dtype=np.int64)


def select_strings(strings: pa.Array, indices: Array) -> pa.Array:
    """`indices` must ascend."""
    return strings if len(indices) == len(strings) else strings.take(indices)


def check_utf_8(strings: pa.Array) -> None:
    """Raise ArrowInvalid unless each string is UTF-8. Arrow validates one long string several times faster."""
    offsets, data = get_string_buffers(strings)
    if offsets[0] < offsets[-1]:
        # The bytes are split only before a continuation byte, which cannot start a valid string.
        starts = offsets[(data.take(offsets, mode="clip") >> 6 == 2) & (offsets < offsets[-1])]
        bounds = np.concatenate([offsets[:1], starts, offsets[-1:]])
        pa.StringArray.from_buffers(len(bounds) - 1, pa.py_buffer(bounds), strings.buffers()[2]).validate(full=True)


def trim_strings(strings: pa.Array) -> pa.Array:
    """Return `pc.utf8_trim_whitespace`, without a copy if no string changes."""
    offsets, data = get_string_buffers(strings)
    if offsets[0] == offsets[-1]:
        return strings
    # As an int8, a byte of a character outside ASCII is negative.
    first_bytes, last_bytes = (data.view(np.int8).take(ends, mode="clip") for ends in (offsets[:-1], offsets[1:] - 1))
    if not len(rows := np.flatnonzero(np.minimum(first_bytes, last_bytes) <= ord(" "))):
        return strings
    candidates = strings.take(rows)
    return strings if pc.utf8_trim_whitespace(candidates).equals(candidates) else pc.utf8_trim_whitespace(strings)


def hash_texts(strings: pa.Array) -> NDArray[np.uint64]:
    """Return the nonzero XXH3 of each string, or 0 for null."""
    offsets, data = get_string_buffers(strings)
    hashes = hash_ranges(data, offsets)
    if strings.null_count:
        hashes *= strings.is_valid().to_numpy(zero_copy_only=False)
    return hashes


def convert_strings(strings: pa.Array, is_selected: pa.Array, convert: Callable[[list[str]], list[str]]) -> pa.Array:
    """Return `strings` with the selected ones replaced by the result of `convert`."""
    if not is_selected.true_count:
        return strings
    replacements = pa.array(convert(strings.filter(is_selected).to_pylist()), pa.string())
    return replace_strings(strings, is_selected, replacements)


def replace_strings(strings: pa.Array, is_selected: pa.Array, replacements: pa.Array) -> pa.Array:
    is_whole = len(replacements) == len(strings)
    return replacements if is_whole else pc.replace_with_mask(strings, is_selected, replacements)
