"""An upstream with the chat, Responses and Messages APIs, whose reply for each model is set by the test."""

import asyncio
import contextlib
import json
import threading
import uuid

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
    """A step is bytes to send, seconds or a threading.Event to wait for, or "abort" to reset the connection."""

    async def handle_request(request, fields):
        response = web.StreamResponse(headers={"content-type": "text/event-stream"})
        await response.prepare(request)
        for step in steps:
            if isinstance(step, bytes):
                await response.write(step)
            elif isinstance(step, float):
                await asyncio.sleep(step)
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


def repeat_filler(start, filler, interval_seconds=0.01):
    async def handle_request(request, fields):
        await (response := web.StreamResponse()).prepare(request)
        await response.write(start)
        while True:
            await response.write(filler)
            await asyncio.sleep(interval_seconds)

    return handle_request


def reply_with_json(document, status=200):
    async def handle_request(request, fields):
        return web.json_response(document, status=status)

    return handle_request


def encode_typed_event(event_type, **fields):
    return f"event: {event_type}\ndata: {json.dumps({'type': event_type, **fields})}\n\n".encode()


def create_chat_answer(model, tool_call_id=None):
    """Like the next two functions, return a whole reply and the events of its stream."""
    message = {"role": "assistant", "content": "one two"}
    events = [encode_chunk(model, "one"), encode_chunk(model, " two", "stop"), encode_chunk(model, usage=USAGE)]
    if tool_call_id:
        function = {"name": "search", "arguments": "{}"}
        message["tool_calls"] = [{"index": 0, "id": tool_call_id, "type": "function", "function": function}]
        events.insert(1, encode_chunk(model, choices=[{"index": 0, "delta": {"tool_calls": message["tool_calls"]}}]))
    choice = {"index": 0, "message": message, "finish_reason": "stop"}
    reply = {"id": "c", "object": "chat.completion", "created": 1, "model": model, "choices": [choice], "usage": USAGE}
    return reply, [*events, DONE_EVENT]


def create_responses_answer(model, tool_call_id=None):
    part, indices = (
        {"type": "output_text", "text": "one two", "annotations": []},
        {"output_index": 0, "content_index": 0},
    )
    message = {"type": "message", "id": "msg_1", "role": "assistant", "status": "completed", "content": [part]}
    call = {"type": "function_call", "call_id": tool_call_id, "name": "search", "arguments": "{}"}
    start = {"id": f"resp_{uuid.uuid4().hex}", "object": "response", "model": model, "error": None, "output": []}
    usage = {"input_tokens": 3, "input_tokens_details": {"cached_tokens": 1}, "output_tokens": 2, "total_tokens": 5}
    reply = start | {"created_at": 1, "status": "completed", "output": [message, *[call] * bool(tool_call_id)]}
    return reply | {"usage": usage}, [
        encode_typed_event("response.created", response=start),
        encode_typed_event("response.output_item.added", output_index=0, item=message | {"content": []}),
        encode_typed_event("response.content_part.added", part=part | {"text": ""}, **indices),
        encode_typed_event("response.output_text.delta", delta="one two", item_id="msg_1", **indices),
        encode_typed_event("response.completed", response=reply | {"usage": usage}),
    ]


def create_messages_answer(model, tool_call_id=None):
    calls = [{"type": "tool_use", "id": tool_call_id, "name": "search", "input": {}}] * bool(tool_call_id)
    usage = {"input_tokens": 2, "cache_read_input_tokens": 1, "output_tokens": 2}
    start = {"id": "msg_1", "type": "message", "role": "assistant", "model": model, "content": []}
    reply = start | {
        "content": [{"type": "text", "text": "one two"}, *calls],
        "stop_reason": "end_turn",
        "usage": usage,
    }
    return reply, [
        encode_typed_event("message_start", message=start | {"usage": usage | {"output_tokens": 1}}),
        encode_typed_event("ping"),
        encode_typed_event("content_block_start", index=0, content_block={"type": "text", "text": ""}),
        encode_typed_event("content_block_delta", index=0, delta={"type": "text_delta", "text": "one two"}),
        *(encode_typed_event("content_block_start", index=1, content_block=call) for call in calls),
        encode_typed_event("message_delta", delta={"stop_reason": "end_turn"}, usage={"output_tokens": 2}),
        encode_typed_event("message_stop"),
    ]


def reply_with_answer(tool_call_id=None):
    """Answer "one two" in the API of the request, with 3 input tokens of which 1 is cached, and 2 output tokens."""
    functions = {"responses": create_responses_answer, "messages": create_messages_answer}

    async def handle_request(request, fields):
        reply, events = functions.get(request.url.name, create_chat_answer)(fields["model"], tool_call_id)
        if fields.get("stream"):
            return await reply_with_events(*events)(request, fields)
        return web.json_response(reply, headers={"x-request-id": "request-1", "set-cookie": "a=b"})

    return handle_request


class MockUpstream:
    """`requests` holds (headers, body) of each call, and `handlers` overrides the reply by upstream model name.

    Like OpenAI, it refuses the unknown field of a worker's first call, unless `accepts_proxy_field`. Such a call is in
    `refused_requests` instead, and the gateway must repeat it without the field.
    """

    def __init__(self):
        self.url = None
        self.reset()

    def reset(self):
        self.requests, self.handlers, self.cancelled_models = [], {}, []
        self.refused_requests, self.accepts_proxy_field = [], False

    @property
    def requested_models(self):
        return [json.loads(body)["model"] for _, body in self.requests]

    async def handle_request(self, request):
        if request.headers.get("upgrade") == "websocket":
            return await self._handle_web_socket(request)
        body = await request.content.read()
        fields = json.loads(body)
        if "disable_fallbacks" in fields and not self.accepts_proxy_field:
            self.refused_requests.append((request.headers, body))
            return await reply_with_error(400, "unknown_parameter")(request, fields)
        self.requests.append((request.headers, body))
        model = fields["model"]
        try:
            return await self.handlers.get(model, reply_with_answer())(request, fields)
        except asyncio.CancelledError:
            self.cancelled_models.append(model)
            raise

    async def _handle_web_socket(self, request):
        """Each event counts as a request of the Responses API."""
        await (socket := web.WebSocketResponse()).prepare(request)
        async for message in socket:
            self.requests.append((request.headers, message.data.encode()))
            for event in create_responses_answer(message.json()["model"])[1]:
                await socket.send_str(event.partition(b"data: ")[2].decode())
        return socket


@contextlib.contextmanager
def run_mock_upstream(tls_context=None, upstream=None):
    """`upstream` is another object with `handle_request`."""
    upstream, loop = upstream or MockUpstream(), asyncio.new_event_loop()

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
