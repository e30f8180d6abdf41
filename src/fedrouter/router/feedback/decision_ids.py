"""Decision IDs that carry what feedback needs, so that a node stores nothing until feedback arrives.

An ID is `STREAM-SEQUENCE.TOKEN`. The token is URL-safe base64 of a record, encrypted with AES-OCB3 (RFC 7253) under the
stream's key, with the sequence number as its nonce. A record is `_HEADER`, the quantized query, and then the
embedding space, the model, the client, the matter, and for a text its digest and its excerpt, separated by line feeds
and padded with zeros. A task tag follows the model, after a space.

The library decrypts. To encrypt, it computes only the AES blocks, those of many records in one call, because one
call per record would cost a tenth of a request. See journal/self-contained-decision-ids.md.
"""

import functools
import itertools
import struct
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np
import pybase64
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.ciphers.aead import AESOCB3

from fedrouter.numerics.arrays import Array
from fedrouter.numerics.compilation import define_kernel, round_up
from fedrouter.policy.table.kernels import NO_MODEL
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.audit.records import DECISION_ROWS_TYPES, DecisionRows
from fedrouter.router.byte_kernels import MAX_DIGIT_COUNT, copy_bytes, count_digits, read_uint16, write_digits
from fedrouter.router.context import LABELS_OFFSET, LABELS_SIZE_OFFSET, MAX_CONTEXT_SIZE
from fedrouter.router.feedback.keys import derive_stream_key

MAX_TOKEN_ROW_COUNT = 128

# Time, table version, start of the blend's digest, input tokens, quality, cost, flags and dimension.
_HEADER = struct.Struct("<QQ8sIffHH")
_HEADER_SIZE = _HEADER.size
_BLOCK_SIZE = 16
# Whole AES blocks and whole groups of base64, so that one call of each encodes many tokens.
_TOKEN_ALIGNMENT = 48
_NONCE_COUNT = 4096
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


@functools.lru_cache(4096)
def _create_cipher(key: bytes, stream_id: str) -> AESOCB3:
    return AESOCB3(derive_stream_key(key, stream_id))


def decrypt_token(keys: Iterable[bytes], stream_id: str, sequence: int, token: str) -> DecisionRecord | None:
    """Return None if the ID is damaged, or none of `keys` has encrypted it."""
    for key in keys:
        try:
            ciphertext = pybase64.b64decode(token, altchars=b"-_", validate=True)
            content = _create_cipher(key, stream_id).decrypt(sequence.to_bytes(12, "little"), ciphertext, None)
        except (InvalidTag, ValueError):
            continue
        *fields, dimension = _HEADER.unpack_from(content)
        fields.append(content[_HEADER_SIZE : _HEADER_SIZE + dimension])
        space, choice, *labels = content[_HEADER_SIZE + dimension :].rstrip(b"\0").decode().split("\n", 5)
        model, _, task = choice.partition(" ")
        fields += space, model, *labels
        return msgspec.structs.replace(DecisionRecord(*fields), task=task)
    return None


@define_kernel(
    *((np.uint64, 2), (np.int64, 1), (np.uint64, 2), (np.uint64, 1), bytes, (np.int64, 1), (np.uint64, 2), int),
    *(*DECISION_ROWS_TYPES, int, int),
)
def load_token_packing(
    buffers: Array, token_ends: Array, increments: Array, table_words: Array, names: bytes, name_offsets: Array,
    first_offsets: Array, offsets_sequence: int, first_sequence: int, time_ms: int, parameters: Array, contexts: Array,
    decisions: Array, queries: Array, start: int, end: int,
) -> int:  # fmt: skip
    """Prepare the tokens of the rows `start` to `end`, and return their size. They are `AES(buffers[0]) ^ buffers[1]`.

    In RFC 7253's terms, row i of `first_offsets` is Offset_0 of the sequence number `offsets_sequence + i`, row i
    of `increments` is `Offset_0 ^ Offset_(i + 1)`, and its last row is L_$. `token_ends` gets the ends in base64.
    `names` has the space and name of each model, and then the line's end for each task number in descending order.
    """
    blocks, masks = buffers[0], buffers[1]
    content, integers, floats = blocks.view(np.uint8), blocks.view(np.uint32), blocks.view(np.float32)
    position = 0
    for row in range(start, end):
        decision, context, query = decisions[row], contexts[min(row, len(contexts) - 1)], queries[row]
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
        offset = first_offsets[first_sequence + row - offsets_sequence]
        tag_word = token_ends[row - start] * 3 // 32 - 2
        low_offset, high_offset = offset[0], offset[1]
        low_sum = high_sum = low_mask = high_mask = np.uint64(0)
        for index in range((tag_word - word) // 2):
            low, high = np.uint64(word + 2 * index), np.uint64(word + 2 * index + 1)
            low_mask, high_mask = low_offset ^ increments[index, 0], high_offset ^ increments[index, 1]
            low_sum, high_sum = low_sum ^ blocks[low], high_sum ^ blocks[high]
            blocks[low], blocks[high] = blocks[low] ^ low_mask, blocks[high] ^ high_mask
            masks[low], masks[high] = low_mask, high_mask
        blocks[tag_word] = low_sum ^ low_mask ^ increments[-1, 0]
        blocks[tag_word + 1] = high_sum ^ high_mask ^ increments[-1, 1]
        masks[tag_word] = masks[tag_word + 1] = 0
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

    def __init__(self, key: bytes, stream_id: str, table: RoutingTable) -> None:
        self.stream_id = stream_id
        self._encrypt_blocks = Cipher(algorithms.AES(derive_stream_key(key, stream_id)), modes.ECB()).encryptor().update
        names = [f"{table.embedding_space.name}\n{model}".encode() for model in table.models]
        names += [*(f" {task}\n".encode() for task in table.header.tasks[::-1]), b"\n"]
        record_size = _HEADER_SIZE + table.embedding_space.dimension + 2 * max(map(len, names)) + MAX_CONTEXT_SIZE
        max_size = round_up(record_size + _BLOCK_SIZE, _TOKEN_ALIGNMENT)
        self.max_token_size = max_size // 3 * 4
        buffers = np.empty((2, MAX_TOKEN_ROW_COUNT * max_size // 8), np.uint64)
        self._blocks, self._masks = buffers[0].data.cast("B"), buffers[1].data.cast("B")
        self._apply_masks = functools.partial(load_mask_application(), buffers[1].view(np.uint8))
        self.token_ends = np.empty(MAX_TOKEN_ROW_COUNT, np.int64)
        self._first_offsets, self._offsets_sequence = np.empty((_NONCE_COUNT, 2), np.uint64), -_NONCE_COUNT
        table_words = np.array([table.version, int.from_bytes(get_blend_prefix(table.blend_digest), "little")], "<u8")
        self._pack_tokens = functools.partial(
            load_token_packing(), buffers, self.token_ends, self._compute_increments(max_size // _BLOCK_SIZE),
            table_words, b"".join(names), np.cumsum([0, *map(len, names)]), self._first_offsets,
        )  # fmt: skip

    def encode_tokens(self, rows: DecisionRows, start: int, end: int) -> bytes:
        """Return the joined tokens of up to MAX_TOKEN_ROW_COUNT rows, and write the end of each to `token_ends`."""
        if not 0 <= rows.first_sequence + start - self._offsets_sequence <= _NONCE_COUNT - MAX_TOKEN_ROW_COUNT:
            self._compute_first_offsets(rows.first_sequence + start)
        size = self._pack_tokens(self._offsets_sequence, *rows, start, end)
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
        self._first_offsets.data.cast("B")[:] = self._encrypt_blocks(blocks.tobytes())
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
