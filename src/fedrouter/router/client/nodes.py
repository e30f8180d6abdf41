"""The nodes that a client knows, and the order in which it tries them."""

import math
import random
import ssl
from collections.abc import Iterable, Sequence
from numbers import Real
from typing import Any
from urllib.parse import urlsplit

from fedrouter.errors import InvalidInputError, check_type
from fedrouter.formats.files import PathLike
from fedrouter.http.transport import is_loopback_host
from fedrouter.router.client.wire import Request
from fedrouter.router.messages import PREPARED_VERSION_HEADER, TIMEOUT_HEADER

DEFAULT_TIMEOUT_SECONDS = 10.0
DEFAULT_HEDGE_SECONDS = 0.02
# Stands for any longer time, infinity included. `poll` takes at most 2**31 - 1 ms.
_MAX_SECONDS = 2e6
# A node that failed or lagged is tried last for as long as it has been failing, within these limits. Then one request
# probes it. A long first suspension would move the load of every briefly stalled node to the others, and overload them.
_MIN_SUSPENSION_SECONDS = 0.025
_MAX_SUSPENSION_SECONDS = 0.5
_NODE_LATENCY_WEIGHT = 1 / 20
_POOL_LATENCY_WEIGHT = 1 / 32
# A node that is slower than the mean takes (mean latency / its latency) ** 4 of its turns, and enough of them to show
# its recovery. The offset is added to both latencies, so that differences far below 1 ms change little.
_TURN_SHARE_EXPONENT = 4
_MIN_TURN_SHARE = 1 / 32
_LATENCY_OFFSET_RATIO = 0.05


class Node:
    def __init__(self, url: str, token: str, timeout_seconds: float) -> None:
        try:
            parts = urlsplit(url)
            self.is_tls = parts.scheme == "https"
            self.host, self.port = parts.hostname or "", parts.port or (443 if self.is_tls else 80)
            self.host.encode("idna")  # The resolver would raise this UnicodeError.
        except (ValueError, AttributeError, TypeError) as error:
            raise InvalidInputError(f"url={url!r} is invalid: {error}") from error
        if parts.scheme not in ("http", "https") or not self.host or not url.isascii() or " " in url:
            raise InvalidInputError(f"url={url!r}, expected http://HOST:PORT or https://HOST:PORT")
        if not self.is_tls and not is_loopback_host(self.host):
            raise InvalidInputError(f"url={url} is not on loopback, so it must use https")
        self.url = url
        self._path = parts.path.rstrip("/").encode()
        self._headers = self._fixed_headers = f"Host: {parts.netloc}\r\nAuthorization: Bearer {token}".encode()
        self._timeout_line = b"\r\n%b: %d" % (TIMEOUT_HEADER, 1000 * timeout_seconds)
        # The highest table version that the node serves or has prepared, as of its last reply.
        self.prepared_version = 0
        # 0 for a healthy node, and otherwise the monotonic time of the next probe.
        self.probe_time = 0.0
        self._first_failure_time = 0.0
        # The monotonic time of the last accepted reply, which tells a slow node from a failed one.
        self.reply_time = -math.inf
        # A moving average of the latency of first attempts, as a multiple of their hedge interval.
        self.mean_latency_ratio = 0.0
        # Calls that start at the same time share a write, and count as one sample of the latency.
        self.sampled_start_time = -math.inf
        self._turn_credit = 0.0

    def suspend(self, now: float) -> None:
        if not self.probe_time:
            self._first_failure_time = now
        failure_seconds = now - self._first_failure_time
        self.probe_time = now + min(max(failure_seconds, _MIN_SUSPENSION_SECONDS), _MAX_SUSPENSION_SECONDS)

    def has_failed(self, now: float) -> bool:
        """Return False for a node that is suspended because it is slow."""
        return self.probe_time > 0 and self.reply_time < now - _MAX_SUSPENSION_SECONDS

    def request_version(self, version: int) -> None:
        """Later requests ask the node to activate `version`, and to hold the table after it."""
        self._headers = b"%b\r\n%b: %d" % (self._fixed_headers, PREPARED_VERSION_HEADER, version)

    def take_turn(self, pool_latency_ratio: float) -> bool:
        """Return False for the turns that this node passes on because it is slow."""
        if self.mean_latency_ratio <= pool_latency_ratio:
            return True
        speed = (pool_latency_ratio + _LATENCY_OFFSET_RATIO) / (self.mean_latency_ratio + _LATENCY_OFFSET_RATIO)
        turn_count, self._turn_credit = divmod(self._turn_credit + max(speed**_TURN_SHARE_EXPONENT, _MIN_TURN_SHARE), 1)
        return turn_count > 0

    def encode_request(self, request: Request[Any]) -> bytes:
        headers = self._headers + self._timeout_line if request.is_batch else self._headers
        return b"%b %b%b HTTP/1.1\r\n%b\r\nContent-Type: %b\r\nContent-Length: %d\r\n\r\n%b" % (
            request.method, self._path, request.target, headers, request.content_type, len(request.body),
            request.body,
        )  # fmt: skip


class NodePool:
    """The state and the constructor that `RouterClient` and `AsyncRouterClient` share."""

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str,
        *,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        hedge_seconds: float = DEFAULT_HEDGE_SECONDS,
        ca_certificate_path: PathLike | None = None,
    ) -> None:
        """`timeout_seconds` bounds a whole call. After `hedge_seconds` without a reply, another node is asked too."""
        if not isinstance(token, str) or not (token.strip() and token.isascii() and token.strip().isprintable()):
            raise InvalidInputError("token must be a non-empty string of printable ASCII")
        check_type("urls", urls, Iterable)
        check_type("timeout_seconds", timeout_seconds, Real)
        check_type("hedge_seconds", hedge_seconds, Real)
        url_list = [urls] if isinstance(urls, str) else list(urls)
        if not url_list or not (timeout_seconds > 0 and hedge_seconds > 0):
            raise InvalidInputError(
                f"url_count={len(url_list)}, timeout_seconds={timeout_seconds} and hedge_seconds={hedge_seconds} "
                "must all be positive"
            )
        self.timeout_seconds, self.hedge_seconds = min(timeout_seconds, _MAX_SECONDS), min(hedge_seconds, _MAX_SECONDS)
        self.nodes: list[Node] = [Node(url, token.strip(), self.timeout_seconds) for url in url_list]
        self._sorted_nodes = sorted(self.nodes, key=lambda node: (node.host, node.port))
        # No call returns a lower table version than this, the highest that a call has returned.
        self.highest_version = 0
        # Every node that answers has prepared this version.
        self.prepared_version = 0
        # Like `Node.mean_latency_ratio`, over all nodes.
        self.mean_latency_ratio = 0.0
        # The same for whole calls, and without an upper limit.
        self.mean_duration_ratio = 0.0
        self._next_index = random.randrange(len(self.nodes))
        self.tls_context = None
        if any(node.is_tls for node in self.nodes):
            try:
                self.tls_context = ssl.create_default_context(cafile=ca_certificate_path)
            except (OSError, TypeError, ValueError) as error:
                raise InvalidInputError(f"cannot read ca_certificate_path={ca_certificate_path}: {error}") from error

    def update_prepared_version(self, now: float) -> None:
        """Let the nodes switch to a table together. See `TableHold`."""
        version = min((node.prepared_version for node in self.nodes if not node.has_failed(now)), default=0)
        if version > self.prepared_version:
            self.prepared_version = version
            for node in self.nodes if len(self.nodes) > 1 else ():
                node.request_version(version)

    def record_latency(self, node: Node, latency_ratio: float) -> None:
        node.mean_latency_ratio += _NODE_LATENCY_WEIGHT * (latency_ratio - node.mean_latency_ratio)
        self.mean_latency_ratio += _POOL_LATENCY_WEIGHT * (latency_ratio - self.mean_latency_ratio)

    def record_duration(self, duration_ratio: float) -> None:
        self.mean_duration_ratio += _POOL_LATENCY_WEIGHT * (duration_ratio - self.mean_duration_ratio)

    def order_nodes(self, node_hash: int, now: float) -> list[Node]:
        """Return the order that `node_hash` gives on every client. A failed node goes last, except in a probe."""
        index = node_hash % len(self.nodes)
        nodes = self._sorted_nodes[index:] + self._sorted_nodes[:index]
        if nodes[0].probe_time:
            min_reply_time = now - _MAX_SUSPENSION_SECONDS
            nodes.sort(key=lambda node: node.probe_time > now and node.reply_time < min_reply_time)
            if 0 < nodes[0].probe_time <= now:
                nodes[0].suspend(now)
        return nodes

    def select_node(self, candidates: list[Node], now: float, preferred_node: Node | None = None) -> Node:
        """Take turns among healthy candidates. Without one, prefer a slow candidate to one that may have failed."""
        if preferred_node is not None and not preferred_node.probe_time and preferred_node in candidates:
            return preferred_node
        for _ in candidates:
            self._next_index += 1
            node = candidates[self._next_index % len(candidates)]
            if not node.probe_time:
                if node.take_turn(self.mean_latency_ratio):
                    return node
            elif node.probe_time <= now:
                node.suspend(now)
                return node
        if healthy_nodes := [node for node in candidates if not node.probe_time]:
            return min(healthy_nodes, key=lambda node: node.mean_latency_ratio)
        min_reply_time = now - _MAX_SUSPENSION_SECONDS
        if slow_nodes := [node for node in candidates if node.reply_time > min_reply_time]:
            return random.choice(slow_nodes)
        return min(candidates, key=lambda node: node.probe_time)
