"""One call to an OpenAI-compatible upstream, up to the point where its reply can be forwarded."""

import functools
import time
from pathlib import Path
from typing import NamedTuple

import msgspec
from yarl import URL

from fedrouter.embedders.length_errors import is_length_error
from fedrouter.embedders.service import create_request_headers, create_service_url, parse_http_url
from fedrouter.errors import InvalidInputError
from fedrouter.http.client import ConnectError, HttpClient, HttpReply, TransferError, encode_headers
from fedrouter.http.transport import create_client_tls_context
from fedrouter.integrations.gateway.errors import encode_error
from fedrouter.integrations.gateway.event_stream import EventReader
from fedrouter.integrations.gateway.settings import UpstreamSettings

# For this long after a failed connection, other models are preferred, so that few requests wait for the timeout.
COOLDOWN_SECONDS = 5.0

JsonObject = dict[str, msgspec.Raw]
decode_json_object = msgspec.json.Decoder(JsonObject).decode

# Statuses that concern one upstream, so another may succeed.
_UPSTREAM_FAULT_STATUSES = frozenset({401, 402, 403, 404, 408, 409, 429})
# Errors of that kind that come with status 400. journal/provider-errors.md has their sources.
_UPSTREAM_FAULT_PHRASES = (
    b"unsupported_parameter",  # OpenAI: this model does not take a parameter, such as `max_tokens`.
    b"unsupported_value",
    b"max_tokens is too large",
    b"model_not_found",  # Groq
    b"credit balance is too low",  # Anthropic
    b"API_KEY_INVALID",  # Gemini
)
_JSON_TYPE = b"application/json"
_FORWARDED_HEADERS = (b"x-request-id", b"retry-after", b"retry-after-ms", b"x-should-retry")


class UpstreamError(Exception):
    """The upstream failed before its first byte was forwarded. The attributes are the reply for the caller.

    Only `cause` may be logged, because an upstream's error body can quote the request.
    """

    def __init__(
        self, cause: str, status: int, body: bytes, header_lines: bytes, allows_fallback: bool = True,
        content_type: bytes = _JSON_TYPE,
    ) -> None:  # fmt: skip
        super().__init__(cause)
        self.status, self.body, self.content_type, self.header_lines = status, body, content_type, header_lines
        self.allows_fallback = allows_fallback


class UpstreamReply(NamedTuple):
    """A whole completion, or the first chunk of a stream and the reader of the rest."""

    header_lines: bytes
    document: JsonObject
    event_reader: EventReader | None


class Upstream:
    def __init__(self, name: str, settings: UpstreamSettings) -> None:
        self.name, self.settings = name, settings
        self.cooldown_end_time = 0.0
        try:
            proxy = None if settings.proxy is None else parse_http_url(settings.proxy, "proxy")
            url = create_service_url(settings.base_url, "/chat/completions", settings.allow_plain_http, bool(proxy))
            self._client = _create_client(url, settings.ca_certificate, proxy)
            self._header_lines = encode_headers(create_request_headers(settings.api_key_variable))
        except InvalidInputError as error:
            raise InvalidInputError(f"[upstreams.{name}]: {error}") from error
        self._model = msgspec.Raw(msgspec.json.encode(settings.model or name))

    def send_request(self, document: JsonObject) -> HttpReply:
        body = msgspec.json.encode({**document, "model": self._model})
        return self._client.post(self._header_lines, body, self.settings.timeout_seconds)

    async def read_reply(self, reply: HttpReply, is_stream: bool) -> UpstreamReply:
        """Raise UpstreamError if there is nothing to forward."""
        try:
            await reply.read_head()
            return await self._read_content(reply, is_stream)
        except ConnectError as error:
            self.cooldown_end_time = time.monotonic() + COOLDOWN_SECONDS
            raise self._create_error(502, "upstream_unreachable", str(error), False) from None
        except TransferError as error:
            raise self._create_error(504 if error.is_timeout else 502, "upstream_interrupted", str(error)) from None
        except (msgspec.DecodeError, UnicodeError, RecursionError):
            raise self._create_error(502, "upstream_invalid_reply", "the reply is not a JSON object") from None

    async def _read_content(self, reply: HttpReply, is_stream: bool) -> UpstreamReply:
        status, headers = reply.status, reply.headers
        lines = b"".join([b"%b: %b\r\n" % (name, headers[name]) for name in _FORWARDED_HEADERS if name in headers])
        if status >= 400:
            body = await reply.read_body()
            # A proxy in front of the upstream replies with HTML or plain text.
            content_type = headers.get(b"content-type", _JSON_TYPE)
            raise UpstreamError(f"status={status}", status, body, lines, can_fall_back(status, body), content_type)
        if status != 200:
            # Following a redirect would send the text to an address that the firm did not configure.
            raise self._create_error(502, "upstream_invalid_reply", f"status={status}", False)
        event_reader = EventReader(reply) if is_stream else None
        data = await (reply.read_body() if event_reader is None else event_reader.read_first_data())
        if is_stream and not data:
            raise self._create_error(502, "upstream_invalid_reply", "the reply to stream=true has no event")
        document = decode_json_object(data)
        # As in the `openai` client, an empty or null value is no error.
        if "error" in document and msgspec.json.decode(document["error"]):
            raise UpstreamError("error object with status=200", 502, data, lines)
        return UpstreamReply(lines, document, event_reader)

    def _create_error(self, status: int, code: str, cause: str, may_be_billed: bool = True) -> UpstreamError:
        body = encode_error(status, code, f"upstream of model={self.name} failed: {cause}")
        return UpstreamError(cause, status, body, b"x-should-retry: false\r\n" if may_be_billed else b"")


def can_fall_back(status: int, body: bytes) -> bool:
    """Return whether another model may accept the request. A refusal by a content filter is final."""
    is_upstream_fault = status >= 500 or status in _UPSTREAM_FAULT_STATUSES
    return is_upstream_fault or is_length_error(status, body) or any(map(body.__contains__, _UPSTREAM_FAULT_PHRASES))


@functools.cache
def _create_client(url: URL, ca_certificate: Path | None, proxy: URL | None) -> HttpClient:
    """The models of one provider share their connections."""
    is_tls = url.scheme == "https" or (proxy is not None and proxy.scheme == "https")
    return HttpClient(url, create_client_tls_context(is_tls, ca_certificate), proxy)
