"""The lossless encoding of a table as its difference from its parent. See journal/table-patches.md.

A build finds nearly the same regions and atoms as the previous one, in another order. So each is predicted by the
parent's nearest, and an array's bytes are replaced with the differences of its bit patterns from that prediction.
"""

import math
import zlib
from collections.abc import Iterator
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.errors import InvalidTableError
from fedrouter.formats.container import Arrays, ContainerFormat, read_array_layouts
from fedrouter.formats.table import ARRAY_SPECS, MAX_TABLE_SIZE, TableArrays, decode_table
from fedrouter.formats.table_compression import compute_center_steps

PATCH_MAGIC = b"FRTPATCH"
_CENTERS = "region_centers"
_SEARCH_ROW_COUNT = 1024


class _Encoding(msgspec.Struct, frozen=True, array_like=True):
    """The differences of one array are from zero unless `is_predicted`, and have `shift` trailing zero bits."""

    is_predicted: bool
    shift: Annotated[int, msgspec.Meta(ge=0, lt=32)]


class _Header(msgspec.Struct, frozen=True):
    encodings: dict[str, _Encoding]


_FORMAT = ContainerFormat("table patch", PATCH_MAGIC, 1, _Header, InvalidTableError)


def create_patch(parent: TableArrays, content: bytes) -> bytes:
    """Return the patch that gives the table `content`, which may have any relation to `parent`."""
    table, result, encodings = decode_table(content)[0].arrays, np.frombuffer(content, np.uint8).copy(), {}
    arrays: dict[str, NDArray[Any]] = {
        "K": _find_nearest_rows(table.region_centers, parent.region_centers),
        "A": _find_nearest_rows(table.atom_vectors, parent.atom_vectors),
    }
    centers, steps = table.region_centers, compute_center_steps(table.region_centers)
    if _restore_centers(_quantize_centers(centers, steps), steps).tobytes() == centers.tobytes():
        arrays["steps"] = steps
    for name, values, prediction in _list_arrays(result, parent, arrays):
        codes = _quantize_centers(centers, steps) if name == _CENTERS and "steps" in arrays else values
        candidates = [_encode_differences(name, codes), _encode_differences(name, codes - prediction)]
        index = int(np.argmin([_estimate_bit_count(planes) for planes, _ in candidates]))
        values.reshape(-1).view(np.uint8)[:] = candidates[index][0].ravel()
        encodings[name] = _Encoding(bool(index), candidates[index][1])
    compressor = zlib.compressobj(strategy=zlib.Z_RLE)
    body = compressor.compress(_FORMAT.encode(_Header(encodings), arrays | {"content": result}))
    return PATCH_MAGIC + body + compressor.flush()


def apply_patch(parent: TableArrays, patch: bytes) -> bytes:
    """Return the input of `create_patch`, if `parent` is the same. The caller verifies its signature."""
    try:
        header, arrays = _FORMAT.decode(zlib.decompressobj().decompress(patch[len(PATCH_MAGIC) :], 2 * MAX_TABLE_SIZE))
        result = arrays["content"].copy()
        for name, values, prediction in _list_arrays(result, parent, arrays):
            encoding = header.encodings[name]
            codes = _decode_differences(name, values, encoding.shift) + prediction * encoding.is_predicted
            is_quantized = name == _CENTERS and "steps" in arrays
            values[:] = _restore_centers(codes, arrays["steps"]).view(np.int16) if is_quantized else codes
        return result.tobytes()
    except (zlib.error, LookupError, TypeError, ValueError, AttributeError, RecursionError) as error:
        raise InvalidTableError(f"table patch of {len(patch)} bytes is damaged: {error}") from error


def _find_nearest_rows(rows: NDArray[Any], parent_rows: NDArray[Any]) -> NDArray[np.uint16]:
    indices, candidates = np.zeros(len(rows), np.uint16), parent_rows.astype(np.float32)
    if len(candidates) and rows.shape[1] == candidates.shape[1]:
        offsets = (candidates**2).sum(axis=1) / 2
        for start in range(0, len(rows), _SEARCH_ROW_COUNT):
            chunk = slice(start, start + _SEARCH_ROW_COUNT)
            indices[chunk] = (rows[chunk].astype(np.float32) @ candidates.T - offsets).argmax(axis=1)
    return indices


def _list_arrays(
    content: NDArray[np.uint8], parent: TableArrays, arrays: Arrays
) -> Iterator[tuple[str, NDArray[Any], NDArray[Any]]]:
    """Yield each array's name, a writable view of its bit patterns in `content`, and their prediction."""
    indices = {"K": arrays["K"], "K+1": np.append(arrays["K"], len(parent.region_ages)), "A": arrays["A"]}
    for name, (offset, shape) in read_array_layouts(content.tobytes()).items():
        if name in ARRAY_SPECS and 0 not in shape:
            prediction, dtype = getattr(parent, name), np.dtype(f"<i{np.dtype(ARRAY_SPECS[name].dtype).itemsize}")
            values = content[offset : offset + math.prod(shape) * dtype.itemsize].view(dtype).reshape(shape)
            for axis, axis_name in enumerate(ARRAY_SPECS[name].axes):
                if axis_name in indices and prediction.size and len(indices[axis_name]) == values.shape[axis]:
                    prediction = prediction.take(indices[axis_name], axis)
            if prediction.shape != values.shape:
                prediction = np.zeros_like(values)
            elif name == _CENTERS and "steps" in arrays:
                prediction = _quantize_centers(prediction, arrays["steps"])
            yield name, values, prediction.view(dtype)


def _quantize_centers(centers: NDArray[np.float16], steps: NDArray[np.float32]) -> NDArray[np.int16]:
    """Return the multiples of `steps`, less 1 if the sign is negative, which keeps a negative zero."""
    multiples = np.rint(centers.astype(np.float32) / steps).clip(-1024, 1024).astype(np.int16)
    return np.asarray(multiples - np.signbit(centers))


def _restore_centers(codes: NDArray[np.int16], steps: NDArray[np.float32]) -> NDArray[np.float16]:
    with np.errstate(over="ignore", invalid="ignore"):
        return np.asarray(np.copysign((codes + (codes < 0)) * steps, codes), np.float16)


def _encode_differences(name: str, differences: NDArray[Any]) -> tuple[NDArray[np.uint8], int]:
    """Return the byte planes, in which small differences of either sign have only low bytes, and the shift."""
    if _is_symmetric(name):
        differences = differences - np.tril(differences.T, -1)
    bits = int(np.bitwise_or.reduce(differences, axis=None))
    shift = max((bits & -bits).bit_length() - 1, 0)
    codes = (differences >> shift << 1) ^ (differences >> 8 * differences.itemsize - 1)
    return np.ascontiguousarray(codes.reshape(-1, 1).view(np.uint8).T), shift


def _decode_differences(name: str, values: NDArray[Any], shift: int) -> NDArray[Any]:
    """The inverse of `_encode_differences`. `values` has the shape and dtype of the result, and the planes as bytes."""
    planes = values.reshape(-1).view(np.uint8).reshape(values.itemsize, -1)
    codes = np.ascontiguousarray(planes.T).view(f"<u{values.itemsize}").reshape(values.shape)
    differences: NDArray[Any] = (((codes >> 1) ^ -(codes & 1)) << shift).view(values.dtype)
    return differences + np.tril(differences.T, -1) if _is_symmetric(name) else differences


def _is_symmetric(name: str) -> bool:
    return ARRAY_SPECS[name].axes == ("A", "A")


def _estimate_bit_count(planes: NDArray[np.uint8]) -> float:
    counts = np.array([np.bincount(plane, minlength=256) for plane in planes])
    return float((counts * np.log2(planes.shape[1] / np.maximum(counts, 1))).sum())
