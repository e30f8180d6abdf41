"""The HTTP API of one worker of a routing node."""

import msgspec

from fedrouter.errors import NotFoundError, RetryLaterError
from fedrouter.router import metrics
from fedrouter.router.counters import ERROR_STATUSES, FIRST_ERROR_COUNT, Array
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.http.connection import Endpoint, HttpConnection
from fedrouter.router.http.listeners import check_token
from fedrouter.router.http.messages import HttpError, RequestHead, encode_reply
from fedrouter.router.query_queue import QueryQueue
from fedrouter.router.request_decoding import decode_json_batch, decode_query_options, decode_raw_batch
from fedrouter.router.shared_state import SharedState

MAX_ROUTE_BODY_SIZE = 256 << 10
MAX_BATCH_BODY_SIZE = 128 << 20


class RouterApi:
    """Implements `http.connection.Application`."""

    def __init__(self, engine: DecisionEngine, state: SharedState, token: bytes, counters: Array, index: int) -> None:
        self._engine = engine
        self._state = state
        self._token = token
        self._all_counters, self._counters = counters, counters[index]
        queue = QueryQueue(engine, self.count_error)
        self.flush_replies = queue.flush_replies
        self._endpoints = {
            b"/v1/route": (b"POST", Endpoint(queue.add_request, MAX_ROUTE_BODY_SIZE)),
            b"/v1/route/batch": (b"POST", Endpoint(self._route_batch, MAX_BATCH_BODY_SIZE)),
            b"/v1/table": (b"GET", Endpoint(self._describe_table)),
            b"/healthz": (b"GET", Endpoint(self._report_health)),
            b"/readyz": (b"GET", Endpoint(self._report_readiness)),
            b"/metrics": (b"GET", Endpoint(self._report_metrics)),
        }

    def resolve_endpoint(self, head: RequestHead) -> Endpoint:
        if head.path.startswith(b"/v1/"):
            check_token(head, self._token)
        if head.path not in self._endpoints:
            raise NotFoundError(f"unknown path, expected one of {b', '.join(self._endpoints).decode()}")
        method, endpoint = self._endpoints[head.path]
        if head.method != method:
            raise HttpError(405, "method_not_allowed", f"expected {method.decode()}", b"Allow: %b\r\n" % method)
        return endpoint

    def count_error(self, http_status: int) -> None:
        self._counters[FIRST_ERROR_COUNT + ERROR_STATUSES.index(http_status)] += 1

    def _route_batch(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        self.flush_replies()
        table = self._engine.get_table()
        dimension = table.embedding_space.dimension
        if head.headers.get(b"content-type", b"").lower().startswith(b"application/octet-stream"):
            embeddings, options = decode_raw_batch(body, dimension), decode_query_options(head.query, dimension)
        else:
            embeddings, options = decode_json_batch(body, dimension)
        _send_json(connection, self._engine.route_batch(table, embeddings, options))

    def _describe_table(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        _send_json(connection, self._engine.describe_table())

    def _report_health(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        _send_json(connection, {"status": "ok"})

    def _report_readiness(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        _send_json(connection, {"status": "ready", "table_version": self._engine.get_table().version})

    def _report_metrics(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        try:
            table = self._engine.get_table()
        except RetryLaterError:
            table = None
        content = metrics.render_metrics(self._all_counters, self._state, table)
        connection.send_reply(encode_reply(200, content, metrics.CONTENT_TYPE))


def _send_json(connection: HttpConnection, value: object) -> None:
    connection.send_reply(encode_reply(200, msgspec.json.encode(value)))
