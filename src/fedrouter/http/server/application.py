"""What an application provides to the server, and the state that the connections of one worker share."""

import re
import resource
import sys
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import NamedTuple, Protocol

import msgspec

from fedrouter.errors import FedRouterError, NotFoundError
from fedrouter.http.server.connection import HttpConnection, ManagedConnection
from fedrouter.http.server.messages import HttpError, RequestHead, encode_error_reply

_MAX_CACHED_HEAD_COUNT = 16384
_MAX_CACHED_HEAD_SIZE = 2048
# A literal start makes the search several times faster.
_search_length = re.compile(rb"ength: (?<=\r\n[Cc]ontent-[Ll]ength: )([0-9]{1,12})\r\n").search

Handler = Callable[[HttpConnection, RequestHead, bytes], None]


class Endpoint(NamedTuple):
    """`handle` writes or reserves one reply, now or by the next `flush_replies`, or raises.

    With `handle_buffer`, a large body is received directly into one buffer, which that handler gets instead.
    With `is_ordered`, the handler defers every reply and finishes them in order, so pipelined requests overlap.
    """

    handle: Handler
    max_body_size: int = 0
    handle_buffer: Callable[[HttpConnection, RequestHead, memoryview], None] | None = None
    is_ordered: bool = False


# The handler, the head, the body's size and the endpoint.
CachedHead = tuple[Handler, RequestHead, int, Endpoint]


def find_endpoint(endpoints_by_path: Mapping[bytes, tuple[bytes, Endpoint]], method: bytes, path: bytes) -> Endpoint:
    """Each value of `endpoints_by_path` is the path's method and its endpoint."""
    if path not in endpoints_by_path:
        raise NotFoundError(f"unknown path, expected one of {b', '.join(endpoints_by_path).decode()}")
    allowed_method, endpoint = endpoints_by_path[path]
    if method != allowed_method:
        header_line = b"Allow: %b\r\n" % allowed_method
        raise HttpError(405, "method_not_allowed", f"expected {allowed_method.decode()}", header_line)
    return endpoint


class Application(Protocol):
    def resolve_endpoint(self, head: RequestHead) -> Endpoint:
        """Authenticate and route a request, or raise FedRouterError. The result may depend only on `head`,
        and not on its Content-Length.
        """

    def flush_replies(self) -> None:
        """Write or reserve every queued reply now."""

    def shed_requests(self, request_count: int) -> bytes:
        """Under overload, return the replies that refuse a run of pipelined requests. Otherwise return nothing."""

    def count_error(self, http_status: int) -> None: ...


@dataclass(frozen=True)
class HttpLimits:
    """Limits per worker. The timeouts are totals, so a client that sends one byte at a time cannot extend them."""

    max_head_size: int = 16 << 10
    max_buffered_size: int = 512 << 20
    max_connection_count: int = 16384
    descriptors_per_connection: int = 1
    # Requests with text have one head for each length. Those share their parsed headers, which take most of the memory.
    max_template_count: int = 1024
    head_timeout_seconds: int = 10
    request_timeout_seconds: int = 60
    idle_timeout_seconds: int = 120


class ServerState:
    """What the connections of one worker share. `seconds` is a coarse clock that the server advances."""

    def __init__(
        self,
        application: Application,
        limits: HttpLimits,
        encode_error: Callable[[FedRouterError], bytes] = encode_error_reply,
    ) -> None:
        self.application = application
        self.limits = limits
        self.encode_error = encode_error
        self.connections: set[ManagedConnection] = set()
        self.refused_connections: set[ManagedConnection] = set()  # Those that wait for their client to close them.
        # A quarter of the descriptors stays free for the worker's own files, such as the audit log.
        soft_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        descriptor_count = 3 * (soft_limit if soft_limit >= 0 else sys.maxsize) // 4
        served_descriptor_count = descriptor_count - (refused_count := descriptor_count // 8)
        self.max_served_count = min(
            limits.max_connection_count, served_descriptor_count // limits.descriptors_per_connection
        )
        self.max_accepted_count = self.max_served_count + refused_count
        self.cached_heads: dict[bytes, CachedHead] = {}
        self._heads_by_template: dict[tuple[bytes, bytes], tuple[RequestHead, Endpoint]] = {}
        self.buffered_size = 0
        self.seconds = 0
        self.is_stopping = False

    def find_similar_head(self, data: bytes, head_size: int) -> CachedHead | None:
        """Return the accepted head that differs from that of `data` only in its Content-Length, with the new length.

        The caller checks that length.
        """
        if (match := _search_length(data, 0, head_size)) is None:
            return None
        start, end = match.span(1)
        if (entry := self._heads_by_template.get((data[:start], data[end:head_size]))) is None:
            return None
        (head, endpoint), length = entry, int(match[1])
        cached = endpoint.handle, msgspec.structs.replace(head, content_length=length), length, endpoint
        if len(self.cached_heads) < _MAX_CACHED_HEAD_COUNT and length <= endpoint.max_body_size:
            self.cached_heads[data[:head_size]] = cached
        return cached

    def clear_heads(self) -> None:
        self.cached_heads.clear()
        self._heads_by_template.clear()

    def cache_head(self, content: bytes, head: RequestHead, endpoint: Endpoint) -> None:
        """Cache an accepted head, unless it needs special treatment."""
        is_plain = head.is_keep_alive and head.content_length >= 0 and not head.expects_continue
        if is_plain and len(content) <= _MAX_CACHED_HEAD_SIZE and not self.is_stopping:
            if (
                len(self.cached_heads) >= _MAX_CACHED_HEAD_COUNT
                or len(self._heads_by_template) >= self.limits.max_template_count
            ):
                self.clear_heads()
            self.cached_heads[content] = endpoint.handle, head, head.content_length, endpoint
            match = _search_length(content)
            template = (content[: match.start(1)], content[match.end(1) :]) if match else (content, b"")
            self._heads_by_template[template] = head, endpoint
