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
from fedrouter.router.request_decoding import QueryDecoder

# One iteration serves this many single queries, about 15 ms of work. Under lasting overload the rest get 503.
MAX_ITERATION_LOAD = 2048
# The backlog after a burst or a pause is served in full, so shedding starts only after this many such iterations.
_GRACE_ITERATION_COUNT = 2
# Longer queues gain nothing, and their bodies would leave the CPU's cache before they are decoded.
_MAX_QUEUE_LENGTH = 128
_REPLY_TEMPLATE = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"

OVERLOAD_REPLY = encode_error_reply(RetryLaterError("the node is overloaded", "overloaded"))


class QueryQueue:
    def __init__(self, engine: DecisionEngine, counters: RequestCounters) -> None:
        self._engine, self._counters = engine, counters
        self._connections: list[HttpConnection] = []
        self._bodies: list[bytes] = []
        self._start_time_ns = 0
        self._decoder: QueryDecoder | None = None
        self._decoder_table: RoutingTable | None = None
        self._call_soon = asyncio.get_running_loop().call_soon
        self._encode = msgspec.json.Encoder().encode
        self._is_end_scheduled = False
        self._iteration_load = 0
        self._overloaded_iteration_count = 0

    def add_request(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        if not self._bodies:
            self._start_time_ns = time.perf_counter_ns()
            self._schedule_iteration_end()
        self._connections.append(connection)
        self._bodies.append(body)
        if len(self._bodies) >= _MAX_QUEUE_LENGTH:
            self.flush_replies()

    def admit_load(self, load: int) -> bool:
        """Add work worth `load` single queries to this iteration, and return whether to do it."""
        self._schedule_iteration_end()
        is_full = self._iteration_load >= MAX_ITERATION_LOAD
        self._iteration_load += load
        return not is_full or self._overloaded_iteration_count < _GRACE_ITERATION_COUNT

    def flush_replies(self) -> None:
        connections, bodies = self._connections, self._bodies
        if not bodies:
            return
        self._connections, self._bodies = [], []
        if not self.admit_load(len(bodies)):
            self._counters.count_shed_requests(len(bodies))
            for connection in connections:
                connection.write(OVERLOAD_REPLY)
            return
        try:
            results = self._route_requests(bodies)
        except Exception as error:
            results = [convert_exception(error)] * len(bodies)
        encode = self._encode
        for connection, result in zip(connections, results, strict=True):
            if isinstance(result, Decision):
                body = encode(result)
                connection.write(_REPLY_TEMPLATE % (len(body), body))
            else:
                self._counters.count_error(result.http_status)
                connection.write(encode_error_reply(result))
        self._counters.count_duration(self._start_time_ns, len(bodies))

    def _schedule_iteration_end(self) -> None:
        if not self._is_end_scheduled:
            self._is_end_scheduled = True
            self._call_soon(self._end_iteration)

    def _end_iteration(self) -> None:
        self.flush_replies()
        is_overloaded = self._iteration_load > MAX_ITERATION_LOAD
        self._overloaded_iteration_count = self._overloaded_iteration_count + 1 if is_overloaded else 0
        self._iteration_load, self._is_end_scheduled = 0, False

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
