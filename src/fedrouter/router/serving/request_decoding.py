"""Decodes the bodies of single-query requests. No error message quotes a body."""

import functools
import re
from array import array
from collections.abc import Callable, Hashable
from typing import Any, TypeVar, cast

import msgspec
import numpy as np
import pybase64
import simdjson

from fedrouter.embedders import Embedder
from fedrouter.errors import FedRouterError, InputTooLargeError, InvalidInputError, RetryLaterError
from fedrouter.formats.repeated_keys import RepeatedKeyCheck
from fedrouter.policy.table.kernels import PARAMETER_DTYPE
from fedrouter.router.context import MAX_CONTEXT_SIZE, set_token_counts
from fedrouter.router.options import RouteOptions, SharedOptions
from fedrouter.router.serving.body_parsing import (
    KEYS,
    MAX_ENVELOPE_SIZE,
    PADDING,
    SLOT_COUNT,
    load_body_parsing,
)
from fedrouter.router.text_records import embed_and_record, write_text_records

MAX_ROUTE_BODY_SIZE = 2 << 20

_MAX_QUERIES_SIZE = 1 << 20
_MAX_EMBEDDING_SIZE = 256 << 10
# An entry has over 80 bytes, so at most two thirds of the slots are ever used.
_MAX_ENTRIES_SIZE = 53 * SLOT_COUNT
_PARSER_ERRORS = (ValueError, TypeError, RuntimeError)
# An escaped quote, or an escape that could spell a key.
_search_ambiguous_escape = re.compile(rb'\\(?:"|u00[5-7])').search

RequestT = TypeVar("RequestT")


class RouteRequest(RouteOptions, frozen=True, kw_only=True, gc=False):
    """Has either `embedding` or `query`."""

    embedding: msgspec.Raw = msgspec.field(default_factory=msgspec.Raw)
    query: str | None = None


_repeated_key_check = RepeatedKeyCheck(SharedOptions.__struct_fields__)
_number_parser: Any = simdjson.Parser()


@functools.cache
def _get_decoder(request_type: Any) -> msgspec.json.Decoder[Any]:
    """`msgspec.json.decode` analyzes a type that is not a Struct on every call, which takes about 2 us."""
    return msgspec.json.Decoder(request_type)


def decode_json(content: bytes | memoryview | msgspec.Raw, request_type: type[RequestT]) -> RequestT:
    decoder: msgspec.json.Decoder[RequestT] = _get_decoder(cast(Hashable, request_type))
    try:
        return decoder.decode(content)
    except (ValueError, RecursionError) as error:
        reason = str(error) if isinstance(error, msgspec.DecodeError) else type(error).__name__
        if "unknown field" in reason:
            field_names = getattr(request_type, "__struct_fields__", ())
            reason = f"unknown field, expected only {', '.join(field_names)}"
        elif reason.startswith("Invalid enum value"):
            reason = f"unknown value - at {reason.rpartition(' - at ')[2]}"
        raise InvalidInputError(f"invalid request body: {reason}") from None


def decode_options(body: bytes, request_type: type[RequestT]) -> RequestT:
    """Like `decode_json`, for a body with routing parameters."""
    request = decode_json(body, request_type)
    _repeated_key_check.check_body(body)
    return request


def decode_route_request(body: bytes) -> RouteRequest:
    request = decode_options(body, RouteRequest)
    if (request.query is None) != bool(request.embedding) or request.query == "":
        raise InvalidInputError("invalid request body: expected either embedding or a non-empty query")
    return request


class QueryDecoder:
    """Decodes up to `max_row_count` bodies at a time into `embeddings`, `parameters` and `contexts`, for one table.

    A body that the kernel in `body_parsing` declines goes through the general decoder, which also names every error.
    """

    def __init__(
        self, dimension: int, max_row_count: int, pack_options: Callable[[RouteRequest], tuple[bytes, bytes]],
        get_embedder: Callable[[], Embedder],
    ) -> None:  # fmt: skip
        self._pack_options, self._get_embedder = pack_options, get_embedder
        self.embeddings, self._text_embeddings = np.empty((2, max_row_count, dimension), np.float32)
        parameter_bytes = np.empty((max_row_count, PARAMETER_DTYPE.itemsize), np.uint8)
        self.parameters = np.frombuffer(parameter_bytes.data, PARAMETER_DTYPE)
        self.contexts = np.empty((max_row_count, MAX_CONTEXT_SIZE), np.uint8)
        # A memoryview is several times faster than NumPy for single elements.
        self._token_counts = self.parameters["input_tokens"].data
        self._envelope, self._slots = np.empty(MAX_ENVELOPE_SIZE, np.uint8), np.zeros(SLOT_COUNT, np.int32)
        self._entries, self._entries_size = np.empty(_MAX_ENTRIES_SIZE + 2 * MAX_ENVELOPE_SIZE, np.uint8), 1
        digits = np.empty((4 * dimension + 2) // 3 * 4, np.uint8)
        declined_rows, query_rows, sizes = np.empty((3, max_row_count), np.int64)
        queries = np.empty(_MAX_QUERIES_SIZE, np.uint8)
        self._queries, self._query_rows = queries.data, query_rows.data
        self._declined_rows, self._sizes = declined_rows.data, sizes.data.cast("B").cast("q")
        self._parse_bodies = functools.partial(
            load_body_parsing(), self.embeddings, parameter_bytes, self.contexts, digits, self._envelope, self._slots,
            self._entries, declined_rows, query_rows, queries, sizes,
        )  # fmt: skip

    def decode_bodies(self, bodies: list[bytes]) -> dict[int, FedRouterError]:
        """Fill one row per valid body, in order, and return the errors of the other bodies by ascending index."""
        text, body_count = b"".join([*bodies, PADDING]), len(bodies)
        self._sizes[:body_count] = array("q", map(len, bodies))
        row = declined_count = query_count = queries_size = 0
        while row < body_count:
            slot, envelope_size, row, declined_count, query_count, queries_size = self._parse_bodies(
                text, body_count, row, declined_count, query_count, queries_size
            )
            if row < body_count and not self._add_entry(slot, self._envelope[:envelope_size].tobytes()):
                self._declined_rows[declined_count] = row
                row, declined_count = row + 1, declined_count + 1
        if not declined_count and not query_count:
            return {}
        declined_rows, text_rows = (
            self._declined_rows[:declined_count].tolist(),
            self._query_rows[:query_count].tolist(),
        )
        try:
            texts = msgspec.json.decode(b"".join([b"[", self._queries[1:queries_size], b"]"]))
        except ValueError:
            declined_rows, text_rows, texts = sorted(declined_rows + text_rows), [], []
        errors = self._decode_rows(bodies, declined_rows, text_rows, texts) if declined_rows else {}
        if texts:
            self._embed_texts(texts, text_rows, is_in_order=len(texts) == body_count and not declined_rows)
        if errors:
            valid_rows = [row for row in range(body_count) if row not in errors]
            for values in (self.embeddings, self.parameters, self.contexts):
                values[: len(valid_rows)] = values[valid_rows]
        return errors

    def _decode_rows(
        self, bodies: list[bytes], rows: list[int], text_rows: list[int], texts: list[str]
    ) -> dict[int, FedRouterError]:
        """Decode `rows` in the general way, and add those with a query to `text_rows` and `texts`."""
        errors: dict[int, FedRouterError] = {}
        for row in rows:
            try:
                parameters, context = self._pack_request(request := decode_route_request(bodies[row]))
                self.parameters[row : row + 1].view(np.uint8).data[:] = parameters
                self.contexts[row].data[: len(context)] = context
                if request.query is None:
                    content = decode_embedding(request.embedding, self.embeddings.shape[1])
                    self.embeddings[row] = np.frombuffer(content, "<f4")
                else:
                    text_rows.append(row)
                    texts.append(request.query)
            except FedRouterError as error:
                errors[row] = error
        return errors

    def _embed_texts(self, texts: list[str], rows: list[int], is_in_order: bool) -> None:
        vectors = self.embeddings if is_in_order else self._text_embeddings
        estimates, text_records = embed_and_record(self._get_embedder(), texts, vectors)
        write_text_records(self.contexts, rows, text_records)
        if not is_in_order:
            self.embeddings[rows] = self._text_embeddings[: len(texts)]
        token_counts = self._token_counts
        for row, token_count in zip(rows, estimates, strict=True):
            token_counts[row] = token_counts[row] or token_count

    def _pack_request(self, request: RouteRequest) -> tuple[bytes, bytes]:
        parameters, context = self._pack_options(request)
        if request.query is not None and not self._get_embedder().is_inline:
            raise RetryLaterError("the embedder changed while the request was waiting", "embedder_changed")
        return set_token_counts(parameters, request), context

    def _add_entry(self, slot: int, envelope: bytes) -> bool:
        """Return whether the kernel should try this body again."""
        # With each key at most once and in its plain spelling, the values that were cut out are the request's own.
        if max(map(envelope.count, KEYS)) > 1 or _search_ambiguous_escape(envelope):
            return False
        if self._entries_size > _MAX_ENTRIES_SIZE:
            self._slots[:], self._entries_size = 0, 1
            return True
        try:
            parameters, context = self._pack_request(request := decode_options(envelope, RouteRequest))
        except FedRouterError:
            return False
        if (request.query, bytes(request.embedding)) not in (("", b""), (None, b'""'), (None, b"[]")):
            return False
        entry = len(envelope).to_bytes(2, "little") + envelope + parameters + context
        self._entries.data[self._entries_size : self._entries_size + len(entry)] = entry
        self._slots[slot] = self._entries_size
        self._entries_size += len(entry)
        return True


def decode_embedding(value: bytes | msgspec.Raw, dimension: int, subject: str = "embedding") -> bytes:
    """Convert a JSON array of numbers, or a JSON string of base64, to `dimension` float32 values."""
    if len(value) > _MAX_EMBEDDING_SIZE:
        raise InputTooLargeError(f"{subject} has size={len(value)} bytes, expected <= {_MAX_EMBEDDING_SIZE}")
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
