"""An open-loop load of chats, conversations, tool exchanges, grades and routing requests, sent round robin.

Usage: python -m tests.faults.firm.callers SETTINGS_FILE PROCESS_INDEX. It ends its open sessions after SIGTERM.
"""

import asyncio
import itertools
import json
import math
import operator
import os
import random
import signal
import sys
import time
from pathlib import Path

import aiohttp
import msgspec
import uvloop

from fedrouter.cluster.info import RouterInfo
from fedrouter.formats.identifiers import get_short_decision_id
from tests.faults.firm.billing_provider import FILE_PARTS
from tests.faults.firm.history import Call, Grade
from tests.faults.firm.provider import DEAREST_STABLE_INDEX, OUTPUT_TOKENS, create_answer_message, format_directive
from tests.faults.history import HistoryWriter

MATTERS = tuple(f"matter-{index:03}-label" for index in range(60))
# These are never erased, and get half of the requests.
KEPT_MATTERS = MATTERS[-10:]
# This user's key is replaced again and again. The file, beside the history, lists its keys so far.
ROTATING_USER, ROTATED_KEYS_FILE_NAME = "rotating", "rotated-keys.json"
# This client may use only the provider of the first stable model.
RESTRICTED_CLIENT = "restricted-client"
MIN_PROMPT_SIZE = 6000
_TIMEOUT_SECONDS = 120
# The weights of the kinds of session, and their mean numbers of calls.
_SESSION_WEIGHTS, _SESSION_CALL_COUNTS = (25, 15, 20, 16, 12, 12, 8, 6), (1, 2, 4, 1, 1, 1, 1, 1)
_CALLS_PER_SESSION = sum(map(operator.mul, _SESSION_WEIGHTS, _SESSION_CALL_COUNTS)) / sum(_SESSION_WEIGHTS)
CHAT_PATH, PATHS = "chat/completions", tuple(FILE_PARTS)
# A call of a record cost may exceed a budget. So a team's keys have one kind of call, or each starts with the dearest.
LIMITED_TEAM_SIZE = 3
# A limited key lasts about 5 s, so that budgets run out during every kind of fault.
KEY_CALLS_PER_RATE = 0.4
_TOOLS = [{"type": "function", "function": {"name": "search", "parameters": {"type": "object"}}}]
_TRANSPORT_ERRORS = (aiohttp.ClientError, TimeoutError)


class Key(msgspec.Struct):
    user: str
    team: str
    key: str
    key_id: str


class LoadSettings(msgspec.Struct, kw_only=True):
    """The rates are those of one process. `limited_keys` are used in order, each until its budget is spent.

    `restricted_key` may use only the last stable model.
    """

    history_directory: str
    seed: int
    gateways: list[RouterInfo]
    routers: list[RouterInfo]
    dimension: int
    stable_models: list[str]
    blockable_models: list[str]
    keys: list[Key]
    limited_keys: list[Key]
    revocable_keys: list[Key]
    restricted_key: Key
    requests_per_second: float
    stream_seconds: float
    max_prompt_size: int


class Callers:
    def __init__(self, settings, process_index, http):
        self._settings, self._http = settings, http
        self._writer = HistoryWriter(Path(settings.history_directory, f"callers-{process_index}"))
        self._rng = random.Random(f"{settings.seed} {process_index}")
        self._gateways, self._limited_index = itertools.cycle(settings.gateways), 0
        self._users_with_dearest_call = set()
        self._request_ids = (f"{self._rng.getrandbits(80):020x}" for _ in itertools.count())

    async def run_sessions(self, stop_event):
        due_time = time.monotonic()
        sessions = self._run_chat, self._run_conversation, self._run_tool_exchange, self._spend_budget
        sessions += self._probe_block, self._probe_key, self._probe_rotated_key, self._probe_restriction
        async with asyncio.TaskGroup() as tasks:
            while not stop_event.is_set():
                due_time += self._rng.expovariate(self._settings.requests_per_second / _CALLS_PER_SESSION)
                await asyncio.sleep(due_time - time.monotonic())
                tasks.create_task(self._rng.choices(sessions, _SESSION_WEIGHTS)[0]())
                tasks.create_task(self._route_query())

    def _draw_labels(self):
        matter = self._rng.choice(self._rng.choice((KEPT_MATTERS, MATTERS[:5], MATTERS[:15], MATTERS)))
        return {"client": f"client-{MATTERS.index(matter) % 7}", "matter": matter}

    def _draw_prompt(self, size=None):
        size = size or min(int(MIN_PROMPT_SIZE * self._rng.paretovariate(1.3)), self._settings.max_prompt_size)
        return f"Review contract {self._rng.getrandbits(60)}. ".ljust(40) + "The lessee pays. " * (size // 17 - 8)

    def _draw_shape(self):
        return {
            "path": self._rng.choice(PATHS), "has_file": self._rng.random() < 0.15,
            "is_cancelled": self._rng.random() < 0.1, "stated_tokens": self._rng.choice((None,) * 6 + (0, 1, 30_000)),
            "has_output_limit": self._rng.random() < 0.7, "has_quality_limit": self._rng.random() < 0.5,
        }  # fmt: skip

    async def _run_chat(self, key=None, model="", size=None, **fields):
        key, message = (
            key or self._rng.choice(self._settings.keys),
            {"role": "user", "content": self._draw_prompt(size)},
        )
        fields = self._draw_shape() | fields
        return (await self._send_turn(key, self._draw_labels(), [message], required_model=model, **fields))[0]

    async def _spend_budget(self):
        """One in five requests returns to a key whose budget is spent.

        Only the calls with a file are cancelled, because a gateway never learns what another cancelled call has cost.
        """
        index = self._rng.randint(0, self._limited_index) if self._rng.random() < 0.2 else self._limited_index
        key, models = self._settings.limited_keys[index], self._settings.stable_models
        kind_index, is_mixed = divmod(index // LIMITED_TEAM_SIZE + 1, 2)
        has_file, model, fields = kind_index % 2 == 0, models[kind_index % len(models)], {}
        if is_mixed and key.user in self._users_with_dearest_call:
            has_file, model = self._rng.random() < 0.3, self._rng.choice(("", "", *models))
            fields = {} if model else {"allowed_models": models}
        elif is_mixed:
            has_file, model = True, models[DEAREST_STABLE_INDEX]
        fields |= {"has_file": has_file} | ({} if has_file else {"is_cancelled": False})
        # Calls near the end of a budget run one at a time, so only short ones reach 402 soon.
        fields["stream_seconds"] = self._settings.stream_seconds if kind_index % 3 == 1 else 1
        call = await self._run_chat(key, model, MIN_PROMPT_SIZE, **fields)
        if call.is_complete:
            self._users_with_dearest_call.add(key.user)
        if call.is_over_budget() and index == self._limited_index:
            self._limited_index = min(index + 1, len(self._settings.limited_keys) - 1)

    async def _probe_block(self):
        await self._run_chat(model=self._rng.choice(self._settings.blockable_models))

    async def _probe_key(self):
        keys = self._settings.revocable_keys
        await self._run_chat(self._rng.choice(self._rng.choice((keys[:5], keys[:15], keys))))

    async def _probe_rotated_key(self):
        path = Path(self._settings.history_directory).with_name(ROTATED_KEYS_FILE_NAME)
        keys = msgspec.json.decode(path.read_bytes(), type=list[Key])
        await self._run_chat(self._rng.choice(self._rng.choice((keys[-1:], keys[-2:], keys))))

    async def _probe_restriction(self):
        key, labels, models = self._settings.restricted_key, self._draw_labels(), self._settings.stable_models[-1:]
        if self._rng.random() < 0.5:
            key, models = self._rng.choice(self._settings.keys), self._settings.stable_models[:1]
            labels["client"] = RESTRICTED_CLIENT
        messages = [{"role": "user", "content": self._draw_prompt()}]
        await self._send_turn(key, labels, messages, permitted_models=tuple(models))

    async def _run_conversation(self):
        await self._run_turns("follow_up", 2)

    async def _run_tool_exchange(self):
        await self._run_turns("tool_result", self._rng.randint(2, 6))

    async def _run_turns(self, kind, turn_count):
        """Only the first turn is restricted to a model, so the later ones stay on it only if it is remembered."""
        key, labels = self._rng.choice(self._settings.keys), self._draw_labels()
        messages = [{"role": "user", "content": self._draw_prompt()}]
        fields = {"required_model": self._rng.choice(self._settings.stable_models)}
        path = CHAT_PATH if kind == "tool_result" else self._rng.choice(PATHS)
        # The quality limit of long prompts may end a poor model's conversation, but not its tool exchange.
        shape = {"path": path, "has_quality_limit": kind == "tool_result" and self._rng.random() < 0.5}
        shape["has_output_limit"] = self._rng.random() < 0.7
        for index in range(turn_count):
            calls_tool = kind == "tool_result" and index < turn_count - 1
            call, messages = await self._send_turn(key, labels, messages, calls_tool, **shape, **fields)
            if not call.is_complete:
                return
            role = {"role": "tool", "tool_call_id": f"call_{call.request_id}"} if calls_tool else {"role": "user"}
            messages += [create_answer_message(call.request_id, calls_tool), role | {"content": "Go on."}]
            fields = {"kind": kind, "previous_id": call.request_id}

    async def _send_turn(
        self, key, labels, messages, calls_tool=False, kind="chat", path=CHAT_PATH, stream_seconds=None,
        allowed_models=(), **fields,
    ):  # fmt: skip
        """Return the last call and its messages. Like a load balancer, try the next gateway after no reply."""
        stream_seconds = min(stream_seconds or math.inf, self._settings.stream_seconds)
        fields["has_output_limit"] = fields.get("has_output_limit", True) or path == "messages"
        allowed_models = [model] if (model := fields.get("required_model")) else allowed_models
        first_index = self._settings.gateways.index(next(self._gateways))
        for gateway in self._settings.gateways[first_index:] + self._settings.gateways[:first_index]:
            request_id, seconds = next(self._request_ids), self._rng.uniform(0, 2 * stream_seconds)
            content = f"{messages[-1]['content']} {format_directive(request_id, seconds, calls_tool)}"
            sent_messages, is_stream = [*messages[:-1], messages[-1] | {"content": content}], self._rng.random() < 0.8
            body = _create_body(path, sent_messages, fields.get("has_file"), fields["has_output_limit"])
            body["stream"] = is_stream
            body |= {"tools": _TOOLS} if calls_tool or kind == "tool_result" else {}
            body["fedrouter"] = {"cost_weight": 10, "input_tokens": fields.get("stated_tokens")}
            body["fedrouter"] |= {} if fields.get("has_quality_limit") else {"max_quality_loss": 1}
            body["fedrouter"] |= {"allowed_models": allowed_models} if allowed_models else {}
            headers = {"authorization": f"Bearer {key.key}"}
            if self._rng.random() < 0.5:
                body["fedrouter"] |= labels
            else:
                headers |= {f"x-fedrouter-{name}": value for name, value in labels.items()}
            call, decision = await self._send_call(
                gateway, f"/v1/{path}", headers, body, request_id=request_id, kind=kind, user=key.user,
                team=key.team, is_stream=is_stream, prompt_size=len(sent_messages[0]["content"]), **labels, **fields,
                key_id=key.key_id * (key.user == ROTATING_USER),
            )  # fmt: skip
            if call.status:
                break
        if call.is_complete and decision["is_embedded"] and key in self._settings.keys and self._rng.random() < 0.25:
            await self._send_grade(key, decision["decision_id"])
        return call, sent_messages

    async def _route_query(self):
        router, labels = self._rng.choice(self._settings.routers), self._draw_labels()
        body = {"embedding": [self._rng.gauss() for _ in range(self._settings.dimension)], **labels}
        if model := self._rng.choice(["", "", *self._settings.blockable_models]):
            body["allowed_models"] = [model]
        fields = {"request_id": next(self._request_ids), "kind": "route", "required_model": model, **labels}
        await self._send_call(router, "/v1/route", {"authorization": f"Bearer {router.token}"}, body, **fields)

    async def _send_call(self, node, path, headers, body, is_cancelled=False, **fields):
        """Record the call, and return it with its decision."""
        fields, decision = fields | {"start_time": time.monotonic(), "node": node.name, "path": path}, None
        try:
            async with self._http.post(node.url + path, data=msgspec.json.encode(body), headers=headers) as response:
                fields["status"] = response.status
                async for reply in _read_replies(response):
                    if reply is None:
                        fields["is_complete"] = response.status == 200 and "error" not in fields
                    elif "error" in reply or response.status != 200:
                        fields["error"] = _describe_error(reply)
                    elif decision is None and (decision := reply if "region" in reply else reply.get("fedrouter")):
                        fields |= _get_decision_fields(decision)
                        if is_cancelled and body["stream"]:
                            fields["is_cancelled"] = True
                            response.close()
                            break
        except _TRANSPORT_ERRORS as error:
            fields["error"] = type(error).__name__
        self._writer.record_event(call := Call(**fields, end_time=time.monotonic()))
        return call, decision

    async def _send_grade(self, key, decision_id):
        """One in four grades is sent again after its acknowledgement."""
        body = {"decision_id": decision_id, "quality": self._rng.randrange(1025) / 1024}
        remaining_count, deadline = self._rng.choice((1, 1, 1, 2)), time.monotonic() + _TIMEOUT_SECONDS
        while remaining_count and time.monotonic() < deadline:
            gateway, start_time, status = self._rng.choice(self._settings.gateways), time.monotonic(), 0
            try:
                headers = {"authorization": f"Bearer {key.key}"}
                async with self._http.post(f"{gateway.url}/v1/feedback", json=body, headers=headers) as response:
                    error = "" if response.ok else _describe_error(await response.json())
                    status = response.status
            except _TRANSPORT_ERRORS as exception:
                error = type(exception).__name__
            fields = {"node": gateway.name, "quality": body["quality"], "status": status, "error": error}
            times = {"start_time": start_time, "end_time": time.monotonic()}
            self._writer.record_event(Grade(decision_id=get_short_decision_id(decision_id), **fields, **times))
            if 0 < status < 500:
                remaining_count -= 1
            else:
                await asyncio.sleep(1)


def _create_body(path, messages, has_file, has_output_limit):
    is_responses = path == "responses"
    if has_file:
        text = {"type": "input_text" if is_responses else "text", "text": messages[0]["content"]}
        messages = [messages[0] | {"content": [text, FILE_PARTS[path]]}, *messages[1:]]
    names = ("input", "max_output_tokens") if is_responses else ("messages", "max_tokens")
    return {"model": "auto", names[0]: messages} | ({names[1]: OUTPUT_TOKENS} if has_output_limit else {})


async def _read_replies(response):
    """Yield the JSON body or each event, and then None if the reply is whole."""
    if response.content_type != "text/event-stream":
        yield msgspec.json.decode(await response.read())
        yield None
        return
    async for line in response.content:
        if line.startswith(b"data: ") and line.endswith(b"\n"):
            event = None if line.startswith(b"data: [DONE]") else msgspec.json.decode(line[6:])
            yield None if event is None or event.get("type") in ("response.completed", "message_stop") else event


def _describe_error(reply):
    error = reply.get("error", reply)
    return f"{error.get('code')}: {error.get('message')}"


def _get_decision_fields(decision):
    return {
        "decision_id": get_short_decision_id(decision["decision_id"]),
        "decision_time": time.monotonic(),
        "model": decision["model"],
        "table_version": decision["table_version"],
        "avoided_models": (*decision.get("failed_models", ()), *decision.get("skipped_models", ())),
    }


async def main():
    settings, stop_event = msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=LoadSettings), asyncio.Event()

    def handle_signal(*_):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)  # The campaign repeats it.
        stop_event.set()

    signal.signal(signal.SIGTERM, handle_signal)
    # A new connection for each request, so that none fails on one that an earlier process of its node has left.
    connector, timeout = aiohttp.TCPConnector(limit=0, force_close=True), aiohttp.ClientTimeout(_TIMEOUT_SECONDS)
    headers = {"content-type": "application/json"}
    async with aiohttp.ClientSession(connector=connector, timeout=timeout, headers=headers) as http:
        print(json.dumps({"pid": os.getpid()}), flush=True)
        await Callers(settings, int(sys.argv[2]), http).run_sessions(stop_event)


if __name__ == "__main__":
    uvloop.run(main())
