"""Carries a conversation's model in the IDs of its answers, instead of looking it up in the firm store.

Usage: python -m benchmarks.alternatives.conversation_tokens [--store-url URL]. See journal/conversations.md.

A gateway would add a tag to each ID that a client sends back, and remove it before the next call. This needs no store,
so it also works during an outage. A chat without tools sends no ID back, so it cannot be recognized.
"""

import argparse
import asyncio
import contextlib
import hmac
import random
import re
import tempfile
import time
from pathlib import Path
from unittest import mock

import msgspec

from fedrouter.firm_store.core import FirmStore, StoreUnavailableError
from fedrouter.integrations.conversation_index import ConversationIndex
from fedrouter.integrations.rules.apis import CHAT_API
from fedrouter.integrations.rules.request_profile import compute_identifier_keys, create_profile
from fedrouter.integrations.usage.recorder import UsageRecorder
from tests.support.postgres import run_postgres_server

MODELS = [f"model-{index}" for index in range(14)]
# Name -> bytes in the first prompt, bytes in each later message, turns, and whether the answers call a tool.
WORKLOADS = {"chat": (4000, 400, 5, False), "agent": (20_000, 8000, 20, True)}
_ID_PATTERN = re.compile(rb'("id":\s*"call_[\w-]+)"')
_TAG_PATTERN = re.compile(rb'--m([0-9a-f]{8})"')


class TokenGateway:
    """The tag is a keyed hash, so a caller cannot choose a model with it."""

    def __init__(self, secret):
        self._tags_by_model = {
            model: hmac.digest(secret, model.encode(), "sha256")[:4].hex().encode() for model in MODELS
        }
        self._models_by_tag = {tag: model for model, tag in self._tags_by_model.items()}

    async def find_model(self, body, profile):
        """The provider must get its own IDs back, so the whole body is rewritten."""
        parts = _TAG_PATTERN.split(body)
        return self._models_by_tag.get(parts[-2]) if len(parts) > 1 else None, b'"'.join(parts[::2])

    async def record_answer(self, reply, call_id, profile, model):
        return _ID_PATTERN.sub(rb'\1--m%b"' % self._tags_by_model[model], reply)


class LookupGateway:
    def __init__(self, store, directory):
        directory.mkdir()
        self.usage = UsageRecorder(store, directory)
        self._index = ConversationIndex(store, directory, self.usage)
        self._index.add_models(MODELS)
        self.usage.start_syncing()

    async def find_model(self, body, profile):
        turn = (
            await self._index.find_turn(profile.earlier_keys, profile.is_tool_result) if profile.earlier_keys else None
        )
        return turn and turn.model, body

    async def record_answer(self, reply, call_id, profile, model):
        id_keys = compute_identifier_keys([call_id])
        self._index.record_turn(dict.fromkeys([profile.key, *id_keys], profile.input_tokens), id_keys, model)
        await self.usage.flush_records()
        return reply


class NoGateway:
    """Its time is that of the simulated client, and of the parsing that both designs need."""

    async def find_model(self, body, profile):
        return None, body

    async def record_answer(self, reply, call_id, profile, model):
        return reply


async def run_conversation(gateways, workload, seed):
    """Return how many later turns found the model of the turn before."""
    first_size, message_size, turn_count, has_tools = workload
    generator, kept_count, model = random.Random(seed), 0, None
    messages = [{"role": "user", "content": generator.randbytes(first_size // 2).hex()}]
    for turn in range(turn_count):
        gateway, fields = gateways[(seed + turn) % len(gateways)], {"messages": messages}
        found_model, _ = await gateway.find_model(
            msgspec.json.encode(fields), profile := create_profile(CHAT_API, fields)
        )
        kept_count += bool(turn) and found_model == model
        model, call_id = generator.choice(MODELS), f"call_{generator.randbytes(12).hex()}" if has_tools else None
        answer = {"role": "assistant", "content": "Done."} | ({"tool_calls": [{"id": call_id}]} if has_tools else {})
        answer = msgspec.json.decode(await gateway.record_answer(msgspec.json.encode(answer), call_id, profile, model))
        message = {"role": "tool", "tool_call_id": answer["tool_calls"][0]["id"]} if has_tools else {"role": "user"}
        messages += [answer, message | {"content": generator.randbytes(message_size // 2).hex()}]
    return kept_count


async def run_workload(gateways, workload, seeds):
    """Return the share of later turns that kept their model, and the CPU microseconds of a turn."""
    start_seconds, turn_count = time.process_time(), workload[2]
    kept_counts = await asyncio.gather(*(run_conversation(gateways, workload, seed) for seed in seeds))
    microseconds = 1e6 * (time.process_time() - start_seconds) / (len(seeds) * turn_count)
    return sum(kept_counts) / (len(seeds) * (turn_count - 1)), microseconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store-url", help="An empty PostgreSQL database. By default, one is started.")
    parser.add_argument("--conversations", type=int, default=200, help="They run at once, over two gateways in turn.")
    arguments = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directories = [Path(stack.enter_context(tempfile.TemporaryDirectory())) for _ in range(2)]
        url = arguments.store_url or stack.enter_context(run_postgres_server(directories[0])).create_database()
        store = stack.enter_context(FirmStore(url))
        designs = {"none": [NoGateway()], "token": [TokenGateway(b"secret") for _ in range(2)]}
        designs["lookup"] = designs["lookup, store down"] = [
            LookupGateway(store, directories[1] / name) for name in "ab"
        ]
        for gateway in designs["lookup"]:
            stack.callback(gateway.usage.close)
        seeds = range(0)
        for name, gateways in designs.items():
            if name.endswith("down"):
                stack.enter_context(mock.patch.object(store, "run", side_effect=StoreUnavailableError("down")))
            for label, workload in WORKLOADS.items():
                results = []
                for _ in range(3):
                    seeds = range(seeds.stop, seeds.stop + arguments.conversations)
                    results.append(asyncio.run(run_workload(gateways, workload, seeds)))
                times = ", ".join(f"{microseconds:.0f}" for _, microseconds in results)
                print(f"{name:20}{label:8}kept {min(results)[0]:6.1%}  CPU µs per turn: {times}", flush=True)


if __name__ == "__main__":
    main()
