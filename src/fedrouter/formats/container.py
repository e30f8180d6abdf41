"""The binary envelope of array formats: 8 magic bytes, a uint16 format version, then safetensors.

The JSON header is stored as the uint8 tensor `header`, so equal content always gives equal bytes.
"""

import struct
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray
from safetensors import SafetensorError

from fedrouter.errors import FedRouterError

HeaderT = TypeVar("HeaderT")
Arrays = Mapping[str, NDArray[Any]]
# Array name -> (dtype, shape).
ArraySchema = Mapping[str, tuple[type[np.generic], tuple[int, ...]]]

_PREFIX = struct.Struct("<8sH")
_METADATA_KEY = "__metadata__"


def read_array_offsets(content: bytes) -> dict[str, int]:
    """Return the byte offset of each array in a valid container."""
    return {name: offset for name, (offset, _) in read_array_layouts(content).items()}


def read_array_layouts(content: bytes) -> dict[str, tuple[int, list[int]]]:
    """Return the byte offset and the shape of each array in a valid container."""
    index, end = _read_index(content)
    return {
        name: (end + item["data_offsets"][0], item["shape"]) for name, item in index.items() if name != _METADATA_KEY
    }


def _read_index(content: bytes) -> tuple[dict[str, Any], int]:
    """Return the safetensors header and the offset of its end."""
    start = _PREFIX.size + 8
    end = start + int.from_bytes(content[_PREFIX.size : start], "little")
    return msgspec.json.decode(content[start:end]), end


@dataclass(frozen=True)
class ContainerFormat(Generic[HeaderT]):
    """One file format made of a typed header and named arrays."""

    name: str
    magic: bytes
    format_version: int
    header_type: type[HeaderT]
    error_class: type[FedRouterError]

    def encode(self, header: HeaderT, arrays: Arrays) -> bytes:
        tensors = {name: np.ascontiguousarray(array) for name, array in arrays.items()}
        tensors["header"] = np.frombuffer(msgspec.json.encode(header), np.uint8)
        return _PREFIX.pack(self.magic, self.format_version) + safetensors.numpy.save(tensors)

    def has_current_version(self, content: bytes) -> bool:
        return content.startswith(_PREFIX.pack(self.magic, self.format_version))

    def decode(self, content: bytes) -> tuple[HeaderT, dict[str, NDArray[Any]]]:
        if len(content) < _PREFIX.size or not content.startswith(self.magic):
            raise self.error_class(f"not a fedrouter {self.name}: expected the leading bytes {self.magic!r}")
        format_version = _PREFIX.unpack_from(content)[1]
        if format_version != self.format_version:
            raise self.error_class(
                f"{self.name} has format_version={format_version}; this release reads {self.format_version}"
            )
        try:
            arrays = safetensors.numpy.load(content[_PREFIX.size :])
            return msgspec.json.decode(arrays.pop("header").tobytes(), type=self.header_type), arrays
        except msgspec.ValidationError as error:
            raise self.error_class(f"{self.name} header is invalid: {error}") from error
        except (SafetensorError, KeyError, TypeError, ValueError, RecursionError) as error:
            raise self.error_class(f"{self.name} of {len(content)} bytes is truncated or damaged") from error

    def check_arrays(self, arrays: Arrays, schema: ArraySchema) -> None:
        """Require exactly the arrays of `schema`, with its dtypes and shapes and finite values."""
        if arrays.keys() != schema.keys():
            raise self.error_class(f"{self.name} has {len(arrays)} arrays, expected exactly {sorted(schema)}")
        for name, (dtype, shape) in schema.items():
            array = arrays[name]
            if array.dtype != dtype or array.shape != shape:
                raise self.error_class(
                    f"{name} has dtype={array.dtype} and shape={array.shape}, expected {np.dtype(dtype)} and {shape}"
                )
            if array.dtype.kind == "f" and not np.isfinite(array).all():
                raise self.error_class(f"{name} contains NaN or infinity")
