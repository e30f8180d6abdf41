"""Decodes the bodies of routing requests. No error message quotes a body."""

import functools
from array import array
from collections.abc import Callable
from typing import Any, TypeVar
from urllib.parse import parse_qsl

import msgspec
import numpy as np
import pybase64
import simdjson
from numpy.typing import NDArray

from fedrouter.errors import FedRouterError, InputTooLargeError, InvalidInputError
from fedrouter.policy.table.kernels import PARAMETER_DTYPE
from fedrouter.router.options import RouteOptions
from fedrouter.router.serving.body_parsing import (
    KEY,
    MAX_ENVELOPE_SIZE,
    NOT_PARSED,
    PADDING,
    SLOT_COUNT,
    load_body_parsing,
)

MAX_BATCH_ROW_COUNT = 65536

# An entry has over 50 bytes, so at most two thirds of the slots are ever used.
_MAX_ENTRIES_SIZE = 32 * SLOT_COUNT
_PARSER_ERRORS = (ValueError, TypeError, RuntimeError)

RequestT = TypeVar("RequestT")


class RouteRequest(RouteOptions, frozen=True):
    embedding: msgspec.Raw


class BatchRequest(RouteOptions, frozen=True):
    embeddings: msgspec.Raw


_number_parser: Any = simdjson.Parser()


def decode_json(content: bytes | memoryview | msgspec.Raw, request_type: type[RequestT]) -> RequestT:
    try:
        return msgspec.json.decode(content, type=request_type)
    except (ValueError, RecursionError) as error:
        reason = str(error) if isinstance(error, msgspec.DecodeError) else type(error).__name__
        if "unknown field" in reason:
            field_names = getattr(request_type, "__struct_fields__", ())
            reason = f"unknown field, expected only {', '.join(field_names)}"
        raise InvalidInputError(f"invalid request body: {reason}") from None


class QueryDecoder:
    """Decodes up to `max_row_count` single-query bodies at a time into `embeddings` and `parameters`, for one table.

    A body that the kernel in `body_parsing` declines goes through the general decoder, which also names every error.
    """

    def __init__(self, dimension: int, max_row_count: int, pack_parameters: Callable[[RouteOptions], bytes]) -> None:
        self._pack_parameters = pack_parameters
        self.embeddings = np.empty((max_row_count, dimension), np.float32)
        self._parameter_bytes = np.empty((max_row_count, PARAMETER_DTYPE.itemsize), np.uint8)
        self.parameters = np.frombuffer(self._parameter_bytes.data, PARAMETER_DTYPE)
        self._slots = np.zeros(SLOT_COUNT, np.int32)
        self._entries, self._entries_size = np.empty(_MAX_ENTRIES_SIZE + 2 * MAX_ENVELOPE_SIZE, np.uint8), 1
        digits, sizes = np.empty((4 * dimension + 2) // 3 * 4, np.uint8), np.empty(max_row_count, np.int64)
        self._sizes = sizes.data.cast("B").cast("q")
        self._parse_bodies = functools.partial(
            load_body_parsing(), self.embeddings, self._parameter_bytes, digits, self._slots, self._entries, sizes
        )

    def decode_bodies(self, bodies: list[bytes]) -> dict[int, FedRouterError]:
        """Fill one row per valid body, in order, and return the errors of the other bodies by index."""
        text, body_count, index = b"".join([*bodies, PADDING]), len(bodies), 0
        self._sizes[:body_count] = array("q", map(len, bodies))
        errors: dict[int, FedRouterError] = {}
        while True:
            index, slot, cut_start, cut_end = self._parse_bodies(text, body_count, index, index - len(errors))
            if index == body_count:
                return errors
            try:
                self._decode_body(bodies[index], index - len(errors), slot, cut_start, cut_end)
            except FedRouterError as error:
                errors[index] = error
            index += 1

    def _decode_body(self, body: bytes, row: int, slot: int, cut_start: int, cut_end: int) -> None:
        envelope = body[:cut_start] + body[cut_end:]
        # Without escapes and with the key only once, the value that was cut out is certainly the request's own.
        if slot != NOT_PARSED and envelope.count(KEY) == 1 and b"\\" not in envelope:
            packed_parameters = self._pack_parameters(decode_json(envelope, RouteRequest))
            self._add_entry(slot, packed_parameters + len(envelope).to_bytes(2, "little") + envelope)
        else:
            request = decode_json(body, RouteRequest)
            self.embeddings[row] = np.frombuffer(decode_embedding(request.embedding, self.embeddings.shape[1]), "<f4")
            packed_parameters = self._pack_parameters(request)
        self._parameter_bytes[row].data[:] = packed_parameters

    def _add_entry(self, slot: int, entry: bytes) -> None:
        self._entries.data[self._entries_size : self._entries_size + len(entry)] = entry
        self._slots[slot] = self._entries_size
        self._entries_size += len(entry)
        if self._entries_size > _MAX_ENTRIES_SIZE:
            self._slots[:], self._entries_size = 0, 1


def decode_embedding(value: msgspec.Raw, dimension: int, subject: str = "embedding") -> bytes:
    """Convert a JSON array of numbers, or a JSON string of base64, to `dimension` float32 values."""
    text, content = bytes(value), None
    try:
        if text.startswith(b'"'):
            content = pybase64.b64decode(msgspec.json.decode(text), validate=True)
        elif text.rfind(b"[") == 0:
            content = _parse_numbers(text)
    except _PARSER_ERRORS:
        pass
    if content is None:
        raise InvalidInputError(
            f"{subject} is neither an array of numbers nor base64 of float32 values", "invalid_embedding"
        )
    if len(content) != 4 * dimension:
        raise InvalidInputError(
            f"{subject} has dimension={len(content) / 4:g}, expected {dimension}", "invalid_embedding"
        )
    return content


def _parse_numbers(text: bytes) -> bytes:
    """A value beyond the range of float32 becomes infinite, which the kernel refuses."""
    return np.frombuffer(_number_parser.parse(text).as_buffer(of_type="d")).astype("<f4").tobytes()


def decode_json_batch(body: bytes | memoryview, dimension: int) -> tuple[NDArray[np.float32], RouteOptions]:
    """`embeddings` is an array of embeddings, or one base64 string of all rows."""
    request = decode_json(body, BatchRequest)
    if bytes(memoryview(request.embeddings)[:1]) == b'"':
        try:
            content = pybase64.b64decode(decode_json(request.embeddings, str), validate=True)
        except ValueError:
            raise InvalidInputError("embeddings is not base64 of float32 values", "invalid_embedding") from None
        return decode_raw_batch(content, dimension), request
    rows = decode_json(request.embeddings, list[msgspec.Raw])
    _check_row_count(len(rows))
    content = b"".join([decode_embedding(row, dimension, f"embeddings[{index}]") for index, row in enumerate(rows)])
    return decode_raw_batch(content, dimension), request


def decode_raw_batch(content: bytes | memoryview, dimension: int) -> NDArray[np.float32]:
    if len(content) % (4 * dimension):
        raise InvalidInputError(
            f"embeddings has size={len(content)} bytes, expected a multiple of 4 * dimension={dimension}",
            "invalid_embedding",
        )
    _check_row_count(len(content) // (4 * dimension))
    return np.frombuffer(content, "<f4").reshape(-1, dimension)


@functools.lru_cache(256)
def decode_query_options(query: bytes, dimension: int) -> RouteOptions:
    """Decode the URL parameters of the raw batch form. `allowed_models` is a comma-separated list."""
    pairs = parse_qsl(query.decode("latin-1"), keep_blank_values=True)
    fields: dict[str, Any] = dict(pairs)
    if len(fields) != len(pairs):
        raise InvalidInputError("a URL parameter is repeated; separate allowed_models with commas")
    if fields.pop("dimension", str(dimension)) != str(dimension):
        raise InvalidInputError(f"the dimension parameter differs from the table's {dimension}", "invalid_embedding")
    if not fields.keys() <= set(RouteOptions.__struct_fields__):
        raise InvalidInputError(
            f"unknown URL parameter, expected dimension, {', '.join(RouteOptions.__struct_fields__)}"
        )
    if "allowed_models" in fields:
        fields["allowed_models"] = fields["allowed_models"].split(",")
    try:
        return msgspec.convert(fields, RouteOptions, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid URL parameter: {error}") from None


def _check_row_count(row_count: int) -> None:
    if row_count > MAX_BATCH_ROW_COUNT:
        raise InputTooLargeError(f"embeddings has row_count={row_count}, expected <= {MAX_BATCH_ROW_COUNT}")
