"""One call to an OpenAI-compatible upstream, up to the point where its reply can be forwarded."""

import contextlib
import time
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass

import aiohttp
import msgspec
from yarl import URL

from fedrouter.errors import InputTooLargeError
from fedrouter.integrations.gateway.event_stream import EventBuffer, split_first_event
from fedrouter.integrations.gateway.settings import UpstreamSettings

CONNECT_TIMEOUT_SECONDS = 5.0
# For this long after a failed connection, other models are preferred, so that few requests wait for the timeout.
COOLDOWN_SECONDS = 5.0

JsonObject = dict[str, msgspec.Raw]
decode_json_object = msgspec.json.Decoder(JsonObject).decode
TRANSPORT_ERRORS = (aiohttp.ClientError, TimeoutError, InputTooLargeError)

# Statuses that concern one upstream, so another may succeed. The other 4xx statuses concern the request.
_UPSTREAM_FAULT_STATUSES = frozenset({401, 402, 403, 404, 408, 409, 429})
_FORWARDED_HEADERS = ("x-request-id", "retry-after", "retry-after-ms", "x-should-retry")


class UpstreamError(Exception):
    """The upstream failed before its first byte was forwarded. `body` is the reply for the caller.

    Only `cause` may be logged, because an upstream's error body can quote the request.
    """

    def __init__(
        self, cause: str, status: int, body: bytes, headers: Mapping[str, str], allows_fallback: bool = True
    ) -> None:
        super().__init__(cause)
        self.status, self.body, self.headers, self.allows_fallback = status, body, headers, allows_fallback


@dataclass(frozen=True)
class UpstreamReply:
    """A whole completion, or the first chunk of a stream together with its remaining events."""

    headers: dict[str, str]
    document: JsonObject
    remaining_events: AsyncIterator[bytes] | None = None


def encode_error(status: int, code: str, message: str) -> bytes:
    """Return an error body in the form of the OpenAI API."""
    error_type = "server_error" if status >= 500 else "invalid_request_error"
    return msgspec.json.encode({"error": {"message": message, "type": error_type, "param": None, "code": code}})


class Upstream:
    def __init__(self, name: str, settings: UpstreamSettings) -> None:
        self.name, self.settings = name, settings
        self.cooldown_end_time = 0.0
        base_url = URL(settings.base_url)
        self._url = base_url.with_path(base_url.path.rstrip("/") + "/chat/completions", keep_query=True)
        self._tls_context = settings.create_tls_context()
        self._model = msgspec.Raw(msgspec.json.encode(settings.model or name))
        self._headers = {"content-type": "application/json"}
        if api_key := settings.read_api_key():
            self._headers["authorization"] = f"Bearer {api_key}"
        self._timeout = aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_SECONDS, sock_read=settings.timeout_seconds)

    @contextlib.asynccontextmanager
    async def send_request(
        self, session: aiohttp.ClientSession, document: JsonObject, is_stream: bool
    ) -> AsyncIterator[UpstreamReply]:
        """Raise UpstreamError on entry if there is nothing to forward. Leaving the block cancels the call."""
        async with contextlib.AsyncExitStack() as stack:
            try:
                request = session.post(
                    self._url,
                    data=msgspec.json.encode({**document, "model": self._model}),
                    headers=self._headers,
                    timeout=self._timeout,
                    proxy=self.settings.proxy,
                    ssl=self._tls_context or True,
                    # A redirect would send the text to an address that the firm did not configure.
                    allow_redirects=False,
                )
                reply = await self._read_reply(await stack.enter_async_context(request), is_stream)
            except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
                self.cooldown_end_time = time.monotonic() + COOLDOWN_SECONDS
                raise self._create_error(502, "upstream_unreachable", type(error).__name__, False) from None
            except TRANSPORT_ERRORS as error:
                status = 504 if isinstance(error, TimeoutError) else 502
                raise self._create_error(status, "upstream_interrupted", type(error).__name__) from None
            except (msgspec.DecodeError, UnicodeError, RecursionError):
                raise self._create_error(502, "upstream_invalid_reply", "the reply is not a JSON object") from None
            yield reply

    async def _read_reply(self, response: aiohttp.ClientResponse, is_stream: bool) -> UpstreamReply:
        status = response.status
        headers = {name: response.headers[name] for name in _FORWARDED_HEADERS if name in response.headers}
        if status >= 400:
            body = await response.read()
            allows_fallback = status >= 500 or status in _UPSTREAM_FAULT_STATUSES or b"context_length_exceeded" in body
            raise UpstreamError(f"status={status}", status, body, headers, allows_fallback)
        if status != 200:
            raise self._create_error(502, "upstream_invalid_reply", f"status={status}", False)
        data, remaining_events = await self._read_first_event(response) if is_stream else (await response.read(), None)
        document = decode_json_object(data)
        if bytes(document.get("error", b"null")) != b"null":
            raise UpstreamError("error object with status=200", 502, data, headers)
        return UpstreamReply(headers, document, remaining_events)

    async def _read_first_event(self, response: aiohttp.ClientResponse) -> tuple[bytes, AsyncIterator[bytes]]:
        event_blocks = _read_events(response)
        async for events in event_blocks:
            data, remaining_events = split_first_event(events)
            if data:
                return data, _prepend_events(remaining_events, event_blocks)
        raise self._create_error(502, "upstream_invalid_reply", "the reply to stream=true has no event")

    def _create_error(self, status: int, code: str, cause: str, may_be_billed: bool = True) -> UpstreamError:
        body = encode_error(status, code, f"upstream of model={self.name} failed: {cause}")
        return UpstreamError(cause, status, body, {"x-should-retry": "false"} if may_be_billed else {})


async def _read_events(response: aiohttp.ClientResponse) -> AsyncIterator[bytes]:
    buffer = EventBuffer()
    async for chunk in response.content.iter_any():
        yield buffer.take_complete_events(chunk)
    yield buffer.take_final_event()


async def _prepend_events(events: bytes, event_blocks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    yield events
    async for later_events in event_blocks:
        yield later_events
