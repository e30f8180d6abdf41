"""Arrays that are stored as immutable blocks, so that a pass reads and writes only the parts that it needs."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

import msgspec
import numpy as np
from numpy.typing import DTypeLike

from fedrouter.client.ledger.state import concatenate_records, get_bytes
from fedrouter.errors import LedgerError
from fedrouter.numerics.arrays import Array

ResultT = TypeVar("ResultT")
# Called with a shape and a dtype.
Allocator = Callable[[tuple[int, ...], DTypeLike], Array]

# Up to this many of an array's last bytes stay in the manifest, so that a small ledger is one file, and a small round
# writes no block.
_MAX_TAIL_SIZE = 64 << 10
_THREAD_COUNT = 4


class BlockLayout(msgspec.Struct, kw_only=True):
    """A block holds as many whole entries as fit in `block_size` bytes, but the last may be continued by a tail.

    Before `entry_counts`, each had exactly `block_size` bytes.
    """

    block_size: int
    block_digests: dict[str, list[str]]
    entry_counts: dict[str, int] = {}

    def list_block_digests(self) -> set[str]:
        return set[str]().union(*self.block_digests.values())


class StoredArrays:
    """Each `template` is an array with the dtype and the entry shape of the stored one, which is empty by default.

    `read_block` fills a buffer with the verified content of a digest, and `write_block` returns the digest.
    """

    def __init__(
        self,
        layout: BlockLayout,
        tails: dict[str, Array],
        read_block: Callable[[str, Array], None],
        write_block: Callable[[Array], str],
    ) -> None:
        self.layout, self.tails, self._read_block, self._write_block = layout, tails, read_block, write_block

    def get_count(self, name: str) -> int:
        return self.layout.entry_counts.get(name, 0)

    def get_block_length(self, template: Array) -> int:
        return max(self.layout.block_size // _get_entry_size(template), 1)

    def read_array(self, name: str, template: Array, allocate: Allocator = np.empty) -> Array:
        digests, tail = self.layout.block_digests.get(name, []), self.tails.get(name, np.empty(0, np.uint8))
        size, count = self.get_block_length(template) * _get_entry_size(template), self.get_count(name)
        if name not in self.layout.entry_counts:
            count = (len(digests) * (size := self.layout.block_size) + len(tail)) // _get_entry_size(template)
        # Spare capacity occupies no memory, and spares a pass from copying the array.
        values = allocate((count + count // 2, *template.shape[1:]), template.dtype)[:count]
        content = get_bytes(values)
        if not 0 <= len(content) - len(tail) <= len(digests) * size:
            raise LedgerError(
                f"the ledger's array {name!r} has entries of another size than {_get_entry_size(template)} bytes, so "
                "no release has written it; use the build that wrote it, or run `fedrouter client reset-ledger`"
            )
        content[len(content) - len(tail) :] = tail
        blocks = content[: len(content) - len(tail)]
        _map_threads(lambda index: self._read_block(digests[index], blocks[index * size :][:size]), range(len(digests)))
        return values

    def map_blocks(
        self, name: str, template: Array, function: Callable[[int, Array], ResultT], indices: Array | None = None
    ) -> list[ResultT]:
        """Call `function` with the first index and the entries of each block, or of those that hold `indices`."""
        digests, length = self.layout.block_digests.get(name, []), self.get_block_length(template)

        def map_block(block: int) -> ResultT:
            values = np.empty((min(length, self.get_count(name) - block * length), *template.shape[1:]), template.dtype)
            content, is_last = get_bytes(values), (block + 1) * length >= self.get_count(name)
            size = len(content) - len(self.tails[name]) * is_last
            if size:
                self._read_block(digests[block], content[:size])
            content[size:] = self.tails[name][: len(content) - size]
            return function(block * length, values)

        blocks = range(-(-self.get_count(name) // length)) if indices is None else np.unique(indices // length).tolist()
        return _map_threads(map_block, blocks)

    def select_entries(
        self, name: str, template: Array, select: Callable[[int, Array], Array], indices: Array | None = None
    ) -> tuple[Array, Array]:
        """Return the indices and the entries at the positions that `select` returns in `map_blocks`."""
        parts = self.map_blocks(
            name,
            template,
            lambda start, values: (start + (p := select(start, values)), values.take(p, axis=0)),
            indices,
        )
        found_indices, entries = zip((np.empty(0, np.intp), template[:0]), *parts, strict=True)
        return np.concatenate(found_indices), concatenate_records(entries)

    def read_entries(self, name: str, template: Array, indices: Array) -> Array:
        """`indices` ascend."""

        def select(start: int, values: Array) -> Array:
            return indices[slice(*indices.searchsorted([start, start + len(values)]))] - start

        return self.select_entries(name, template, select, indices)[1]

    def rewrite_entries(self, name: str, indices: Array, entries: Array) -> None:
        """Replace the entries at the ascending `indices`."""
        digests = self.layout.block_digests[name]

        def rewrite_block(start: int, values: Array) -> None:
            part = slice(*indices.searchsorted([start, start + len(values)]))
            values[indices[part] - start], block = entries[part], start // self.get_block_length(entries)
            if start + len(values) < self.get_count(name):
                digests[block] = self._write_block(get_bytes(values))
            else:
                digests[block:], self.tails[name] = [self._write_block(get_bytes(values))], self.tails[name][:0]

        self.map_blocks(name, entries, rewrite_block, indices)

    def replace_array(self, name: str, values: Array) -> None:
        self.layout.entry_counts[name], self.layout.block_digests[name] = 0, []
        self.tails[name] = np.empty(0, np.uint8)
        self.append_entries(name, values)

    def append_entries(self, name: str, values: Array) -> None:
        if not len(values):
            return
        count, length = self.get_count(name), self.get_block_length(values)
        tail = self.tails.get(name, np.empty(0, np.uint8))
        if len(tail) + values.nbytes <= _MAX_TAIL_SIZE and count % length + len(values) < length:
            self.tails[name] = np.concatenate([tail, get_bytes(np.ascontiguousarray(values))])
            self.layout.entry_counts[name] = count + len(values)
            return
        last_entries = self.read_entries(name, values, np.arange(count - count % length, count))
        content = get_bytes(
            concatenate_records([last_entries, values]) if len(last_entries) else np.ascontiguousarray(values)
        )
        size = length * _get_entry_size(values)
        end = len(content) - len(content) % size * (len(content) % size <= _MAX_TAIL_SIZE)
        digests = _map_threads(lambda start: self._write_block(content[start : start + size]), range(0, end, size))
        self.layout.block_digests[name] = self.layout.block_digests.get(name, [])[: count // length] + digests
        self.layout.entry_counts[name], self.tails[name] = count + len(values), content[end:].copy()


def _get_entry_size(template: Array) -> int:
    return max(template.itemsize * int(np.prod(template.shape[1:])), 1)


def _map_threads(function: Callable[[int], ResultT], arguments: Iterable[int]) -> list[ResultT]:
    if len(arguments := list(arguments)) < 2:
        return list(map(function, arguments))
    with ThreadPoolExecutor(_THREAD_COUNT, "ledger-blocks") as executor:
        return list(executor.map(function, arguments))
