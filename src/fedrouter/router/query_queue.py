"""Collects the single-query requests of one event-loop iteration, and answers them with one kernel call."""

import asyncio
import functools
import time

import msgspec

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.policy.decision import Decision
from fedrouter.policy.table import RoutingTable
from fedrouter.router.counters import RequestCounters
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.http.connection import HttpConnection
from fedrouter.router.http.messages import RequestHead, convert_exception, encode_error_reply
from fedrouter.router.load_shedding import LoadShedder
from fedrouter.router.request_decoding import QueryDecoder

# Longer queues gain nothing, and their bodies would leave the CPU's cache before they are decoded.
_MAX_QUEUE_LENGTH = 128
_REPLY_TEMPLATE = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"
_OVERLOAD_REPLY = encode_error_reply(RetryLaterError("the node is overloaded", "overloaded"))


class QueryQueue:
    def __init__(self, engine: DecisionEngine, counters: RequestCounters) -> None:
        self._engine, self._counters = engine, counters
        self._connections: list[HttpConnection] = []
        self._bodies: list[bytes] = []
        self._start_time = 0.0
        self._decoder: QueryDecoder | None = None
        self._decoder_table: RoutingTable | None = None
        self._call_soon = asyncio.get_running_loop().call_soon
        self._encode = msgspec.json.Encoder().encode
        self._is_end_scheduled = False
        self._shedder = LoadShedder()

    def add_request(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        bodies = self._bodies
        if not bodies:
            self._start_time = time.perf_counter()
            self._schedule_iteration_end()
        self._connections.append(connection)
        bodies.append(body)
        if len(bodies) >= _MAX_QUEUE_LENGTH:
            self.flush_replies()

    def shed_requests(self, request_count: int, load: int | None = None) -> bytes:
        """Return the replies that refuse `request_count` requests, or nothing if they are to be served."""
        self._schedule_iteration_end()
        if not self._shedder.shed_load(load or request_count):
            return b""
        self._counters.count_shed_requests(request_count)
        return _OVERLOAD_REPLY * request_count

    def count_served_requests(self, request_count: int, load: int, start_time: float) -> None:
        self._shedder.count_served_load(load, start_time)
        self._counters.count_duration(time.perf_counter() - start_time, request_count)

    def flush_replies(self) -> None:
        connections, bodies = self._connections, self._bodies
        if not bodies:
            return
        self._connections, self._bodies = [], []
        if self.shed_requests(len(bodies)):
            for connection in connections:
                connection.write(_OVERLOAD_REPLY)
            return
        try:
            results = self._route_requests(bodies)
        except Exception as error:
            results = [convert_exception(error)] * len(bodies)
        encode = self._encode
        # Consecutive replies to one connection share a system call, so a pipelined backlog drains several times faster.
        replies: list[bytes] = []
        for connection, next_connection, result in zip(connections, [*connections[1:], None], results, strict=True):
            if isinstance(result, Decision):
                body = encode(result)
                reply = _REPLY_TEMPLATE % (len(body), body)
            else:
                self._counters.count_error(result.http_status)
                reply = encode_error_reply(result)
            if connection is next_connection:
                replies.append(reply)
            elif replies:
                connection.write(b"".join([*replies, reply]))
                replies.clear()
            else:
                connection.write(reply)
        self.count_served_requests(len(bodies), len(bodies), self._start_time)

    def _schedule_iteration_end(self) -> None:
        if not self._is_end_scheduled:
            self._is_end_scheduled = True
            self._call_soon(self._end_iteration)

    def _end_iteration(self) -> None:
        self.flush_replies()
        self._shedder.end_iteration()
        self._is_end_scheduled = False

    def _route_requests(self, bodies: list[bytes]) -> list[Decision | FedRouterError]:
        table = self._engine.get_table()
        if self._decoder is None or table is not self._decoder_table:
            pack_parameters = functools.partial(self._engine.pack_parameters, table)
            self._decoder, self._decoder_table = QueryDecoder(table.embedding_space.dimension, pack_parameters), table
        embeddings, parameters, errors = self._decoder.decode_bodies(bodies)
        results = self._engine.route_queries(table, embeddings, parameters) if parameters else []
        for index, error in errors.items():
            results.insert(index, error)
        return results
