"""Decodes the bodies of batch requests. No error message quotes a body.

A JSON body can have 128 MiB, so its rows are cut out and decoded a few at a time. That refuses a batch at the row
limit in bounded memory, and lets the worker answer other requests between two steps.
"""

import functools
import re
from collections.abc import Generator
from typing import Any, NamedTuple
from urllib.parse import parse_qsl

import msgspec
import numpy as np
import pybase64
from numpy.typing import ArrayLike, NDArray

from fedrouter.errors import InputTooLargeError, InvalidInputError
from fedrouter.http.server.messages import RequestHead
from fedrouter.router.options import SharedOptions, check_text
from fedrouter.router.serving.request_decoding import MAX_ROUTE_BODY_SIZE, decode_embedding, decode_json, decode_options

MAX_BATCH_ROW_COUNT = 65536
TOKEN_FLAGS = ("has_input_tokens", "has_cached_tokens")

_BASE64_STEP_SIZE = 128 << 10
_TEXT_STEP_SIZE = 16 << 10
# A valid body has no nested object, so in one this can only match a key of the request itself.
_search_rows = re.compile(rb'"(embeddings|queries)"[ \t\r\n]*+:[ \t\r\n]*+(?:(")|\[[ \t\r\n]*+(\])?)').search
_match_separator = re.compile(rb"[ \t\r\n]*+(?:,[ \t\r\n]*+|(\]))").match
# The first alternative is several times faster, and matches unless two backslashes precede a quote.
_STRING = rb'"[^"]*+(?:(?<=[^\\]\\)"[^"]*+)*(?<!\\)"|"(?:[^"\\]++|\\.)*+"'
_match_string = re.compile(_STRING, re.DOTALL).match
# Non-empty strings, each with its comma.
_match_strings = re.compile(rb'(?:(?!"")(?>%b),[ \t\r\n]*+(?=")){1,16}' % _STRING, re.DOTALL).match
_match_embedding = re.compile(rb'"[^"]*+"|\[[^\]]*+\]').match


class BatchRequest(SharedOptions, frozen=True, kw_only=True):
    """Has either `embeddings` or `queries`."""

    embeddings: msgspec.Raw = msgspec.field(default_factory=msgspec.Raw)
    queries: msgspec.Raw = msgspec.field(default_factory=msgspec.Raw)
    input_tokens: list[int] | None = None
    cached_tokens: list[int] | None = None


class Batch(NamedTuple):
    rows: NDArray[np.float32] | list[str]
    options: SharedOptions
    input_tokens: ArrayLike | None
    cached_tokens: ArrayLike | None


def is_raw_batch(head: RequestHead) -> bool:
    content_type = head.headers.get(b"content-type", b"").lower()
    return head.path == b"/v1/route/batch" and content_type.startswith(b"application/octet-stream")


def decode_json_batch(body: memoryview, dimension: int) -> Generator[None, None, Batch]:
    """`embeddings` is an array of embeddings or one base64 string of all rows, and `queries` an array of texts."""
    if (match := _search_rows(body, 0, MAX_ROUTE_BODY_SIZE)) is None:
        raise InvalidInputError("invalid request body: expected the array embeddings or queries")
    is_text, end = match[1] == b"queries", match.end()
    rows: list[Any] = []
    if match[2] and is_text:
        raise InvalidInputError("invalid request body: queries is a string, expected an array of strings")
    if match[2]:
        end = yield from _decode_base64(body, end, rows)
    elif not match[3]:
        end = yield from _decode_rows(body, end, None if is_text else dimension, rows)
    if len(body) - (end - match.end(1)) > MAX_ROUTE_BODY_SIZE:
        raise InputTooLargeError(f"the parameters of the batch exceed {MAX_ROUTE_BODY_SIZE} bytes")
    request = decode_options(b"".join([body[: match.end(1)], b'":0', body[end:]]), BatchRequest)
    if bytes(request.embeddings) + bytes(request.queries) != b"0":
        raise InvalidInputError("invalid request body: expected only one of embeddings and queries")
    queries = rows if is_text else _convert_rows(b"".join(rows), dimension)
    return Batch(queries, request, request.input_tokens, request.cached_tokens)


def _decode_rows(body: memoryview, position: int, dimension: int | None, rows: list[Any]) -> Generator[None, None, int]:
    """Add the array's embeddings to `rows`, or its texts if `dimension` is None. Return the end of the array."""
    name, match_row = ("queries", _match_string) if dimension is None else ("embeddings", _match_embedding)
    while True:
        if dimension is None and (group := _match_strings(body, position, position + _TEXT_STEP_SIZE)):
            rows += decode_json(b'[%b""]' % group[0], list)[:-1]
            position = group.end()
        _check_row_count(len(rows) + 1)
        subject, limit = f"{name}[{len(rows)}]", position + MAX_ROUTE_BODY_SIZE
        row = match_row(body, position, limit)
        if row is None or (separator := _match_separator(body, row.end(), limit)) is None:
            code = "invalid_input" if dimension is None else "invalid_embedding"
            raise InvalidInputError(f"{subject} is malformed, or exceeds {MAX_ROUTE_BODY_SIZE} bytes", code)
        if dimension is None:
            rows.append(check_text(decode_json(row[0], str), subject))
        else:
            rows.append(decode_embedding(row[0], dimension, subject))
        position = separator.end()
        if separator[1]:
            return position
        yield


def _decode_base64(body: memoryview, position: int, parts: list[bytes]) -> Generator[None, None, int]:
    """Add the content of the string whose first character is at `position` to `parts`. Return the string's end."""
    digits, quote = "", b""
    while not quote:
        text, quote, _ = bytes(body[position : position + _BASE64_STEP_SIZE]).partition(b'"')
        # Some encoders escape "/" or "+", and a step must not end within an escape.
        if not quote and (escape_index := text.rfind(b"\\", -5)) > 0:
            text = text[:escape_index]
        if not text and not quote:
            raise InvalidInputError("invalid request body: embeddings has no closing quote")
        digits, position = digits + decode_json(b'"%b"' % text, str), position + len(text)
        size = len(digits) if quote else len(digits) // 4 * 4
        try:
            parts.append(pybase64.b64decode(digits[:size], validate=True))
        except ValueError:
            raise InvalidInputError("embeddings is not base64 of float32 values", "invalid_embedding") from None
        digits = digits[size:]
        yield
    return position + 1


def decode_raw_batch(body: memoryview, query: bytes, dimension: int) -> Batch:
    """`body` is rows of float32, and then one uint32 for each row for each of TOKEN_FLAGS that the URL sets."""
    options, row_dimension, has_input_tokens, has_cached_tokens = decode_query_options(query)
    # Without it, one row of 512 values would read as two of 256.
    if body and row_dimension != dimension:
        message = f"the raw form needs the URL parameter dimension, which must be the table's {dimension}"
        raise InvalidInputError(message, "invalid_embedding")
    column_count = has_input_tokens + has_cached_tokens
    row_count = len(body) // (4 * (dimension + column_count))
    size = len(body) - 4 * column_count * row_count
    rows, counts = (
        _convert_rows(body[:size], dimension),
        np.frombuffer(body[size:], "<u4").reshape(column_count, row_count),
    )
    return Batch(rows, options, counts[0] if has_input_tokens else None, counts[-1] if has_cached_tokens else None)


@functools.lru_cache(256)
def decode_query_options(query: bytes) -> tuple[SharedOptions, int | None, bool, bool]:
    """Return the raw form's options, `dimension` and TOKEN_FLAGS. `allowed_models` is comma-separated."""
    try:
        pairs = parse_qsl(query.decode(), keep_blank_values=True, errors="strict")
    except UnicodeDecodeError:
        raise InvalidInputError("a URL parameter is not UTF-8") from None
    fields: dict[str, Any] = dict(pairs)
    if len(fields) != len(pairs):
        raise InvalidInputError("a URL parameter is repeated; separate allowed_models with commas")
    form_values = fields.pop("dimension", None), *(fields.pop(name, "false") for name in TOKEN_FLAGS)
    names = SharedOptions.__struct_fields__
    if not fields.keys() <= set(names):
        raise InvalidInputError(f"unknown URL parameter, expected dimension, {', '.join(TOKEN_FLAGS + names)}")
    if "allowed_models" in fields:
        fields["allowed_models"] = fields["allowed_models"].split(",")
    try:
        return msgspec.convert((fields, *form_values), tuple[SharedOptions, int | None, bool, bool], strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"invalid URL parameter: {error}") from None


def _convert_rows(content: bytes | memoryview, dimension: int) -> NDArray[np.float32]:
    if len(content) % (4 * dimension):
        raise InvalidInputError(
            f"embeddings has size={len(content)} bytes, expected a multiple of 4 * dimension={dimension}",
            "invalid_embedding",
        )
    _check_row_count(len(content) // (4 * dimension))
    return np.frombuffer(content, "<f4").reshape(-1, dimension)


def _check_row_count(row_count: int) -> None:
    if row_count > MAX_BATCH_ROW_COUNT:
        raise InputTooLargeError(f"the batch has row_count>={row_count}, expected <= {MAX_BATCH_ROW_COUNT}")
