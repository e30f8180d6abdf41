"""A hash table of fixed size over a buffer that several processes read and write without a lock."""

import struct
from operator import xor
from typing import Protocol

import xxhash

# An entry is three words: a check word, the value, and the time of the write in milliseconds. The check word is the
# exclusive or of the key and the other two, so an entry that two writers mixed matches no key.
_ENTRY = struct.Struct("<3Q")
_BUCKET = struct.Struct("<12Q")
ENTRY_SIZE, BUCKET_SIZE = _ENTRY.size, _BUCKET.size


def compute_key(content: str | bytes, seed: int = 0) -> int:
    return xxhash.xxh3_64_intdigest(content.encode(errors="replace") if isinstance(content, str) else content, seed)


def merge_entries(content: bytes, other_content: bytes) -> bytes:
    """Return the later entry at each position, or that of `other_content` if their times are equal."""
    if other_content == bytes(len(other_content)):
        return content
    pairs = zip(_ENTRY.iter_unpack(other_content), _ENTRY.iter_unpack(content), strict=True)
    return b"".join(_ENTRY.pack(*max(pair, key=lambda words: words[2])) for pair in pairs)


class _Buffer(Protocol):
    def __len__(self) -> int: ...
    def __getitem__(self, indices: slice, /) -> bytes | bytearray: ...
    def __setitem__(self, indices: slice, content: bytes, /) -> None: ...


class SharedMap:
    """Maps 64-bit hashes to 64-bit values. A full bucket drops its oldest entry, so any entry may be missing."""

    def __init__(self, buffer: _Buffer) -> None:
        self._buffer, self._bucket_count = buffer, len(buffer) // BUCKET_SIZE

    def read_bucket(self, key: int) -> bytes | bytearray:
        """Return bytes that change whenever the entry of `key` does."""
        offset = key % self._bucket_count * BUCKET_SIZE
        return self._buffer[offset : offset + BUCKET_SIZE]

    def get_entry(self, key: int) -> tuple[int, float] | None:
        """Return the value and the time at which it was set."""
        for check, value, time_ms in _ENTRY.iter_unpack(self.read_bucket(key)):
            if check ^ value ^ time_ms == key:
                return value, time_ms / 1000
        return None

    def set_value(self, key: int, value: int, now: float) -> None:
        offset, time_ms = key % self._bucket_count * BUCKET_SIZE, int(now * 1000)
        words = _BUCKET.unpack(self._buffer[offset : offset + BUCKET_SIZE])
        times = words[2::3]
        keys = list(map(xor, map(xor, words[::3], words[1::3]), times))
        offset += ENTRY_SIZE * (keys.index(key) if key in keys else times.index(min(times)))
        # `pack_into` would zero the entry first, and a concurrent reader would miss it.
        self._buffer[offset : offset + ENTRY_SIZE] = _ENTRY.pack(key ^ value ^ time_ms, value, time_ms)
