"""A request is freed when it ends. A worker collects cycles among its older objects only every few minutes."""

import contextlib
import signal
import socket
import threading
from pathlib import Path

import httpx
import psutil
from aiohttp import web

from tests.support.cluster import wait_until
from tests.support.gateway import clear_shared_memory
from tests.support.mock_upstream import encode_chunk, reply_with_answer, reply_with_error, reply_with_events

EVENT = encode_chunk("mock", "one")


async def drop_connection(request, fields):
    request.transport.abort()
    return web.Response()


async def reply_with_text(request, fields):
    return web.Response(text="no JSON")


def test_no_outcome_leaves_a_request_in_a_reference_cycle(start_gateway, upstream, services, tmp_path):
    def has_no_request():
        count_path.write_text("")
        worker.send_signal(signal.SIGUSR1)
        return wait_until(count_path.read_text) == "0"

    def send_requests(timeout_seconds=60, **fields):
        for is_stream in (False, True):
            clear_shared_memory(gateway.data_directory)
            body = {"model": "auto", "stream": is_stream, "messages": [{"role": "user", "content": "Draft a lease"}]}
            with contextlib.suppress(httpx.ReadTimeout):
                gateway.http.post("/v1/chat/completions", json=body | fields, timeout=timeout_seconds)
        wait_until(has_no_request)

    count_path, (*models, slow_model, unreachable_model) = tmp_path / "count", services.models
    environment = {"PYTHONPATH": str(Path(__file__).with_name("no_collection")), "COUNT_PATH": str(count_path)}
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        upstreams = {model: {"base_url": upstream.url} for model in models}
        upstreams[slow_model] = {"base_url": upstream.url, "timeout_seconds": 0.2}
        upstreams[unreachable_model] = {"base_url": f"http://127.0.0.1:{closed_port.getsockname()[1]}/v1"}
        with start_gateway(upstreams, environment=environment) as gateway:
            (worker,) = psutil.Process(gateway.process.pid).children()
            cut_stream = reply_with_events(EVENT, 0.05, "abort")
            for handler in (reply_with_answer(), reply_with_error(500), drop_connection, cut_stream, reply_with_text):
                upstream.handlers.update(dict.fromkeys(services.models, handler))
                send_requests()
            send_requests(model=unreachable_model)
            send_requests(fedrouter={"max_cost": 1e-12})
            for steps in ((), (EVENT,)):
                upstream.handlers.update(dict.fromkeys(services.models, reply_with_events(*steps, threading.Event())))
                send_requests(model=slow_model)
                send_requests(0.3, model=models[0])
