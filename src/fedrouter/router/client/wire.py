"""Encodes requests and parses replies. A general HTTP client would cost several times the decision itself."""

import zlib
from collections.abc import Iterable
from typing import Generic, Literal, TypeVar
from urllib.parse import urlencode

import httptools
import msgspec
import numpy as np
import pybase64
from numpy.typing import ArrayLike, NDArray

from fedrouter.errors import InvalidInputError
from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.policy.decision import BatchDecision, Decision, parse_token_count
from fedrouter.router.messages import (
    BlendReceipt,
    ErasureDelivery,
    ErasureReceipt,
    FeedbackKeywords,
    FeedbackReceipt,
    TableInfo,
    create_feedback,
    parse_prepared_version,
)
from fedrouter.router.options import BatchKeywords, RouteKeywords, RouteOptions, check_text, check_texts, create_options

ReplyT = TypeVar("ReplyT")
# The status, the body, and the version that the node has prepared or 0.
Reply = tuple[int, bytes, int]
# Requests of one class share connections. Quick queries are pipelined, and so is feedback, which waits for the disk.
# A large request has a connection to itself.
RequestClass = Literal["query", "feedback", "large"]

_MAX_PIPELINED_BODY_SIZE = 64 << 10
# A node refuses a head of 16 KiB, and nginx a request line of 8 KiB.
_MAX_TARGET_SIZE = 4 << 10
_FLOAT32 = np.dtype("<f4")
_ENCODER = msgspec.json.Encoder()
_DECISION_DECODER = msgspec.json.Decoder(Decision)
_BATCH_DECODER = msgspec.json.Decoder(BatchDecision)
_RECEIPT_DECODER = msgspec.json.Decoder(FeedbackReceipt)


class Request(msgspec.Struct, Generic[ReplyT], gc=False):
    """With `node_hash`, every client tries the nodes in the same order. With `node_index`, only that node is tried."""

    method: bytes
    target: bytes
    content_type: bytes
    body: bytes
    decoder: "msgspec.json.Decoder[ReplyT]"
    request_class: RequestClass = "query"
    node_hash: int | None = None
    node_index: int | None = None
    is_batch: bool = False


def _add_field(content: bytes, field: bytes) -> bytes:
    """Return the JSON object `content` with `field` first."""
    return b"{%b}" % field if content == b"{}" else b"{%b,%b" % (field, content[1:])


def create_route_request(
    embedding: ArrayLike, cost_weight: float | None, keywords: RouteKeywords, min_version: int = 0
) -> Request[Decision]:
    options = _encode_json(_create_options(cost_weight, keywords, min_version))
    body = _add_field(options, b'"embedding":"%b"' % pybase64.b64encode(_convert_embeddings(embedding, 1).data))
    return Request(b"POST", b"/v1/route", b"application/json", body, _DECISION_DECODER)


def create_text_request(
    text: str, cost_weight: float | None, keywords: RouteKeywords, min_version: int = 0
) -> Request[Decision]:
    options = _encode_json(_create_options(cost_weight, keywords, min_version))
    body = _add_field(options, b'"query":%b' % _encode_json(check_text(text)))
    return Request(b"POST", b"/v1/route", b"application/json", body, _DECISION_DECODER, _classify_body(body))


def create_text_batch_request(
    texts: Iterable[str],
    cost_weight: float | None,
    input_tokens: ArrayLike | None,
    keywords: BatchKeywords,
    min_version: int = 0,
    cached_tokens: ArrayLike | None = None,
) -> Request[BatchDecision]:
    fields = {"queries": check_texts(texts), **msgspec.to_builtins(_create_options(cost_weight, keywords, min_version))}
    fields |= _convert_token_counts(len(fields["queries"]), input_tokens=input_tokens, cached_tokens=cached_tokens)
    body = _encode_json(fields)
    return _create_batch_request(b"/v1/route/batch", b"application/json", body)


def create_batch_request(
    embeddings: ArrayLike,
    cost_weight: float | None,
    input_tokens: ArrayLike | None,
    keywords: BatchKeywords,
    min_version: int = 0,
    cached_tokens: ArrayLike | None = None,
) -> Request[BatchDecision]:
    array = _convert_embeddings(embeddings, 2)
    fields = msgspec.to_builtins(_create_options(cost_weight, keywords, min_version))
    counts_by_name = _convert_token_counts(len(array), input_tokens=input_tokens, cached_tokens=cached_tokens)
    parameters = fields | dict.fromkeys((f"has_{name}" for name in counts_by_name), "true")
    if "allowed_models" in fields:
        # No model's name has a comma, and such an entry must not turn into two.
        parameters["allowed_models"] = ",".join(name for name in fields["allowed_models"] if "," not in name)
    if len(array):
        parameters["dimension"] = array.shape[1]
    target = b"/v1/route/batch?" + urlencode(parameters, errors="surrogatepass").encode()
    if len(target) > _MAX_TARGET_SIZE:
        embeddings_field = b'"embeddings":%b' % _encode_json([row.tobytes() for row in array])
        body = _add_field(_encode_json(fields | counts_by_name), embeddings_field)
        return _create_batch_request(b"/v1/route/batch", b"application/json", body)
    body = b"".join([array.tobytes(), *(np.array(counts, "<u4").tobytes() for counts in counts_by_name.values())])
    return _create_batch_request(target, b"application/octet-stream", body)


def create_blend_request(content: bytes, node_index: int) -> Request[BlendReceipt]:
    decoder = msgspec.json.Decoder(BlendReceipt)
    return Request(b"PUT", b"/v1/blend", b"application/octet-stream", content, decoder, "large", node_index=node_index)


def create_erasure_request(delivery: ErasureDelivery, node_index: int) -> Request[ErasureReceipt]:
    body, decoder = _encode_json(delivery), msgspec.json.Decoder(ErasureReceipt)
    return Request(b"POST", b"/v1/erasures", b"application/json", body, decoder, "large", node_index=node_index)


def create_health_request(node_index: int) -> Request[dict[str, str]]:
    decoder = msgspec.json.Decoder(dict[str, str])
    return Request(b"GET", b"/healthz", b"application/json", b"", decoder, node_index=node_index)


def create_table_request() -> Request[TableInfo]:
    return Request(b"GET", b"/v1/table", b"application/json", b"", msgspec.json.Decoder(TableInfo))


def create_feedback_request(
    decision_id: str | None, quality: float, cost: float, model: str | None, keywords: FeedbackKeywords
) -> Request[FeedbackReceipt]:
    """A repeat goes to the same node as the original, which recognizes it."""
    feedback = create_feedback(decision_id, quality, cost, model, keywords)
    body, node_hash = _encode_json(feedback), zlib.crc32(get_short_decision_id(feedback.decision_id).encode())
    return Request(b"POST", b"/v1/feedback", b"application/json", body, _RECEIPT_DECODER, "feedback", node_hash)


class ReplyParser:
    """Parses the replies of one connection."""

    def __init__(self) -> None:
        self._parser = httptools.HttpResponseParser(self)
        self._parts: list[bytes] = []
        self._headers: dict[bytes, bytes] = {}
        self._replies: list[Reply] = []
        self.is_keep_alive = True

    def feed_data(self, data: bytes) -> list[Reply]:
        """Return the replies that `data` completes. Raises ConnectionError for bytes that are not HTTP."""
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise ConnectionError(f"the reply is not HTTP: {error}") from error
        replies, self._replies = self._replies, []
        return replies

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def on_body(self, content: bytes) -> None:
        self._parts.append(content)

    def on_message_complete(self) -> None:
        if (status := self._parser.get_status_code()) < 200:
            return  # A proxy may send an interim reply, such as 100 or 103, before the final one.
        self._replies.append((status, b"".join(self._parts), parse_prepared_version(self._headers)))
        self._parts, self._headers = [], {}
        self.is_keep_alive = self._parser.should_keep_alive()


def _create_options(cost_weight: float | None, keywords: BatchKeywords, min_version: int) -> RouteOptions:
    """A node below `min_version` then replies 503, and neither a decision nor an error from its outdated table."""
    options = create_options(cost_weight, keywords)
    if min_version > (options.min_table_version or 0):
        return msgspec.structs.replace(options, min_table_version=min_version)
    return options


def _create_batch_request(target: bytes, content_type: bytes, body: bytes) -> Request[BatchDecision]:
    return Request(b"POST", target, content_type, body, _BATCH_DECODER, _classify_body(body), is_batch=True)


def _classify_body(body: bytes) -> RequestClass:
    return "query" if len(body) <= _MAX_PIPELINED_BODY_SIZE else "large"


def _encode_json(value: object) -> bytes:
    try:
        return _ENCODER.encode(value)
    except UnicodeEncodeError:
        raise InvalidInputError("a text or label contains a lone surrogate, expected valid Unicode") from None


def _convert_token_counts(row_count: int, **columns: ArrayLike | None) -> dict[str, list[int]]:
    """Return the columns that are given, in order."""
    counts = {}
    for name, column in columns.items():
        if column is not None:
            try:
                values = np.broadcast_to(column, row_count).tolist()
            except ValueError:
                raise InvalidInputError(f"{name} must have one integer for each of {row_count} rows") from None
            counts[name] = [parse_token_count(name, value) for value in values]
    return counts


def _convert_embeddings(values: ArrayLike, axis_count: int) -> NDArray[np.float32]:
    try:
        array = np.ascontiguousarray(values, _FLOAT32)
    except (TypeError, ValueError, OverflowError):
        raise InvalidInputError("embedding is not a rectangular array of numbers", "invalid_embedding") from None
    if array.ndim != axis_count and array.shape != (0,):
        raise InvalidInputError(f"embedding has shape={array.shape}, expected ndim={axis_count}", "invalid_embedding")
    return array
