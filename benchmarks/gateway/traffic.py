"""A large firm's requests: a few keys, clients and matters are far busier than the rest, and no prompt repeats."""

import functools
import json
from pydoc_data.topics import topics
from typing import NamedTuple

import numpy as np

from benchmarks.gateway.load import encode_request
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.keys import generate_key, save_keys
from tests.support.cluster import wait_until

KEY_COUNT, TEAM_COUNT, MATTER_COUNT, MATTERS_PER_CLIENT = 4000, 40, 2000, 5
MEDIAN_SIZE, MAX_SIZE, STREAM_SHARE = 34_000, 400_000, 0.7
CORPUS = " ".join(" ".join(topics.values()).split())
_TURN_COUNT = 4
_TOOLS = [
    {
        "type": "function",
        "function": {
            "name": f"tool_{index}",
            "description": CORPUS[400 * index : 400 * (index + 1)],
            "parameters": {"type": "object", "properties": {"query": {"type": "string"}}, "required": ["query"]},
        },
    }
    for index in range(10)
]


class Request(NamedTuple):
    """`number` is the body's `seed`, which the paced upstream repeats in its answer."""

    number: int
    is_stream: bool
    body: bytes
    key_index: int


@functools.cache
def generate_keys():
    """Return the keys and their secrets."""
    settings = [{"user": f"user {index}", "team": f"team {index % TEAM_COUNT}"} for index in range(KEY_COUNT)]
    return tuple(zip(*map(generate_key, settings), strict=True))


def add_keys(gateway, store_url=None):
    keys, secrets = generate_keys()
    with FirmStore(store_url, gateway.data_directory) as store:
        store.run(save_keys, keys)
    wait_until(lambda: gateway.http.get("/v1/models", headers={"authorization": f"Bearer {secrets[0]}"}).is_success)


def draw_zipf(random, value_count, size):
    weights = 1 / np.arange(1, value_count + 1)
    return random.choice(value_count, size, p=weights / weights.sum()).tolist()


def draw_text(random, length):
    start = random.integers(len(CORPUS) - length)
    return CORPUS[start : start + length]


def create_labels(matter_index):
    return {"client": f"client {matter_index // MATTERS_PER_CLIENT}", "matter": f"matter {matter_index}"}


def create_short_requests(request_count, seed, message_count=1):
    """Return the head and the body of requests with 0.5 to 1.5 KB of text."""
    random, secrets, requests = np.random.default_rng(seed), generate_keys()[1], []
    for key_index, matter_index in zip(
        draw_zipf(random, KEY_COUNT, request_count), draw_zipf(random, MATTER_COUNT, request_count), strict=True
    ):
        length = random.integers(500, 1500) // message_count
        messages = [
            {"role": ("user", "assistant")[index % 2], "content": draw_text(random, length)}
            for index in range(message_count)
        ]
        body = {"model": "auto", "messages": messages, "fedrouter": create_labels(matter_index)}
        requests.append(encode_request("/v1/chat/completions", secrets[key_index], body))
    return requests


def create_warm_up_requests():
    """Return a request for each key, with all labels. A gateway parses a key's head and a label at their first use."""
    bodies = (
        {"model": "auto", "messages": [{"role": "user", "content": CORPUS[index : index + 1000]}]}
        | {"fedrouter": create_labels(index % MATTER_COUNT)}
        for index in range(KEY_COUNT)
    )
    return list(map(functools.partial(encode_request, "/v1/chat/completions"), generate_keys()[1], bodies))


def format_tool_call_id(request_number):
    return f"call_{request_number:024x}"


def create_exchange(random, is_agent, answered_number):
    """Return an answer to the request `answered_number`, and the message that follows it."""
    if not is_agent:
        answer, question = draw_text(random, random.integers(500, 4000)), draw_text(random, random.integers(100, 2000))
        return [{"role": "assistant", "content": answer}, {"role": "user", "content": question}]
    identifier, arguments = format_tool_call_id(answered_number), json.dumps({"query": draw_text(random, 100)})
    call = {"id": identifier, "type": "function", "function": {"name": "tool_0", "arguments": arguments}}
    result = {"role": "tool", "tool_call_id": identifier, "content": draw_text(random, random.integers(500, 8000))}
    return [{"role": "assistant", "content": None, "tool_calls": [call]}, result]


def create_conversations(request_count, seed):
    """Return successive turns of chats and agent loops. A quarter of the requests lie between two turns of one."""
    random, conversation_count = np.random.default_rng(seed), -(-request_count // _TURN_COUNT)
    sizes = np.clip(random.lognormal(np.log(MEDIAN_SIZE), 1.0, conversation_count), 0, MAX_SIZE) - 10_000
    key_indices, matter_indices = (draw_zipf(random, count, conversation_count) for count in (KEY_COUNT, MATTER_COUNT))
    requests = {}
    for index, size in enumerate(sizes):
        is_agent, is_stream = index % 2, bool(random.random() < STREAM_SHARE)
        fields = {"model": "auto", "stream": is_stream, "fedrouter": create_labels(matter_indices[index])}
        fields |= {"tools": _TOOLS} if is_agent else {}
        messages = [{"role": "system", "content": CORPUS[:1500]}, {"role": "user", "content": draw_text(random, 1000)}]
        size -= len(json.dumps(fields | {"messages": messages}))
        while size > 0:
            messages += (exchange := create_exchange(random, is_agent, int(random.integers(2**62))))
            size -= len(json.dumps(exchange))
        for position in range(index, request_count, conversation_count):
            number = seed << 32 | position
            body = json.dumps({"seed": number, **fields, "messages": messages}).encode()
            requests[position] = Request(number, is_stream, body, key_indices[index])
            messages += create_exchange(random, is_agent, number)
    return [requests[position] for position in range(request_count)]
