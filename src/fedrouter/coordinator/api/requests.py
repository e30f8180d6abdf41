"""What every request passes through: authentication first, then a body under a size limit and a total deadline."""

import asyncio
import base64
import binascii
import re
from collections.abc import AsyncIterator, Callable, Collection
from importlib.metadata import version
from typing import TypeVar, get_args

import msgspec
from fastapi import Request, Response
from fastapi.responses import StreamingResponse
from starlette.types import Receive, Scope, Send

from fedrouter.coordinator.admin_client import compute_token_digest
from fedrouter.coordinator.follower import StoreFollower
from fedrouter.coordinator.store.members import Caller
from fedrouter.coordinator.store.state import RestoreDetectedError
from fedrouter.database.interface import StoreUnavailableError
from fedrouter.errors import (
    AuthenticationError,
    AuthorizationError,
    FedRouterError,
    InputTooLargeError,
    InvalidInputError,
    RetryLaterError,
)
from fedrouter.formats.credentials import Role
from fedrouter.formats.federation import ModelName, Name, NonNegativeInteger, get_time_ms
from fedrouter.formats.messages import PROTOCOL_HEADER_NAME, PROTOCOL_VERSION, TIME_HEADER_NAME

MessageT = TypeVar("MessageT")

BINARY_MEDIA_TYPE = "application/octet-stream"
_CHUNK_SIZE = 256 << 10
_NAME_RULES = (
    (Name, "1 to 128 printable characters"),
    (ModelName, "1 to 128 printable ASCII characters without space or comma"),
)


class BodyTimeoutError(RetryLaterError):
    code = "body_timeout"
    http_status = 408


class TooManyRequestsError(RetryLaterError):
    code = "too_many_requests"
    http_status = 429


class UpgradeRequiredError(InvalidInputError):
    code = "upgrade_required"
    http_status = 426


def get_protocol_version(request: Request, default: int) -> int:
    value = request.headers.get(PROTOCOL_HEADER_NAME, str(default))
    if not re.fullmatch(r"[0-9]{1,9}", value):
        raise InvalidInputError(f"the header {PROTOCOL_HEADER_NAME} is not an integer, expected {PROTOCOL_VERSION}")
    return int(value)


def get_sender_time_ms(request: Request) -> int | None:
    if (value := request.headers.get(TIME_HEADER_NAME)) is not None and not re.fullmatch(r"[0-9]{1,15}", value):
        raise InvalidInputError(f"the header {TIME_HEADER_NAME} is not an integer, expected Unix milliseconds")
    return None if value is None else int(value)


def redact_store_error(error: FedRouterError, follower: StoreFollower, token: str) -> FedRouterError:
    """The database's message can quote its address, so it is only for a token that was last seen as an operator's."""
    if isinstance(error, StoreUnavailableError):
        caller = follower.snapshot and follower.snapshot.callers.get(compute_token_digest(token))
        if not (caller and caller.role == "admin"):
            return StoreUnavailableError("the coordinator cannot use its store; its log has the cause")
    return error


def create_upgrade_error(protocol_version: int) -> UpgradeRequiredError:
    advice = "upgrade fedrouter here" if protocol_version < PROTOCOL_VERSION else "the operator must upgrade it first"
    return UpgradeRequiredError(
        f"the request has protocol_version={protocol_version}, but the coordinator of release {version('fedrouter')} "
        f"expects {PROTOCOL_VERSION}; {advice}"
    )


def get_bearer_token(request: Request) -> str:
    scheme, _, token = request.headers.get("authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise AuthenticationError("the request needs the header `Authorization: Bearer TOKEN`")
    return token.strip()


def get_basic_password(request: Request) -> str:
    scheme, _, encoded = request.headers.get("authorization", "").partition(" ")
    if scheme.lower() != "basic":
        return get_bearer_token(request)
    try:
        return base64.b64decode(encoded).decode().partition(":")[2].strip()
    except (binascii.Error, ValueError) as error:
        raise AuthenticationError("the Basic credentials are not base64 of UTF-8 text") from error


async def authenticate_token(follower: StoreFollower, token: str, roles: Collection[Role]) -> Caller:
    digest = compute_token_digest(token)
    snapshot = await follower.get_recent_snapshot()
    if digest not in snapshot.callers:
        # Another coordinator may have enrolled the token since the last read.
        snapshot = await follower.wait_for_read()
    caller = snapshot.callers.get(digest)
    # A member's token may still return from the admin's copy of the change log. An admin token cannot.
    if snapshot.state.restore_alarm is not None and digest not in snapshot.used_digests and set(roles) != {"admin"}:
        raise RestoreDetectedError("it does not know this token")
    if caller is None or caller.has_expired(get_time_ms()):
        raise AuthenticationError("the token is unknown, revoked or expired")
    if caller.role not in roles and caller.expires_ms is not None:
        raise AuthenticationError(
            "the token was replaced and can only read tables; use the new credentials file", "token_replaced"
        )
    if caller.role not in roles:
        raise AuthorizationError(f"the token has role={caller.role}, expected {' or '.join(roles)}")
    return caller


async def read_body(request: Request, max_size: int, timeout_seconds: float) -> bytes:
    declared_size, size, chunks = int(request.headers.get("content-length", 0)), 0, []
    try:
        async with asyncio.timeout(timeout_seconds):
            if declared_size <= max_size:
                async for chunk in request.stream():
                    chunks.append(chunk)
                    if (size := size + len(chunk)) > max_size:
                        break
    except TimeoutError as error:
        raise BodyTimeoutError(f"only {size} bytes of the body arrived within {timeout_seconds:g} s") from error
    if (size := max(size, declared_size)) > max_size:
        raise InputTooLargeError(f"the body has at least {size} bytes, expected <= {max_size}")
    return b"".join(chunks)


def decode_message(body: bytes, message_type: type[MessageT]) -> MessageT:
    try:
        return msgspec.json.decode(body or b"{}", type=message_type)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        reason = str(error)[:300]
        for name_type, rule in _NAME_RULES:
            reason = reason.replace(f"`str` matching regex {get_args(name_type)[1].pattern!r}", rule)
        raise InvalidInputError(f"invalid request: {reason}") from error


def get_path_integer(request: Request, name: str) -> int:
    return parse_url_integer(request.path_params[name], name)


def parse_url_integer(text: str, name: str) -> int:
    try:
        value: int = msgspec.convert(text, NonNegativeInteger, strict=False)
    except msgspec.ValidationError as error:
        raise InvalidInputError(f"{name} in the URL is invalid: {error}") from error
    return value


def create_json_response(value: object, http_status: int = 200, headers: dict[str, str] | None = None) -> Response:
    return Response(msgspec.json.encode(value), http_status, headers, "application/json")


class BoundedStreamingResponse(StreamingResponse):
    """A stream that ends by itself, so it needs no second task that waits for a disconnection."""

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        await self.stream_response(send)


def create_binary_response(content: bytes, report_progress: Callable[[int], None] = lambda _: None) -> Response:
    """Send in chunks, so that thousands of slow connections do not each buffer a copy of `content`.

    `report_progress` gets the number of bytes left each time the socket has taken a chunk, or has lost it.
    """

    async def iterate_chunks() -> AsyncIterator[bytes]:
        for offset in range(0, len(content), _CHUNK_SIZE):
            yield content[offset : offset + _CHUNK_SIZE]
            report_progress(max(len(content) - offset - _CHUNK_SIZE, 0))

    headers = {"content-length": str(len(content))}
    return BoundedStreamingResponse(iterate_chunks(), headers=headers, media_type=BINARY_MEDIA_TYPE)
