"""The HTTP API of one gateway worker: paths and authentication."""

import functools
from typing import Any
from urllib.parse import unquote

from fedrouter.errors import NotFoundError
from fedrouter.http.server.application import Endpoint, find_endpoint
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.listeners import check_authorization
from fedrouter.http.server.messages import RequestHead, encode_json_reply
from fedrouter.integrations.gateway.completions import CompletionService
from fedrouter.integrations.gateway.metrics import GatewayMetrics
from fedrouter.integrations.gateway.openapi import Model, ModelList, create_openapi_document
from fedrouter.integrations.gateway.requests import select_header_lines
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.rules.apis import APIS
from fedrouter.integrations.text_router import TextRouter
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.serving.api import MAX_FEEDBACK_BODY_SIZE, create_blend_endpoint, create_erasure_endpoint
from fedrouter.router.serving.probes import ProbeEndpoints
from fedrouter.router.serving.request_decoding import decode_json

MAX_BODY_SIZE = 64 << 20
_MODEL_PATH_PREFIX = b"/v1/models/"
_APIS_BY_PATH = {f"/v1{api.path}".encode(): api for api in APIS}


class GatewayApi:
    """Implements `http.application.Application`."""

    def __init__(
        self, router: TextRouter, completions: CompletionService, metrics: GatewayMetrics, token: bytes
    ) -> None:
        self._router, self._completions, self._metrics, self._token = router, completions, metrics, token
        render_metrics = functools.partial(metrics.render_text, router)
        probes = ProbeEndpoints(self._get_table, self._get_readiness, render_metrics, create_openapi_document())
        self._endpoints = probes.endpoints | {
            b"/v1/feedback": (b"POST", Endpoint(self._start_feedback, MAX_FEEDBACK_BODY_SIZE)),
            b"/v1/blend": (b"PUT", create_blend_endpoint(router.node.blend_path)),
            b"/v1/erasures": (b"POST", create_erasure_endpoint(router.node.settings)),
            b"/v1/models": (b"GET", Endpoint(self._list_models)),
            _MODEL_PATH_PREFIX: (b"GET", Endpoint(self._describe_model)),
        }

    def resolve_endpoint(self, head: RequestHead) -> Endpoint:
        if head.path.startswith(b"/v1/"):
            # Anthropic's clients send their key in `x-api-key`.
            authorization = head.headers.get(b"authorization") or b"Bearer " + head.headers.get(b"x-api-key", b"")
            check_authorization(authorization, self._token)
        start_completion = functools.partial(self._completions.start_completion, select_header_lines(head))
        endpoints = {
            path: (b"POST", Endpoint(functools.partial(start_completion, api), MAX_BODY_SIZE))
            for path, api in _APIS_BY_PATH.items()
        }
        path = _MODEL_PATH_PREFIX if head.path.startswith(_MODEL_PATH_PREFIX) else head.path
        return find_endpoint(endpoints | self._endpoints, head.method, path)

    def flush_replies(self) -> None:
        """The gateway defers no reply."""

    def shed_requests(self, request_count: int) -> bytes:
        return b""

    def count_error(self, http_status: int) -> None:
        self._metrics.request_counters.count_error(http_status)

    def _start_feedback(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.reply_from_task(self._record_feedback(decode_json(body, dict[str, Any])))

    async def _record_feedback(self, fields: dict[str, Any]) -> bytes:
        receipt = await self._router.record_feedback(fields)
        self._metrics.request_counters.count_feedback()
        return encode_json_reply(receipt)

    def _list_models(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.write(encode_json_reply(ModelList(list(self._get_models().values()))))

    def _describe_model(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        model = self._get_models().get(unquote(head.path.removeprefix(_MODEL_PATH_PREFIX)))
        if model is None:
            raise NotFoundError("model is unknown; GET /v1/models lists the models", "model_not_found")
        connection.write(encode_json_reply(model))

    def _get_table(self) -> RoutingTable:
        """Raise RetryLaterError unless there is a table, and an embedder for its space."""
        table = self._router.node.table
        self._router.get_embedder(table)
        return table

    def _get_readiness(self) -> dict[str, object]:
        self._metrics.check_audit_logs()
        return {
            "sync_state": self._router.node.get_sync_state(),
            "failing_models": list(self._router.get_failing_models()),
            "is_embedder_failing": self._router.is_embedder_failing(),
        }

    def _get_models(self) -> dict[str, Model]:
        table = self._get_table()
        return {name: Model(name, table.version // 1000) for name in (AUTO_MODEL, *self._router.get_models(table))}
