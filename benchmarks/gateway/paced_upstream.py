"""An upstream that answers at a model's pace, on raw sockets. It prints its port.

Each answer repeats the `seed` of its request. Each part of it has the time at which it was sent, after `STAMP_MARK`.
A request without a body gets the number of the others.
"""

import asyncio
import collections
import gc
import json
import re
import time

import httptools
import uvloop

from benchmarks.gateway.traffic import format_tool_call_id

FIRST_EVENT_MS, EVENT_INTERVAL_MS, EVENT_COUNT, WHOLE_REPLY_MS = 300, 34, 200, 2000
STAMP_MARK, STAMP_SIZE = b"@", 16
_STAMP = "@%016d"
_find_seed = re.compile(rb'"seed": ?([0-9]+)').search
_find_stream = re.compile(rb'"stream": ?true').search
_USAGE = {
    "prompt_tokens": 9000, "completion_tokens": EVENT_COUNT, "total_tokens": 9000 + EVENT_COUNT,
    "prompt_tokens_details": {"cached_tokens": 8000, "audio_tokens": 0},
    "completion_tokens_details": {"reasoning_tokens": 0, "audio_tokens": 0},
}  # fmt: skip
_ENVELOPE = {"id": "chatcmpl-" + 29 * "x", "created": 1_800_000_000, "model": "mock", "service_tier": "default"}
_STREAM_HEAD = b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ntransfer-encoding: chunked\r\n\r\n"


def encode_event(delta, finish_reason=None, usage=None):
    choices = [] if usage else [{"index": 0, "delta": delta, "logprobs": None, "finish_reason": finish_reason}]
    chunk = _ENVELOPE | {"object": "chat.completion.chunk", "system_fingerprint": "fp_0123456789", "choices": choices}
    return b"data: %b\n\n" % json.dumps(chunk | {"usage": usage}, separators=(",", ":")).encode()


def frame_chunk(content):
    """`content` has one stamp's format, which the result keeps."""
    return b"%x\r\n%b\r\n" % (len(content % 0), content)


def get_stamp():
    return time.monotonic_ns() // 1000


def format_receipt(number, stamp):
    """The answer's text names its request, and the time at which that arrived."""
    return f"#{number}:{stamp};"


_TEXT_CHUNK = frame_chunk(encode_event({"content": _STAMP}))
_ARGUMENT_CHUNK = frame_chunk(encode_event({"tool_calls": [{"index": 0, "function": {"arguments": _STAMP}}]}))


class Connection(asyncio.Protocol):
    request_count = 0

    def __init__(self, steps_by_ms):
        self._steps_by_ms, self._parts = steps_by_ms, []
        self.on_body = self._parts.append
        self.data_received = httptools.HttpRequestParser(self).feed_data

    def connection_made(self, transport):
        self._transport = transport

    def on_message_complete(self):
        body, stamp = b"".join(self._parts), get_stamp()
        self._parts.clear()
        if not body:
            return self._transport.write(b"HTTP/1.1 200 OK\r\ncontent-length: 16\r\n\r\n%16d" % self.request_count)
        Connection.request_count += 1
        number, is_stream = int(_find_seed(body, 0, 100)[1]), _find_stream(body, 0, 100)
        message = {"role": "assistant", "content": format_receipt(number, stamp) + _STAMP}
        if body.find(b'"tools"', 0, 300) > 0:
            function = {"name": "tool_0", "arguments": ""}
            message["tool_calls"] = [{"index": 0, "id": format_tool_call_id(number), "function": function}]
        steps = self._send_stream(message) if is_stream else self._send_reply(message)
        self._steps_by_ms[stamp // 1000 + (FIRST_EVENT_MS if is_stream else WHOLE_REPLY_MS)].append(steps)

    def _send_reply(self, message):
        choice = {"index": 0, "message": message | {"content": message["content"] + " word" * EVENT_COUNT}}
        reply = _ENVELOPE | {"object": "chat.completion", "choices": [choice | {"finish_reason": "stop"}]}
        body = json.dumps(reply | {"usage": _USAGE}).encode() % get_stamp()
        self._transport.write(b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%b" % (len(body), body))
        yield False

    def _send_stream(self, message):
        write, chunk = self._transport.write, _ARGUMENT_CHUNK if "tool_calls" in message else _TEXT_CHUNK
        write(_STREAM_HEAD + frame_chunk(encode_event(message)) % get_stamp())
        yield True
        for _ in range(EVENT_COUNT - 2):
            write(chunk % get_stamp())
            yield True
        end = encode_event({"content": _STAMP}, "stop") + encode_event({}, usage=_USAGE) + b"data: [DONE]\n\n"
        write(frame_chunk(end) % get_stamp() + b"0\r\n\r\n")
        yield False


async def serve_requests():
    steps_by_ms, next_ms = collections.defaultdict(list), get_stamp() // 1000
    server = await asyncio.get_running_loop().create_server(lambda: Connection(steps_by_ms), "127.0.0.1", backlog=4096)
    print(server.sockets[0].getsockname()[1], flush=True)
    while True:
        await asyncio.sleep(0.001)
        for due_ms in range(next_ms, next_ms := get_stamp() // 1000):
            for steps in steps_by_ms.pop(due_ms, ()):
                try:
                    if next(steps):
                        steps_by_ms[due_ms + EVENT_INTERVAL_MS].append(steps)
                except RuntimeError:  # The connection has closed.
                    continue


if __name__ == "__main__":
    gc.disable()  # A collection would pass for a delay in the proxy.
    uvloop.run(serve_requests())
