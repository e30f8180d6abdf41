"""The callers and the providers of the closed loop's firm. Both sides record each request under its ID."""

import contextlib
import multiprocessing
import os
import random
import re
import secrets
import threading
import time

import msgspec

from fedrouter.formats.identifiers import get_short_decision_id
from fedrouter.integrations.messages import DecisionReport
from tests.faults.completions import encode_event
from tests.faults.firms import MARKER, QUALITY_STEP, create_texts
from tests.faults.history import STATUS_NO_REPLY, Anomaly, HistoryWriter, ModelCall, ProviderCall
from tests.faults.json_server import create_json_server
from tests.faults.node_requests import send_request
from tests.faults.routing_load import PROCESS_TABLE_LOCK

FIRM_NAME = "closed-loop"
# Of the log that the firm has before any feedback.
LOG_ROW_COUNT = 1000
GATEWAY_NAME, PLUGIN_NAME = "firm-gateway", "firm-plugin"
JUDGE_MODEL, JUDGE_SCORE = "judge", 0.75
# In USD per million input and output tokens. An answer then costs about as much as in the raw firms' uploads.
LIST_PRICES = {"a": (1.0, 4.0), "b": (9.0, 36.0), "c": (60.0, 240.0), "e": (2.5, 10.0), "f": (3.5, 14.0)}
# At the firm's own prices, CACHED_MODEL is cheaper than "a" only with its prompt cache.
CACHED_MODEL, OWN_PRICES = "f", {"f": (2.6, 11.0), JUDGE_MODEL: (1.0, 1.0)}
SPENT_COST_WEIGHT = 1e12
# At HIGH_COST_WEIGHT, the cheapest model wins under any table.
COST_WEIGHTS, HIGH_COST_WEIGHT = (10.0, 50.0), 1e5
INTERRUPTED_MODEL = "c"
INPUT_TOKENS, CACHED_TOKENS, OUTPUT_TOKENS = 60, 20, 100
KEPT_CLIENT, EXCLUDED_CLIENT = "label-kept", "label-excluded"
# Every grade of the log, the callers and the judge is a multiple of this. The ledger averages the grades of one query,
# and texts with nearly equal vectors are one query. A mean of up to three is then still a multiple of QUALITY_STEP.
GRADE_STEP = 6 * QUALITY_STEP
# Added to the grades that are excluded or will be erased.
QUALITY_MARK = 2**-12
CHAT_PATH, RESPONSES_PATH, MESSAGES_PATH = "/v1/chat/completions", "/v1/responses", "/v1/messages"
# With its cache, CACHED_MODEL is 0.013 USD cheaper than "a" for the first, and 0.118 USD for the second. That
# outweighs any difference in quality at HIGH_COST_WEIGHT and at COST_WEIGHTS. Without its cache, it always loses.
_LONG_PROMPT, _LONGEST_PROMPT = ("Follow the house style. " * count for count in (3000, 26_700))
_REQUEST_ID_PATTERN = re.compile(r"request-[0-9a-f]{12}(?:-interrupted)?")
_TEXT_PATTERN = re.compile(r"answer of \w+ to [\w-]+")
_LAST_EVENT_PATTERN = re.compile(r"\[DONE]|response\.completed|message_stop")
_REQUEST_TIMEOUT_SECONDS = 90


def create_text(model, request_id):
    return f"answer of {model} to {request_id}"


def compute_cost(input_price, output_price):
    """Return the USD that the provider bills for any answer."""
    return ((INPUT_TOKENS - 0.9 * CACHED_TOKENS) * input_price + OUTPUT_TOKENS * output_price) / 1e6


def _create_answer(path, model, text):
    """Return a whole reply, and the events of its stream. The second event has the text."""
    identity = {"id": secrets.token_hex(8), "model": model}
    if path == MESSAGES_PATH:
        usage = {"input_tokens": INPUT_TOKENS - CACHED_TOKENS, "cache_read_input_tokens": CACHED_TOKENS}
        reply = {"content": [{"type": "text", "text": text}], "usage": usage | {"output_tokens": OUTPUT_TOKENS}}
        return identity | reply, [
            {"type": "message_start", "message": identity | {"usage": usage | {"output_tokens": 1}}},
            {"type": "content_block_delta", "index": 0, "delta": {"type": "text_delta", "text": text}},
            {"type": "message_delta", "delta": {"stop_reason": "end_turn"}, "usage": {"output_tokens": OUTPUT_TOKENS}},
            {"type": "message_stop"},
        ]
    input_name, output_name = ("prompt", "completion") if path == CHAT_PATH else ("input", "output")
    usage = {f"{input_name}_tokens": INPUT_TOKENS, f"{input_name}_tokens_details": {"cached_tokens": CACHED_TOKENS}}
    usage |= {f"{output_name}_tokens": OUTPUT_TOKENS, "total_tokens": INPUT_TOKENS + OUTPUT_TOKENS}
    if path == RESPONSES_PATH:
        reply = {"output": [{"type": "message", "content": [{"type": "output_text", "text": text}]}], "usage": usage}
        return identity | reply, [
            {"type": "response.created", "response": identity},
            {"type": "response.output_text.delta", "delta": text},
            {"type": "response.completed", "response": identity | reply},
        ]
    message, ending = {"role": "assistant", "content": text}, {"index": 0, "finish_reason": "stop"}
    return identity | {"choices": [ending | {"message": message}], "usage": usage}, [
        identity | {"choices": [{"index": 0, "delta": {"role": "assistant"}}]},
        identity | {"choices": [{"index": 0, "delta": {"content": text}}]},
        identity | {"choices": [ending | {"delta": {}}]},
        identity | {"choices": [], "usage": usage},
    ]


def _generate_events(path, events, is_interrupted):
    for index, event in enumerate(events):
        yield encode_event(event)
        time.sleep(0.02)
        if is_interrupted and index == 1:
            time.sleep(0.5)
            raise ConnectionAbortedError
    if path == CHAT_PATH:
        yield b"data: [DONE]\n\n"


class Provider:
    """All models in all three APIs, and the judge.

    They have their own process, because a gateway takes a reply that waits for the harness's threads for a stall.
    """

    def __init__(self, writer):
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        process = context.Process(target=_serve_models, args=(writer.directory, child_connection), daemon=True)
        with PROCESS_TABLE_LOCK:
            process.start()
        child_connection.close()
        self.url = f"http://127.0.0.1:{self._connection.recv()}/v1"

    def fail_model(self, model, kind, seconds):
        """`kind` is an HTTP status, "disconnect", or "hang", which holds each connection and closes it at the end."""
        self._connection.send({model: (kind, time.monotonic() + seconds)})
        time.sleep(seconds)
        self._connection.send({})


def _serve_models(history_directory, connection):
    """Send the port, and then receive the outages in force until the parent ends."""
    os.setsid()
    handler = _ModelHandler(HistoryWriter(history_directory))
    server = create_json_server("127.0.0.1", 0, handler.handle_request)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    connection.send(server.server_port)
    with contextlib.suppress(EOFError):
        while True:
            handler.outages = connection.recv()


class _ModelHandler:
    def __init__(self, writer):
        self._writer, self.outages = writer, {}

    def handle_request(self, path, fields):
        model, content, now = fields["model"], msgspec.json.encode(fields).decode(), time.monotonic()
        request_id = _REQUEST_ID_PATTERN.findall(content)[-1]
        default_outcome = "interrupt" if request_id.endswith("interrupted") else "answer"
        outcome, end_time = self.outages.get(model, (default_outcome, now))
        values = {"has_routing_options": "label-" in content or "allowed_models" in content}
        values |= {"start_time": now, "end_time": end_time if outcome == "hang" else now}
        self._writer.record_event(ProviderCall(request_id=request_id, model=model, outcome=outcome, **values))
        if outcome in ("hang", "disconnect"):
            time.sleep(max(values["end_time"] - now, 0))
            raise ConnectionAbortedError
        if outcome.isdigit():
            return int(outcome), {"error": {"message": "unavailable"}}, {"retry-after": 2} if outcome == "429" else {}
        text = f'{{"score": {JUDGE_SCORE}}}' if model == JUDGE_MODEL else create_text(model, request_id)
        reply, events = _create_answer(path, model, text)
        return 200, _generate_events(path, events, outcome == "interrupt") if fields.get("stream") else reply


class Caller:
    """Sends labeled requests to a node, and grades some. A few have `marked_client` or `erased_client`, if set."""

    def __init__(self, writer):
        self.marked_client = self.erased_client = None
        self.cost_weights = COST_WEIGHTS
        # Set by each reply that shows a spent budget.
        self.spent_budget_event = threading.Event()
        self._writer = writer

    def send_requests(self, node):
        """Send one request, or two turns of a conversation with a long prompt."""
        clients = KEPT_CLIENT, EXCLUDED_CLIENT, None, self.erased_client, self.marked_client
        client, choice = random.choices(clients, (80, 6, 6, 6, 2))[0], random.random()
        options = {"cost_weight": random.choice(self.cost_weights)}
        options |= {"client": client, "matter": f"label-{random.randrange(5)}"} if client else {}
        path = random.choice([CHAT_PATH, RESPONSES_PATH, MESSAGES_PATH]) if node["name"] == GATEWAY_NAME else CHAT_PATH
        if choice < 0.05:
            self._send_conversation(node, path, options, _LONGEST_PROMPT, options["cost_weight"])
        elif choice > 0.98:
            self._send_conversation(node, path, options, _LONG_PROMPT, HIGH_COST_WEIGHT)
        elif choice < 0.07:
            self._send_request(node, path, options | {"allowed_models": [INTERRUPTED_MODEL]}, [], is_interrupted=True)
        else:
            options |= {"allowed_models": random.sample([*LIST_PRICES, JUDGE_MODEL], 3)} if choice < 0.4 else {}
            self._send_request(node, path, options, [])

    def _send_conversation(self, node, path, options, prompt, follow_up_cost_weight):
        turns = [{"role": "user", "content": prompt}, {"role": "assistant", "content": "Understood."}]
        first = self._send_request(node, path, options | {"allowed_models": [CACHED_MODEL]}, turns)
        if first.is_complete:
            # The default limit on a long prompt's loss of quality could exclude CACHED_MODEL.
            options = options | {"cost_weight": follow_up_cost_weight, "max_quality_loss": 1.0}
            self._send_request(node, path, options, turns, first)

    def _send_request(self, node, path, options, turns, previous=None, is_interrupted=False):
        """Append the question and its answer to `turns`, and return the recorded ModelCall."""
        request_id = f"request-{secrets.token_hex(6)}" + "-interrupted" * is_interrupted
        turns.append({"role": "user", "content": f"{create_texts(1, MARKER, random.getrandbits(64))[0]} {request_id}"})
        is_stream = is_interrupted or random.random() < 0.5
        fields = {"model": "auto", "input" if path == RESPONSES_PATH else "messages": turns, "stream": is_stream}
        start_time = time.monotonic()
        response = send_request(
            node, "POST", path, None, json=fields | {"fedrouter": options}, timeout=_REQUEST_TIMEOUT_SECONDS
        )
        values = {"path": path, "is_stream": is_stream, "options": options, "status": response.status_code}
        values |= {"start_time": start_time, "end_time": time.monotonic()}
        values["long_prompt_size"] = len(msgspec.json.encode(turns)) * (len(turns) > 1)
        if previous:
            values["previous_model"] = previous.decision.model
            values["previous_age_seconds"] = start_time - previous.start_time
        if response.is_success:
            document = msgspec.json.decode(re.search(r"\{.*", response.text)[0])
            decision = msgspec.convert(document["fedrouter"], DecisionReport)
            values["text"] = " ".join(set(_TEXT_PATTERN.findall(response.text)))
            values["is_complete"] = not is_stream or bool(_LAST_EVENT_PATTERN.search(response.text))
            if values["is_complete"]:
                values["acknowledged_quality"] = self._send_grade(node, decision, options.get("client"))
            short_id = get_short_decision_id(decision.decision_id)
            values["decision"] = msgspec.structs.replace(decision, decision_id=short_id)
            turns.append({"role": "assistant", "content": values["text"]})
        self._writer.record_event(call := ModelCall(node_name=node["name"], request_id=request_id, **values))
        is_refused = call.status in (400, 402) and not call.long_prompt_size
        if is_refused or (call.decision and call.decision.cost_weight == SPENT_COST_WEIGHT):
            self.spent_budget_event.set()
        return call

    def _send_grade(self, node, decision, client):
        """Return the quality if a grade was sent and acknowledged. The gateway supplies the cost itself."""
        is_erasable = client not in (None, KEPT_CLIENT, EXCLUDED_CLIENT)
        if not is_erasable and random.random() < 0.8:
            return None
        quality = random.choice([1, 2]) * GRADE_STEP + (client != KEPT_CLIENT) * QUALITY_MARK
        fields = {"decision_id": decision.decision_id, "quality": quality}
        if node["name"] == PLUGIN_NAME:
            fields |= {"input_tokens": INPUT_TOKENS, "cached_tokens": CACHED_TOKENS, "output_tokens": OUTPUT_TOKENS}
            fields["cost"] = compute_cost(*(LIST_PRICES | OWN_PRICES)[decision.model])
        response = send_request(node, "POST", "/v1/feedback", None, json=fields)
        if response.status_code not in (200, STATUS_NO_REPLY, 503) and not (is_erasable and "erased" in response.text):
            self._writer.record_event(Anomaly(description=f"{node['name']} refused a grade: {response.text}"))
        return quality if response.is_success else None
