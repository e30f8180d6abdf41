"""Error replies in a form that the clients of both OpenAI and Anthropic read."""

import msgspec

from fedrouter.errors import FedRouterError
from fedrouter.http.server.messages import HttpError, encode_reply

_HEADER_LINES_BY_STATUS = {401: b"www-authenticate: Bearer\r\n", 503: b"retry-after: 1\r\n"}


class OpenAiErrorDetail(msgspec.Struct):
    message: str
    type: str
    param: str | None
    code: str | None


class OpenAiErrorReply(msgspec.Struct):
    error: OpenAiErrorDetail
    type: str = "error"


def encode_error(status: int, code: str, message: str) -> bytes:
    error_type = "server_error" if status >= 500 else "invalid_request_error"
    return msgspec.json.encode(OpenAiErrorReply(OpenAiErrorDetail(message, error_type, None, code)))


def encode_openai_error_reply(error: FedRouterError) -> bytes:
    status = error.http_status
    header_lines = error.headers if isinstance(error, HttpError) else _HEADER_LINES_BY_STATUS.get(status, b"")
    return encode_reply(status, encode_error(status, error.code, str(error)), headers=header_lines)
