"""`RouterClient`: the blocking client."""

import contextlib
import os
import select
import socket
import ssl
import struct
import threading
import time
from collections.abc import Callable, Generator, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Self, TypeVar, Unpack

from numpy.typing import ArrayLike

from fedrouter.errors import RetryLaterError, check_type
from fedrouter.formats.caching import cached_property
from fedrouter.formats.erasure_log import ErasureEntry
from fedrouter.policy.decision import BatchDecision, Decision
from fedrouter.router.client import wire
from fedrouter.router.client.failover import Call
from fedrouter.router.client.nodes import Node, NodePool
from fedrouter.router.client.resolver import resolve_addresses
from fedrouter.router.messages import ErasureDelivery, FeedbackKeywords, FeedbackReceipt, TableInfo, sign_erasures
from fedrouter.router.options import BatchKeywords, RouteKeywords

ReplyT = TypeVar("ReplyT")
# Yields a descriptor and the poll event that it waits for, and returns the reply's status and body.
Exchange = Generator[tuple[int, int], None, wire.Reply]


class _Connection:
    def __init__(self, stream: socket.socket) -> None:
        self.stream = stream
        self.parser = wire.ReplyParser()
        self.pid = os.getpid()


class _Attempt:
    """One request to one node, on a non-blocking socket so that a call can wait for several."""

    def __init__(
        self, node: Node, idle_connections: list[_Connection], content: bytes, tls_context: ssl.SSLContext | None
    ) -> None:
        self.node, self._idle_connections = node, idle_connections
        self.connection = _take_connection(idle_connections)
        self.is_reused = self.connection is not None
        self.exchange = self._exchange(content, tls_context)

    def close(self) -> None:
        if self.connection is not None:
            self.connection.stream.close()

    def abort(self) -> None:
        """A reset, unlike the end of the stream, tells the node that it need not decide the request."""
        self.exchange.close()
        if self.connection is not None:
            with contextlib.suppress(OSError):
                self.connection.stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.close()

    def _exchange(self, content: bytes, tls_context: ssl.SSLContext | None) -> Exchange:
        connection = self.connection or (yield from self._connect(tls_context))
        stream, remaining = connection.stream, memoryview(content)
        while remaining:
            try:
                remaining = remaining[stream.send(remaining) :]
            except (BlockingIOError, ssl.SSLWantWriteError):
                yield stream.fileno(), select.POLLOUT
        yield stream.fileno(), select.POLLIN
        while True:
            try:
                data = stream.recv(65536)
            except (BlockingIOError, ssl.SSLWantReadError):
                yield stream.fileno(), select.POLLIN
                continue
            if not data:
                raise ConnectionError("the node closed the connection")
            if replies := connection.parser.feed_data(data):
                if connection.parser.is_keep_alive:
                    self.connection = None
                    self._idle_connections.append(connection)
                return replies[0]

    def _connect(self, tls_context: ssl.SSLContext | None) -> Generator[tuple[int, int], None, _Connection]:
        for family, _, _, _, address in (yield from resolve_addresses(self.node)):
            self.close()
            self.connection = connection = _Connection(socket.socket(family))
            connection.stream.setblocking(False)
            connection.stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            try:
                connection.stream.connect(address)
                error_number = 0
            except BlockingIOError:
                yield connection.stream.fileno(), select.POLLOUT
                error_number = connection.stream.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            except OSError as error:
                error_number = error.errno or -1
            if not error_number:
                break
        else:
            raise OSError(error_number, os.strerror(error_number))
        if tls_context is None or not self.node.is_tls:
            return connection
        connection.stream = stream = tls_context.wrap_socket(
            connection.stream, server_hostname=self.node.host, do_handshake_on_connect=False
        )
        while True:
            try:
                stream.do_handshake()
                return connection
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
                yield stream.fileno(), select.POLLIN if isinstance(error, ssl.SSLWantReadError) else select.POLLOUT


def _take_connection(idle_connections: list[_Connection]) -> _Connection | None:
    while True:
        try:
            connection = idle_connections.pop()
        except IndexError:
            return None
        if connection.pid == os.getpid():
            return connection
        connection.stream.close()  # Sharing it with the parent process would mix up replies.


class RouterClient(NodePool):
    """Spreads requests over routing nodes and fails over between them. It is thread-safe and survives `fork`.

    It never returns a lower table version than it has returned. RetryLaterError means that no node at or above that
    version answered within `timeout_seconds`.
    """

    @cached_property
    def _connections_by_node(self) -> dict[Node, list[_Connection]]:
        return {node: [] for node in self.nodes}

    def route(
        self, embedding: ArrayLike, cost_weight: float | None = None, **keywords: Unpack[RouteKeywords]
    ) -> Decision:
        return self._send_request(wire.create_route_request(embedding, cost_weight, keywords, self.highest_version))

    def route_text(self, text: str, cost_weight: float | None = None, **keywords: Unpack[RouteKeywords]) -> Decision:
        return self._send_request(wire.create_text_request(text, cost_weight, keywords, self.highest_version))

    def route_batch(
        self, embeddings: ArrayLike, cost_weight: float | None = None, *, input_tokens: ArrayLike | None = None,
        cached_tokens: ArrayLike | None = None, **keywords: Unpack[BatchKeywords],
    ) -> BatchDecision:  # fmt: skip
        request = wire.create_batch_request(
            embeddings, cost_weight, input_tokens, keywords, self.highest_version, cached_tokens
        )
        return self._send_request(request)

    def route_text_batch(
        self, texts: Iterable[str], cost_weight: float | None = None, *, input_tokens: ArrayLike | None = None,
        cached_tokens: ArrayLike | None = None, **keywords: Unpack[BatchKeywords],
    ) -> BatchDecision:  # fmt: skip
        request = wire.create_text_batch_request(
            texts, cost_weight, input_tokens, keywords, self.highest_version, cached_tokens
        )
        return self._send_request(request)

    def get_table_info(self) -> TableInfo:
        return self._send_request(wire.create_table_request())

    def send_feedback(
        self,
        decision_id: str | None,
        quality: float,
        cost: float,
        model: str | None = None,
        **keywords: Unpack[FeedbackKeywords],
    ) -> FeedbackReceipt:
        """Add an evaluation to the firm's log. Any node can store it, and one does."""
        return self._send_request(wire.create_feedback_request(decision_id, quality, cost, model, keywords))

    def send_blend(self, content: bytes) -> None:
        """Give every node the bytes of a blend. A node that is down raises RetryLaterError after the others have it."""
        check_type("content", content, bytes)
        upload_mutex = threading.Lock()

        def send_to_node(node_index: int) -> None:
            # All nodes that are down share one timeout. Uploads take turns, because they would share the uplink.
            self._send_request(wire.create_health_request(node_index))
            with upload_mutex:
                self._send_request(wire.create_blend_request(content, node_index))

        self._send_to_all_nodes(send_to_node, "the blend")

    def send_erasures(
        self,
        entries_by_id: Mapping[str, ErasureEntry],
        public_key: str,
        save_key: Callable[[bytes], None] = lambda _: None,
    ) -> None:
        """Give every node the erasure entries that it lacks, as `send_blend` does, and `save_key` its feedback keys."""
        signature = sign_erasures(erasure_ids := list(entries_by_id), public_key)

        def send_to_node(node_index: int) -> None:
            receipt = self._send_request(
                wire.create_erasure_request(ErasureDelivery(erasure_ids, signature), node_index)
            )
            for feedback_key in receipt.feedback_keys:
                save_key(feedback_key)
            if entries := [entry for key, entry in entries_by_id.items() if key in receipt.missing_ids]:
                delivery = ErasureDelivery(erasure_ids, signature, entries)
                self._send_request(wire.create_erasure_request(delivery, node_index))

        self._send_to_all_nodes(send_to_node, "the erasures")

    def close(self) -> None:
        for idle_connections in self._connections_by_node.values():
            while (connection := _take_connection(idle_connections)) is not None:
                connection.stream.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _send_to_all_nodes(self, send_to_node: Callable[[int], None], subject: str) -> None:
        with ThreadPoolExecutor(len(self.nodes)) as executor:
            futures = [executor.submit(send_to_node, node_index) for node_index in range(len(self.nodes))]
        errors = [error for future in futures if (error := future.exception())]
        for error in errors:
            if not isinstance(error, RetryLaterError):
                raise error
        if errors:
            causes = "; ".join(map(str, errors))
            raise RetryLaterError(f"{len(errors)} of {len(self.nodes)} nodes lack {subject}: {causes}")

    def _send_request(self, request: wire.Request[ReplyT]) -> ReplyT:
        call, poller = Call(self, request, time.monotonic()), select.poll()
        waiting_attempts: dict[int, _Attempt] = {}

        def continue_attempt(attempt: _Attempt) -> None:
            try:
                descriptor, event = next(attempt.exchange)
            except StopIteration as stop:
                attempt.close()
                http_status, body, prepared_version = stop.value
                call.record_reply(attempt.node, http_status, body, time.monotonic(), prepared_version)
            except OSError as error:
                attempt.close()
                call.record_failure(attempt.node, error, attempt.is_reused, time.monotonic())
            else:
                poller.register(descriptor, event)
                waiting_attempts[descriptor] = attempt

        try:
            while True:
                if (node := call.advance(time.monotonic())) is not None:
                    idle_connections = self._connections_by_node[node]
                    continue_attempt(_Attempt(node, idle_connections, node.encode_request(request), self.tls_context))
                if call.reply is not None:
                    return call.reply
                for descriptor, _ in poller.poll(max(0.0, call.wake_time - time.monotonic()) * 1000):
                    poller.unregister(descriptor)
                    continue_attempt(waiting_attempts.pop(descriptor))
                    if call.reply is not None:
                        return call.reply
        finally:
            for attempt in waiting_attempts.values():
                attempt.abort()
