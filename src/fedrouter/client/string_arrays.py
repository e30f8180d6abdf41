"""Arrow arrays of strings. Kernels read their bytes, and only exceptional texts become Python strings."""

from collections.abc import Callable

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedrouter.numerics.arrays import Array


def get_string_buffers(text: pa.Array) -> tuple[NDArray[np.int32], NDArray[np.uint8]]:
    """Return the offsets [n + 1] and the bytes of a string array, without a copy."""
    _, offset_buffer, data_buffer = text.buffers()
    offsets = np.frombuffer(offset_buffer, np.int32)[text.offset : text.offset + len(text) + 1]
    data = np.frombuffer(data_buffer or b"", np.uint8)
    # Numba compiles once per combination of flags.
    offsets.flags.writeable = data.flags.writeable = False
    return offsets, data


def join_strings(strings: pa.Array) -> tuple[bytes, Array]:
    """Return the joined UTF-8 of `strings`, and the size of each."""
    offsets, data = get_string_buffers(strings)
    return data[offsets[0] : offsets[-1]].tobytes(), np.diff(offsets).astype(np.int64)


def select_strings(strings: pa.Array, indices: Array) -> pa.Array:
    """`indices` must ascend."""
    return strings if len(indices) == len(strings) else strings.take(indices)


def convert_strings(strings: pa.Array, is_selected: pa.Array, convert: Callable[[list[str]], list[str]]) -> pa.Array:
    """Return `strings` with the selected ones replaced by the result of `convert`."""
    if not is_selected.true_count:
        return strings
    replacements = pa.array(convert(strings.filter(is_selected).to_pylist()), pa.string())
    return pc.replace_with_mask(strings, is_selected, replacements)
