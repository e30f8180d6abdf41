"""Checks a firm's recorded history against the promises in docs/guarantees.md.

Usage: python -m tests.faults.firm.checker HISTORY_DIRECTORY
"""

import json
import sys
from collections import Counter

import numpy as np

from tests.faults.checker import check_anomalies, check_history
from tests.faults.firm import service_checks, usage_checks
from tests.faults.firm.history import JUDGE_MODEL, Delivery, DiskStall, Grade, LedgerUpload, load_firm_history
from tests.faults.firm.timeline import Timeline, get_duration
from tests.faults.history import Fault


def count_required_activity(timeline):
    """A history in which one of these is 0 proves nothing about some promise, so it fails."""
    calls, grades = timeline.calls.values(), timeline.get_events(Grade)
    turns = [call for call in timeline.decided_calls if call.previous_id]
    moved_kinds = Counter(call.kind for call in turns if call.node != timeline.calls[call.previous_id].node)
    statuses, state = Counter(call.status for call in calls), timeline.final_state
    return {
        "faults": len(timeline.get_events(Fault)),
        "completed_calls": sum(call.is_complete for call in timeline.gateway_calls),
        "routed_queries": sum(call.kind == "route" for call in timeline.decided_calls),
        "follow_ups_on_another_gateway": moved_kinds["follow_up"],
        "tool_results_on_another_gateway": moved_kinds["tool_result"],
        "apis_beyond_two": len({call.path for call in timeline.gateway_calls if call.is_complete}) - 2,
        "answers_with_a_file": sum(call.has_file for call in timeline.decided_calls),
        "answers_with_a_wrong_size": sum(call.stated_tokens is not None for call in timeline.decided_calls),
        "answers_without_an_output_limit": sum(not call.has_output_limit for call in timeline.decided_calls),
        "answers_under_the_quality_limit": sum(call.has_quality_limit for call in timeline.decided_calls),
        "cancelled_calls": sum(call.is_cancelled for call in calls),
        "acknowledged_grades": len({grade.decision_id for grade in grades if grade.status == 200}),
        "judged_answers": sum(delivery.model == JUDGE_MODEL for delivery in timeline.get_events(Delivery)),
        "calls_over_budget": statuses[402],
        "calls_with_a_revoked_key": statuses[401],
        "answers_to_rotated_keys": sum(bool(call.key_id) for call in timeline.decided_calls),
        "restricted_answers": sum(bool(call.permitted_models) for call in timeline.decided_calls),
        "calls_for_a_blocked_model": statuses[422],
        "erased_audit_records": sum(state.audit_records.values()),
        "stored_labels": len(state.label_locations),
        "version_changes": len({call.table_version for call in timeline.decided_calls}) - 1,
        "ledger_uploads": len(timeline.get_events(LedgerUpload)),
    }


def describe_load(timeline):
    """The rates and the streams are those from the start of the first fault to the end of the last."""
    calls, faults = timeline.gateway_calls, timeline.get_events(Fault)
    start_time, end_time = min(fault.start_time for fault in faults), max(fault.end_time for fault in faults)
    recent_calls = [call for call in calls if start_time <= call.start_time < end_time]
    streams = [call for call in calls if call.is_stream and call.decision_id]
    times = np.array([[call.decision_time for call in streams], [call.end_time for call in streams]])
    times, seconds = times.clip(start_time, end_time), end_time - start_time
    failures = [call for call in timeline.calls.values() if not (call.is_complete or call.is_cancelled)]
    failures = Counter(f"{call.status} {call.error.partition(':')[0]}" for call in failures)
    delays = [call.decision_time - call.start_time for call in recent_calls if call.is_stream and call.decision_id]
    return {
        "seconds": round(seconds),
        "replies_per_second": int(sum(call.status > 0 for call in recent_calls) / seconds),
        "provider_calls_per_second": int(sum(bool(timeline.list_answers(call)) for call in recent_calls) / seconds),
        "mean_open_streams": int((times[1] - times[0]).sum() / seconds),
        "max_open_streams": int(
            np.repeat([-1, 1], len(streams))[np.argsort(times[::-1].ravel(), kind="stable")].cumsum().max()
        ),
        "median_seconds_to_first_event": round(float(np.median(delays)), 3),
        "max_prompt_size": max(call.prompt_size for call in calls),
        "lost_audit_records": sum(
            c.decision_id not in timeline.final_state.audit_records for c in timeline.decided_calls
        ),
        "disk_stall_seconds": round(sum(map(get_duration, timeline.get_events(DiskStall)))),
        "calls_that_avoided_a_model": sum(bool(call.avoided_models) for call in calls),
        "incomplete_calls": dict(failures.most_common()),
        "grade_statuses": dict(Counter(grade.status for grade in timeline.get_events(Grade))),
    }


def check_activity(timeline):
    for name, count in count_required_activity(timeline).items():
        if count < 1:
            yield f"{name}={count}, expected >= 1"


CHECKS = (*usage_checks.CHECKS, *service_checks.CHECKS, check_activity, check_anomalies)


def print_report(history_directory, min_load):
    """Print the report as JSON, and return whether the history is valid and has the values of `min_load`."""
    timeline = Timeline(load_firm_history(history_directory))
    violations, load = check_history(timeline, CHECKS), describe_load(timeline)
    if shortfalls := [
        f"{name}={load[name]}, expected >= {value}" for name, value in min_load.items() if load[name] < value
    ]:
        violations["load"] = shortfalls
    report = {
        "activity": count_required_activity(timeline),
        "load": load,
        "faults": Counter(f"{fault.role}:{fault.kind}" for fault in timeline.get_events(Fault)),
        "violations": {name: {"count": len(entries), "first": entries[:5]} for name, entries in violations.items()},
    }
    print(json.dumps(report, indent=1))
    return not violations


if __name__ == "__main__":
    sys.exit(not print_report(sys.argv[1], {}))
