"""The part of a decision ID's secret that comes from its labels, and the *hint* by which a node finds it again.

A hint is whole AES blocks of label digests, padded with zeros. If each label names at most one identifier, it is one
block. Otherwise its first block holds only the count of all its blocks.
"""

import functools
import secrets
import struct
from collections.abc import Iterable

import numpy as np

from fedrouter.formats.key_tree import ERASED_SEED, SEED_SIZE, KeyTree
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import compile_inline
from fedrouter.numerics.hashing import HASH_FACTOR, HASH_MULTIPLIER
from fedrouter.router.audit.label_sets import parse_label
from fedrouter.router.context import LABELS_OFFSET, LABELS_SIZE_OFFSET

# Two labels of 128 characters name fewer than 128 identifiers each.
MAX_HINT_BLOCK_COUNT = 129
# A row of `LabelSecrets.rows` has the secret, the hint's block count, and the hint.
BLOCK_COUNT_INDEX, HINT_INDEX = 2, 3
_SLOT_BIT_COUNT = 16


def combine_label_seeds(key: KeyTree, digests: Iterable[int]) -> int | None:
    """Return the XOR of the seeds of `digests`, or None if one is erased."""
    secret = 0
    for digest in set(digests) - {0}:
        if (seed := key.find_label_seed(digest)) == ERASED_SEED:
            return None
        secret ^= int.from_bytes(seed, "little")
    return secret


def count_hint_blocks(first_block: bytes) -> int:
    count = int.from_bytes(first_block, "little")
    return count if 1 < count <= MAX_HINT_BLOCK_COUNT else 1


@compile_inline
def _read_uint64(context: Array, offset: int) -> int:
    value = np.uint64(0)
    for index in range(8):
        value |= np.uint64(context[offset + index]) << np.uint64(8 * index)
    return value  # type: ignore[return-value]


@compile_inline
def find_label_secrets(rows: Array, slots: Array, contexts: Array, start: int, first_row: int, end: int) -> int:
    """Fill `rows[row - start]` from `first_row` on. Return `end`, or the first row that needs `add_row`."""
    for row in range(first_row, end):
        context, output = contexts[min(row, len(contexts) - 1)], rows[row - start]
        client, matter = _read_uint64(context, 0), _read_uint64(context, 8)
        index = (client ^ matter) * HASH_MULTIPLIER >> np.uint64(64 - _SLOT_BIT_COUNT)
        slot = slots[index if slots[index, 0] == client and slots[index, 1] == matter else index ^ np.uint64(1)]
        if slot[0] == client and slot[1] == matter:
            output[0], output[1], output[BLOCK_COUNT_INDEX] = slot[2], slot[3], 1
            output[HINT_INDEX], output[HINT_INDEX + 1] = client, matter
            continue
        context = contexts[max(min(row - 1, len(contexts) - 1), 0)]
        if row == start or _read_uint64(context, 0) != client or _read_uint64(context, 8) != matter:
            return row
        for word in range(HINT_INDEX + 2 * np.int64(rows[row - start - 1, BLOCK_COUNT_INDEX])):
            output[word] = rows[row - start - 1, word]
    return end


class LabelSecrets:
    """`slots` is a two-way cache of (client, matter, secret) for hints of one block. Zeros stand for no label."""

    def __init__(self, key: KeyTree, max_row_count: int) -> None:
        self.rows = np.zeros((max_row_count, HINT_INDEX + 2 * MAX_HINT_BLOCK_COUNT), np.uint64)
        self.slots = np.zeros((1 << _SLOT_BIT_COUNT, 4), np.uint64)
        self._pack_row = functools.lru_cache(16384)(functools.partial(_pack_row, key))

    def add_row(self, index: int, context: Array) -> None:
        """Fill `rows[index]` for a packed `context`."""
        content = context.tobytes()
        labels_end = LABELS_OFFSET + int.from_bytes(content[LABELS_SIZE_OFFSET:LABELS_OFFSET], "little")
        client, matter = values = struct.unpack_from("<QQ", content)
        words = self._pack_row(values, *content[LABELS_OFFSET:labels_end].split(b"\n", 2)[:2])
        self.rows[index, : len(words)] = words
        if words[BLOCK_COUNT_INDEX] == 1:
            slot = (client ^ matter) * HASH_FACTOR % 2**64 >> 64 - _SLOT_BIT_COUNT
            self.slots[slot ^ 1], self.slots[slot] = self.slots[slot], (*values, *words[:BLOCK_COUNT_INDEX])


def _pack_row(key: KeyTree, values: tuple[int, int], client: bytes, matter: bytes) -> Array:
    labels = parse_label("client", client.decode() or None), parse_label("matter", matter.decode() or None)
    digests = {digest for label in labels for _, digest in label.identifiers}
    hint = [*values]
    if digests != set(values) - {0}:
        hint = [1 + (len(digests) + 1) // 2, 0, *digests, *[0] * (len(digests) % 2)]
    # No key will decrypt the ID of a label that is already erased.
    secret = secrets.randbits(8 * SEED_SIZE) if (seeds := combine_label_seeds(key, digests)) is None else seeds
    return np.array([secret % 2**64, secret >> 64, len(hint) // 2, *hint], np.uint64)
