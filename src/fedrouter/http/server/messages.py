"""Request heads, and the bytes of replies."""

import functools
import logging
import time
import traceback
from email.utils import formatdate
from http.client import responses

import httptools
import msgspec

from fedrouter.errors import FedRouterError, InvalidInputError
from fedrouter.formats.messages import ErrorDetail, ErrorReply

_SINGLETON_HEADERS = (
    b"authorization", b"content-length", b"content-type", b"host", b"transfer-encoding", b"x-fedrouter-client",
    b"x-fedrouter-matter",
)  # fmt: skip
# A client may spread the values of these over several lines.
_LIST_HEADERS = (b"anthropic-beta", b"openai-beta")

_logger = logging.getLogger(__name__)


class HttpError(FedRouterError):
    """An error of the protocol, with any status."""

    def __init__(self, http_status: int, code: str, message: str, headers: bytes = b"") -> None:
        super().__init__(message, code)
        self.http_status = http_status
        self.headers = headers


class RequestHead(msgspec.Struct, frozen=True):
    """Header names are in lower case. `content_length` is -1 for a chunked body.

    A HEAD request appears as the last GET of its connection, which removes the reply's body.
    """

    method: bytes
    path: bytes
    query: bytes
    headers: dict[bytes, bytes]
    content_length: int
    is_keep_alive: bool
    expects_continue: bool
    accepts_chunks: bool = True


class RequestParser:
    """Parses one request with llhttp."""

    def __init__(self) -> None:
        self._parser = httptools.HttpRequestParser(self)
        self._url = b""
        self._headers: dict[bytes, bytes] = {}
        self._is_keep_alive: bool | None = None
        self._has_duplicate_header = False
        self.body = bytearray()
        self.is_complete = False

    def parse_head(self, content: bytes) -> RequestHead:
        """`content` ends with the first empty line."""
        self.feed_data(content)
        headers = self._headers
        if self._is_keep_alive is None or self._has_duplicate_header:
            raise InvalidInputError("the request head is incomplete or repeats a header", "invalid_http")
        encoding, expectation = headers.get(b"transfer-encoding"), headers.get(b"expect")
        if encoding is not None and encoding.lower() != b"chunked":
            # RFC 9112, section 6: without a final "chunked" the framing is unknown, and otherwise only a coding is.
            status = 501 if encoding.lower().endswith(b"chunked") else 400
            raise HttpError(status, "invalid_http", "the only supported Transfer-Encoding is chunked")
        if expectation is not None and expectation.lower() != b"100-continue":
            raise HttpError(417, "invalid_http", "the only supported Expect header is 100-continue")
        try:
            url = httptools.parse_url(self._url)
        except httptools.HttpParserInvalidURLError:
            raise InvalidInputError("the request target is not a valid URL", "invalid_http") from None
        method, is_current_version = self._parser.get_method(), self._parser.get_http_version() == "1.1"
        # llhttp reads a request line without a version as HTTP/0.9.
        if not is_current_version and self._parser.get_http_version() != "1.0":
            raise InvalidInputError("the request line must end with HTTP/1.1 or HTTP/1.0", "invalid_http")
        if is_current_version and b"host" not in headers:
            raise InvalidInputError("an HTTP/1.1 request needs a Host header", "invalid_http")
        return RequestHead(
            b"GET" if method == b"HEAD" else method,
            url.path or b"/",
            url.query or b"",
            headers,
            -1 if encoding else int(headers.get(b"content-length", b"0").lstrip(b"0") or 0),
            self._is_keep_alive and is_current_version and method != b"HEAD",
            expectation is not None and is_current_version,
            is_current_version,
        )

    def feed_data(self, content: bytes) -> None:
        try:
            self._parser.feed_data(content)
        except httptools.HttpParserUpgrade:
            pass  # Some clients offer HTTP/2 on every plain connection. A server may ignore the offer.
        except httptools.HttpParserError as error:
            raise InvalidInputError(f"malformed HTTP request: {error}", "invalid_http") from None

    def on_url(self, url: bytes) -> None:
        self._url += url

    def on_header(self, name: bytes, value: bytes) -> None:
        if self._is_keep_alive is None:  # Later fields are trailers.
            name = name.lower()
            self._has_duplicate_header |= name in self._headers and name in _SINGLETON_HEADERS
            value = value.strip(b" \t")
            is_continued = name in self._headers and name in _LIST_HEADERS
            self._headers[name] = self._headers[name] + b"," + value if is_continued else value

    def on_headers_complete(self) -> None:
        self._is_keep_alive = self._parser.should_keep_alive()

    def on_body(self, content: bytes) -> None:
        self.body += content

    def on_message_complete(self) -> None:
        self.is_complete = True


def encode_reply(status: int, body: bytes, content_type: bytes = b"application/json", headers: bytes = b"") -> bytes:
    """Return a whole reply. `headers` is zero or more complete header lines."""
    head = encode_head(status, content_type, int(time.time()))
    return b"%b%bContent-Length: %d\r\n\r\n%b" % (head, headers, len(body), body)


def encode_json_reply(value: object) -> bytes:
    return encode_reply(200, msgspec.json.encode(value))


def get_json_head(headers: bytes = b"") -> bytes:
    """Return the start of a 200 reply with a JSON body, up to the value of its Content-Length."""
    return encode_head(200, b"application/json", int(time.time())) + headers + b"Content-Length: "


@functools.lru_cache(64)
def encode_head(status: int, content_type: bytes, unix_seconds: int) -> bytes:
    phrase, date = responses.get(status, "").encode(), formatdate(unix_seconds, usegmt=True).encode()
    return b"HTTP/1.1 %d %b\r\nDate: %b\r\nContent-Type: %b\r\n" % (status, phrase, date, content_type)


def convert_exception(error: BaseException) -> FedRouterError:
    """Log an unexpected exception without its message, which could quote the request."""
    if isinstance(error, FedRouterError):
        return error
    stack = "".join(traceback.format_tb(error.__traceback__))
    _logger.error("request handler failed", extra={"error_type": type(error).__name__, "stack": stack})
    return FedRouterError(f"internal error: {type(error).__name__}", "internal_error")


def encode_error_reply(error: FedRouterError) -> bytes:
    headers = {401: b"WWW-Authenticate: Bearer\r\n", 503: b"Retry-After: 1\r\n"}.get(error.http_status, b"")
    if isinstance(error, HttpError):
        headers += error.headers
    body = msgspec.json.encode(ErrorReply(ErrorDetail(error.code, str(error))))
    return encode_reply(error.http_status, body, headers=headers)
