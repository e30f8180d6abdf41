"""Collects the single-query requests of one event-loop iteration, and answers them with one kernel call.

Their replies wait for the audit log, while the event loop decides the next requests.
"""

import asyncio
import contextvars
import functools
import itertools
import time

import msgspec
import numpy as np

from fedrouter.errors import FedRouterError, RetryLaterError
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import RequestHead, convert_exception, encode_error_reply, encode_reply
from fedrouter.policy.table.routing_table import RoutingTable, create_status_error
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.feedback.decision_ids import MAX_TOKEN_ROW_COUNT
from fedrouter.router.queries import Query, embed_queries, get_decision
from fedrouter.router.serving.decision_encoding import DecisionEncoder
from fedrouter.router.serving.load_shedding import LoadShedder
from fedrouter.router.serving.request_decoding import QueryDecoder, RouteRequest, decode_embedding, decode_route_request
from fedrouter.router.state.counters import RequestCounters

# Longer queues gain nothing, and their bodies would leave the CPU's cache before they are decoded.
_MAX_QUEUE_LENGTH = MAX_TOKEN_ROW_COUNT
# A larger request is decided by itself, after the smaller ones that arrived with it.
_MAX_QUEUED_BODY_SIZE = 48 << 10
# With this many decisions waiting for the disk, further requests are refused.
_MAX_WAITING_COUNT = 1 << 17
_RECENT_SECONDS = 10.0
_OVERLOAD_ERROR = RetryLaterError("the node is overloaded", "overloaded")


class _Replies(msgspec.Struct, gc=False):
    """The joined replies and the end of each. They wait for `row_count` audit records from `first_sequence`."""

    content: bytes
    ends: list[int]
    first_sequence: int = -1
    row_count: int = 0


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
        self._shedder, self._audit_log = LoadShedder(), engine.audit_writer.log
        self._waiting_count = 0
        self._has_slow_embedder = False
        self._tasks: set[asyncio.Task[None]] = set()

    def add_request(self, connection: HttpConnection, head: RequestHead, body: bytes) -> None:
        bodies = self._bodies
        if not bodies:
            self._start_time = time.perf_counter()
            self._schedule_iteration_end()
            if self._engine.get_table() is not self._table:
                self._switch_table()
        if len(body) > _MAX_QUEUED_BODY_SIZE or (self._has_slow_embedder and b'"query"' in body):
            self._tasks.add(task := asyncio.create_task(self._answer_slow_request(connection, body)))
            task.add_done_callback(self._tasks.discard)
            connection.defer_reply()
            return
        self._connections.append(connection)
        bodies.append(body)
        if len(bodies) >= _MAX_QUEUE_LENGTH:
            self.flush_replies()

    def shed_requests(self, request_count: int) -> bytes:
        """Return the replies that refuse `request_count` pipelined requests, or nothing if they are to be served.

        Refusing a request that is not pipelined would save only a quarter of its cost.
        """
        self._schedule_iteration_end()
        return self.refuse_requests(request_count) if self._shedder.shed_load(request_count) else b""

    def has_recent_queries(self) -> bool:
        return time.perf_counter() < self._start_time + _RECENT_SECONDS

    def refuse_requests(self, request_count: int) -> bytes:
        self._counters.count_shed_requests(request_count)
        return encode_error_reply(_OVERLOAD_ERROR) * request_count

    def flush_replies(self) -> None:
        connections, bodies = self._connections, self._bodies
        if not bodies:
            return
        self._connections, self._bodies = [], []
        try:
            if self._waiting_count < _MAX_WAITING_COUNT:
                replies = self._route_requests(bodies)
            else:
                self._counters.count_shed_requests(len(bodies))
                replies = _repeat_reply(encode_error_reply(_OVERLOAD_ERROR), len(bodies))
        except Exception as error:
            replies = self._repeat_error(error, len(bodies))
        self._shedder.count_served_load(len(bodies), self._start_time)
        # Consecutive replies to one connection share a system call, so a pipelined backlog drains several times faster.
        runs = []
        for index, connection, next_connection in zip(itertools.count(), connections, [*connections[1:], None]):
            if connection is not next_connection:
                connection.reserve_reply()
                runs.append((connection, index))
        self._waiting_count += len(bodies)
        write_replies = functools.partial(self._write_replies, replies, runs, self._start_time)
        self._audit_log.add_callback(replies.first_sequence, write_replies)

    def _write_replies(self, replies: _Replies, runs: list[tuple[HttpConnection, int]], start_time: float) -> None:
        """`runs` has each connection with the index of its last consecutive reply."""
        replies, start = self._confirm_replies(replies), 0
        content, ends = replies.content, replies.ends
        self._waiting_count -= len(ends)
        for connection, index in runs:
            connection.write_reserved_reply(content[start : (start := ends[index])])
        self._counters.count_duration(time.perf_counter() - start_time, len(ends))

    def _confirm_replies(self, replies: _Replies) -> _Replies:
        """Return `replies`, or errors if their audit records are refused."""
        try:
            if replies.row_count:
                self._engine.flush_records(replies.first_sequence, replies.row_count)
        except RetryLaterError as error:
            return self._repeat_error(error, len(replies.ends))
        return replies

    def _schedule_iteration_end(self) -> None:
        if not self._is_end_scheduled:
            self._is_end_scheduled = True
            self._schedule_end()

    def _end_iteration(self) -> None:
        self.flush_replies()
        self._shedder.end_iteration()
        self._is_end_scheduled = False

    def _route_requests(self, bodies: list[bytes]) -> _Replies:
        table = self._engine.get_table()
        if table is not self._table:
            table = self._switch_table()
        decoder, replies, first_sequence = self._decoder, [], -1
        errors = decoder.decode_bodies(bodies)
        if row_count := len(bodies) - len(errors):
            rows = self._engine.decide_rows(table, decoder.embeddings, decoder.parameters, decoder.contexts, row_count)
            first_sequence, headers = rows.first_sequence, self._engine.get_reply_headers(table.version)
            content, ends, failure_count = self._encoder.encode_replies(rows, row_count, headers)
            if not errors and not failure_count:
                return _Replies(content, ends, first_sequence, row_count)
            replies = [
                self._encode_error(create_status_error(status)) if status else content[start:end]
                for status, start, end in zip(rows.decisions["status"].tolist(), [0, *ends], ends, strict=False)
            ]
        for index, error in errors.items():
            replies.insert(index, self._encode_error(error))
        return _Replies(b"".join(replies), list(itertools.accumulate(map(len, replies))), first_sequence, row_count)

    def _switch_table(self) -> RoutingTable:
        engine = self._engine
        self._table = table = engine.get_table()

        def pack_options(request: RouteRequest) -> tuple[bytes, bytes]:
            packed_options = engine.pack_options(table, request)
            if request.query is None:
                engine.check_vector_options(request)
            return packed_options

        self._decoder = QueryDecoder(
            table.embedding_space.dimension, _MAX_QUEUE_LENGTH, pack_options, engine.get_embedder
        )
        self._encoder = DecisionEncoder(table, engine.token_encoder)
        self._has_slow_embedder = engine.embedder is not None and not engine.embedder.is_inline
        return table

    async def _answer_slow_request(self, connection: HttpConnection, body: bytes) -> None:
        """With `reply_from_future`, the reply would wait for all queries that arrive while `body` is routed."""
        self.flush_replies()
        start_time = time.perf_counter()
        try:
            reply = await self._route_slow_request(body)
        except Exception as error:
            reply = self._encode_error(convert_exception(error))
        self._counters.count_duration(time.perf_counter() - start_time, 1)
        connection.finish_reply(reply)

    async def _route_slow_request(self, body: bytes) -> bytes:
        engine, table = self._engine, self._engine.get_table()
        if engine.embedder is None or engine.embedder.is_inline:
            replies = self._route_requests([body])
            await self._audit_log.wait_until_finished(replies.first_sequence)
            return self._confirm_replies(replies).content
        embedder, request = None, decode_route_request(body)
        engine.check_version(table, request)
        query = Query(request, request.query)
        if request.query is None:
            query.embedding = np.frombuffer(decode_embedding(request.embedding, table.embedding_space.dimension), "<f4")
        # While a thread embeds, a table with another embedder may come into force.
        while request.query is not None and embedder is not engine.get_embedder():
            await asyncio.to_thread(embed_queries, embedder := engine.get_embedder(), [query])
            table = engine.get_table()
        decision = await engine.flush_decision_async(get_decision(engine.route_queries(table, [query])[0]))
        return encode_reply(200, msgspec.json.encode(decision), headers=engine.get_reply_headers(table.version))

    def _encode_error(self, error: FedRouterError, request_count: int = 1) -> bytes:
        self._counters.count_error(error.http_status, request_count)
        return encode_error_reply(error)

    def _repeat_error(self, error: Exception, request_count: int) -> _Replies:
        return _repeat_reply(self._encode_error(convert_exception(error), request_count), request_count)


def _repeat_reply(reply: bytes, count: int) -> _Replies:
    return _Replies(reply * count, [len(reply) * number for number in range(1, count + 1)])
