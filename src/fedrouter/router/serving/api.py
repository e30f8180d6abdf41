"""The HTTP API of one worker of a routing node."""

import time
from collections.abc import Callable

from fedrouter.errors import RetryLaterError
from fedrouter.http.server.application import Endpoint, find_endpoint
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.listeners import check_token
from fedrouter.http.server.messages import RequestHead, encode_json_reply, encode_reply
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.feedback.recorder import FeedbackLog
from fedrouter.router.messages import Feedback
from fedrouter.router.serving import metrics
from fedrouter.router.serving.load_shedding import BATCH_SHEDDING_RATIO
from fedrouter.router.serving.openapi import create_openapi_document
from fedrouter.router.serving.query_queue import QueryQueue
from fedrouter.router.serving.request_decoding import (
    decode_json,
    decode_json_batch,
    decode_query_options,
    decode_raw_batch,
)
from fedrouter.router.state.counters import RequestCounters

MAX_ROUTE_BODY_SIZE = 256 << 10
MAX_BATCH_BODY_SIZE = 128 << 20
MAX_FEEDBACK_BODY_SIZE = 4 << 10
# For load shedding, this many bytes of a batch count as one single query.
_BATCH_BYTES_PER_QUERY = 16 << 10


class RouterApi:
    """Implements `http.application.Application`."""

    def __init__(
        self, engine: DecisionEngine, feedback_log: FeedbackLog, token: bytes, counters: RequestCounters,
        render_metrics: Callable[[RoutingTable | None], bytes],
    ) -> None:  # fmt: skip
        self._engine, self._feedback_log, self._token = engine, feedback_log, token
        self._render_metrics = render_metrics
        self._queue = queue = QueryQueue(engine, counters)
        self.flush_replies, self.count_error = queue.flush_replies, counters.count_error
        self.shed_requests = queue.shed_requests
        self._endpoints = {
            b"/v1/route": (b"POST", Endpoint(queue.add_request, MAX_ROUTE_BODY_SIZE)),
            b"/v1/route/batch": (b"POST", Endpoint(self._route_batch, MAX_BATCH_BODY_SIZE, self._route_batch)),
            b"/v1/feedback": (b"POST", Endpoint(self._record_feedback, MAX_FEEDBACK_BODY_SIZE)),
            b"/v1/table": (b"GET", Endpoint(self._describe_table)),
            b"/healthz": (b"GET", Endpoint(self._report_health)),
            b"/readyz": (b"GET", Endpoint(self._report_readiness)),
            b"/metrics": (b"GET", Endpoint(self._report_metrics)),
            b"/openapi.json": (b"GET", Endpoint(self._describe_api)),
        }

    def resolve_endpoint(self, head: RequestHead) -> Endpoint:
        if head.path.startswith(b"/v1/"):
            check_token(head, self._token)
        return find_endpoint(self._endpoints, head.method, head.path)

    def _route_batch(self, connection: HttpConnection, head: RequestHead, body: bytes | memoryview) -> None:
        self.flush_replies()
        start_time, load = time.perf_counter(), 1 + len(body) // _BATCH_BYTES_PER_QUERY
        if refusal := self._queue.shed_requests(1, load):
            connection.write(refusal)
            return
        table = self._engine.get_table()
        dimension = table.embedding_space.dimension
        if head.headers.get(b"content-type", b"").lower().startswith(b"application/octet-stream"):
            embeddings, options = decode_raw_batch(body, dimension), decode_query_options(head.query, dimension)
        else:
            embeddings, options = decode_json_batch(body, dimension)
        connection.send_reply(encode_json_reply(self._engine.route_batch(table, embeddings, options)))
        self._queue.count_served_requests(1, load, start_time, BATCH_SHEDDING_RATIO)

    def _record_feedback(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        feedback = decode_json(body, Feedback)
        connection.reply_from_thread(lambda: encode_json_reply(self._feedback_log.record_feedback(feedback)))

    def _describe_api(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.send_reply(encode_json_reply(create_openapi_document()))

    def _describe_table(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.send_reply(encode_json_reply(self._engine.describe_table()))

    def _report_health(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.send_reply(encode_json_reply({"status": "ok"}))

    def _report_readiness(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.send_reply(encode_json_reply({"status": "ready", "table_version": self._engine.get_table().version}))

    def _report_metrics(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        try:
            table = self._engine.get_table()
        except RetryLaterError:
            table = None
        connection.send_reply(encode_reply(200, self._render_metrics(table), metrics.CONTENT_TYPE))
