"""The promises about availability, conversations, versions, blocks, keys, erasures, the audit log and the ledger."""

import math

import numpy as np

from tests.faults.firm.history import JUDGE_MODEL, STORE_ROLE, Grade, LedgerUpload
from tests.faults.firm.timeline import get_duration, overlaps
from tests.faults.firm.usage_checks import may_lack_lease
from tests.faults.history import Event
from tests.faults.timeline import find_decreases, group_by

MAX_LOST_AUDIT_SECONDS = 5
# From a gateway's last look at its erasures until the provider has recorded the judge's call.
_JUDGE_TRANSIT_SECONDS = 2
# A fault ends when each node has polled the store. The node's other workers reconnect by themselves.
_RECONNECTION_SECONDS = 2
# A node refuses a decision after 8 s. The probe can notice a stall late, and a busy disk recovers gradually.
_MIN_REFUSING_STALL_SECONDS = 6
# A tool result waits for 30 s of an outage. Reconnecting takes some of that.
_MAX_AWAITED_OUTAGE_SECONDS = 25
# Stalls excuse violations, so a history with more of them proves too little.
_MAX_STALL_SECONDS, _MAX_STALL_SHARE = 20, 0.25
_MAX_OVERLOADED_SHARE = 0.25


def is_overloaded(call):
    """This refusal depends on the machine's other load, so `check_overloads_are_bounded` only limits its share."""
    return call.status == 503 and call.error.startswith("overloaded:")


def check_only_calls_on_a_failed_machine_fail(timeline):
    blocks, revocations = _list_blocks(timeline), {c.subject: c for c in timeline.list_changes("revoke")}
    additions = {change.subject: change for change in timeline.list_changes("add_key")}
    for call in timeline.calls.values():
        if call.is_complete or (call.is_cancelled and not call.error) or call.is_over_budget() or is_overloaded(call):
            continue
        if call.status == 401:
            revocation, addition = revocations.get(call.key_id or call.user), additions.get(call.key_id)
            is_expected = revocation and call.end_time > revocation.start_time
            is_expected = is_expected or (addition and timeline.may_lack_change(call, addition))
        elif call.status == 503 and call.error.startswith("audit_failed:"):
            stalls = [stall for stall in timeline.disk_stalls if get_duration(stall) >= _MIN_REFUSING_STALL_SECONDS]
            is_expected = overlaps(call, stalls + timeline.list_interruptions(call.node), _RECONNECTION_SECONDS)
        elif call.status == 422:
            is_expected = _may_be_blocked(timeline, blocks, call, call.required_model)
        elif call.status == 503 and call.error.startswith(("usage_failed:", "budget_reserved:")):
            is_expected = may_lack_lease(timeline, call) or overlaps(call, timeline.list_interruptions(call.node))
        else:
            is_expected = call.status in (0, 200, 503) and overlaps(call, timeline.list_interruptions(call.node))
        if not is_expected:
            yield f"{call} failed"


def check_cut_streams_do_not_look_complete(timeline):
    for call in timeline.gateway_calls:
        if call.status == 200 and not (call.is_complete or call.is_cancelled or call.error):
            yield f"the HTTP reply of {call} ended normally, without the stream's last event or an error"


def check_conversations_and_tool_exchanges_keep_their_model(timeline):
    """While a gateway cannot reach the store, only the machine of the previous turn must remember it.

    A tool exchange must also outlast a short outage of the store itself, if the machine of its previous turn survives.
    """
    blocks = _list_blocks(timeline)
    for call in (call for call in timeline.decided_calls if call.previous_id):
        previous = timeline.calls[call.previous_id]
        if previous.model in (call.model, *call.avoided_models) or _may_be_blocked(
            timeline, blocks, call, previous.model
        ):
            continue
        span = Event(start_time=previous.start_time, end_time=call.end_time)
        is_same_machine = call.node == previous.node and not overlaps(span, timeline.list_disk_losses(call.node))
        if call.kind == "follow_up" and overlaps(span, timeline.month_steps):  # Its prompt cache has expired.
            continue
        # The store has no hash of an erased matter's prompts.
        erasure = timeline.erasures.get(call.matter)
        if call.kind == "follow_up" and not is_same_machine and erasure and call.decision_time > erasure.start_time:
            continue
        isolations = timeline.list_isolations(call.node) + timeline.list_isolations(previous.node)
        if call.kind == "tool_result" and not overlaps(span, timeline.list_interruptions(previous.node)):
            isolations = [
                event
                for event in isolations
                if getattr(event, "role", STORE_ROLE) != STORE_ROLE or get_duration(event) > _MAX_AWAITED_OUTAGE_SECONDS
            ]
        if is_same_machine or not overlaps(span, isolations, _RECONNECTION_SECONDS):
            yield f"{call} left the model of {previous}"


def check_disk_stalls_are_bounded(timeline):
    start_times = [call.start_time for call in timeline.gateway_calls]
    start_time, end_time, stall_seconds = min(start_times), max(start_times), 0
    for stall in timeline.disk_stalls:
        seconds = max(min(stall.end_time, end_time) - max(stall.start_time, start_time), 0)
        stall_seconds += seconds
        if seconds > _MAX_STALL_SECONDS:
            yield f"{stall} excuses {seconds:.0f} s of the load, expected <= {_MAX_STALL_SECONDS}"
    if stall_seconds > _MAX_STALL_SHARE * (end_time - start_time):
        yield f"stalls excuse {stall_seconds:.0f} of {end_time - start_time:.0f} s, expected <= {_MAX_STALL_SHARE:.0%}"


def check_overloads_are_bounded(timeline):
    for node, calls in group_by(timeline.calls.values(), "node").items():
        if (count := sum(map(is_overloaded, calls))) > _MAX_OVERLOADED_SHARE * len(calls):
            yield f"node={node} refused {count} of {len(calls)} calls, expected <= {_MAX_OVERLOADED_SHARE:.0%}"


def check_versions_never_fall(timeline):
    for node, calls in group_by(timeline.decided_calls, "node").items():
        names = "start_time", "decision_time", "table_version"
        for index, version in find_decreases(*(np.array([getattr(c, name) for c in calls]) for name in names)):
            yield f"node={node} had served table_version={version} before {calls[index]}"


def check_rebooted_nodes_serve_the_firms_version(timeline):
    for node, calls in group_by(timeline.decided_calls, "node").items():
        for loss in timeline.list_disk_losses(node):
            floor = max((c.table_version for c in timeline.decided_calls if c.decision_time < loss.end_time), default=0)
            for call in calls:
                if call.start_time > loss.end_time and call.table_version < floor:
                    yield f"the firm had served table_version={floor} before the restart that preceded {call}"


def check_blocks_hold(timeline):
    for block, unblock in _list_blocks(timeline):
        end_time = unblock.start_time if unblock else math.inf
        for call in (call for call in timeline.calls.values() if call.start_time > block.end_time):
            uses = [(entry.model, entry.end_time) for entry in timeline.deliveries.get(call.request_id, ())]
            uses.append((call.model, call.decision_time))
            is_used = any(model == block.subject and use_time < end_time for model, use_time in uses)
            if is_used and not _may_lack_block_change(timeline, call, block):
                yield f"{call} used the model of {block}"


def check_text_reaches_only_permitted_models(timeline):
    """The restrictions of a request, a key and a client also bind the judge."""
    for call in timeline.calls.values():
        models = {delivery.model for delivery in timeline.deliveries.get(call.request_id, ())} | {call.model}
        if (permitted := {*call.permitted_models, call.required_model} - {""}) and models - permitted - {""}:
            yield f"models={sorted(models)} received {call}"


def check_revoked_keys_are_refused(timeline):
    calls_by_subject = group_by(timeline.gateway_calls, "user") | group_by(timeline.gateway_calls, "key_id")
    for revocation in timeline.list_changes("revoke"):
        for call in calls_by_subject.get(revocation.subject, ()):
            is_served = call.status == 200 or call.request_id in timeline.deliveries
            if is_served and not timeline.may_lack_change(call, revocation, call.node not in revocation.silent_nodes):
                yield f"{call} was served after {revocation}"


def check_erased_text_is_not_sent_to_the_judge(timeline):
    for call in (call for call in timeline.gateway_calls if call.matter in timeline.erasures):
        erasure = timeline.erasures[call.matter]
        deadline = erasure.end_time + (0 if call.start_time > erasure.end_time else _JUDGE_TRANSIT_SECONDS)
        for delivery in timeline.deliveries.get(call.request_id, ()):
            if delivery.model == JUDGE_MODEL and delivery.end_time > deadline:
                yield f"{delivery} followed {erasure}, from node={call.node}"


def check_erased_matters_are_not_stored(timeline):
    """A later request with an erased label leaves no label or grade. Its audit record may precede the erasure's end."""
    state = timeline.final_state
    for matter in timeline.erasures.keys() & state.label_locations.keys():
        yield f"the erased matter={matter} is in {state.label_locations[matter]}"
    graded_ids, grades = {row[0] for row in state.grades}, group_by(timeline.get_events(Grade), "decision_id")
    for call in timeline.decided_calls:
        erasure, is_record_erased = timeline.erasures.get(call.matter), state.audit_records.get(call.decision_id)
        is_later_request = erasure is not None and call.decision_time > erasure.start_time
        if is_record_erased is not None and is_record_erased != bool(erasure) and not is_later_request:
            yield f"the audit record has is_erased={is_record_erased} for {call}"
        if erasure and call.decision_id in graded_ids:
            yield f"the store has a grade of the erased {call}"
        for grade in grades.get(call.decision_id, ()) if erasure else ():
            if grade.status == 200 and grade.start_time > erasure.end_time:
                yield f"{grade} was acknowledged after {erasure}"


def check_audit_log_loses_only_its_last_seconds(timeline):
    state = timeline.final_state
    yield from state.replay_errors
    gaps = group_by([gap for gap in state.audit_gaps if gap.cause != "erased"], "stream_id")
    for call in (call for call in timeline.decided_calls if call.decision_id not in state.audit_records):
        is_recent = any(
            call.start_time <= loss.end_time and loss.start_time <= call.decision_time + MAX_LOST_AUDIT_SECONDS
            for loss in timeline.list_disk_losses(call.node)
        )
        # After a failed write, the audit writer drops records for a moment before it tries again.
        is_dropped = overlaps(call, timeline.list_faults(call.node, "full_disk", "full_disk_kill"), 1)
        if not is_recent and not is_dropped and not timeline.is_lost_in_isolation(call, MAX_LOST_AUDIT_SECONDS):
            yield f"no audit record for {call}"
        stream_id, sequence = call.decision_id.split("-")
        if not any(
            0 <= int(sequence) - gap.first_sequence < (gap.count or math.inf) for gap in gaps.get(stream_id, ())
        ):
            yield f"the replay lists no gap for {call}"


def check_ledger_has_every_upload(timeline):
    stored_ids = timeline.final_state.ledger_round_ids
    for upload in timeline.get_events(LedgerUpload):
        if upload.round_id not in stored_ids:
            yield f"the store's ledger has round_ids={stored_ids}, and lacks {upload}"


def _list_blocks(timeline):
    """Return each block with the change that lifted it, or None."""
    unblocks = sorted(timeline.list_changes("unblock"), key=lambda change: change.start_time)
    return [
        (block, next((u for u in unblocks if u.subject == block.subject and u.start_time > block.start_time), None))
        for block in timeline.list_changes("block")
    ]


def _may_be_blocked(timeline, blocks, call, model):
    return any(
        block.subject == model and call.end_time > block.start_time
        and (lift is None or call.start_time < lift.end_time or _may_lack_block_change(timeline, call, lift))
        for block, lift in blocks
    )  # fmt: skip


def _may_lack_block_change(timeline, call, change):
    return call.node in change.silent_nodes and timeline.may_lack_change(call, change)


CHECKS = (
    check_only_calls_on_a_failed_machine_fail,
    check_cut_streams_do_not_look_complete,
    check_conversations_and_tool_exchanges_keep_their_model,
    check_disk_stalls_are_bounded,
    check_overloads_are_bounded,
    check_versions_never_fall,
    check_rebooted_nodes_serve_the_firms_version,
    check_blocks_hold,
    check_text_reaches_only_permitted_models,
    check_revoked_keys_are_refused,
    check_erased_text_is_not_sent_to_the_judge,
    check_erased_matters_are_not_stored,
    check_audit_log_loses_only_its_last_seconds,
    check_ledger_has_every_upload,
)
