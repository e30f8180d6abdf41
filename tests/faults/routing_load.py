"""Routing load that records every request: pipelined single queries, batches, and `RouterClient` with failover."""

import asyncio
import base64
import json
import multiprocessing
import random
import ssl
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

import httptools
import httpx
import msgspec
import numpy as np
import uvloop

from fedrouter.errors import FedRouterError
from fedrouter.router.client import RouterClient
from tests.faults.history import BATCH_REGION, COST_WEIGHTS, DECISION_DTYPE, FAILOVER_CLIENT_NAME, STATUS_NO_REPLY

REQUEST_TIMEOUT_SECONDS = 20.0
CONNECTION_COUNT = 4
BATCH_ROW_COUNT = 16
# New connections reach other workers of a node.
BURSTS_PER_CONNECTION = 100
_UNKNOWN_MODEL_INDEX = 255
# `Process.start` polls all children. If another thread joins one meanwhile, that child's exit status becomes 255.
PROCESS_TABLE_LOCK = threading.Lock()


@dataclass(frozen=True)
class RoutingLoadSettings:
    """`routers` has the entries of cluster.json. `requests_per_second` is an upper limit per node, in all processes."""

    history_directory: Path
    routers: list
    models: tuple
    requests_per_second: float
    process_count: int = 1
    ca_certificate: str | None = None


class _Reply(msgspec.Struct):
    table_version: int
    model: str = ""
    models: tuple[str, ...] = ()
    region: int = BATCH_REGION
    expected_quality: float = 0.0
    expected_cost: float = 0.0


_decode_reply = msgspec.json.Decoder(_Reply).decode


class _DecisionFile:
    def __init__(self, settings, node_name, process_index):
        self._path = settings.history_directory / "decisions" / f"{node_name}.{process_index}"
        self._model_indices = {name: index for index, name in enumerate(settings.models)}
        self._rows, self._flush_time = [], 0.0

    def record_reply(self, start_time, end_time, query_index, cost_weight_index, status, reply=None):
        """Add one row per decision; a batch covers consecutive queries from `query_index`."""
        reply = reply or _Reply(0)
        for offset, model in enumerate(getattr(reply, "models", ()) or (reply.model,)):
            self._rows.append(
                (
                    start_time, end_time, reply.table_version, reply.expected_quality, reply.expected_cost,
                    reply.region, query_index + offset, status, cost_weight_index,
                    self._model_indices.get(model, _UNKNOWN_MODEL_INDEX),
                )
            )  # fmt: skip
        if end_time > self._flush_time + 0.1:
            self.flush()

    def flush(self):
        with self._path.open("ab") as file:
            np.array(self._rows, DECISION_DTYPE).tofile(file)
        self._rows, self._flush_time = [], time.monotonic()


class _ReplyCollector:
    """Callbacks of the HTTP parser."""

    def __init__(self):
        self.parser = httptools.HttpResponseParser(self)
        self.replies = []
        self._body = b""

    def on_body(self, body):
        self._body += body

    def on_message_complete(self):
        self.replies.append((time.monotonic(), self.parser.get_status_code(), self._body))
        self._body = b""


def get_served_version(router, dimension, ca_certificate=None):
    """Return the version of one decision of the node, or 0 if it gives none."""
    context = (
        ssl.create_default_context(cadata=ca_certificate) if ca_certificate else ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    )
    try:
        response = httpx.post(
            f"{router['url']}/v1/route",
            json={"embedding": [1] * dimension},
            headers={"authorization": f"Bearer {router['token']}"},
            verify=context,
            trust_env=False,
        )
    except httpx.RequestError:
        return 0
    return response.json()["table_version"] if response.is_success else 0


def _encode_requests(router, queries):
    """Return [(query index, cost weight index, request bytes)] of single queries, and the same of batches."""
    texts = [base64.b64encode(query.tobytes()).decode() for query in queries]

    def encode_request(path, query_index, **fields):
        cost_weight_index = query_index % len(COST_WEIGHTS)
        body = json.dumps({**fields, "cost_weight": COST_WEIGHTS[cost_weight_index]})
        head = f"POST {path} HTTP/1.1\r\nHost: router\r\nAuthorization: Bearer {router['token']}\r\n"
        request = f"{head}Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}"
        return query_index, cost_weight_index, request.encode()

    singles = [encode_request("/v1/route", index, embedding=text) for index, text in enumerate(texts)]
    batches = [
        encode_request("/v1/route/batch", index, embeddings=queries[index : index + BATCH_ROW_COUNT].tolist())
        for index in range(0, len(queries), BATCH_ROW_COUNT)
    ]
    return singles, batches


async def _send_bursts(settings, router, requests, decision_file, stop_event):
    url = urlsplit(router["url"])
    context = ssl.create_default_context(cadata=settings.ca_certificate) if url.scheme == "https" else None
    requests_per_second = settings.requests_per_second / (CONNECTION_COUNT * settings.process_count)
    burst_size = int(np.clip(requests_per_second / 50, 1, 32))
    singles, batches = requests
    writer = None
    while not stop_event.is_set():
        burst = random.choices(batches) if random.random() < 0.02 else random.choices(singles, k=burst_size)
        collector, start_time = _ReplyCollector(), time.monotonic()
        try:
            async with asyncio.timeout(REQUEST_TIMEOUT_SECONDS):
                if writer is None:
                    reader, writer = await asyncio.open_connection(url.hostname, url.port, ssl=context)
                writer.write(b"".join(request for _, _, request in burst))
                while len(collector.replies) < len(burst) and (data := await reader.read(1 << 16)):
                    collector.parser.feed_data(data)
        except OSError:
            pass  # The requests without a reply are recorded below.
        missing_count = len(burst) - len(collector.replies)
        replies = collector.replies + [(time.monotonic(), STATUS_NO_REPLY, b"")] * missing_count
        for (query_index, cost_weight_index, _), (end_time, status, body) in zip(burst, replies, strict=True):
            reply = _decode_reply(body) if status == 200 else None
            decision_file.record_reply(start_time, end_time, query_index, cost_weight_index, status, reply)
        has_failed = replies[-1][1] != 200
        if writer and (has_failed or random.randrange(BURSTS_PER_CONNECTION) == 0):
            writer.transport.abort()
            writer = None
        interval_seconds = 0.02 if has_failed else burst_size / requests_per_second
        await asyncio.sleep(start_time + interval_seconds - time.monotonic())
    if writer:
        writer.transport.abort()


def _route_with_failover(settings, queries, stop_event):
    decision_file = _DecisionFile(settings, FAILOVER_CLIENT_NAME, 0)
    options = {}
    if settings.ca_certificate:
        options["ca_certificate_path"] = settings.history_directory / "ca.pem"
        options["ca_certificate_path"].write_text(settings.ca_certificate)
    client = RouterClient([router["url"] for router in settings.routers], token=settings.routers[0]["token"], **options)
    while not stop_event.wait(0.01):
        query_index, cost_weight_index = random.randrange(len(queries)), random.randrange(len(COST_WEIGHTS))
        start_time = time.monotonic()
        try:
            status, decision = 200, client.route(queries[query_index], cost_weight=COST_WEIGHTS[cost_weight_index])
        except FedRouterError as error:
            status, decision = error.http_status, None
        decision_file.record_reply(start_time, time.monotonic(), query_index, cost_weight_index, status, decision)
    decision_file.flush()


def _run_load_process(settings, process_index, started_barrier, stop_event):
    queries = np.load(settings.history_directory / "queries.npy")
    files = [_DecisionFile(settings, router["name"], process_index) for router in settings.routers]
    requests_by_router = [_encode_requests(router, queries) for router in settings.routers]
    local_stop_event = threading.Event()

    async def run_connections():
        async with asyncio.TaskGroup() as group:
            for router, requests, file in zip(settings.routers, requests_by_router, files, strict=True):
                for _ in range(CONNECTION_COUNT):
                    group.create_task(_send_bursts(settings, router, requests, file, local_stop_event))
            if process_index == 0:
                group.create_task(asyncio.to_thread(_route_with_failover, settings, queries, local_stop_event))
            while not stop_event.is_set() and multiprocessing.parent_process().is_alive():
                await asyncio.sleep(0.1)
            local_stop_event.set()

    started_barrier.wait()
    uvloop.run(run_connections())
    for file in files:
        file.flush()


class RoutingLoad:
    """Sends requests from construction until `stop`."""

    def __init__(self, settings):
        context = multiprocessing.get_context("spawn")
        self._stop_event = context.Event()
        started_barrier = context.Barrier(settings.process_count + 1, timeout=120)
        self._processes = [
            context.Process(target=_run_load_process, args=(settings, index, started_barrier, self._stop_event))
            for index in range(settings.process_count)
        ]
        with PROCESS_TABLE_LOCK:
            for process in self._processes:
                process.start()
        started_barrier.wait()

    def stop(self):
        self._stop_event.set()
        for process in self._processes:
            process.join()
        exit_codes = [process.exitcode for process in self._processes]
        assert not any(exit_codes), f"routing load processes ended with exit_codes={exit_codes}"
