"""An upstream that answers at once, so that only the proxy is measured. It prints its port.

`POST /fault` with the body `MODEL FAULT` makes that model fail in one of the ways of FAULTS. An empty body ends that.
"""

import asyncio
import base64
import functools
import itertools
import mmap

import msgspec
import uvloop
from aiohttp import web

from fedrouter.http.server.listeners import bind_listeners
from fedrouter.http.server.supervisor import supervise_workers
from fedrouter.simulation.world import create_world
from tests.support.mock_upstream import (
    DONE_EVENT,
    USAGE,
    encode_chunk,
    repeat_filler,
    reply_with_error,
    reply_with_events,
    reply_with_json,
)

WORKER_COUNT = 3
EVENT_COUNT = 100
LAST_WORD = "FINISHED"
_EVENTS = [*[encode_chunk("mock", " word")] * (EVENT_COUNT - 1), encode_chunk("mock", LAST_WORD, "stop")]
_MESSAGE = {"role": "assistant", "content": "word " * (EVENT_COUNT - 1) + LAST_WORD}
_COMPLETION = msgspec.json.encode(
    {"id": "c", "object": "chat.completion", "created": 1, "model": "mock", "usage": USAGE}
    | {"choices": [{"index": 0, "message": _MESSAGE, "finish_reason": "stop"}]}
)
FAULTS = {
    "503": reply_with_error(503),
    "429": reply_with_error(429, headers={"retry-after": "5"}),
    "400": reply_with_error(400),
    "no-choices": reply_with_json({"status": "ok"}),
    "reset": reply_with_events("abort"),
    "hang": lambda request, fields: asyncio.Event().wait(),
    "newlines": repeat_filler(b"", b"\n", interval_seconds=0.5),
}
# All workers share this memory.
_fault = mmap.mmap(-1, 256)
_fault[:] = b" " * len(_fault)


class _Request(msgspec.Struct):
    model: str
    stream: bool = False


async def handle_request(embedding_replies, request):
    body = await request.content.read()
    if request.path.endswith("/embeddings"):
        return web.Response(body=next(embedding_replies), content_type="application/json")
    if request.path == "/fault":
        _fault[:] = body.ljust(len(_fault))
        return web.Response()
    fields, fault = msgspec.json.decode(body, type=_Request), _fault[:].decode().split()
    if fault and fault[0] == fields.model:
        return await FAULTS[fault[1]](request, {})
    if not fields.stream:
        return web.Response(body=_COMPLETION, content_type="application/json")
    response = web.StreamResponse(headers={"content-type": "text/event-stream"})
    await response.prepare(request)
    for event in _EVENTS:
        await response.write(event)
    await response.write_eof(DONE_EVENT)
    return response


def serve_requests(listener, embedding_replies, heartbeat):
    heartbeat.start_in_thread()
    application = web.Application()
    application.router.add_post("/{path:.*}", functools.partial(handle_request, itertools.cycle(embedding_replies)))
    web.run_app(
        application,
        sock=listener,
        print=None,
        access_log=None,
        backlog=4096,
        handler_cancellation=True,
        loop=uvloop.new_event_loop(),
    )


def main():
    world = create_world(firm_count=40)
    vectors = [vector for index in range(40) for vector in world.sample_queries(index, 25).embeddings]
    replies = [
        msgspec.json.encode({"data": [{"index": 0, "embedding": base64.b64encode(v).decode()}]}) for v in vectors
    ]
    listeners = bind_listeners("127.0.0.1", 0, WORKER_COUNT)
    print(listeners[0].getsockname()[1], flush=True)
    supervise_workers({str(index): functools.partial(serve_requests, s, replies) for index, s in enumerate(listeners)})


if __name__ == "__main__":
    main()
