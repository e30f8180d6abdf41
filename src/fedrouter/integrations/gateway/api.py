"""The HTTP API of one gateway worker: paths and authentication."""

import functools
from typing import Any
from urllib.parse import unquote

from fedrouter.errors import NotFoundError
from fedrouter.http.server.application import Endpoint, Handler, find_endpoint
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import RequestHead, encode_json_reply
from fedrouter.integrations.gateway.access import AccessControl, Permission
from fedrouter.integrations.gateway.completions import CompletionService
from fedrouter.integrations.gateway.metrics import GatewayMetrics
from fedrouter.integrations.gateway.openapi import Model, ModelList, create_openapi_document
from fedrouter.integrations.gateway.report_page import ReportPage
from fedrouter.integrations.gateway.requests import read_head_fields
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.rules.apis import APIS, MESSAGES_API, TOKEN_COUNT_PATH
from fedrouter.integrations.text_router import TextRouter
from fedrouter.numerics.compilation import is_compiling
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.router.serving.api import MAX_FEEDBACK_BODY_SIZE, create_blend_endpoint, create_erasure_endpoint
from fedrouter.router.serving.probes import ProbeEndpoints
from fedrouter.router.serving.request_decoding import decode_json

MAX_BODY_SIZE = 64 << 20
_MODEL_PATH_PREFIX = b"/v1/models/"
_APIS_BY_PATH = {f"/v1{api.path}".encode(): api for api in APIS} | {f"/v1{TOKEN_COUNT_PATH}".encode(): MESSAGES_API}
_OWNER_PATHS = (b"/v1/blend", b"/v1/erasures")


class GatewayApi:
    """Implements `http.application.Application`."""

    def __init__(
        self, router: TextRouter, completions: CompletionService, metrics: GatewayMetrics, access: AccessControl
    ) -> None:
        self._router, self._completions, self._metrics, self._access = router, completions, metrics, access
        render_metrics = functools.partial(metrics.render_text, router)
        probes = ProbeEndpoints(self._get_table, self._get_readiness, render_metrics, create_openapi_document())
        report = ReportPage(router.node.settings, access, lambda: completions.config.settings.baseline_model)
        self._endpoints = probes.endpoints | {
            b"/report": (b"GET", Endpoint(report.start_reply)),
            b"/v1/feedback": (b"POST", Endpoint(self._start_feedback, MAX_FEEDBACK_BODY_SIZE)),
            b"/v1/blend": (b"PUT", create_blend_endpoint(router.node.settings)),
            b"/v1/erasures": (b"POST", create_erasure_endpoint(router.node.settings)),
            b"/v1/models": (b"GET", Endpoint(self._list_models)),
            _MODEL_PATH_PREFIX: (b"GET", Endpoint(self._describe_model)),
            # `resolve_endpoint` supplies the handler of these.
            **dict.fromkeys(_APIS_BY_PATH, (b"POST", Endpoint(self._list_models, MAX_BODY_SIZE))),
        }

    def resolve_endpoint(self, head: RequestHead) -> Endpoint:
        path = _MODEL_PATH_PREFIX if head.path.startswith(_MODEL_PATH_PREFIX) else head.path
        if not path.startswith(b"/v1/"):
            return find_endpoint(self._endpoints, head.method, path)
        permission: Permission = "owner" if path in _OWNER_PATHS else "caller"
        self._access.get_grant(digest := self._access.find_digest(head), permission)
        fields, endpoint = read_head_fields(head), find_endpoint(self._endpoints, head.method, path)
        if path in _APIS_BY_PATH:
            return Endpoint(
                functools.partial(self._completions.start_completion, _APIS_BY_PATH[path], fields, digest),
                MAX_BODY_SIZE,
            )
        if permission == "owner":  # The token never changes.
            return endpoint
        return endpoint._replace(handle=functools.partial(self._handle_with_key, endpoint.handle, digest))

    def flush_replies(self) -> None:
        """The gateway defers no reply."""

    def shed_requests(self, request_count: int) -> bytes:
        return b""

    def count_error(self, http_status: int) -> None:
        self._metrics.request_counters.count_error(http_status)

    def _handle_with_key(
        self, handle: Handler, digest: str, connection: HttpConnection, head: RequestHead, body: bytes
    ) -> None:
        self._access.get_grant(digest, "caller")
        handle(connection, head, body)

    def _start_feedback(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        key_id = self._access.get_grant(self._access.find_digest(head), "caller").caller.key
        connection.reply_from_task(self._record_feedback(decode_json(body, dict[str, Any]), key_id))

    async def _record_feedback(self, fields: dict[str, Any], key_id: str) -> bytes:
        receipt = await self._router.record_feedback(fields, key_id)
        self._metrics.request_counters.count_feedback()
        return encode_json_reply(receipt)

    def _list_models(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.write(encode_json_reply(ModelList(list(self._get_models(head).values()))))

    def _describe_model(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        model = self._get_models(head).get(unquote(head.path.removeprefix(_MODEL_PATH_PREFIX)))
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
        self._router.usage.check_readiness()
        return {
            "sync_state": self._router.node.get_sync_state(),
            "failing_models": list(self._router.get_failing_models()),
            "is_embedder_failing": self._router.is_embedder_failing(),
            "is_compiling": is_compiling(),
            "is_config_current": self._metrics.is_config_current(),
        }

    def _get_models(self, head: RequestHead) -> dict[str, Model]:
        table, grant = self._get_table(), self._access.get_grant(self._access.find_digest(head), "caller")
        names = [
            name
            for name in self._router.get_pool(table).models
            if grant.allowed_models is None or name in grant.allowed_models
        ]
        return {name: Model(name, table.version // 1000) for name in (AUTO_MODEL, *names)}
