"""Assembles the endpoints, the console and the probes into a FastAPI application."""

import logging
import time
from collections.abc import Awaitable, Callable
from functools import cache

from fastapi import FastAPI, Request, Response
from prometheus_client import CONTENT_TYPE_LATEST
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect

from fedrouter.coordinator.api.admin_api import create_admin_endpoints
from fedrouter.coordinator.api.console_routes import add_console_routes
from fedrouter.coordinator.api.endpoints import Endpoint, create_openapi_document
from fedrouter.coordinator.api.member_api import MemberApi
from fedrouter.coordinator.api.requests import (
    authenticate_token,
    create_json_response,
    decode_message,
    get_bearer_token,
    read_body,
    redact_store_error,
)
from fedrouter.coordinator.api.upload_slots import UploadSlots
from fedrouter.coordinator.distribution import TableDistributor
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.metrics import CoordinatorMetrics
from fedrouter.errors import AuthenticationError, FedRouterError, InvalidInputError, RetryLaterError
from fedrouter.formats.changes import ChangeLog
from fedrouter.formats.messages import PUBLIC_KEY_HEADER_NAME, ErrorDetail, ErrorReply
from fedrouter.formats.signatures import derive_public_key

Handler = Callable[[Request], Awaitable[Response]]

# A revocation takes about 450 bytes, and 130 more for each key rotation.
MAX_REVOCATIONS_SIZE = 2 << 20
MAX_REVOCATION_REQUEST_COUNT = 16

logger = logging.getLogger(__name__)


def create_application(
    follower: StoreFollower,
    distributor: TableDistributor,
    upload_slots: UploadSlots,
    body_timeout_seconds: float,
    worker_index: int | None = None,
) -> FastAPI:
    # FastAPI's own documentation pages load scripts from other hosts, and its schema cannot describe msgspec types.
    application = FastAPI(openapi_url=None, exception_handlers={HTTPException: _handle_routing_error})
    metrics = CoordinatorMetrics(follower, distributor, worker_index)
    member_api = MemberApi(follower, distributor, upload_slots, body_timeout_seconds)
    endpoints = member_api.endpoints + create_admin_endpoints(follower, body_timeout_seconds)
    public_key = derive_public_key(follower.store.private_key)
    get_document = cache(lambda: create_openapi_document(endpoints))

    async def get_health(request: Request) -> Response:
        return create_json_response({"status": "ok"}, headers={PUBLIC_KEY_HEADER_NAME: public_key})

    async def return_revocations(request: Request) -> Response:
        try:
            with upload_slots.hold_anonymous_slot(MAX_REVOCATION_REQUEST_COUNT):
                body = await read_body(request, MAX_REVOCATIONS_SIZE, body_timeout_seconds)
                await distributor.adopt_revocations(decode_message(body, ChangeLog))
        except Exception as error:
            return _create_error_response(redact_store_error(_convert_error(error), follower, ""))
        return Response(status_code=204)

    async def get_readiness(request: Request) -> Response:
        if follower.is_current:
            return create_json_response({"status": "ready"})
        return _create_error_response(RetryLaterError("the store has not answered recently", "store_unavailable"))

    async def get_metrics(request: Request) -> Response:
        return Response(await metrics.render_text(), media_type=CONTENT_TYPE_LATEST)

    async def get_openapi(request: Request) -> Response:
        return create_json_response(get_document())

    for endpoint in endpoints:
        application.add_route(
            endpoint.path, _create_handler(endpoint, follower, member_api, metrics), [endpoint.method]
        )
    application.add_route("/v1/revocations", return_revocations, ["POST"])
    application.add_route("/healthz", get_health)
    application.add_route("/readyz", get_readiness)
    application.add_route("/metrics", get_metrics)
    application.add_route("/openapi.json", get_openapi)
    add_console_routes(application, follower)
    return application


def _create_handler(
    endpoint: Endpoint, follower: StoreFollower, member_api: MemberApi, metrics: CoordinatorMetrics
) -> Handler:
    async def handle_request(request: Request) -> Response:
        start_time, token, caller, code = time.monotonic(), "", None, "ok"
        try:
            token = get_bearer_token(request)
            if not endpoint.serves_catch_up:
                await follower.get_recent_snapshot()
                follower.check_caught_up()
            try:
                caller = await authenticate_token(follower, token, endpoint.roles)
            except AuthenticationError:
                if endpoint.record_refusal is not None:
                    await endpoint.record_refusal(token, request.headers)
                raise
            await member_api.check_protocol(request, caller)
            return await endpoint.handler(request, caller)
        except Exception as cause:
            error = _convert_error(cause)
            code = error.code
            # Anyone can send unauthenticated requests, and an outage fails every request. Both are only counted.
            if caller is not None and error.http_status != 503:
                fields = {"route": endpoint.path, "member": caller.name, "code": code, "error": str(error)}
                logger.warning("request_refused", extra=fields)
            return _create_error_response(redact_store_error(error, follower, token))
        finally:
            metrics.record_request(endpoint.path, code, time.monotonic() - start_time)

    return handle_request


def _convert_error(error: Exception) -> FedRouterError:
    if isinstance(error, FedRouterError):
        return error
    if isinstance(error, ClientDisconnect):
        return InvalidInputError("the connection closed before the body was complete", "incomplete_body")
    logger.error("request_failed", exc_info=error)
    return FedRouterError("internal error; see the coordinator's log", "internal_error")


def _create_error_response(error: FedRouterError) -> Response:
    headers = {"retry-after": "1"} if isinstance(error, RetryLaterError) else {}
    if isinstance(error, AuthenticationError):
        headers["www-authenticate"] = "Bearer"
    return create_json_response(ErrorReply(ErrorDetail(error.code, str(error))), error.http_status, headers)


async def _handle_routing_error(request: Request, error: HTTPException) -> Response:
    detail = ErrorDetail("not_found" if error.status_code == 404 else "method_not_allowed", error.detail)
    return create_json_response(ErrorReply(detail), error.status_code, dict(error.headers or {}))
