"""Decodes the bodies of routing requests. No error message quotes a body."""

import functools
import re
from collections.abc import Callable
from typing import Any, TypeVar
from urllib.parse import parse_qsl

import msgspec
import numpy as np
import pybase64
import simdjson
from numpy.typing import NDArray

from fedrouter.errors import FedRouterError, InputTooLargeError, InvalidInputError
from fedrouter.router.float_parsing import NOT_PARSED, PADDING, parse_floats
from fedrouter.router.options import RouteOptions

MAX_BATCH_ROW_COUNT = 65536

_MAX_CACHED_ENVELOPE_COUNT = 2048
_MAX_CACHED_ENVELOPE_SIZE = 2048
_QUOTE, _CLOSING_BRACKET = b'"]'
_PARSER_ERRORS = (ValueError, TypeError, RuntimeError)

RequestT = TypeVar("RequestT")


class RouteRequest(RouteOptions, frozen=True):
    embedding: msgspec.Raw


class BatchRequest(RouteOptions, frozen=True):
    embeddings: msgspec.Raw


_number_parser: Any = simdjson.Parser()
_search_embedding = re.compile(rb'"embedding"\s*:\s*["\[]').search


def decode_json(content: bytes | msgspec.Raw, request_type: type[RequestT]) -> RequestT:
    try:
        return msgspec.json.decode(content, type=request_type)
    except (ValueError, RecursionError) as error:
        reason = str(error) if isinstance(error, msgspec.DecodeError) else type(error).__name__
        if "unknown field" in reason:
            field_names = getattr(request_type, "__struct_fields__", ())
            reason = f"unknown field, expected only {', '.join(field_names)}"
        raise InvalidInputError(f"invalid request body: {reason}") from None


class QueryDecoder:
    """Decodes single-query bodies for one table.

    A caller's bodies mostly differ in the embedding alone. So the embedding is cut out and goes straight to a SIMD
    decoder, and the rest of the body, the envelope, is a cache key for the checked and packed parameters.
    """

    def __init__(self, dimension: int, pack_parameters: Callable[[RouteOptions], bytes]) -> None:
        self._dimension, self._pack_parameters = dimension, pack_parameters
        self._parameters_by_envelope: dict[bytes, bytes] = {}
        self._values = np.empty(dimension, "<f4")

    def decode_bodies(self, bodies: list[bytes]) -> tuple[NDArray[np.float32], bytearray, dict[int, FedRouterError]]:
        """Return the embeddings and parameters of the valid bodies, and the errors of the others by index."""
        embeddings, parameters, errors = bytearray(), bytearray(), {}
        cache, embedding_size = self._parameters_by_envelope, 4 * self._dimension
        for index, body in enumerate(bodies):
            envelope = content = b""
            if match := _search_embedding(body):
                start = match.end()
                try:
                    if body[start - 1] == _QUOTE:
                        end = body.index(_QUOTE, start)
                        content = pybase64.b64decode(body[start:end], None, True)
                    elif (end := parse_floats(body + PADDING, start, self._values)) != NOT_PARSED:
                        content = self._values.tobytes()
                    else:
                        end = body.index(_CLOSING_BRACKET, start)
                        content = _parse_numbers(body[start - 1 : end + 1])
                    envelope = body[:start] + body[end:]
                except _PARSER_ERRORS:
                    pass  # The general decoder below handles escapes, and names the error.
            packed_parameters = cache.get(envelope)
            if packed_parameters is None or len(content) != embedding_size:
                try:
                    content, packed_parameters = self._decode_body(body, envelope, content)
                except FedRouterError as error:
                    errors[index] = error
                    continue
            embeddings += content
            parameters += packed_parameters
        return np.frombuffer(embeddings, "<f4").reshape(-1, self._dimension), parameters, errors

    def _decode_body(self, body: bytes, envelope: bytes, content: bytes) -> tuple[bytes, bytes]:
        # Without escapes and with the key only once, the value that was cut out is certainly the request's own.
        if len(content) != 4 * self._dimension or envelope.count(b'"embedding"') != 1 or b"\\" in envelope:
            request = decode_json(body, RouteRequest)
            return decode_embedding(request.embedding, self._dimension), self._pack_parameters(request)
        packed_parameters = self._pack_parameters(decode_json(envelope, RouteRequest))
        if len(self._parameters_by_envelope) >= _MAX_CACHED_ENVELOPE_COUNT:
            self._parameters_by_envelope.clear()
        if len(envelope) <= _MAX_CACHED_ENVELOPE_SIZE:
            self._parameters_by_envelope[envelope] = packed_parameters
        return content, packed_parameters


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


def decode_json_batch(body: bytes, dimension: int) -> tuple[NDArray[np.float32], RouteOptions]:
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


def decode_raw_batch(content: bytes, dimension: int) -> NDArray[np.float32]:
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
