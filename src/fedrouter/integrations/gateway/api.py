"""The HTTP API of one gateway worker: paths and authentication."""

from collections.abc import Collection
from urllib.parse import unquote

import msgspec

from fedrouter.errors import NotFoundError, RetryLaterError
from fedrouter.http.server.application import Endpoint, find_endpoint
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.listeners import check_token
from fedrouter.http.server.messages import RequestHead, encode_json_reply, encode_reply
from fedrouter.integrations.gateway.completions import CompletionService
from fedrouter.integrations.gateway.metrics import GatewayMetrics
from fedrouter.integrations.gateway.openapi import Model, ModelList, create_openapi_document
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.text_router import TextRouter
from fedrouter.router.in_process import Router
from fedrouter.router.messages import Feedback
from fedrouter.router.serving.api import MAX_FEEDBACK_BODY_SIZE
from fedrouter.router.serving.metrics import CONTENT_TYPE
from fedrouter.router.serving.request_decoding import decode_json

MAX_BODY_SIZE = 64 << 20
_MODEL_PATH_PREFIX = b"/v1/models/"


class GatewayApi:
    """Implements `http.application.Application`."""

    def __init__(
        self, router: Router, text_router: TextRouter, completions: CompletionService, metrics: GatewayMetrics,
        models: Collection[str], token: bytes,
    ) -> None:  # fmt: skip
        self._router, self._text_router = router, text_router
        self._metrics, self._models, self._token = metrics, models, token
        self._endpoints = {
            b"/v1/chat/completions": (b"POST", Endpoint(completions.start_completion, MAX_BODY_SIZE)),
            b"/v1/feedback": (b"POST", Endpoint(self._record_feedback, MAX_FEEDBACK_BODY_SIZE)),
            b"/v1/models": (b"GET", Endpoint(self._list_models)),
            _MODEL_PATH_PREFIX: (b"GET", Endpoint(self._describe_model)),
            b"/healthz": (b"GET", Endpoint(self._report_health)),
            b"/readyz": (b"GET", Endpoint(self._report_readiness)),
            b"/metrics": (b"GET", Endpoint(self._report_metrics)),
            b"/openapi.json": (b"GET", Endpoint(self._describe_api)),
        }

    def resolve_endpoint(self, head: RequestHead) -> Endpoint:
        if head.path.startswith(b"/v1/"):
            check_token(head, self._token)
        if head.path.startswith(b"/v1/responses"):
            raise NotFoundError(
                "the gateway does not support the Responses API; use POST /v1/chat/completions", "unsupported_endpoint"
            )
        path = _MODEL_PATH_PREFIX if head.path.startswith(_MODEL_PATH_PREFIX) else head.path
        return find_endpoint(self._endpoints, head.method, path)

    def flush_replies(self) -> None:
        """The gateway defers no reply."""

    def shed_requests(self, request_count: int) -> bytes:
        return b""

    def count_error(self, http_status: int) -> None:
        self._metrics.request_counters.count_error(http_status)

    def _record_feedback(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        fields = msgspec.to_builtins(decode_json(body, Feedback))
        connection.reply_from_thread(lambda: encode_json_reply(self._router.record_feedback(**fields)))

    def _list_models(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.write(encode_json_reply(ModelList(list(self._get_models().values()))))

    def _describe_model(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        model = self._get_models().get(unquote(head.path.removeprefix(_MODEL_PATH_PREFIX)))
        if model is None:
            raise NotFoundError("model is unknown; GET /v1/models lists the models", "model_not_found")
        connection.write(encode_json_reply(model))

    def _report_health(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.write(encode_json_reply({"status": "ok"}))

    def _report_readiness(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.write(encode_json_reply({"status": "ready", "table_version": self._text_router.get_table().version}))

    def _report_metrics(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        try:
            table = self._text_router.get_table()
        except RetryLaterError:
            table = None
        connection.write(encode_reply(200, self._metrics.render_text(table), CONTENT_TYPE))

    def _describe_api(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        connection.write(encode_json_reply(create_openapi_document()))

    def _get_models(self) -> dict[str, Model]:
        table = self._text_router.get_table()
        names = (AUTO_MODEL, *(name for name in table.models if name in self._models))
        return {name: Model(name, table.version // 1000) for name in names}
