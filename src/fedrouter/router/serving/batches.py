"""Routes batches in time slices, so that a single query waits for at most one slice. See journal/routing-text.md."""

import asyncio
import time
from collections.abc import Awaitable, Generator
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders import Embedder
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import RequestHead, get_json_head
from fedrouter.policy.decision import BatchDecision
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.messages import parse_timeout_seconds
from fedrouter.router.serving.batch_backlog import BatchBacklog
from fedrouter.router.serving.batch_decoding import (
    decode_json_batch,
    decode_query_options,
    decode_raw_batch,
    is_raw_batch,
)
from fedrouter.router.serving.query_queue import QueryQueue
from fedrouter.router.state.counters import RequestCounters
from fedrouter.router.text_records import TextRecord, embed_and_record

MAX_BATCH_BODY_SIZE = 128 << 20

# A slice ends with the first step that ends after this time, which is less than a single query waits for its flush.
_SLICE_SECONDS = 240e-6
_STEP_ROW_COUNT = 128
_EMBEDDING_STEP_SIZE = 24 << 10
# Larger slices and steps are faster, and are used while no single queries arrive.
_LARGE_STEP_FACTOR = 4
# Without single queries, a slice lasts three times as long as the iteration before it. So under overload, reading and
# refusing requests takes at most a quarter of the time. See journal/lasting-overload.md.
_LONG_SLICE_FACTOR, _MAX_SLICE_SECONDS = 6, 0.25
# Batches earn this share of the time of all other work as credit. Otherwise single queries would starve them.
_SLICE_SHARE = 0.25
# A slice follows an iteration only if the credit is this many times the iteration's excess over an idle one. So slices
# follow the shortest iterations, and never prolong a burst of single queries.
_CREDIT_FACTOR = 8
_IDLE_ITERATION_SECONDS = 50e-6
# Batches run in the order of their arrival, so few hold their rows in memory at once. One slice in this many starts
# with the smallest, so that those need not wait for a large one or a backlog.
_SMALLEST_FIRST_INTERVAL = 4

Result = tuple[BatchDecision, list[bytes | memoryview]]
# Yields between steps. A yielded awaitable must be complete before the next step.
Steps = Generator[Awaitable[None] | None, None, Result]
# The result of the steps, or what they must await.
Outcome = Result | Awaitable[None]


class _RunnableBatch(NamedTuple):
    body_size: int
    connection: HttpConnection
    steps: Steps
    future: "asyncio.Future[Outcome]"


class BatchRouter:
    def __init__(self, engine: DecisionEngine, queue: QueryQueue, counters: RequestCounters) -> None:
        self._engine, self._queue, self._counters = engine, queue, counters
        self._backlog = BatchBacklog()
        self._runnable_batches: dict[_RunnableBatch, None] = {}
        self._slice_count, self._credit_seconds = 0, 0.0

    def add_request(self, connection: HttpConnection, head: RequestHead, body: bytes | memoryview) -> None:
        if self._backlog.is_full(parse_timeout_seconds(head.headers)):
            connection.send_reply(self._queue.refuse_requests(1))
            return
        is_overloaded = self._backlog.is_overloaded(len(body))

        async def create_reply() -> bytes:
            # The connection reads the start of its next request only after this handler has returned.
            if is_overloaded and connection.has_pipelined_input():
                return self._queue.refuse_requests(1)
            reply = await self._run_steps(len(body), connection, self._route_batch(head, memoryview(body)))
            self._backlog.count_answered_size(len(body))
            return reply

        self._backlog.add_task(task := asyncio.create_task(create_reply()), len(body))
        connection.reply_from_future(task)

    async def _run_steps(self, body_size: int, connection: HttpConnection, steps: Steps) -> bytes:
        start_time = time.perf_counter()
        while not isinstance(outcome := await self._queue_steps(body_size, connection, steps), tuple):
            await outcome
        batch, id_parts = outcome
        # Other batches are decided meanwhile, and share the next flush.
        await self._engine.flush_batch_async(batch)
        self._counters.count_duration(time.perf_counter() - start_time, 1)
        return _encode_batch_reply(batch, id_parts, self._engine.get_reply_headers(batch.table_version))

    def _queue_steps(self, body_size: int, connection: HttpConnection, steps: Steps) -> "asyncio.Future[Outcome]":
        loop = asyncio.get_running_loop()
        if not self._runnable_batches:
            loop.call_soon(self._try_slice, time.perf_counter())
        self._runnable_batches[_RunnableBatch(body_size, connection, steps, future := loop.create_future())] = None
        return future

    def _try_slice(self, pause_time: float) -> None:
        """This runs once in each event-loop iteration while a batch is runnable."""
        try:
            self._queue.flush_replies()
            iteration_seconds = (start_time := time.perf_counter()) - pause_time
            self._credit_seconds += _SLICE_SHARE * iteration_seconds
            factor = self._get_step_factor()
            if factor > 1 or self._credit_seconds >= _CREDIT_FACTOR * (iteration_seconds - _IDLE_ITERATION_SECONDS):
                seconds = 2 * _SLICE_SHARE * iteration_seconds * (_LONG_SLICE_FACTOR if factor > 1 else 1)
                self._run_slice(start_time + max(factor * _SLICE_SECONDS, min(seconds, _MAX_SLICE_SECONDS)))
                self._credit_seconds = max(self._credit_seconds - (time.perf_counter() - start_time), 0)
        finally:
            if self._runnable_batches:
                asyncio.get_running_loop().call_soon(self._try_slice, time.perf_counter())

    def _run_slice(self, end_time: float) -> None:
        """A batch that ends leaves the rest of the slice to the next."""
        self._slice_count, batches = self._slice_count + 1, list(self._runnable_batches)
        if self._slice_count % _SMALLEST_FIRST_INTERVAL == 0:
            batches.sort(key=lambda batch: batch.body_size)
        for batch in batches:
            if batch.connection.is_lost():
                batch.future.cancel()
            if not batch.future.done():
                _run_batch(batch, end_time)
            if batch.future.done():
                del self._runnable_batches[batch]
            if time.perf_counter() >= end_time:
                return

    def _get_step_factor(self) -> int:
        return 1 if self._queue.has_recent_queries() else _LARGE_STEP_FACTOR

    def _route_batch(self, head: RequestHead, body: memoryview) -> Steps:
        engine = self._engine
        engine.check_batch_backlog()
        table = engine.get_table()
        if is_raw_batch(head):
            engine.check_version(table, decode_query_options(head.query)[0])
            rows, options, input_tokens, cached_tokens = decode_raw_batch(
                body, head.query, table.embedding_space.dimension
            )
        else:
            rows, options, input_tokens, cached_tokens = yield from decode_json_batch(
                body, table.embedding_space.dimension
            )
            engine.check_version(engine.get_table(), options)
        embedder, embeddings, text_records = None, rows, list[TextRecord]()
        # Between two steps, a new table may come into force, and with it another embedder.
        while True:
            table, factor = engine.get_table(), self._get_step_factor()
            if isinstance(rows, list) and embedder is not engine.get_embedder():
                embedder = engine.get_embedder()
                step_size = factor * _EMBEDDING_STEP_SIZE
                embeddings, token_counts, text_records = yield from _embed_texts(embedder, rows, step_size)
                input_tokens = token_counts if input_tokens is None else input_tokens
                continue
            if not isinstance(rows, list):
                engine.check_vector_options(options)
            embeddings = table.convert_embeddings(embeddings, axis_count=2)
            for result in engine.route_batch(
                table, embeddings, options, input_tokens, factor * _STEP_ROW_COUNT, cached_tokens, text_records
            ):
                if result is not None:
                    return result
                yield None


def _run_batch(batch: _RunnableBatch, end_time: float) -> None:
    try:
        while (awaitable := next(batch.steps)) is None:
            if time.perf_counter() >= end_time:
                return
    except StopIteration as stop:
        batch.future.set_result(stop.value)
    except Exception as error:
        # This frame refers to the future, and that cycle would keep the batch's arrays.
        batch.future.set_exception(error.with_traceback(error.__traceback__ and error.__traceback__.tb_next))
    else:
        batch.future.set_result(awaitable)


def _encode_batch_reply(batch: BatchDecision, id_parts: list[bytes | memoryview], headers: bytes) -> bytes:
    """The IDs are the last field and most of the reply, and are copied only once."""
    parts = [msgspec.json.encode(batch).removesuffix(b"[]}"), *id_parts, b"}"]
    return b"".join([get_json_head(headers), b"%d\r\n\r\n" % sum(map(len, parts)), *parts])


def _embed_texts(
    embedder: Embedder, texts: list[str], min_step_size: int
) -> Generator[Awaitable[None] | None, None, tuple[NDArray[np.float32], list[int], list[TextRecord]]]:
    """Return the embeddings, the estimated token counts and the text records."""
    embeddings = np.empty((len(texts), embedder.embedding_space.dimension), np.float32)
    token_counts: list[int] = []
    text_records: list[TextRecord] = []

    def embed_step(end: int) -> None:
        start = len(token_counts)
        counts, records = embed_and_record(embedder, texts[start:end], embeddings[start:])
        token_counts.extend(counts)
        text_records.extend(records)

    step_size = 0
    for end, text in enumerate(texts, 1):
        step_size += len(text) + embeddings.shape[1]
        if step_size >= min_step_size or end == len(texts):
            step_size = 0
            if embedder.is_inline:
                embed_step(end)
            yield None if embedder.is_inline else asyncio.to_thread(embed_step, end)
    return embeddings, token_counts, text_records
