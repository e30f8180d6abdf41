"""An OpenAI-compatible upstream whose reply for each model is set by the test."""

import asyncio
import contextlib
import json
import threading

from aiohttp import web

USAGE = {
    "prompt_tokens": 3, "completion_tokens": 2, "total_tokens": 5,
    "prompt_tokens_details": {"cached_tokens": 1}, "completion_tokens_details": {"reasoning_tokens": 1},
}  # fmt: skip
DONE_EVENT = b"data: [DONE]\n\n"


def encode_chunk(model, content=None, finish_reason=None, **fields):
    choices = [] if content is None else [{"index": 0, "delta": {"content": content}, "finish_reason": finish_reason}]
    chunk = {"id": "c", "object": "chat.completion.chunk", "created": 1, "model": model, "choices": choices, **fields}
    return b"data: %b\n\n" % json.dumps(chunk).encode()


def reply_with_events(*steps):
    """A step is bytes to send, a threading.Event to wait for, or "abort" to reset the connection."""

    async def handle_request(request, fields):
        response = web.StreamResponse(headers={"content-type": "text/event-stream"})
        await response.prepare(request)
        for step in steps:
            if isinstance(step, bytes):
                await response.write(step)
            elif step == "abort":
                request.transport.abort()
            else:
                while not step.is_set():
                    await asyncio.sleep(0.01)
        return response

    return handle_request


def reply_with_error(status, code="mock_error", headers=None):
    """The message quotes the request, as real providers' messages can."""

    async def handle_request(request, fields):
        error = {"message": f"rejected {fields.get('messages')}", "type": "mock", "param": "messages", "code": code}
        return web.json_response({"error": error}, status=status, headers=headers)

    return handle_request


async def reply_with_completion(request, fields):
    choice = {"index": 0, "message": {"role": "assistant", "content": "one two"}, "finish_reason": "stop"}
    reply = {"id": "c", "object": "chat.completion", "created": 1, "model": fields["model"], "choices": [choice]}
    return web.json_response({**reply, "usage": USAGE}, headers={"x-request-id": "request-1", "set-cookie": "a=b"})


class MockUpstream:
    """`requests` holds (headers, body) of each call, and `handlers` overrides the reply by upstream model name."""

    def __init__(self):
        self.url = None
        self.reset()

    def reset(self):
        self.requests, self.handlers, self.cancelled_models = [], {}, []

    @property
    def requested_models(self):
        return [json.loads(body)["model"] for _, body in self.requests]

    async def handle_request(self, request):
        body = await request.content.read()
        self.requests.append((request.headers, body))
        fields = json.loads(body)
        model = fields["model"]
        events = (
            encode_chunk(model, "one"),
            encode_chunk(model, " two", "stop"),
            encode_chunk(model, usage=USAGE),
            DONE_EVENT,
        )
        default_handler = reply_with_events(*events) if fields.get("stream") else reply_with_completion
        try:
            return await self.handlers.get(model, default_handler)(request, fields)
        except asyncio.CancelledError:
            self.cancelled_models.append(model)
            raise


@contextlib.contextmanager
def run_mock_upstream(tls_context=None):
    upstream, loop = MockUpstream(), asyncio.new_event_loop()

    async def start_server():
        runner = web.ServerRunner(web.Server(upstream.handle_request, handler_cancellation=True), shutdown_timeout=0.1)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0, ssl_context=tls_context).start()
        return runner

    runner = loop.run_until_complete(start_server())
    upstream.port = runner.addresses[0][1]
    upstream.url = f"{'https' if tls_context else 'http'}://127.0.0.1:{upstream.port}/v1"
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    try:
        yield upstream
    finally:
        asyncio.run_coroutine_threadsafe(runner.cleanup(), loop).result()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
