"""The models and the judge behind the gateways. Each call is billed, by their own count, before it is answered.

Usage: python -m tests.faults.firm.provider HISTORY_DIRECTORY MODEL...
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

from tests.faults.firm.billing_provider import ENCODERS, Charge, count_input_tokens
from tests.faults.firm.history import JUDGE_MODEL, Delivery
from tests.faults.history import HistoryWriter
from tests.support.mock_upstream import encode_typed_event

# Input and output prices, so high that a conversation's prompt cache is worth more than any difference in quality.
_PRICES = (1000, 4000), (1250, 2000), (800, 3000), (1500, 5000), (2000, 1000), (500, 1500)
# Of the first three models, which are never blocked.
DEAREST_STABLE_INDEX = 1
OUTPUT_TOKENS, TOKENS_PER_FILE = 8, 3000
_DELTAS = {
    "responses": encode_typed_event("response.output_text.delta", delta=" ", output_index=0, content_index=0),
    "messages": encode_typed_event("content_block_delta", index=0, delta={"type": "text_delta", "text": " "}),
}
_DIRECTIVE_PATTERN = re.compile(rb"request=(\w+) seconds=([0-9.]+) calls_tool=([01])")


def format_directive(request_id, seconds, calls_tool):
    """The last directive in a request names it, and says how to answer."""
    return f"request={request_id} seconds={seconds:.2f} calls_tool={calls_tool:d}"


def create_answer_message(request_id, calls_tool):
    if not calls_tool:
        return {"role": "assistant", "content": "The clause is enforceable."}
    call = {"id": f"call_{request_id}", "type": "function", "function": {"name": "search", "arguments": "{}"}}
    return {"role": "assistant", "content": None, "tool_calls": [call]}


def assign_prices(models):
    return dict(zip((*models, JUDGE_MODEL), _PRICES, strict=True))


def compute_cost(prices, input_tokens, output_tokens=OUTPUT_TOKENS):
    return (input_tokens * prices[0] + output_tokens * prices[1]) / 1e6


async def _answer_call(writer, prices_by_model, request):
    fields = msgspec.json.decode(body := await request.read())
    request_id, seconds, calls_tool = map(bytes.decode, _DIRECTIVE_PATTERN.findall(body)[-1])
    message, seconds = create_answer_message(request_id, calls_tool == "1"), float(seconds)
    if (model := fields["model"]) == JUDGE_MODEL:
        message, seconds = {"role": "assistant", "content": '{"score": 0.75}'}, 0
    input_tokens, prices = count_input_tokens(fields, TOKENS_PER_FILE), prices_by_model[model]
    costs = {"input_cost": compute_cost(prices, input_tokens, 0), "cost": compute_cost(prices, input_tokens)}
    times = {"seconds": seconds, "end_time": time.monotonic()}
    writer.record_event(Delivery(request_id=request_id, model=model, **costs, **times))
    charge, api_name = Charge(request_id, model, input_tokens, OUTPUT_TOKENS, **costs), request.url.name
    if api_name == "completions":
        reply, start, end = _encode_chat(charge, message)
        delta = _encode_chunk(charge, choices=[{"index": 0, "delta": {"content": " "}}])
    else:
        (reply, start, end), delta = ENCODERS[api_name](charge, message["content"]), _DELTAS[api_name]
    if not fields.get("stream"):
        return web.json_response(reply)
    response = web.StreamResponse(headers={"content-type": "text/event-stream"})
    with contextlib.suppress(ConnectionError):
        await response.prepare(request)
        await response.write(start)
        for _ in range(OUTPUT_TOKENS - 1):
            await asyncio.sleep(seconds / (OUTPUT_TOKENS - 1))
            await response.write(delta)
        await response.write(end)
    return response


def _create_chat_object(charge, kind, **fields):
    return {"id": f"chatcmpl-{charge.request_id}", "created": 1, "model": charge.model, "object": kind, **fields}


def _encode_chunk(charge, **fields):
    return b"data: %b\n\n" % msgspec.json.encode(_create_chat_object(charge, "chat.completion.chunk", **fields))


def _encode_chat(charge, message):
    """Return a whole reply, and the start and the end of its stream."""
    usage = {"prompt_tokens": charge.input_tokens, "completion_tokens": charge.output_tokens}
    ending = {"index": 0, "finish_reason": "tool_calls" if "tool_calls" in message else "stop"}
    delta = message | {"tool_calls": [message["tool_calls"][0] | {"index": 0}]} if "tool_calls" in message else message
    end = _encode_chunk(charge, choices=[{"delta": {}, **ending}]) + _encode_chunk(charge, choices=[], usage=usage)
    reply = _create_chat_object(charge, "chat.completion", choices=[{"message": message, **ending}], usage=usage)
    return reply, _encode_chunk(charge, choices=[{"index": 0, "delta": delta}]), end + b"data: [DONE]\n\n"


def main():
    writer, listener = HistoryWriter(sys.argv[1]), socket.create_server(("127.0.0.1", 0), backlog=4096)
    prices_by_model = assign_prices(sys.argv[2:])

    async def answer_call(request):
        try:
            return await _answer_call(writer, prices_by_model, request)
        except ConnectionError:
            return web.Response(status=400)

    application = web.Application(client_max_size=1 << 24)
    application.router.add_post("/v1/{path:chat/completions|responses|messages}", answer_call)
    print(json.dumps({"base_url": f"http://127.0.0.1:{listener.getsockname()[1]}/v1"}), flush=True)
    options = {"backlog": 4096, "print": None, "access_log": None, "shutdown_timeout": 1}
    web.run_app(application, sock=listener, loop=uvloop.new_event_loop(), **options)


if __name__ == "__main__":
    main()
