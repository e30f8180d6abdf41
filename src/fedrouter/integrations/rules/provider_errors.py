"""Whose fault a provider's error is. journal/provider-formats.md lists each provider's errors."""

import contextlib
import enum
import re
from collections.abc import Mapping

import msgspec

from fedrouter.embedders.service import parse_retry_after

# The official clients number their retries in this header.
RETRY_COUNT_HEADER = "x-stainless-retry-count"
# These say that an upstream lacks the API or the model, and nothing about the request.
MISSING_ENDPOINT_STATUSES = frozenset((404, 405, 501))
# These concern the key, the account or the provider's load. Groq uses 498 and 499.
_PROVIDER_FAULT_STATUSES = frozenset((401, 402, 408, 409, 429, 498, 499))
_STATUSES_BY_ERROR_NAME = {
    "invalid_request_error": 400,
    "authentication_error": 401,
    "billing_error": 402,
    "permission_error": 403,
    "not_found_error": 404,
    "request_too_large": 413,
    "rate_limit_error": 429,
    "rate_limit_exceeded": 429,
    "insufficient_quota": 429,
    "timeout_error": 504,
    "overloaded_error": 529,
    "context_length_exceeded": 400,
    "data_residency_mismatch": 400,
}
# An error can quote the request, so a phrase may only ever excuse a provider.
_search_filter_phrase = re.compile(
    rb"content[ _]?(filter|policy|management|moderation)|requires moderation|flagged_input|invalid_prompt|bio_policy"
    rb"|policy_?violation|prohibited_content|safety_check",
    re.IGNORECASE,
).search
_search_request_phrase = re.compile(
    # What the request refers to is missing or invalid.
    rb"previous_response_not_found|invalid_encrypted_content|conversation_locked|vector_store_timeout"
    rb"|invalid_(base64_)?image|image_(too_|parse_|file_)|empty_image|failed_to_download|unsupported_image_media"
    # The request alone exceeds the rate limit or the credit, or has asked for spare capacity.
    rb"|request too large|fewer max_tokens|resource[ _]unavailable",
    re.IGNORECASE,
).search
# Bedrock, Vertex and Azure refuse credentials or an account with 403, before they read the request.
_search_account_phrase = re.compile(
    rb"security token|expired_?token|unrecognized_?client|signature we calculated|signature expired|access_?denied"
    rb"|not authorized to perform|have access to (the )?model|permission_denied|credential|api[ _]key|billing"
    rb"|unsupported_country|subscription",
    re.IGNORECASE,
).search
_search_retry_delay = re.compile(rb'"retryDelay":\s*"([0-9]{1,9}(?:\.[0-9]+)?)s"').search


class ErrorKind(enum.Enum):
    PROVIDER = enum.auto()  # It counts toward skipping the model for all requests.
    CAPABILITY = enum.auto()  # The model may lack a feature. It counts toward skipping it for similar requests.
    CONTENT_FILTER = enum.auto()
    REQUEST = enum.auto()  # It says nothing about any other request.


def classify_error(status: int, body: bytes) -> ErrorKind:
    if status < 500 and _search_filter_phrase(body):
        return ErrorKind.CONTENT_FILTER
    if status < 500 and _search_request_phrase(body):
        return ErrorKind.REQUEST
    if status == 403 and _search_account_phrase(body):
        return ErrorKind.PROVIDER
    is_refusal = status == 501 or (400 <= status < 500 and status not in _PROVIDER_FAULT_STATUSES)
    return ErrorKind.CAPABILITY if is_refusal else ErrorKind.PROVIDER


def find_error_status(content: bytes) -> int:
    """Return the status that an error stands for, which came as an event or as a reply with status 200."""
    with contextlib.suppress(ValueError, RecursionError):
        match msgspec.json.decode(content):
            case (
                {"error": dict(error)}
                | {"response": {"error": dict(error)}}
                | {"choices": [{"error": dict(error)}, *_]}
                | [{"error": dict(error)}]
                | ({"type": "error"} as error)
            ):
                if isinstance(code := error.get("code"), int) and 400 <= code < 600:
                    return code
                if status := _STATUSES_BY_ERROR_NAME.get(str(code)):
                    return status
                if _search_filter_phrase(code := str(code).encode()) or _search_request_phrase(code):
                    return 400
                return _STATUSES_BY_ERROR_NAME.get(str(error.get("type")), 502)
    return 502


def convert_error_event(content: bytes) -> bytes:
    """Return the event of a failed Responses stream as an error reply, whose `error` the clients read."""
    with contextlib.suppress(ValueError, RecursionError):
        match event := msgspec.json.decode(content):
            case {"error": dict()}:
                return content
            case {"response": {"error": dict(error)}}:
                return msgspec.json.encode({"type": "error", "error": error})
            case {"type": "error"}:
                error = {name: event.get(name) for name in ("code", "message", "param")}
                return msgspec.json.encode({"type": "error", "error": error})
    return content


def find_retry_delay(headers: Mapping[str, str], body: bytes) -> float:
    """Return the seconds for which a provider asks to be left alone, or 0. Gemini states them only in the body."""
    for name, unit_seconds in (("retry-after-ms", 0.001), ("retry-after", 1.0)):
        with contextlib.suppress(ValueError):
            if (delay := float(headers.get(name, ""))) > 0:
                return delay * unit_seconds
    if match := _search_retry_delay(body):
        return float(match[1])
    return parse_retry_after(headers.get("retry-after", ""))


def refuses_stream_options(status: int, body: bytes) -> bool:
    return classify_error(status, body) is ErrorKind.CAPABILITY and (
        b"stream_options" in body or b"include_usage" in body
    )
