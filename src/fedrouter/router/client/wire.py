"""Encodes requests and parses replies. A general HTTP client would cost several times the decision itself."""

from typing import Generic, TypeVar
from urllib.parse import urlencode

import httptools
import msgspec
import numpy as np
import pybase64
from numpy.typing import ArrayLike, NDArray

from fedrouter.errors import InvalidInputError
from fedrouter.policy.decision import BatchDecision, Decision
from fedrouter.router.messages import FeedbackKeywords, FeedbackReceipt, TableInfo, create_feedback
from fedrouter.router.options import RouteKeywords, create_options

ReplyT = TypeVar("ReplyT")
# The status and the body.
Reply = tuple[int, bytes]

_MAX_PIPELINED_BODY_SIZE = 64 << 10
_FLOAT32 = np.dtype("<f4")
_encode_json = msgspec.json.Encoder().encode
_DECISION_DECODER = msgspec.json.Decoder(Decision)
_BATCH_DECODER = msgspec.json.Decoder(BatchDecision)


class Request(msgspec.Struct, Generic[ReplyT], gc=False):
    """`is_pipelined` marks a request that is answered quickly, so that others may follow it on its connection.
    `is_node_specific` marks one that only the node with a certain audit record can answer."""

    method: bytes
    target: bytes
    content_type: bytes
    body: bytes
    decoder: "msgspec.json.Decoder[ReplyT]"
    is_pipelined: bool = True
    is_node_specific: bool = False


def create_route_request(embedding: ArrayLike, cost_weight: float, keywords: RouteKeywords) -> Request[Decision]:
    options = _encode_json(create_options(cost_weight, keywords))
    body = b'{"embedding":"%b",%b' % (pybase64.b64encode(_convert_embeddings(embedding, 1).data), options[1:])
    return Request(b"POST", b"/v1/route", b"application/json", body, _DECISION_DECODER)


def create_batch_request(embeddings: ArrayLike, cost_weight: float, keywords: RouteKeywords) -> Request[BatchDecision]:
    array = _convert_embeddings(embeddings, 2)
    fields = msgspec.to_builtins(create_options(cost_weight, keywords))
    if "allowed_models" in fields:
        # No model's name has a comma, and such an entry must not turn into two.
        fields["allowed_models"] = ",".join(name for name in fields["allowed_models"] if "," not in name)
    if len(array):
        fields["dimension"] = array.shape[1]
    target = b"/v1/route/batch?" + urlencode(fields).encode()
    is_pipelined = array.nbytes <= _MAX_PIPELINED_BODY_SIZE
    return Request(b"POST", target, b"application/octet-stream", array.tobytes(), _BATCH_DECODER, is_pipelined)


def create_table_request() -> Request[TableInfo]:
    return Request(b"GET", b"/v1/table", b"application/json", b"", msgspec.json.Decoder(TableInfo))


def create_feedback_request(
    decision_id: str | None, quality: float, cost: float, model: str | None, labels: FeedbackKeywords
) -> Request[FeedbackReceipt]:
    body = msgspec.json.encode(create_feedback(decision_id, quality, cost, model, labels))
    decoder = msgspec.json.Decoder(FeedbackReceipt)
    return Request(b"POST", b"/v1/feedback", b"application/json", body, decoder, False, is_node_specific=True)


class ReplyParser:
    """Parses the replies of one connection."""

    def __init__(self) -> None:
        self._parser = httptools.HttpResponseParser(self)
        self._parts: list[bytes] = []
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

    def on_body(self, content: bytes) -> None:
        self._parts.append(content)

    def on_message_complete(self) -> None:
        if (status := self._parser.get_status_code()) < 200:
            return  # A proxy may send an interim reply, such as 100 or 103, before the final one.
        self._replies.append((status, b"".join(self._parts)))
        self._parts = []
        self.is_keep_alive = self._parser.should_keep_alive()


def _convert_embeddings(values: ArrayLike, axis_count: int) -> NDArray[np.float32]:
    try:
        array = np.ascontiguousarray(values, _FLOAT32)
    except (TypeError, ValueError, OverflowError):
        raise InvalidInputError("embedding is not a rectangular array of numbers", "invalid_embedding") from None
    if array.ndim != axis_count and array.shape != (0,):
        raise InvalidInputError(f"embedding has shape={array.shape}, expected ndim={axis_count}", "invalid_embedding")
    return array
