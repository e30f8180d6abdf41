"""A provider with the three APIs that keeps its own bill, by its own token counts. It uses no code of fedrouter."""

import asyncio
import json
import re
import time
from dataclasses import dataclass

from aiohttp import web

from tests.support.mock_upstream import DONE_EVENT, encode_chunk, encode_typed_event

BYTES_PER_TOKEN, TOKENS_PER_FILE = 3, 20_000
JUDGE_MODEL, JUDGE_SCORE, JUDGE_OUTPUT_TOKENS = "judge", 0.75, 20
FILE_PARTS = {
    "chat/completions": {"type": "file", "file": {"file_id": "f"}},
    "responses": {"type": "input_file", "file_id": "f"},
    "messages": {"type": "document", "source": {"type": "file", "file_id": "f"}},
}
_DIRECTIVE_PATTERN = re.compile(rb"request=(\w+) output=(\d+)")
_ANSWER_SECONDS = 0.15


@dataclass
class Charge:
    """It is billed in full once the request has arrived. `is_complete` means that the whole reply was sent."""

    request_id: str
    model: str
    input_tokens: int
    output_tokens: int
    input_cost: float
    cost: float
    is_complete: bool = False


def format_directive(request_id, output_tokens):
    return f"request={request_id} output={output_tokens}"


def count_input_tokens(fields, tokens_per_file):
    prompt = json.dumps(fields.get("messages") or fields["input"])
    return len(prompt) // BYTES_PER_TOKEN + tokens_per_file * prompt.count('"file_id"')


class BillingProvider:
    """`prices` has each model's USD per million input and output tokens."""

    def __init__(self, prices):
        self.prices, self.charges, self.last_call_time = prices, [], 0.0

    def list_charges(self, request_id):
        return [charge for charge in self.charges if charge.request_id == request_id]

    async def handle_request(self, request):
        fields = json.loads(body := await request.content.read())
        request_id, output_tokens = _DIRECTIVE_PATTERN.search(body).groups()
        model, text = fields["model"], "The clause is enforceable."
        output_tokens = int(output_tokens) * fields.get("n", 1)
        if model == JUDGE_MODEL:
            text, output_tokens = json.dumps({"score": JUDGE_SCORE}), JUDGE_OUTPUT_TOKENS
        input_tokens = count_input_tokens(fields, TOKENS_PER_FILE)
        input_cost, output_cost = (
            input_tokens * self.prices[model][0] / 1e6,
            output_tokens * self.prices[model][1] / 1e6,
        )
        charge = Charge(request_id.decode(), model, input_tokens, output_tokens, input_cost, input_cost + output_cost)
        self.charges.append(charge)
        self.last_call_time = time.monotonic()
        reply, *parts = ENCODERS[request.url.name](charge, text)
        await (response := web.StreamResponse(headers={"content-type": "application/json"})).prepare(request)
        start, end = parts if fields.get("stream") else (b" ", json.dumps(reply).encode())
        await response.write(start)
        await asyncio.sleep(_ANSWER_SECONDS)
        await response.write_eof(end)
        charge.is_complete = True
        return response


def _encode_chat(charge, text):
    """Like the next two functions, return a whole reply, and the start and the end of its stream."""
    usage, model = {"prompt_tokens": charge.input_tokens, "completion_tokens": charge.output_tokens}, charge.model
    choice = {"index": 0, "message": {"role": "assistant", "content": text}, "finish_reason": "stop"}
    end = encode_chunk(model, "", "stop") + encode_chunk(model, usage=usage) + DONE_EVENT
    return {"id": "c", "model": model, "choices": [choice], "usage": usage}, encode_chunk(model, text), end


def _encode_responses(charge, text):
    start = {"id": f"resp_{charge.request_id}", "object": "response", "model": charge.model, "output": []}
    message = {"type": "message", "role": "assistant", "content": [{"type": "output_text", "text": text}]}
    usage = {"input_tokens": charge.input_tokens, "output_tokens": charge.output_tokens}
    reply = start | {"status": "completed", "output": [message], "usage": usage}
    events = encode_typed_event("response.created", response=start)
    events += encode_typed_event("response.output_text.delta", delta=text, output_index=0, content_index=0)
    return reply, events, encode_typed_event("response.completed", response=reply)


def _encode_messages(charge, text):
    usage = {"input_tokens": charge.input_tokens, "output_tokens": charge.output_tokens}
    start = {"id": "msg_1", "type": "message", "role": "assistant", "model": charge.model, "content": []}
    reply = start | {"content": [{"type": "text", "text": text}], "stop_reason": "end_turn", "usage": usage}
    events = encode_typed_event("message_start", message=start | {"usage": usage | {"output_tokens": 1}})
    events += encode_typed_event("content_block_delta", index=0, delta={"type": "text_delta", "text": text})
    end = encode_typed_event("message_delta", delta={"stop_reason": "end_turn"}, usage=usage)
    return reply, events, end + encode_typed_event("message_stop")


ENCODERS = {"completions": _encode_chat, "responses": _encode_responses, "messages": _encode_messages}
