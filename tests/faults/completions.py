"""The answers of the models behind a gateway, and the record of what the gateway's caller gets of them.

The query index decides how a model answers, so the checker knows what each reply must hold.
"""

import random
import time

import msgspec

from tests.faults.decision_file import Reply
from tests.faults.history import ROUTE_OPTIONS, Completion, HistoryWriter

FAILING_MODEL = "a"
# No workload retires or blocks these.
STABLE_MODELS = ("e", "f")
# The budget's controller runs, but must never raise a request's `cost_weight`.
MONTHLY_BUDGET = 1e9
_CHUNK_COUNT = 4
# Long enough for a fault of the gateway to fall inside a stream.
_CHUNK_INTERVAL_SECONDS = 0.015
_MAX_DELAY_SECONDS = 0.3
_DONE_DATA = b"[DONE]"


class _Message(msgspec.Struct):
    content: str


class _Choice(msgspec.Struct):
    message: _Message | None = None
    delta: _Message | None = None


class _Chunk(msgspec.Struct):
    """A whole completion, or one event of a stream."""

    choices: tuple[_Choice, ...] = ()
    fedrouter: Reply | None = None
    error: dict | None = None


_decode_chunk = msgspec.json.Decoder(_Chunk).decode


def encode_event(fields):
    return b"data: %b\n\n" % msgspec.json.encode(fields)


def is_streamed(query_index):
    return query_index % 2 == 1


def is_interrupted(query_index):
    """Return whether the model's stream ends after half of its chunks, without [DONE]."""
    return query_index % 8 == 7


def is_aborted(query_index):
    """Return whether the model also closes the connection of its interrupted stream."""
    return query_index % 16 == 7


def is_refused(model, query_index):
    """Return whether `model` replies 503. Only a request without restrictions is sure to have a fallback."""
    has_restrictions = ROUTE_OPTIONS[query_index % len(ROUTE_OPTIONS)].keys() & {"allowed_models", "max_cost"}
    return model == FAILING_MODEL and query_index % 3 == 1 and not has_restrictions


def get_delay_seconds(query_index):
    """Return how long the embedder, and a model that refuses, take. Table swaps then fall inside requests."""
    rng = random.Random(query_index)
    return rng.uniform(0, _MAX_DELAY_SECONDS) if rng.random() < 0.25 else 0


def get_contents(model, query_index):
    """Return the texts that `model` sends, one per chunk."""
    chunk_count = _CHUNK_COUNT // (1 + is_interrupted(query_index)) if is_streamed(query_index) else 1
    return tuple(f"{model} {query_index} {chunk_index}" for chunk_index in range(chunk_count))


def create_tool_call(system_prompt):
    """Return the tool call that answers a request with `system_prompt`, whose first word is the call's ID."""
    return {"id": system_prompt.split()[0], "type": "function", "function": {"name": "search", "arguments": "{}"}}


def create_answer(model, query_index, is_stream, tool_calls=()):
    """Return the status and the reply of a model, for `create_json_server`."""
    if is_refused(model, query_index):
        time.sleep(get_delay_seconds(query_index))
        return 503, {"error": {"message": "overloaded"}}
    if is_stream:
        return 200, _generate_events(model, query_index)
    message = {"content": get_contents(model, query_index)[0]} | ({"tool_calls": tool_calls} if tool_calls else {})
    return 200, {"model": model, "choices": [{"message": message}]}


def _generate_events(model, query_index):
    """Each part ends inside an event. An interrupted stream ends there too, in an orderly way or by a closed socket."""
    rest = b""
    for content in get_contents(model, query_index):
        event = encode_event({"model": model, "choices": [{"delta": {"content": content}}]})
        yield rest + event[:20]
        rest = event[20:]
        time.sleep(_CHUNK_INTERVAL_SECONDS)
    yield rest + (b'data: {"mod' if is_interrupted(query_index) else b"data: %b\n\n" % _DONE_DATA)
    if is_aborted(query_index):
        raise ConnectionAbortedError


def parse_completion(body):
    """Return the decision, the texts and the `Completion.ending` of a body. Comments and a torn event are ignored."""
    if body.startswith(b"{"):
        chunk = _decode_chunk(body)
        return chunk.fedrouter, (chunk.choices[0].message.content,), "done"
    events = [event.removeprefix(b"data: ") for event in body.split(b"\n\n")[:-1] if not event.startswith(b":")]
    is_done = events[-1:] == [_DONE_DATA]
    chunks = [_decode_chunk(event) for event in events[: len(events) - is_done]]
    contents = tuple(choice.delta.content for chunk in chunks for choice in chunk.choices)
    ending = "done" if is_done else "error" if chunks and chunks[-1].error else "none"
    return chunks[0].fedrouter if chunks else None, contents, ending


class CompletionRecorder:
    """Records the replies with status 200 of one connection to a gateway."""

    def __init__(self, history_directory, node_name, decision_file):
        self._writer, self._node_name, self._decision_file = HistoryWriter(history_directory), node_name, decision_file
        self._recorded_completions = set()

    def record_reply(self, request, start_time, headers, body, is_closed):
        """If `is_closed`, the caller records a request without a reply, and this adds the decision of its stream."""
        if is_closed and not (is_streamed(request.query_index) and b"\n\n" in body):
            return
        (reply, contents, ending), end_time = parse_completion(body), time.monotonic()
        values = {"model": reply.model, "table-version": str(reply.table_version), "decision-id": reply.decision_id}
        completion = Completion(
            node_name=self._node_name,
            query_index=request.query_index,
            model=reply.model,
            contents=contents,
            ending="closed" if is_closed else ending,
            failed_models=reply.failed_models,
            skipped_models=reply.skipped_models,
            has_equal_headers=all(headers.get(f"x-fedrouter-{name}") == value for name, value in values.items()),
        )
        if is_closed:
            self._decision_file.record_reply(start_time, end_time, *request[:2], 200, reply)
        if is_closed or completion not in self._recorded_completions:
            self._recorded_completions.add(completion)
            self._writer.record_event(msgspec.structs.replace(completion, start_time=start_time, end_time=end_time))
