"""Checks a firm's recorded history against the promises in docs/guarantees.md.

Usage: python -m tests.faults.firm.checker HISTORY_DIRECTORY
"""

import json
import sys
from collections import Counter

import numpy as np

from tests.faults.checker import check_anomalies, check_history
from tests.faults.firm import service_checks, usage_checks
from tests.faults.firm.history import JUDGE_MODEL, Delivery, Grade, LedgerUpload, load_firm_history
from tests.faults.firm.timeline import Timeline, get_duration
from tests.faults.history import Fault, StoreRestore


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
    calls = timeline.gateway_calls
    streams = [call for call in calls if call.is_stream and call.decision_id]
    times = np.array([[call.decision_time for call in streams], [call.end_time for call in streams]])
    seconds = max(call.start_time for call in calls) - min(call.start_time for call in calls)
    failures = Counter(f"{c.status} {c.error.partition(':')[0]}" for c in timeline.calls.values() if not c.is_complete)
    return {
        "seconds": round(seconds),
        "requests_per_second": round(len(calls) / seconds),
        "max_open_streams": int(np.repeat([1, -1], len(streams))[np.argsort(times.ravel())].cumsum().max()),
        "max_prompt_size": max(call.prompt_size for call in calls),
        "lost_audit_records": sum(
            c.decision_id not in timeline.final_state.audit_records for c in timeline.decided_calls
        ),
        "disk_stall_seconds": round(sum(map(get_duration, timeline.disk_stalls))),
        "calls_that_avoided_a_model": sum(bool(call.avoided_models) for call in calls),
        "incomplete_calls": dict(failures.most_common()),
        "grade_statuses": dict(Counter(grade.status for grade in timeline.get_events(Grade))),
    }


def check_activity(timeline):
    for name, count in count_required_activity(timeline).items():
        if count < 1:
            yield f"{name}={count}, expected >= 1"


CHECKS = (*usage_checks.CHECKS, *service_checks.CHECKS, check_activity, check_anomalies)
# What the nodes and the client give back to a store that has lost writes.
# Conversations are lost, and a budget can be spent again until its usage has returned.
RESTORE_CHECKS = (
    usage_checks.check_completed_calls_are_billed_to_their_user_and_matter,
    usage_checks.check_each_delivery_has_one_usage_record,
    usage_checks.check_acknowledged_grades_are_kept_once,
    usage_checks.check_every_grade_is_accepted,
    usage_checks.check_report_counts_each_record_once,
    service_checks.check_only_calls_on_a_failed_machine_fail,
    service_checks.check_disk_stalls_are_bounded,
    service_checks.check_overloads_are_bounded,
    service_checks.check_versions_never_fall,
    service_checks.check_rebooted_nodes_serve_the_firms_version,
    service_checks.check_blocks_hold,
    service_checks.check_text_reaches_only_permitted_models,
    service_checks.check_revoked_keys_are_refused,
    service_checks.check_erased_text_is_not_sent_to_the_judge,
    service_checks.check_erased_matters_are_not_stored,
    service_checks.check_audit_log_loses_only_its_last_seconds,
    service_checks.check_ledger_has_every_upload,
    check_activity,
    check_anomalies,
)


def print_report(history_directory):
    """Print the report as JSON, and return whether the history is valid."""
    timeline = Timeline(load_firm_history(history_directory))
    violations = check_history(timeline, RESTORE_CHECKS if timeline.get_events(StoreRestore) else CHECKS)
    report = {
        "activity": count_required_activity(timeline),
        "load": describe_load(timeline),
        "faults": Counter(f"{fault.role}:{fault.kind}" for fault in timeline.get_events(Fault)),
        "violations": {name: {"count": len(entries), "first": entries[:5]} for name, entries in violations.items()},
    }
    print(json.dumps(report, indent=1))
    return not violations


if __name__ == "__main__":
    sys.exit(not print_report(sys.argv[1]))
