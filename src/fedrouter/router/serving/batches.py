"""Routes batches in time slices, so that a single query waits for at most one slice. See journal/routing-text.md."""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Generator

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedrouter.embedders import Embedder
from fedrouter.http.server.connection import HttpConnection
from fedrouter.http.server.messages import RequestHead, get_json_head
from fedrouter.policy.decision import BatchDecision
from fedrouter.router.engine import DecisionEngine
from fedrouter.router.messages import MAX_WAITING_BATCH_SIZE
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
# A pipelined backlog waits in the senders' buffers, where MAX_WAITING_BATCH_SIZE cannot count it. So this limit
# applies to a batch with another request behind it, once more than _MAX_BURST_SIZE has arrived since no batch was
# unfinished.
_MAX_PIPELINED_WAITING_SIZE = 2 << 20
_MAX_BURST_SIZE = 32 << 20

Result = tuple[BatchDecision, list[bytes | memoryview]]
# Yields between steps. A yielded awaitable must be complete before the next step.
Steps = Generator[Awaitable[None] | None, None, Result]


class BatchRouter:
    def __init__(self, engine: DecisionEngine, queue: QueryQueue, counters: RequestCounters) -> None:
        self._engine, self._queue, self._counters = engine, queue, counters
        # The future gets the batch's result, or what it must await before its next step.
        self._runnable_batches: deque[tuple[Steps, asyncio.Future[Awaitable[None] | Result]]] = deque()
        self._sizes_by_task: dict[asyncio.Task[bytes], int] = {}
        self._burst_size = 0
        self._credit_seconds = 0.0

    def add_request(self, connection: HttpConnection, head: RequestHead, body: bytes | memoryview) -> None:
        sizes = self._sizes_by_task.values()
        if (waiting_size := sum(sizes) - max(sizes, default=0)) > MAX_WAITING_BATCH_SIZE:
            connection.send_reply(self._queue.refuse_requests(1))
            return
        self._burst_size = len(body) + (self._burst_size if sizes else 0)
        is_overloaded = waiting_size > _MAX_PIPELINED_WAITING_SIZE and self._burst_size > _MAX_BURST_SIZE

        async def create_reply() -> bytes:
            # The connection reads the start of its next request only after this handler has returned.
            if is_overloaded and connection.has_pipelined_input():
                return self._queue.refuse_requests(1)
            return await self._run_steps(self._route_batch(head, memoryview(body)))

        task = asyncio.create_task(create_reply())
        self._sizes_by_task[task] = len(body)
        task.add_done_callback(self._sizes_by_task.pop)
        connection.reply_from_future(task)

    async def _run_steps(self, steps: Steps) -> bytes:
        start_time, loop = time.perf_counter(), asyncio.get_running_loop()
        while True:
            if not self._runnable_batches:
                loop.call_soon(self._try_slice, time.perf_counter())
            self._runnable_batches.append((steps, future := loop.create_future()))
            if isinstance(outcome := await future, tuple):
                break
            await outcome
        batch, id_parts = outcome
        # Other batches are decided meanwhile, and share the next flush.
        await self._engine.flush_batch_async(batch)
        self._counters.count_duration(time.perf_counter() - start_time, 1)
        return _encode_batch_reply(batch, id_parts, self._engine.get_reply_headers(batch.table_version))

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
        """A batch that ends leaves the rest of the slice to the next. One that uses it up goes to the queue's end."""
        batches = self._runnable_batches
        while batches:
            steps, future = batches.popleft()
            if future.cancelled():
                continue
            try:
                while (awaitable := next(steps)) is None and time.perf_counter() < end_time:
                    pass
            except StopIteration as stop:
                future.set_result(stop.value)
            except Exception as error:
                future.set_exception(error)
            else:
                batches.append((steps, future)) if awaitable is None else future.set_result(awaitable)
            if time.perf_counter() >= end_time:
                return

    def _get_step_factor(self) -> int:
        return 1 if self._queue.has_recent_queries() else _LARGE_STEP_FACTOR

    def _route_batch(self, head: RequestHead, body: memoryview) -> Steps:
        engine = self._engine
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
