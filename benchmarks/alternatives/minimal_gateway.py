"""A lower bound for the gateway: its embedding, decision and three durable records, on callbacks and with no rule.

Usage: python -m benchmarks.gateway.cpu_per_request --minimal-gateway. See journal/gateway-profile.md.

It has no task or future, keys, budget, conversation, price, store, timeout, fallback or stream, and trusts its input.
"""

import asyncio
import functools
import gc
import sys
from pathlib import Path

import httptools
import msgspec
import uvloop

from fedrouter.router.in_process import Router
from fedrouter.router.options import RouteOptions
from fedrouter.router.queries import Query
from fedrouter.router.storage.log_files import append_content
from fedrouter.router.storage.record_log import RecordLog

_UPSTREAM_CONNECTION_COUNT, _MAX_IDLE_ITERATION_COUNT, _FULL_GROUP_SIZE = 128, 3, 32
_decode_document = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class Connection(asyncio.Protocol):
    def __init__(self, parser_type, handle_body):
        self._parts, self._handle_body = [], handle_body
        self.on_body = self._parts.append
        self.data_received = parser_type(self).feed_data

    def connection_made(self, transport):
        self.write = transport.write

    def on_message_complete(self):
        self._handle_body(self, b"".join(self._parts))
        self._parts.clear()


class UpstreamConnection(Connection):
    """It replaces itself once the upstream closes it as idle."""

    def __init__(self, gateway, port):
        super().__init__(httptools.HttpResponseParser, gateway.add_answer)
        self._gateway, self._port = gateway, port

    async def connect(self):
        await asyncio.get_running_loop().create_connection(lambda: self, "127.0.0.1", self._port)
        self._gateway.idle_upstreams.append(self)

    def connection_lost(self, error):
        self._gateway.idle_upstreams.remove(self)
        self._task = asyncio.create_task(self.connect())


class Gateway:
    def __init__(self, router, log_file):
        self._router, self._extract_text, self._loop = router, router.embedder.extract_text, asyncio.get_running_loop()
        self._log = RecordLog("usage", lambda parts: append_content(log_file, log_file.seek(0, 2), b"".join(parts)))
        self._requests, self._answers, self.idle_upstreams = [], [], []

    def add_request(self, caller, body):
        document = _decode_document(body)
        options = msgspec.json.decode(document.pop("fedrouter"), type=RouteOptions)
        query = Query(options, self._extract_text(msgspec.json.decode(document["messages"])))
        self._add_item(self._requests, (caller, document, query))

    def add_answer(self, upstream, body):
        self._add_item(self._answers, (*upstream.call, body, msgspec.json.decode(body).get("usage")))
        self.idle_upstreams.append(upstream)

    def _add_item(self, items, item):
        if not (self._requests or self._answers):
            self._loop.call_soon(self._fill_group, 0, 0)
        items.append(item)

    def _fill_group(self, previous_size, idle_count):
        idle_count = idle_count + 1 if (size := len(self._requests) + len(self._answers)) == previous_size else 0
        if idle_count < _MAX_IDLE_ITERATION_COUNT and size < _FULL_GROUP_SIZE:
            self._loop.call_soon(self._fill_group, size, idle_count)
            return
        requests, answers, self._requests, self._answers = self._requests, self._answers, [], []
        decisions = self._router.decide_queries([query for *_, query in requests]) if requests else []
        records = [(entry.decision_id[:30], entry.model, entry.expected_cost) for entry in decisions]
        records += [(decision.decision_id[:30], usage) for _, decision, _, usage in answers]
        position = self._log.append_record(msgspec.json.Encoder().encode_lines(records))
        self._log.add_callback(position, functools.partial(self._finish_group, requests, decisions, answers))

    def _finish_group(self, requests, decisions, answers):
        for caller, decision, body, _ in answers:
            body = b'%b,"fedrouter":{"decision_id":"%b"}}' % (body[: body.rindex(b"}")], decision.decision_id.encode())
            caller.write(b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body))
        if decisions:
            self._router.flush_decision(decisions[-1])  # This flush ran beside the other.
        for (caller, document, _), decision in zip(requests, decisions, strict=True):
            upstream, body = self.idle_upstreams.pop(), msgspec.json.encode(document | {"model": decision.model})
            upstream.call = caller, decision
            upstream.write(
                b"POST /v1/chat/completions HTTP/1.1\r\nhost: a\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body)
            )


async def serve_requests(upstream_port, credentials_path, directory):
    loop, router = asyncio.get_running_loop(), Router(credentials_path, directory, floor_directory=f"{directory}-floor")
    gateway = Gateway(router, (directory / "usage.log").open("wb", buffering=0))
    for _ in range(_UPSTREAM_CONNECTION_COUNT):
        await UpstreamConnection(gateway, upstream_port).connect()
    create_caller = functools.partial(Connection, httptools.HttpRequestParser, gateway.add_request)
    server = await loop.create_server(create_caller, "127.0.0.1", backlog=4096)
    gc.freeze()
    print(server.sockets[0].getsockname()[1], flush=True)
    await server.serve_forever()


if __name__ == "__main__":
    uvloop.run(serve_requests(int(sys.argv[1]), Path(sys.argv[2]), Path(sys.argv[3])))
