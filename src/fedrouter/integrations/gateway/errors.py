"""Error replies in a form that the clients of both OpenAI and Anthropic read."""

import functools
from typing import Any

import msgspec

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.http.server.messages import HttpError, encode_reply
from fedrouter.integrations.gateway.event_stream import encode_event
from fedrouter.integrations.rules.apis import CHAT_API, RESPONSES_API, Api

_HEADER_LINES_BY_STATUS = {401: b"www-authenticate: Bearer\r\n", 503: b"retry-after: 1\r\n"}
# The `anthropic` client defines these types. The `openai` client takes any.
_ERROR_TYPES_BY_STATUS = {
    401: "authentication_error",
    402: "billing_error",
    403: "permission_error",
    404: "not_found_error",
    408: "timeout_error",
    409: "conflict_error",
    429: "rate_limit_error",
    503: "overloaded_error",
    504: "timeout_error",
}


class OpenAiErrorDetail(msgspec.Struct):
    message: str
    type: str
    param: str | None
    code: str | None


class OpenAiErrorReply(msgspec.Struct):
    error: OpenAiErrorDetail
    type: str = "error"


def encode_error(status: int, code: str, message: str) -> bytes:
    error_type = _ERROR_TYPES_BY_STATUS.get(status, "api_error" if status >= 500 else "invalid_request_error")
    return msgspec.json.encode(OpenAiErrorReply(OpenAiErrorDetail(message, error_type, None, code)))


def encode_error_event(api: Api, body: bytes, sequence_number: int) -> bytes:
    """Return the error reply `body` as the last event of a stream."""
    try:
        document: dict[str, Any] = msgspec.json.decode(body, type=dict)
    except (ValueError, RecursionError):
        document = {}
    if not isinstance(document.get("error"), dict):
        document = msgspec.json.decode(encode_error(502, "upstream_failed", body.decode(errors="replace")))
    document["type"] = "error"
    if api is RESPONSES_API:  # Its event has these fields at the top. The client raises only for `error`.
        document |= {name: document["error"].get(name) for name in ("code", "message", "param")}
        document["sequence_number"] = sequence_number
    return b"event: error\n" * (api is not CHAT_API) + encode_event(msgspec.json.encode(document))


def encode_openai_error_reply(error: FedRouterError) -> bytes:
    status = error.http_status
    header_lines = error.headers if isinstance(error, HttpError) else _HEADER_LINES_BY_STATUS.get(status, b"")
    return encode_reply(status, encode_error(status, error.code, str(error)), headers=header_lines)


@functools.lru_cache(8)
def encode_overload_reply(cause: str, unix_seconds: int) -> bytes:
    """`unix_seconds` is only a cache key, for the reply's date."""
    return encode_openai_error_reply(RetryLaterError(cause, "overloaded"))
