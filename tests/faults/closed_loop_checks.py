"""Checks of the closed loop's firm: its answers, providers, judge, spend, grades and erasures."""

import math
from collections import Counter

import numpy as np

from tests.faults import closed_loop_traffic as traffic
from tests.faults.closed_loop_traffic import SPENT_COST_WEIGHT, compute_cost
from tests.faults.decision_checks import decode_tables
from tests.faults.firms import QUALITY_STEP
from tests.faults.history import (
    STATUS_NO_REPLY,
    BudgetChange,
    Fault,
    FirmNodeState,
    LabelErasure,
    ModelCall,
    ProviderCall,
    TokenProbe,
    Upload,
)
from tests.faults.timeline import group_by

# The gateway's limits. Each gets _MARGIN_SECONDS more, for a busy machine.
_MAX_PROBE_INTERVAL_SECONDS, _MAX_STALL_SECONDS, _BUDGET_DELAY_SECONDS = 8, 30, 2
_MARGIN_SECONDS = 3
_FAILURE_THRESHOLD = 3


def _list_answers(history):
    return [call for call in history.get_events(ModelCall) if call.decision]


def _overlaps_fault(faults, call, kinds=("kill", "power_loss"), seconds_before=0.0):
    """`seconds_before` extends the call."""
    return any(
        (fault.target, fault.kind in kinds) == (call.node_name, True)
        and call.start_time - seconds_before <= fault.end_time
        and fault.start_time <= call.end_time
        for fault in faults
    )


def _is_interrupted(call):
    return call.request_id.endswith("interrupted")


def _has_quality_mark(history, upload):
    steps = history.decode_summary(upload.digest).list_entries()["quality"] / QUALITY_STEP
    return bool((np.abs(steps - np.round(steps)) > traffic.QUALITY_MARK / QUALITY_STEP / 4).any())


def check_every_api_answers_while_a_provider_fails(history):
    """The answer is that of the named model, and looks complete only if it is. `check_budget_is_kept` covers 402."""
    faults = history.get_events(Fault)
    for call in history.get_events(ModelCall):
        if call.decision:
            expected = traffic.create_text(call.decision.model, call.request_id), not _is_interrupted(call)
            if (call.text, call.is_complete) != expected:
                yield f"{call} should have (text, is_complete)={expected}"
        elif not (_is_refused(call) or (call.status in (STATUS_NO_REPLY, 503) and _overlaps_fault(faults, call))):
            yield f"{call} failed without cause"


def check_text_reaches_only_permitted_models(history):
    """No provider gets labels. The judge gets no text of an excluded, unlabeled or erased client."""
    calls = {call.request_id: call for call in history.get_events(ModelCall)}
    erasure_times = {event.client: event.end_time for event in history.get_events(LabelErasure) if event.is_complete}
    for event in history.get_events(ProviderCall):
        if event.has_routing_options:
            yield f"{event} holds a label or a restriction"
        if call := calls.get(event.request_id):
            client = call.options.get("client")
            is_withheld = client in (None, traffic.EXCLUDED_CLIENT)
            is_withheld |= erasure_times.get(client, math.inf) < call.start_time
            is_allowed = event.model in call.options.get("allowed_models", [event.model])
            if not is_allowed or (event.model == traffic.JUDGE_MODEL and is_withheld):
                yield f"model={event.model} received {call}"


def check_recovered_models_regain_their_traffic(history):
    """A model is skipped for at most one probe interval after a failure, or after the probe that follows it."""
    calls = {call.request_id: call for call in history.get_events(ModelCall)}
    intervals, has_failed = {}, {}
    for event in sorted(history.get_events(ProviderCall), key=lambda event: event.end_time):
        if call := calls.get(event.request_id):
            key = call.node_name, event.model
            if event.outcome != "answer" or has_failed.get(key):
                end_time = event.end_time + _MAX_PROBE_INTERVAL_SECONDS + _MARGIN_SECONDS
                intervals.setdefault(key, []).append((call.start_time, end_time))
            has_failed[key] = event.outcome != "answer"
    for call in _list_answers(history):
        for model in call.decision.skipped_models:
            pairs = intervals.get((call.node_name, model), ())
            if not any(start_time <= call.end_time and call.start_time <= end_time for start_time, end_time in pairs):
                yield f"{call} skips model={model}, which has not failed recently"


def _list_stalled_calls(history):
    """Yield each of the first calls of a gateway to a hanging provider, and the time by which it must be answered."""
    calls = {call.request_id: call for call in history.get_events(ModelCall) if call.node_name == traffic.GATEWAY_NAME}
    events = [e for e in history.get_events(ProviderCall) if e.outcome == "hang" and e.request_id in calls]
    for outage in group_by(events, "end_time").values():
        if len(first_events := outage[:_FAILURE_THRESHOLD]) == _FAILURE_THRESHOLD:
            deadline = first_events[-1].start_time + _MAX_STALL_SECONDS + _MARGIN_SECONDS
            yield from ((calls[event.request_id], deadline) for event in first_events if deadline < event.end_time)


def check_stalled_calls_move_to_another_model(history):
    for call, deadline in _list_stalled_calls(history):
        if call.end_time > deadline:
            yield f"{call} waited for a hanging provider beyond deadline={deadline:.3f}"


def check_long_prompts_keep_their_model(history):
    """The prompt cache of CACHED_MODEL is worth more than any other model. A power loss ends the conversation."""
    faults = history.get_events(Fault)
    for call in (call for call in _list_answers(history) if call.previous_model):
        is_held = call.decision.model == call.previous_model and "held_for_cache" in call.decision.reasons
        if not (is_held or _overlaps_fault(faults, call, ("power_loss",), call.previous_age_seconds)):
            yield f"{call} was not held for the prompt cache"


def _is_refused(call):
    return call.status == (402 if call.node_name == traffic.GATEWAY_NAME else 400)


def check_budget_is_kept(history):
    """A budget only raises `cost_weight`, and says so. It counts as spent soon after it is.

    A ceiling refuses earlier only if the dearest call so far would end over 1% above it, and only a dearer call does.
    It also refuses a long prompt that alone costs more than the rest. It cannot know that this provider bills less.
    """
    calls_by_node = group_by(history.get_events(ModelCall), "node_name")
    changes_by_node = group_by(history.get_events(BudgetChange), "node_name")
    for state in history.get_events(FirmNodeState):
        # A record's time is rounded down to a second.
        times, costs = np.array(sorted((record.time, record.cost) for record in state.usage_records)).reshape(-1, 2).T
        times, spends = np.append(times, np.inf), np.cumsum(costs)
        highest_costs, changes = np.maximum.accumulate(costs), changes_by_node.get(state.node_name, [])
        for change, end_time in zip(changes, [*(change.start_time for change in changes[1:]), math.inf], strict=False):
            start, end = np.searchsorted(times, [change.start_time, end_time])
            if change.when_budget_spent == "refuse" and start < end:
                # Only the last call may exceed its estimate, which is the cost of the dearest other call.
                surprise = highest_costs[end - 1] - max(highest_costs[max(start - 1, 0)], np.sort(costs[:end])[-2:][0])
                if spends[end - 1] > max(1.01 * change.monthly_budget + surprise, spends[0]):
                    yield f"{change} ended at {spends[end - 1]} USD"
        for call in calls_by_node.get(state.node_name, ()):
            if not (call.decision or _is_refused(call)):
                continue
            change = [change for change in changes_by_node[call.node_name] if change.start_time < call.end_time][-1]
            spent_time = times[np.searchsorted(spends, change.monthly_budget - 1e-9)]
            outcome = "refuse" if not call.decision else "cheapest" * (call.decision.cost_weight == SPENT_COST_WEIGHT)
            refusal_time = spent_time
            if change.when_budget_spent == "refuse":
                index = np.searchsorted(spends + highest_costs, 1.01 * change.monthly_budget - 1e-9)
                refusal_time = min(spent_time, times[index])
                prompt_cost = call.long_prompt_size / 4 * traffic.OWN_PRICES[traffic.CACHED_MODEL][0] / 1e6
                if prompt_cost:
                    index = np.searchsorted(spends + prompt_cost, 1.01 * change.monthly_budget - 1e-9)
                    refusal_time = min(refusal_time, times[index] if index else -math.inf)
            outcomes = [change.when_budget_spent] if call.end_time >= refusal_time else []
            outcomes += [""] if call.start_time <= spent_time + 1 + _BUDGET_DELAY_SECONDS + _MARGIN_SECONDS else []
            if outcome not in outcomes:
                yield f"{call} contradicts {change}, which was spent at time={spent_time}"
            if call.decision:
                increase = call.decision.cost_weight - call.options["cost_weight"]
                if np.sign(increase) != ("budget" in call.decision.reasons):
                    yield f"{call} has a cost_weight that its reasons do not explain"


def check_usage_has_the_tokens_prices_and_labels(history):
    """The list prices are those of the deciding table, or of one that the node took up before the answer ended.

    An interrupted stream has an estimate. No kill or power loss takes the record of an answer that has ended.
    """
    states = history.get_events(FirmNodeState)
    erased_clients = {erasure.client for erasure in history.get_events(LabelErasure)}
    prices = {
        (version, model.name): traffic.OWN_PRICES.get(model.name, model.get_list_prices(*model.price_changes[-1:]))
        for version, (table, _) in (decode_tables(history) if states else {}).items()
        for model in table.header.models
    }
    for state in states:
        records = {record.decision_id: record for record in state.usage_records}
        calls = [call for call in _list_answers(history) if call.node_name == state.node_name]
        for call in calls:
            decision, labels = call.decision, (call.options.get("client", ""), call.options.get("matter", ""))
            if (record := records.get(decision.decision_id)) is None:
                yield f"{call} has no usage record"
                continue
            is_valid = (record.model, record.is_estimate) == (decision.model, not call.is_complete)
            is_valid &= (record.client, record.matter) in (labels, ("", "") if labels[0] in erased_clients else None)
            if call.is_complete:
                tokens = record.input_tokens, record.cached_tokens, record.output_tokens
                is_valid &= tokens == (traffic.INPUT_TOKENS, traffic.CACHED_TOKENS, traffic.OUTPUT_TOKENS)
                is_valid &= any(
                    math.isclose(record.cost, compute_cost(*prices[other.decision.table_version, decision.model]))
                    for others in ([call], calls)
                    for other in others
                    if other.start_time <= call.end_time + _MARGIN_SECONDS and call.start_time <= other.end_time
                )
            if not is_valid:
                yield f"{call} has {record}"


def check_erasure_takes_exactly_the_labeled_records(history):
    """A request that ended before its client's erasure leaves no label, grade or query. Other clients lose nothing."""
    erasures, calls_by_node = history.get_events(LabelErasure), group_by(_list_answers(history), "node_name")
    erased_clients = {erasure.client for erasure in erasures}
    start_times = {erasure.client: erasure.start_time for erasure in erasures if erasure.is_complete}
    for state in history.get_events(FirmNodeState):
        labeled_ids = {record.decision_id.removesuffix("-judge") for record in state.usage_records if record.client}
        rows_by_id = {}
        for row in state.feedback_rows:
            rows_by_id.setdefault(row["query_id"], []).append(
                tuple(map(row.get, ("grader", "quality", "model", "client")))
            )
        for call in calls_by_node.get(state.node_name, ()):
            client, decision_id = call.options.get("client"), call.decision.decision_id
            rows, has_query = Counter(rows_by_id.get(decision_id, ())), state.has_query_by_id.get(decision_id)
            if client in start_times and rows:
                yield f"{call} keeps feedback rows={rows}"
            if call.end_time < start_times.get(client, -math.inf) and (has_query or decision_id in labeled_ids):
                yield f"{call} keeps its label in a usage record, or its query in the audit log"
            if client not in erased_clients:
                rows -= Counter([(f"model:{traffic.JUDGE_MODEL}", traffic.JUDGE_SCORE, call.decision.model, client)])
                expected_rows = Counter([(None, call.acknowledged_quality, call.decision.model, client)])
                is_valid = rows == expected_rows or not (call.acknowledged_quality or any(row[0] for row in rows))
                if has_query is False or not is_valid:
                    yield f"{call} has has_query={has_query}, and feedback rows={rows} beside that of the judge"


def _list_uploads_after_erasures(history):
    """Return the firm's uploads that were sent while every client with marked grades was erased."""
    end_times = {event.client: event.end_time for event in history.get_events(LabelErasure) if event.is_complete}
    start_times = {}
    for call in sorted(history.get_events(ModelCall), key=lambda call: call.start_time):
        if (client := call.options.get("client")) not in (None, traffic.KEPT_CLIENT, traffic.EXCLUDED_CLIENT):
            start_times.setdefault(client, call.start_time)
    return [
        upload
        for upload in history.get_events(Upload)
        if upload.firm_id == traffic.FIRM_NAME and upload.send_time > min(end_times.values(), default=math.inf)
        if not any(time <= upload.send_time <= end_times.get(client, math.inf) for client, time in start_times.items())
    ]


def check_erased_feedback_leaves_the_uploads(history):
    for upload in _list_uploads_after_erasures(history):
        if _has_quality_mark(history, upload):
            yield f"{upload} holds a grade of an erased or excluded client"


def count_activity(history):
    """Return counts that must all be positive, or none if the run has no closed loop."""
    if traffic.FIRM_NAME not in history.setup.sample_weights:
        return {}
    answers, states = _list_answers(history), history.get_events(FirmNodeState)
    reasons = Counter(reason for call in answers for reason in call.decision.reasons)
    uploads = {upload.digest: upload for upload in history.get_events(Upload) if upload.firm_id == traffic.FIRM_NAME}
    return {
        "chat_answers": sum(call.path == traffic.CHAT_PATH for call in answers),
        "responses_answers": sum(call.path == traffic.RESPONSES_PATH for call in answers),
        "messages_answers": sum(call.path == traffic.MESSAGES_PATH for call in answers),
        "plugin_streams": sum(call.is_stream and call.node_name == traffic.PLUGIN_NAME for call in answers),
        **{f"{reason}_answers": reasons[reason] for reason in ("budget", "held_for_cache", "skipped_failing")},
        "holds_at_ordinary_weights": sum(
            "held_for_cache" in call.decision.reasons and call.decision.cost_weight in traffic.COST_WEIGHTS
            for call in answers
        ),
        "cheapest_answers": sum(call.decision.cost_weight == SPENT_COST_WEIGHT for call in answers),
        "budget_refusals": sum(map(_is_refused, history.get_events(ModelCall))),
        "stalled_calls": len(list(_list_stalled_calls(history))),
        "judge_grades": sum(bool(row.get("grader")) for state in states for row in state.feedback_rows),
        "refreshed_blends": min((state.blend_count for state in states), default=0),
        "uploads_with_feedback": sum(bool(history.decode_summary(key).period_sums["flags"].any()) for key in uploads),
        "uploads_with_marked_grades": sum(_has_quality_mark(history, upload) for upload in uploads.values()),
        "client_erasures": sum(erasure.is_complete for erasure in history.get_events(LabelErasure)),
        "uploads_after_client_erasures": len(_list_uploads_after_erasures(history)),
        "token_probes": len(history.get_events(TokenProbe)),
    }


CHECKS = (
    check_every_api_answers_while_a_provider_fails,
    check_text_reaches_only_permitted_models,
    check_recovered_models_regain_their_traffic,
    check_stalled_calls_move_to_another_model,
    check_long_prompts_keep_their_model,
    check_budget_is_kept,
    check_usage_has_the_tokens_prices_and_labels,
    check_erasure_takes_exactly_the_labeled_records,
    check_erased_feedback_leaves_the_uploads,
)
