"""The endpoints that need no token, for the routing node and the gateway: health, readiness, metrics and OpenAPI.

Anyone can call them, so they get a bounded share of the worker: requests wait in one queue, and each turn answers a
limited number of them, with one rendering per path.
"""

import asyncio
import collections
import contextlib
from collections.abc import Callable, Mapping

import msgspec

from fedrouter.errors import RetryLaterError
from fedrouter.http.server.application import Endpoint
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import RequestHead, encode_json_reply, encode_reply
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.serving.metrics import CONTENT_TYPE

_TURN_INTERVAL_SECONDS = 0.02
_MAX_TURN_REPLY_COUNT = 16
_MAX_WAITING_COUNT = 4096


class ProbeEndpoints:
    """`endpoints` has the form that `find_endpoint` takes. `get_readiness` returns further fields of `/readyz`."""

    def __init__(
        self, get_table: Callable[[], RoutingTable], get_readiness: Callable[[], Mapping[str, object]],
        render_metrics: Callable[[RoutingTable | None], bytes], openapi_document: object,
    ) -> None:  # fmt: skip
        self._get_table, self._get_readiness, self._render_metrics = get_table, get_readiness, render_metrics
        openapi_content = msgspec.json.encode(openapi_document)
        self._encoders_by_path: dict[bytes, Callable[[], bytes]] = {
            b"/healthz": lambda: encode_json_reply({"status": "ok"}),
            b"/readyz": self._encode_readiness,
            b"/metrics": self._encode_metrics,
            b"/openapi.json": lambda: encode_reply(200, openapi_content),
        }
        self.endpoints = dict.fromkeys(self._encoders_by_path, (b"GET", Endpoint(self._add_request)))
        self._requests: collections.deque[tuple[bytes, asyncio.Future[bytes]]] = collections.deque()
        self._task: asyncio.Task[None] | None = None

    def _add_request(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        if len(self._requests) >= _MAX_WAITING_COUNT:
            connection.abort()
            return
        future = asyncio.get_running_loop().create_future()
        connection.reply_from_future(future)
        self._requests.append((head.path, future))
        self._task = self._task or asyncio.create_task(self._answer_requests())

    async def _answer_requests(self) -> None:
        while self._requests:
            replies_by_path: dict[bytes, bytes] = {}
            for _ in range(min(len(self._requests), _MAX_TURN_REPLY_COUNT)):
                path, future = self._requests.popleft()
                try:
                    replies_by_path[path] = replies_by_path.get(path) or self._encoders_by_path[path]()
                    future.set_result(replies_by_path[path])
                except Exception as error:
                    future.set_exception(error)
            await asyncio.sleep(_TURN_INTERVAL_SECONDS)
        self._task = None

    def _encode_readiness(self) -> bytes:
        fields = {"status": "ready", "table_version": self._get_table().version, **self._get_readiness()}
        return encode_json_reply(fields)

    def _encode_metrics(self) -> bytes:
        table = None
        with contextlib.suppress(RetryLaterError):
            table = self._get_table()
        return encode_reply(200, self._render_metrics(table), CONTENT_TYPE)
