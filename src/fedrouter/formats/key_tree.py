"""A key of decision IDs, from which an erasure removes the secrets of single labels and decisions.

The secrets are the leaves of a tree (Goldreich, Goldwasser and Micali). Child i of a seed is `AES(x) ^ x` under a
fixed key, with `x = seed ^ i`. A *path* has one hexadecimal digit per level. To *puncture* a leaf, the tree stores the
siblings along its path in place of its ancestors. See journal/erasable-decision-ids.md.
"""

import functools
import hashlib
import secrets
import threading
from collections.abc import Callable, Iterable

import msgspec
import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from fedrouter.formats.caching import cached_property
from fedrouter.formats.erasure_log import ErasureEntry
from fedrouter.formats.identifiers import DECISION_ID_PATTERN
from fedrouter.formats.key_files import KEY_SIZE, compute_key_id

SEED_SIZE, _CHILD_COUNT = 16, 16
SEQUENCE_ALIGNMENT = _CHILD_COUNT**2
ERASED_SEED = bytes(SEED_SIZE)
_BLOCK_SIZE = _CHILD_COUNT * SEED_SIZE
_COUNTERS = b"".join(index.to_bytes(SEED_SIZE) for index in range(_CHILD_COUNT))
_COUNTERS_VALUE = int.from_bytes(_COUNTERS)


class KeyTree(msgspec.Struct, frozen=True, dict=True):
    """`cipher_key` authenticates IDs, and is never erased. `blocks` has the children's seeds by their parent's path.

    The seeds of a tree that is not `is_erasable` follow from `cipher_key`.
    """

    cipher_key: bytes
    blocks: dict[str, bytes]
    is_erasable: bool

    def __repr__(self) -> str:
        return f"KeyTree(key_id={self.key_id!r})"

    @property
    def key_id(self) -> str:
        return compute_key_id(self.cipher_key).hex()

    @cached_property
    def find_label_seed(self) -> Callable[[int], bytes]:
        """Takes the digest of a client or matter."""
        return functools.lru_cache(16384)(lambda digest: self._find_seed(_format_label_path(digest)))

    def find_decision_seed(self, stream_id: str, sequence: int) -> bytes:
        return self._find_seed(_format_decision_path(stream_id, sequence))

    def join_decision_seeds(self, stream_id: str, sequences: range) -> bytes:
        """The start and the stop of `sequences` are multiples of SEQUENCE_ALIGNMENT."""
        paths = [_format_decision_path(stream_id, sequence)[:-2] for sequence in sequences[::SEQUENCE_ALIGNMENT]]
        if not self.blocks.keys().isdisjoint(paths):
            return b"".join(self._derive_block(f"{path}{digit:x}") for path in paths for digit in range(_CHILD_COUNT))
        # This is `_expand_seed` of all parents at once.
        parents = np.frombuffer(b"".join(map(self._derive_block, paths)), np.uint64).reshape(-1, 2)
        inputs = np.tile(parents, _CHILD_COUNT) ^ np.frombuffer(_COUNTERS, np.uint64)
        inputs ^= np.frombuffer(_permutation.apply(inputs.tobytes()), np.uint64).reshape(inputs.shape)
        return inputs.tobytes()

    def apply_erasures(self, entries: Iterable[ErasureEntry]) -> "KeyTree":
        """Return a tree without the secrets of the entries' labels and unlabeled decisions, and with all others.

        The ID of any other erased decision needs the secret of an erased label. A decision's own takes up to 256 bytes.
        """
        tree = KeyTree(self.cipher_key, dict(self.blocks), self.is_erasable)
        for entry in entries if self.is_erasable else ():
            for digest in entry.get_digests("client", "matter"):
                tree._remove_seed(_format_label_path(digest))
            for match in filter(None, map(DECISION_ID_PATTERN.fullmatch, entry.unlabeled_decisions)):
                tree._remove_seed(_format_decision_path(match[1], int(match[2])))
        return tree

    def _remove_seed(self, path: str) -> bytes:
        """Remove the seed at `path` and its ancestors, and return it."""
        parent, start = path[:-1], SEED_SIZE * int(path[-1], _CHILD_COUNT)
        block = self.blocks.get(parent) or _expand_seed(self._remove_seed(parent))
        self.blocks[parent] = block[:start] + ERASED_SEED + block[start + SEED_SIZE :]
        return block[start : start + SEED_SIZE]

    @cached_property
    def _find_block(self) -> Callable[[str], bytes]:
        return functools.lru_cache(4096)(self._derive_block)

    def _derive_block(self, path: str) -> bytes:
        return self.blocks.get(path) or _expand_seed(self._find_seed(path))

    def _find_seed(self, path: str) -> bytes:
        start = SEED_SIZE * int(path[-1], _CHILD_COUNT)
        return self._find_block(path[:-1])[start : start + SEED_SIZE]


def generate_key_tree() -> KeyTree:
    return KeyTree(secrets.token_bytes(KEY_SIZE), {"": secrets.token_bytes(_BLOCK_SIZE)}, is_erasable=True)


def derive_key_tree(cipher_key: bytes) -> KeyTree:
    root_block = hashlib.shake_128(b"fedrouter key tree" + cipher_key).digest(_BLOCK_SIZE)
    return KeyTree(cipher_key, {"": root_block}, is_erasable=False)


encode_key_tree, decode_key_tree = msgspec.msgpack.encode, msgspec.msgpack.Decoder(KeyTree).decode


class _Permutation(threading.local):
    def __init__(self) -> None:
        self.apply = Cipher(algorithms.AES(b"fedrouter seeds."), modes.ECB()).encryptor().update


_permutation = _Permutation()


def _expand_seed(seed: bytes) -> bytes:
    if seed == ERASED_SEED:
        return bytes(_BLOCK_SIZE)
    inputs = int.from_bytes(seed * _CHILD_COUNT) ^ _COUNTERS_VALUE
    return (int.from_bytes(_permutation.apply(inputs.to_bytes(_BLOCK_SIZE))) ^ inputs).to_bytes(_BLOCK_SIZE)


def _format_label_path(digest: int) -> str:
    return f"0{digest:016x}"


def _format_decision_path(stream_id: str, sequence: int) -> str:
    """`stream_id` is hexadecimal."""
    return f"1{stream_id}{sequence:015x}"
