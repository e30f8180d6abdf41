"""The models and the judge behind the gateways. Each call is recorded before it is answered.

Usage: python -m tests.faults.firm.provider HISTORY_DIRECTORY
"""

import asyncio
import contextlib
import json
import re
import socket
import sys
import time

import msgspec
import uvloop
from aiohttp import web

from tests.faults.firm.history import JUDGE_MODEL, Delivery
from tests.faults.history import HistoryWriter

# So high that the prompt cache of a conversation is worth more than any difference between the models.
PRICES = {"input_price": 1000.0, "cached_input_price": 0.0, "output_price": 1000.0}
OUTPUT_TOKENS = 8
_DIRECTIVE_PATTERN = re.compile(rb"request=(\w+) seconds=([0-9.]+) calls_tool=([01])")


def format_directive(request_id, seconds, calls_tool):
    """The last directive in a request names it, and says how to answer."""
    return f"request={request_id} seconds={seconds:.2f} calls_tool={calls_tool:d}"


def create_answer_message(request_id, calls_tool):
    if not calls_tool:
        return {"role": "assistant", "content": "The clause is enforceable."}
    call = {"id": f"call_{request_id}", "type": "function", "function": {"name": "search", "arguments": "{}"}}
    return {"role": "assistant", "content": None, "tool_calls": [call]}


def compute_cost(input_tokens):
    return (input_tokens * PRICES["input_price"] + OUTPUT_TOKENS * PRICES["output_price"]) / 1e6


async def _answer_chat(writer, request):
    fields = msgspec.json.decode(body := await request.read())
    request_id, seconds, calls_tool = map(bytes.decode, _DIRECTIVE_PATTERN.findall(body)[-1])
    message, seconds = create_answer_message(request_id, calls_tool == "1"), float(seconds)
    if (model := fields["model"]) == JUDGE_MODEL:
        message, seconds = {"role": "assistant", "content": '{"score": 0.75}'}, 0
    input_tokens = sum(len(entry["content"] or "") for entry in fields["messages"]) // 4
    cost = compute_cost(input_tokens)
    writer.record_event(Delivery(request_id=request_id, model=model, cost=cost, end_time=time.monotonic()))
    usage = {"prompt_tokens": input_tokens, "completion_tokens": OUTPUT_TOKENS}
    header = {"id": f"chatcmpl-{request_id}", "created": int(time.time()), "model": model}
    ending = {"index": 0, "finish_reason": "tool_calls" if "tool_calls" in message else "stop"}
    if not fields.get("stream"):
        choices = [{"message": message, **ending}]
        return web.json_response({**header, "object": "chat.completion", "choices": choices, "usage": usage})
    for call in message.get("tool_calls", ()):
        call["index"] = 0
    response = web.StreamResponse(headers={"content-type": "text/event-stream"})

    async def send_chunk(**chunk):
        await response.write(
            b"data: %b\n\n" % msgspec.json.encode(header | chunk | {"object": "chat.completion.chunk"})
        )

    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        await send_chunk(choices=[{"index": 0, "delta": message}])
        for _ in range(OUTPUT_TOKENS - 1):
            await asyncio.sleep(seconds / (OUTPUT_TOKENS - 1))
            await send_chunk(choices=[{"index": 0, "delta": {"content": " "}}])
        await send_chunk(choices=[{"delta": {}, **ending}])
        await send_chunk(choices=[], usage=usage)
        await response.write(b"data: [DONE]\n\n")
    return response


def main():
    writer, listener = HistoryWriter(sys.argv[1]), socket.create_server(("127.0.0.1", 0), backlog=4096)

    async def answer_chat(request):
        try:
            return await _answer_chat(writer, request)
        except ConnectionError:
            return web.Response(status=400)

    application = web.Application(client_max_size=1 << 24)
    application.router.add_post("/v1/chat/completions", answer_chat)
    print(json.dumps({"base_url": f"http://127.0.0.1:{listener.getsockname()[1]}/v1"}), flush=True)
    options = {"backlog": 4096, "print": None, "access_log": None, "shutdown_timeout": 1}
    web.run_app(application, sock=listener, loop=uvloop.new_event_loop(), **options)


if __name__ == "__main__":
    main()
