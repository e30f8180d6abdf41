"""A packed table as bytes that a process can map and route with, without copying or computing anything.

The bytes are a cache for one release of the kernels. They carry checksums against damage, but no signature.
"""

import struct
from mmap import mmap
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from fedrouter.errors import InvalidTableError
from fedrouter.formats.table import TableHeader
from fedrouter.numerics.compilation import ALIGNMENT, compute_offsets, round_up
from fedrouter.policy.table.packing import PackedTable

Buffer = bytes | bytearray | memoryview | mmap

_MAGIC = b"FRPACKED"
# Raise this with any change to the meaning of PackedTable, or to how a blend is applied.
_LAYOUT_VERSION = 13
# Magic, layout version, index size, offset of the table's content, and the checksum from here to that offset.
_PREFIX = struct.Struct("<8sIIQQ")


class _Index(msgspec.Struct, frozen=True):
    header: TableHeader
    layouts: list[tuple[str, tuple[int, ...]]]
    content_checksum: int


class PreparedTable(NamedTuple):
    """`content` is the encoded table. Routing does not read it, so only `read_content` checks it."""

    header: TableHeader
    packed: PackedTable
    content: memoryview
    content_checksum: int

    def read_content(self) -> bytes:
        if xxh3_64_intdigest(self.content) != self.content_checksum:
            raise InvalidTableError(f"the prepared copy of table version={self.header.version} is damaged")
        return bytes(self.content)


_decode_index = msgspec.msgpack.Decoder(_Index).decode


def encode_prepared_table(header: TableHeader, packed: PackedTable, content: bytes) -> bytes:
    layouts = [(array.dtype.str, array.shape) for array in packed]
    index = msgspec.msgpack.encode(_Index(header, layouts, xxh3_64_intdigest(content)))
    arrays = [array.tobytes() + bytes(-array.nbytes % ALIGNMENT) for array in packed]
    body = b"".join([index, bytes(-(_PREFIX.size + len(index)) % ALIGNMENT), *arrays])
    prefix = _PREFIX.pack(_MAGIC, _LAYOUT_VERSION, len(index), _PREFIX.size + len(body), xxh3_64_intdigest(body))
    return b"".join([prefix, body, content])


def decode_prepared_table(buffer: Buffer) -> PreparedTable:
    """The result refers to `buffer`, which must not change afterwards."""
    view = memoryview(buffer)
    magic, version, index_size, content_offset, checksum = _PREFIX.unpack(
        bytes(view[: _PREFIX.size]).ljust(_PREFIX.size)
    )
    if (magic, version) != (_MAGIC, _LAYOUT_VERSION):
        raise InvalidTableError(f"not a prepared table of layout_version={_LAYOUT_VERSION}")
    try:
        if xxh3_64_intdigest(view[_PREFIX.size : content_offset]) != checksum:
            raise ValueError
        index = _decode_index(view[_PREFIX.size : _PREFIX.size + index_size])
    except ValueError:
        raise InvalidTableError(f"prepared table of {len(view)} bytes is truncated or damaged") from None
    start, offsets = round_up(_PREFIX.size + index_size, ALIGNMENT), compute_offsets(index.layouts)
    arrays = (
        np.ndarray(shape, dtype, view, start + offset)
        for (dtype, shape), offset in zip(index.layouts, offsets, strict=False)
    )
    return PreparedTable(index.header, PackedTable(*arrays), view[content_offset:], index.content_checksum)
