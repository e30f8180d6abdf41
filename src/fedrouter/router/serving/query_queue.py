"""Collects the single-query requests of one event-loop iteration, and answers them with one kernel call."""

import asyncio
import contextvars
import functools
import itertools
import time

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import RequestHead, convert_exception, encode_error_reply
from fedrouter.policy.table.routing_table import RoutingTable, create_status_error
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.serving.decision_encoding import DecisionEncoder
from fedrouter.router.serving.load_shedding import QUERY_SHEDDING_RATIO, LoadShedder
from fedrouter.router.serving.request_decoding import QueryDecoder
from fedrouter.router.state.counters import RequestCounters

# Longer queues gain nothing, and their bodies would leave the CPU's cache before they are decoded.
_MAX_QUEUE_LENGTH = 128
_OVERLOAD_ERROR = RetryLaterError("the node is overloaded", "overloaded")


class QueryQueue:
    _decoder: QueryDecoder
    _encoder: DecisionEncoder

    def __init__(self, engine: DecisionEngine, counters: RequestCounters) -> None:
        self._engine, self._counters = engine, counters
        self._connections: list[HttpConnection] = []
        self._bodies: list[bytes] = []
        self._start_time = 0.0
        self._table: RoutingTable | None = None
        # Without a context, each call would copy the current one.
        self._schedule_end = functools.partial(
            asyncio.get_running_loop().call_soon, self._end_iteration, context=contextvars.Context()
        )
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
        """Return the replies that refuse `request_count` requests, or nothing if they are to be served.

        The server asks only for batches and pipelined queries. Refusing any other would save a quarter of its cost.
        """
        self._schedule_iteration_end()
        if not self._shedder.shed_load(load or request_count):
            return b""
        self._counters.count_shed_requests(request_count)
        return encode_error_reply(_OVERLOAD_ERROR) * request_count

    def count_served_requests(self, request_count: int, load: int, start_time: float, shedding_ratio: float) -> None:
        self._shedder.count_served_load(load, start_time, shedding_ratio)
        self._counters.count_duration(time.perf_counter() - start_time, request_count)

    def flush_replies(self) -> None:
        connections, bodies = self._connections, self._bodies
        if not bodies:
            return
        self._connections, self._bodies = [], []
        try:
            content, ends = self._route_requests(bodies)
        except Exception as error:
            content, ends = _join_replies([self._encode_error(convert_exception(error), len(bodies))] * len(bodies))
        # Consecutive replies to one connection share a system call, so a pipelined backlog drains several times faster.
        start = 0
        for connection, next_connection, end in itertools.zip_longest(connections, connections[1:], ends):
            if connection is not next_connection:
                connection.write(content[start:end])
                start = end
        self.count_served_requests(len(bodies), len(bodies), self._start_time, QUERY_SHEDDING_RATIO)

    def _schedule_iteration_end(self) -> None:
        if not self._is_end_scheduled:
            self._is_end_scheduled = True
            self._schedule_end()

    def _end_iteration(self) -> None:
        self.flush_replies()
        self._shedder.end_iteration()
        self._is_end_scheduled = False

    def _route_requests(self, bodies: list[bytes]) -> tuple[bytes, list[int]]:
        """Return the replies, and the end of each."""
        table = self._engine.get_table()
        if table is not self._table:
            pack_parameters = functools.partial(self._engine.pack_parameters, table)
            self._decoder = QueryDecoder(table.embedding_space.dimension, _MAX_QUEUE_LENGTH, pack_parameters)
            self._encoder = DecisionEncoder(table, self._engine.audit_writer.stream_id, _MAX_QUEUE_LENGTH)
            self._table = table
        decoder, replies = self._decoder, []
        errors = decoder.decode_bodies(bodies)
        if row_count := len(bodies) - len(errors):
            decisions, sequence = self._engine.decide_rows(table, decoder.embeddings, decoder.parameters, row_count)
            content, ends, failure_count = self._encoder.encode_replies(decisions, row_count, sequence)
            if not errors and not failure_count:
                return content, ends
            replies = [
                self._encode_error(create_status_error(status)) if status else content[start:end]
                for status, start, end in zip(decisions["status"].tolist(), [0, *ends], ends, strict=False)
            ]
        for index, error in errors.items():
            replies.insert(index, self._encode_error(error))
        return _join_replies(replies)

    def _encode_error(self, error: FedRouterError, request_count: int = 1) -> bytes:
        self._counters.count_error(error.http_status, request_count)
        return encode_error_reply(error)


def _join_replies(replies: list[bytes]) -> tuple[bytes, list[int]]:
    return b"".join(replies), list(itertools.accumulate(map(len, replies)))
