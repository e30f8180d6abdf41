"""Requests that refer to an earlier one: feedback, and tool results. Faults fall between the two."""

import collections
import random
import secrets
import time

from fedrouter.formats.identifiers import get_short_decision_id
from tests.faults.completions import STABLE_MODELS, create_tool_call
from tests.faults.history import STATUS_NO_REPLY, Feedback, FeedbackRefusal, HistoryWriter, ToolExchange
from tests.faults.node_requests import create_query, fetch_decision, send_request

_INTERVAL_SECONDS = 0.25
# Below 1, so that the backlog grows, and with it the age of late feedback.
_LATE_FEEDBACK_PROBABILITY = 0.7
_OPEN_EXCHANGE_COUNT = 8
_COUNTER_ID = "call-1"


def send_feedback(settings, node, decision_file, stop_event):
    """Grade some of the node's decisions at once, and others later on any node. Each grade is sent twice."""
    writer, backlog = HistoryWriter(settings.history_directory), []

    def send_grade(receiver, decision_id, query_index, decision_time):
        fields, start_time = {"decision_id": decision_id, "quality": 0.5, "cost": 0.01}, time.monotonic()
        response = send_request(receiver, "POST", "/v1/feedback", settings.ca_certificate, json=fields)
        values = {"node_name": receiver["name"], "query_index": query_index}
        values |= {"start_time": start_time, "end_time": time.monotonic()}
        if response.status_code == 200:
            values |= {"deciding_node_name": node["name"], "delay_seconds": start_time - decision_time}
            writer.record_event(Feedback(decision_id=get_short_decision_id(decision_id), **values))
        elif response.status_code not in (STATUS_NO_REPLY, 503):
            writer.record_event(FeedbackRefusal(code=response.json()["error"]["code"], **values))

    while not stop_event.wait(_INTERVAL_SECONDS):
        if decision_file.latest_decision:
            backlog.append((*decision_file.latest_decision, time.monotonic()))
            stop_event.wait(_INTERVAL_SECONDS)
            grades = [(node, *decision_file.latest_decision, time.monotonic())]
            if random.random() < _LATE_FEEDBACK_PROBABILITY:
                grades.append((random.choice(settings.nodes), *backlog.pop(random.randrange(len(backlog)))))
            for grade in 2 * grades:
                send_grade(*grade)


def send_tool_exchanges(settings, node, queries, stop_event):
    """Each tool result permits two models, so about half of them would change their model without the rule."""
    writer, exchanges = HistoryWriter(settings.history_directory), collections.deque()
    while not stop_event.wait(_INTERVAL_SECONDS):
        if len(exchanges) < _OPEN_EXCHANGE_COUNT:
            options, start_time = {"allowed_models": random.choices(STABLE_MODELS)}, time.monotonic()
            path, fields = create_query(node, queries, random.randrange(0, len(queries), 2), options)
            call_id = random.choice([_COUNTER_ID, f"call_{secrets.token_urlsafe(18)}"])
            fields["messages"].insert(0, {"role": "system", "content": (prompt := f"{call_id} {secrets.token_hex()}")})
            if reply := fetch_decision(node, path, fields, settings.ca_certificate):
                fields["messages"].append(
                    {"role": "assistant", "content": None, "tool_calls": [create_tool_call(prompt)]}
                )
                fields["messages"].append({"role": "tool", "tool_call_id": call_id, "content": "No match."})
                fields |= {"fedrouter": {"allowed_models": STABLE_MODELS}}
                exchanges.append((fields, reply.model, start_time, call_id != _COUNTER_ID))
        elif reply := fetch_decision(node, path, exchanges[0][0], settings.ca_certificate):
            _, first_model, start_time, has_unique_id = exchanges.popleft()
            values = {"model": reply.model, "unavailable_models": reply.failed_models + reply.skipped_models}
            values |= {"has_unique_id": has_unique_id, "start_time": start_time, "end_time": time.monotonic()}
            writer.record_event(ToolExchange(node_name=node["name"], first_model=first_model, **values))
