"""Routing load that records every request: pipelined single queries, batches and feedback, sent directly to nodes."""

import asyncio
import contextlib
import multiprocessing
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import httptools
import numpy as np
import uvloop

from tests.faults.client_load import run_async_client, run_sync_client
from tests.faults.completions import CompletionRecorder
from tests.faults.decision_file import DecisionFile
from tests.faults.follow_ups import send_feedback, send_tool_exchanges
from tests.faults.history import STATUS_NO_REPLY, has_texts
from tests.faults.node_requests import create_tls_context, decode_reply, encode_requests, get_node_kind

REQUEST_TIMEOUT_SECONDS = 20.0
CONNECTION_COUNT = 4
MAX_BURST_SIZE = 64
# New connections reach other workers of a node.
BURSTS_PER_CONNECTION = 100
# The rate of a gateway or an application, as a fraction of that of a server.
_EMBEDDED_RATE_FRACTION = 0.1
# `Process.start` polls all children. If another thread joins one meanwhile, that child's exit status becomes 255.
PROCESS_TABLE_LOCK = threading.Lock()


@dataclass(frozen=True)
class RoutingLoadSettings:
    """`requests_per_second` is an upper limit per node, over `process_count` processes.

    Direct requests go to `target_names`, by default to all `nodes`. `client_index` is unique among the machines.
    """

    history_directory: Path
    nodes: list
    models: tuple
    requests_per_second: float
    process_count: int = 1
    ca_certificate: str | None = None
    marker: str = ""
    target_names: tuple = ()
    client_index: int = 0


class _ReplyCollector:
    """Callbacks of the HTTP parser."""

    def __init__(self):
        self.parser = httptools.HttpResponseParser(self)
        self.replies = []
        self.incomplete_body = b""

    def on_body(self, body):
        self.incomplete_body += body

    def on_message_complete(self):
        self.replies.append((time.monotonic(), self.parser.get_status_code(), self.incomplete_body))
        self.incomplete_body = b""


class _CompletionCollector(_ReplyCollector):
    """Also keeps the headers, of one reply."""

    def __init__(self):
        super().__init__()
        self.headers = {}

    def on_header(self, name, value):
        self.headers[name.decode().lower()] = value.decode()


async def _send_bursts(settings, node, requests, decision_file, stop_event):
    url, is_server = urlsplit(node["url"]), get_node_kind(node) == "server"
    context = create_tls_context(settings.ca_certificate) if url.scheme == "https" else None
    requests_per_second = settings.requests_per_second / (CONNECTION_COUNT * settings.process_count)
    requests_per_second *= 1 if is_server else _EMBEDDED_RATE_FRACTION
    burst_size = int(np.clip(requests_per_second / 50, 1, MAX_BURST_SIZE)) if is_server else 1
    singles, batches = requests
    writer, scheduled_time, is_gateway = None, time.monotonic(), get_node_kind(node) == "gateway"
    completion_recorder = CompletionRecorder(settings.history_directory, node["name"], decision_file)
    while not stop_event.is_set():
        burst = random.choices(batches) if batches and random.random() < 0.02 else random.choices(singles, k=burst_size)
        collector, start_time = _CompletionCollector() if is_gateway else _ReplyCollector(), time.monotonic()
        with contextlib.suppress(OSError):  # The requests without a reply are recorded below.
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                if writer is None:
                    reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=context)
                writer.write(b"".join(request.content for request in burst))
                while len(collector.replies) < len(burst) and (data := await reader.read(1 << 16)):
                    collector.parser.feed_data(data)
        missing_count = len(burst) - len(collector.replies)
        replies = collector.replies + [(time.monotonic(), STATUS_NO_REPLY, b"")] * missing_count
        for (query_index, option_index, row_count, _), (end_time, status, body) in zip(burst, replies, strict=True):
            if (row_count, status) == (0, 400):
                continue
            reply = decode_reply(node, body) if status == 200 else None
            assert reply is None or max(len(reply.models), 1) == row_count, f"expected {row_count} rows: {reply}"
            decision_file.record_reply(start_time, end_time, query_index, option_index, status, reply)
        if is_gateway and collector.parser.get_status_code() == 200:
            body = collector.incomplete_body or replies[0][2]
            completion_recorder.record_reply(burst[0], start_time, collector.headers, body, bool(missing_count))
        has_failed = replies[-1][1] not in (200, 400)
        if writer and (has_failed or random.randrange(BURSTS_PER_CONNECTION) == 0):
            writer.transport.abort()
            writer = None
        # A connection catches up on at most 0.2 s of its schedule.
        scheduled_time = max(scheduled_time + len(burst) / requests_per_second, time.monotonic() - 0.2)
        scheduled_time = time.monotonic() + 0.02 if has_failed else scheduled_time
        await asyncio.sleep(scheduled_time - time.monotonic())
    if writer:
        writer.transport.abort()


def _run_load_process(settings, process_index, started_barrier, stop_event):
    """The process with index `process_count` runs the clients and no direct requests."""
    queries, local_stop_event = np.load(settings.history_directory / "queries.npy"), threading.Event()
    coroutines, files = [], []
    random.seed(f"{settings.client_index} {process_index}")
    for node in settings.nodes if process_index < settings.process_count else ():
        if node["name"] in (settings.target_names or [node["name"]]):
            files.append(DecisionFile(settings.history_directory, node["name"], process_index, settings.models))
            requests = encode_requests(node, queries, settings.marker)
            for _ in range(CONNECTION_COUNT):
                coroutines.append(_send_bursts(settings, node, requests, files[-1], local_stop_event))
            if process_index == 0:
                coroutines.append(asyncio.to_thread(send_feedback, settings, node, files[-1], local_stop_event))
            if process_index == 0 and get_node_kind(node) == "gateway" and has_texts(queries):
                coroutines.append(asyncio.to_thread(send_tool_exchanges, settings, node, queries, local_stop_event))
    if process_index == settings.process_count:
        coroutines.append(asyncio.to_thread(run_sync_client, settings, queries, local_stop_event))
        coroutines.append(run_async_client(settings, queries, local_stop_event))

    async def run_coroutines():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(len(coroutines)))
        async with asyncio.TaskGroup() as group:
            for coroutine in coroutines:
                group.create_task(coroutine)
            try:
                while not stop_event.is_set() and multiprocessing.parent_process().is_alive():
                    await asyncio.sleep(0.1)
            finally:
                local_stop_event.set()

    started_barrier.wait()
    uvloop.run(run_coroutines())
    for file in files:
        file.flush()


class RoutingLoad:
    """Sends requests from construction until the end of its `with` block."""

    def __init__(self, settings):
        context = multiprocessing.get_context("spawn")
        self._stop_event = context.Event()
        started_barrier = context.Barrier(settings.process_count + 2, timeout=120)
        self._processes = [
            context.Process(target=_run_load_process, args=(settings, index, started_barrier, self._stop_event))
            for index in range(settings.process_count + 1)
        ]
        with PROCESS_TABLE_LOCK:
            for process in self._processes:
                process.start()
        started_barrier.wait()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._stop_event.set()
        for process in self._processes:
            process.join()
        exit_codes = [process.exitcode for process in self._processes]
        assert not any(exit_codes), f"routing load processes ended with exit_codes={exit_codes}"
