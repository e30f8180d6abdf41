"""The HTTP API of one gateway worker: paths, authentication and error replies."""

import asyncio
import logging
import traceback
from collections.abc import Awaitable, Callable, Collection

import msgspec
from aiohttp import HttpVersion11, web
from aiohttp.http import HttpProcessingError

from fedrouter.errors import FedRouterError, InputTooLargeError, InvalidInputError, NotFoundError, RetryLaterError
from fedrouter.integrations.gateway.completions import CompletionService, create_json_response
from fedrouter.integrations.gateway.settings import AUTO_MODEL
from fedrouter.integrations.gateway.upstream import encode_error
from fedrouter.integrations.text_router import TextRouter
from fedrouter.router.http.listeners import check_authorization
from fedrouter.router.in_process import Router
from fedrouter.router.messages import Feedback
from fedrouter.router.request_decoding import decode_json

MAX_BODY_SIZE = 64 << 20
BODY_TIMEOUT_SECONDS = 120.0
_PUBLIC_PATHS = ("/healthz", "/readyz")
_MODEL_PATH_PREFIX = "/v1/models/"

_logger = logging.getLogger(__name__)


class GatewayApi:
    def __init__(
        self, router: Router, text_router: TextRouter, completions: CompletionService, models: Collection[str],
        token: bytes,
    ) -> None:  # fmt: skip
        self._router, self._text_router, self._completions = router, text_router, completions
        self._models, self._token = models, token
        self._handlers: dict[tuple[str, str], Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]] = {
            ("POST", "/v1/chat/completions"): self._complete_chat,
            ("POST", "/v1/feedback"): self._record_feedback,
            ("GET", "/v1/models"): self._list_models,
            ("GET", "/healthz"): self._report_health,
            ("GET", "/readyz"): self._report_readiness,
        }

    async def handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        try:
            if request.path not in _PUBLIC_PATHS:
                check_authorization(request.headers.get("authorization", "").encode(errors="replace"), self._token)
            return await self._handlers.get((request.method, request.path), self._handle_other_path)(request)
        except FedRouterError as error:
            body = encode_error(error.http_status, error.code, str(error))
            headers = {"retry-after": "1"} if isinstance(error, RetryLaterError) else None
            return create_json_response(body, error.http_status, headers)
        except Exception as error:
            # The message of an unexpected exception can quote the request.
            details = {"error_type": type(error).__name__, "traceback": traceback.format_tb(error.__traceback__)}
            _logger.error("request failed", extra=details)
            if request.writer.output_size:
                raise  # The reply has begun, so aiohttp closes the connection.
            return create_json_response(encode_error(500, "internal_error", "see the gateway's log"), 500)

    async def _complete_chat(self, request: web.BaseRequest) -> web.StreamResponse:
        return await self._completions.complete_chat(request, await _read_body(request))

    async def _record_feedback(self, request: web.BaseRequest) -> web.Response:
        feedback = decode_json(await _read_body(request), Feedback)
        return _encode_response(await asyncio.to_thread(self._router.record_feedback, **msgspec.to_builtins(feedback)))

    async def _list_models(self, request: web.BaseRequest) -> web.Response:
        return _encode_response({"object": "list", "data": list(self._describe_models().values())})

    async def _report_health(self, request: web.BaseRequest) -> web.Response:
        return _encode_response({"status": "ok"})

    async def _report_readiness(self, request: web.BaseRequest) -> web.Response:
        return _encode_response({"status": "ready", "table_version": self._text_router.get_table().version})

    async def _handle_other_path(self, request: web.BaseRequest) -> web.Response:
        if request.method == "GET" and request.path.startswith(_MODEL_PATH_PREFIX):
            if model := self._describe_models().get(request.path.removeprefix(_MODEL_PATH_PREFIX)):
                return _encode_response(model)
            raise NotFoundError("model is unknown; GET /v1/models lists the models", "model_not_found")
        if request.path.startswith("/v1/responses"):
            raise NotFoundError(
                "the gateway does not support the Responses API; use POST /v1/chat/completions", "unsupported_endpoint"
            )
        raise NotFoundError(f"unknown method or path, expected one of {[' '.join(key) for key in self._handlers]}")

    def _describe_models(self) -> dict[str, dict[str, object]]:
        table = self._text_router.get_table()
        return {
            name: {"id": name, "object": "model", "created": table.version // 1000, "owned_by": "fedrouter"}
            for name in (AUTO_MODEL, *(name for name in table.models if name in self._models))
        }


async def _read_body(request: web.BaseRequest) -> bytes:
    size_error_message = f"the request body exceeds {MAX_BODY_SIZE} bytes"
    if (request.content_length or 0) > MAX_BODY_SIZE:
        raise InputTooLargeError(size_error_message)
    if request.version == HttpVersion11 and request.headers.get("expect", "").lower() == "100-continue":
        await request.writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        request.writer.output_size = 0
    chunks, size = [], 0
    try:
        async with asyncio.timeout(BODY_TIMEOUT_SECONDS):
            while size <= MAX_BODY_SIZE and (chunk := await request.content.readany()):
                chunks.append(chunk)
                size += len(chunk)
    except (TimeoutError, ConnectionError, HttpProcessingError, web.RequestPayloadError) as error:
        raise InvalidInputError(f"the request body is malformed or incomplete: {type(error).__name__}") from None
    if size > MAX_BODY_SIZE:
        raise InputTooLargeError(size_error_message)
    return b"".join(chunks)


def _encode_response(value: object) -> web.Response:
    return create_json_response(msgspec.json.encode(value))
