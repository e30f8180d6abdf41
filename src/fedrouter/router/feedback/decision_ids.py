"""Decision IDs that carry what feedback needs, so that a node stores nothing until feedback arrives.

An ID is `STREAM-SEQUENCE.TOKEN`. The token is URL-safe base64 of a record, encrypted with AES-OCB3 (RFC 7253) under the
stream's key, with the sequence number as its nonce. A record is `_HEADER`, the quantized query, and then the
embedding space, the model, the client, the matter, and for a text its digest and its excerpt, separated by line feeds
and padded with zeros. A task tag follows the model, after a space.

So that an erasure reaches an ID, the record and the tag are XORed with a secret before and after AES, which makes an
Even-Mansour cipher for someone who has the stream's key. The secret is the XOR of the key tree's seeds for the decision
and for each label. The tag covers it only if an odd number of the record's blocks has it, so the first, with the time
and the table version, may lack it. The labels' hint precedes the record. See journal/erasable-decision-ids.md.

The library decrypts. To encrypt, it computes only the AES blocks, those of many records in one call, because one
call per record would cost a tenth of a request. See journal/self-contained-decision-ids.md.
"""

import functools
import itertools
import os
import struct
import threading
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np
import pybase64
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESOCB3

from fedrouter.errors import NotFoundError
from fedrouter.formats.key_tree import ERASED_SEED, SEQUENCE_ALIGNMENT, KeyTree
from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import define_kernel, round_up
from fedrouter.policy.table.kernels import NO_MODEL
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.records import DECISION_ROWS_TYPES, DecisionRows
from fedrouter.router.byte_kernels import MAX_DIGIT_COUNT, copy_bytes, count_digits, read_uint16, write_digits
from fedrouter.router.context import LABELS_OFFSET, LABELS_SIZE_OFFSET, MAX_CONTEXT_SIZE
from fedrouter.router.feedback.keys import derive_stream_key
from fedrouter.router.feedback.label_secrets import (
    BLOCK_COUNT_INDEX,
    HINT_INDEX,
    MAX_HINT_BLOCK_COUNT,
    LabelSecrets,
    combine_label_seeds,
    count_hint_blocks,
    find_label_secrets,
)

MAX_TOKEN_ROW_COUNT = 128

# Time, table version, start of the blend's digest, input tokens, quality, cost, flags and dimension.
_HEADER = struct.Struct("<QQ8sIffHH")
_HEADER_SIZE = _HEADER.size
_BLOCK_SIZE = 16
# Whole AES blocks and whole groups of base64, so that one call of each encodes many tokens.
_TOKEN_ALIGNMENT = 48
_NONCE_COUNT, _NONCE_PREFIX = 2048, (1).to_bytes(4)
_POINT, _QUOTE = b'."'


class DecisionRecord(msgspec.Struct, frozen=True, gc=False):
    """`blend_prefix` is the first 8 bytes of the blend's digest, or zeros. `query` holds the quantized values.

    `text_digest` is hexadecimal.
    """

    time_ms: int
    table_version: int
    blend_prefix: bytes
    input_tokens: int
    expected_quality: float
    expected_cost: float
    flags: int
    query: bytes
    embedding_space: str
    model: str
    client: str
    matter: str
    text_digest: str = ""
    excerpt: str = ""
    task: str = ""


def get_blend_prefix(blend_digest: str | None) -> bytes:
    return bytes.fromhex(blend_digest[:16]) if blend_digest else bytes(8)


class _StreamCipher:
    """Decrypts the tokens of one audit stream. It is thread-safe."""

    def __init__(self, cipher_key: bytes, stream_id: str) -> None:
        key = derive_stream_key(cipher_key, stream_id)
        self._ocb, cipher = AESOCB3(key), Cipher(algorithms.AES(key), modes.ECB())
        self._encryptor, self._decryptor, self._mutex = cipher.encryptor(), cipher.decryptor(), threading.Lock()

    def decrypt_hint(self, nonce: bytes, ciphertext: bytes) -> bytes:
        with self._mutex:
            offset = int.from_bytes(self._encryptor.update(_NONCE_PREFIX + nonce), "little")
            hint = _apply_mask(self._decryptor.update(ciphertext[:_BLOCK_SIZE]), offset)
            for index in range(1, min(count_hint_blocks(hint), len(ciphertext) // _BLOCK_SIZE)):
                block = ciphertext[index * _BLOCK_SIZE : (index + 1) * _BLOCK_SIZE]
                hint += _apply_mask(self._decryptor.update(block), offset ^ index)
        return hint

    def decrypt_record(self, nonce: bytes, ciphertext: bytes, secret: int) -> bytes | None:
        block_count = len(ciphertext) // _BLOCK_SIZE
        blocks = bytes(block_count % 2 * _BLOCK_SIZE) + secret.to_bytes(_BLOCK_SIZE, "little") * (block_count & ~1)
        mask = int.from_bytes(blocks, "little")
        try:
            content = self._ocb.decrypt(nonce, _apply_mask(ciphertext, mask), None)
        except InvalidTag:
            return None
        return _apply_mask(content + bytes(_BLOCK_SIZE), mask)[:-_BLOCK_SIZE]


_create_cipher = functools.lru_cache(4096)(_StreamCipher)
os.register_at_fork(after_in_child=_create_cipher.cache_clear)  # Another thread may hold a cipher's mutex.


def _apply_mask(content: bytes, mask: int) -> bytes:
    return (int.from_bytes(content, "little") ^ mask).to_bytes(len(content), "little")


def decrypt_token(keys: Iterable[KeyTree], stream_id: str, sequence: int, token: str) -> DecisionRecord | None:
    """Return None if the ID is damaged, or none of `keys` has encrypted it. Raise NotFoundError if it is erased."""
    try:
        ciphertext = pybase64.b64decode(token, altchars=b"-_", validate=True)
    except ValueError:
        return None
    nonce = sequence.to_bytes(12, "little")
    for key in keys if ciphertext and len(ciphertext) % _TOKEN_ALIGNMENT == 0 else ():
        cipher, seed = _create_cipher(key.cipher_key, stream_id), key.find_decision_seed(stream_id, sequence)
        hint = cipher.decrypt_hint(nonce, ciphertext)
        digests = memoryview(hint[_BLOCK_SIZE:] or hint).cast("Q")
        if (label_secret := combine_label_seeds(key, digests)) is None or seed == ERASED_SEED:
            raise NotFoundError(f"the query of decision_id={stream_id}-{sequence} was erased", "erased")
        content = cipher.decrypt_record(nonce, ciphertext[len(hint) :], label_secret ^ int.from_bytes(seed, "little"))
        # A token of release 0.3 has neither a hint nor a secret.
        if content := content or cipher.decrypt_record(nonce, ciphertext, 0):
            return _parse_record(content)
    return None


def _parse_record(content: bytes) -> DecisionRecord:
    *fields, dimension = _HEADER.unpack_from(content)
    fields.append(content[_HEADER_SIZE : _HEADER_SIZE + dimension])
    space, choice, *labels = content[_HEADER_SIZE + dimension :].rstrip(b"\0").decode().split("\n", 5)
    model, _, task = choice.partition(" ")
    fields += space, model, *labels
    return msgspec.structs.replace(DecisionRecord(*fields), task=task)


@define_kernel(
    *((np.uint64, 2), (np.int64, 1), (np.uint64, 2), (np.uint64, 1), bytes, (np.int64, 1), (np.uint64, 2)),
    *((np.uint64, 2), (np.uint64, 2), int, int),
    *(*DECISION_ROWS_TYPES, int, int),
)
def load_token_packing(
    buffers: Array, token_ends: Array, increments: Array, table_words: Array, names: bytes, name_offsets: Array,
    first_offsets: Array, label_rows: Array, label_slots: Array, first_unknown_row: int, offsets_sequence: int,
    first_sequence: int, time_ms: int, parameters: Array, contexts: Array, decisions: Array, queries: Array,
    start: int, end: int,
) -> int:  # fmt: skip
    """Prepare the tokens of the rows `start` to `end`, and return their size. They are `AES(buffers[0]) ^ buffers[1]`.

    In RFC 7253's terms, row i of `first_offsets` is Offset_0 and the seed of the sequence `offsets_sequence + i`,
    row i of `increments` is `Offset_0 ^ Offset_(i + 1)`, and its last row is L_$. `token_ends` gets ends in base64.
    `names` has the space and name of each model, and then the line's end for each task number in descending order.
    Return `~row` instead if that row needs `LabelSecrets.add_row`.
    """
    unknown_row = find_label_secrets(label_rows, label_slots, contexts, start, first_unknown_row, end)
    if unknown_row < end:
        return ~unknown_row
    blocks, masks = buffers[0], buffers[1]
    content, integers, floats = blocks.view(np.uint8), blocks.view(np.uint32), blocks.view(np.float32)
    position = 0
    for row in range(start, end):
        decision, context, query = decisions[row], contexts[min(row, len(contexts) - 1)], queries[row]
        position += _BLOCK_SIZE * int(np.int64(label_rows[row - start, BLOCK_COUNT_INDEX]))
        word, model = position // 8, 0 if decision["status"] else decision["ranking"] & NO_MODEL
        blocks[word], blocks[word + 1], blocks[word + 2] = time_ms, table_words[0], table_words[1]
        entry = parameters[min(row, len(parameters) - 1)]
        integers[2 * word + 6], task = entry["input_tokens"], len(name_offsets) - 2 - entry["task"]
        floats[2 * word + 7], floats[2 * word + 8] = decision["quality"], decision["cost"]
        integers[2 * word + 9] = np.int64(decision["flags"]) | len(query) << 16
        position = copy_bytes(content, position + _HEADER_SIZE, query, 0, len(query))
        position = copy_bytes(content, position, names, name_offsets[model], name_offsets[model + 1])
        position = copy_bytes(content, position, names, name_offsets[task], name_offsets[task + 1])
        labels_end = LABELS_OFFSET + read_uint16(context, LABELS_SIZE_OFFSET)
        position = copy_bytes(content, position, context, LABELS_OFFSET, labels_end)
        padding_size = -(position + _BLOCK_SIZE) % _TOKEN_ALIGNMENT
        for index in range(padding_size):
            content[np.uint64(position + index)] = 0
        position += padding_size + _BLOCK_SIZE
        token_ends[row - start] = position // 3 * 4
    # A separate pass reads no word while its store is in flight.
    word = 0
    for row in range(start, end):
        offset, labels = first_offsets[first_sequence + row - offsets_sequence], label_rows[row - start]
        for index in range(np.int64(labels[BLOCK_COUNT_INDEX])):
            blocks[word] = labels[HINT_INDEX + 2 * index] ^ offset[0] ^ np.uint64(index)
            blocks[word + 1] = labels[HINT_INDEX + 2 * index + 1] ^ offset[1]
            masks[word] = masks[word + 1] = 0
            word += 2
        tag_word = token_ends[row - start] * 3 // 32 - 2
        low_secret, high_secret = labels[0] ^ offset[2], labels[1] ^ offset[3]
        low_offset, high_offset = offset[0] ^ low_secret, offset[1] ^ high_secret
        low_sum = high_sum = low_mask = high_mask = np.uint64(0)
        for index in range((tag_word - word) // 2):
            low, high = np.uint64(word + 2 * index), np.uint64(word + 2 * index + 1)
            low_mask, high_mask = low_offset ^ increments[index, 0], high_offset ^ increments[index, 1]
            low_sum, high_sum = low_sum ^ blocks[low], high_sum ^ blocks[high]
            blocks[low], blocks[high] = blocks[low] ^ low_mask, blocks[high] ^ high_mask
            masks[low], masks[high] = low_mask, high_mask
        blocks[tag_word] = low_sum ^ low_mask ^ increments[-1, 0]
        blocks[tag_word + 1] = high_sum ^ high_mask ^ increments[-1, 1]
        masks[tag_word], masks[tag_word + 1] = low_secret, high_secret
        if (tag_word - word) % 4 == 0:
            blocks[word], blocks[word + 1] = blocks[word] ^ low_secret, blocks[word + 1] ^ high_secret
            masks[word], masks[word + 1] = masks[word] ^ low_secret, masks[word + 1] ^ high_secret
        word = tag_word + 2
    return position


@define_kernel((np.uint8, 1), bytes)
def load_mask_application(masks: Array, blocks: bytes) -> None:
    """XOR `blocks` into the start of `masks`. For one token, NumPy's calls would cost several times as much."""
    for index in range(len(blocks)):
        masks[index] ^= blocks[index]


@define_kernel((np.uint8, 1), bytes, (np.int64, 1), bytes, int, int)
def load_id_writing(
    output: Array, prefix: bytes, token_ends: Array, tokens: bytes, first_sequence: int, row_count: int
) -> int:
    """For each row, write `prefix`, the rest of its ID and a quote. Return the size."""
    position = token_start = 0
    for row in range(row_count):
        position = copy_bytes(output, position, prefix, 0, len(prefix))
        position = write_digits(output, position, first_sequence + row, count_digits(first_sequence + row))
        output[position] = _POINT
        position = copy_bytes(output, position + 1, tokens, token_start, token_ends[row])
        output[position] = _QUOTE
        position, token_start = position + 1, token_ends[row]
    return position


class TokenEncoder:
    """Encrypts the tokens of one audit stream's decisions from one table."""

    def __init__(self, key: KeyTree, stream_id: str, table: RoutingTable) -> None:
        self.stream_id, self._key, self._labels = stream_id, key, LabelSecrets(key, MAX_TOKEN_ROW_COUNT)
        cipher = Cipher(algorithms.AES(derive_stream_key(key.cipher_key, stream_id)), modes.ECB())
        self._encrypt_blocks = cipher.encryptor().update
        names = [f"{table.embedding_space.name}\n{model}".encode() for model in table.models]
        names += [*(f" {task}\n".encode() for task in table.header.tasks[::-1]), b"\n"]
        record_size = _HEADER_SIZE + table.embedding_space.dimension + 2 * max(map(len, names)) + MAX_CONTEXT_SIZE
        max_size = round_up(record_size + (MAX_HINT_BLOCK_COUNT + 1) * _BLOCK_SIZE, _TOKEN_ALIGNMENT)
        self.max_token_size = max_size // 3 * 4
        buffers = np.empty((2, MAX_TOKEN_ROW_COUNT * max_size // 8), np.uint64)
        self._blocks, self._masks = buffers[0].data.cast("B"), buffers[1].data.cast("B")
        self._apply_masks = functools.partial(load_mask_application(), buffers[1].view(np.uint8))
        self.token_ends = np.empty(MAX_TOKEN_ROW_COUNT, np.int64)
        self._first_offsets, self._offsets_sequence = np.empty((_NONCE_COUNT, 4), np.uint64), -_NONCE_COUNT
        table_words = np.array([table.version, int.from_bytes(get_blend_prefix(table.blend_digest), "little")], "<u8")
        self._pack_tokens = functools.partial(
            load_token_packing(), buffers, self.token_ends, self._compute_increments(max_size // _BLOCK_SIZE),
            table_words, b"".join(names), np.cumsum([0, *map(len, names)]), self._first_offsets, self._labels.rows,
            self._labels.slots,
        )  # fmt: skip

    def encode_tokens(self, rows: DecisionRows, start: int, end: int) -> bytes:
        """Return the joined tokens of up to MAX_TOKEN_ROW_COUNT rows, and write the end of each to `token_ends`."""
        if not 0 <= rows.first_sequence + start - self._offsets_sequence <= _NONCE_COUNT - MAX_TOKEN_ROW_COUNT:
            self._compute_first_offsets((rows.first_sequence + start) // SEQUENCE_ALIGNMENT * SEQUENCE_ALIGNMENT)
        row = start
        while (size := self._pack_tokens(row, self._offsets_sequence, *rows, start, end)) < 0:
            self._labels.add_row(~size - start, rows.contexts[min(~size, len(rows.contexts) - 1)])
            row = ~size + 1
        self._apply_masks(self._encrypt_blocks(self._blocks[:size]))
        return pybase64.b64encode(self._masks[:size], b"-_")

    def list_ids(self, rows: DecisionRows, row_count: int) -> list[str]:
        """Return the IDs of the first `row_count` rows, at most MAX_TOKEN_ROW_COUNT."""
        tokens, start = self.encode_tokens(rows, 0, row_count).decode(), 0
        ends = enumerate(self.token_ends[:row_count].tolist(), rows.first_sequence)
        return [f"{self.stream_id}-{sequence}.{tokens[start : (start := end)]}" for sequence, end in ends]

    def encode_ids(self, rows: DecisionRows) -> Iterator[bytes | memoryview]:
        """Yield the parts of a JSON array with the IDs of all rows."""
        prefix = f',"{self.stream_id}-'.encode()
        yield b"["
        for start in range(0, len(rows.decisions), MAX_TOKEN_ROW_COUNT):
            row_count = min(MAX_TOKEN_ROW_COUNT, len(rows.decisions) - start)
            tokens = self.encode_tokens(rows, start, start + row_count)
            output = np.empty(len(tokens) + row_count * (len(prefix) + MAX_DIGIT_COUNT + 2), np.uint8)
            size = load_id_writing()(output, prefix, self.token_ends, tokens, rows.first_sequence + start, row_count)
            yield output.data[0 if start else 1 : size]
        yield b"]"

    def _compute_first_offsets(self, sequence: int) -> None:
        """The last 6 bits of each nonce are zero, so Offset_0 is the encrypted nonce block."""
        blocks = np.zeros(_NONCE_COUNT, [("prefix", ">u4"), ("sequence", "<u8"), ("suffix", "<u4")])
        blocks["prefix"], blocks["sequence"] = 1, np.arange(sequence, sequence + _NONCE_COUNT)
        seeds = self._key.join_decision_seeds(self.stream_id, range(sequence, sequence + _NONCE_COUNT))
        for column, content in ((0, self._encrypt_blocks(blocks.tobytes())), (2, seeds)):
            self._first_offsets[:, column : column + 2] = np.frombuffer(content, np.uint64).reshape(-1, 2)
        self._offsets_sequence = sequence

    def _compute_increments(self, block_count: int) -> Array:
        # L_*, L_$, L_0, L_1 and so on. Each is twice the one before, in GF(2**128).
        values = [int.from_bytes(self._encrypt_blocks(bytes(_BLOCK_SIZE)))]
        for _ in range(1 + block_count.bit_length()):
            values.append((2 * values[-1] % 2**128) ^ (0x87 * (values[-1] >> 127)))
        steps = (values[1 + (index & -index).bit_length()] for index in range(1, block_count + 1))
        content = b"".join(
            value.to_bytes(_BLOCK_SIZE) for value in (*itertools.accumulate(steps, int.__xor__), values[1])
        )
        return np.frombuffer(content, np.uint64).reshape(-1, 2).copy()
