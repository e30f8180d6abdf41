"""Decodes the bodies of routing requests. No error message quotes a body."""

from typing import Any, TypeVar
from urllib.parse import parse_qsl

import msgspec
import numpy as np
import pybase64
import simdjson
from numpy.typing import NDArray

from fedrouter.errors import InputTooLargeError, InvalidInputError
from fedrouter.router.options import RouteOptions

MAX_BATCH_ROW_COUNT = 65536

RequestT = TypeVar("RequestT")


class RouteRequest(RouteOptions, frozen=True):
    embedding: msgspec.Raw


class BatchRequest(RouteOptions, frozen=True):
    embeddings: msgspec.Raw


_number_parser = simdjson.Parser()


def decode_json(content: bytes | msgspec.Raw, request_type: type[RequestT]) -> RequestT:
    try:
        return msgspec.json.decode(content, type=request_type)
    except (ValueError, RecursionError) as error:
        reason = str(error) if isinstance(error, msgspec.DecodeError) else type(error).__name__
        if "unknown field" in reason:
            field_names = getattr(request_type, "__struct_fields__", ())
            reason = f"unknown field, expected only {', '.join(field_names)}"
        raise InvalidInputError(f"invalid request body: {reason}") from None


def decode_embedding(value: msgspec.Raw, dimension: int, subject: str = "embedding") -> bytes:
    """Convert a JSON array of numbers, or a JSON string of base64, to `dimension` float32 values."""
    text = bytes(value)
    try:
        if text.startswith(b'"'):
            content = pybase64.b64decode(msgspec.json.decode(text), validate=True)
        elif text.rfind(b"[") == 0:
            array: Any = _number_parser.parse(text)
            with np.errstate(over="ignore"):
                content = np.frombuffer(array.as_buffer(of_type="d")).astype("<f4").tobytes()
        else:
            raise TypeError
    except (ValueError, TypeError, RuntimeError):
        array = None  # The traceback must not keep the parser's document alive.
        raise InvalidInputError(
            f"{subject} is neither an array of numbers nor base64 of float32 values", "invalid_embedding"
        ) from None
    finally:
        array = None
    if len(content) != 4 * dimension:
        raise InvalidInputError(
            f"{subject} has dimension={len(content) / 4:g}, expected {dimension}", "invalid_embedding"
        )
    return content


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
    return np.frombuffer(bytearray(content), "<f4").reshape(-1, dimension)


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
