"""Checks a recorded history against the promises in docs/guarantees.md.

Usage: python -m tests.faults.checker HISTORY_DIRECTORY ...
"""

import json
import sys
from collections import Counter

import numpy as np

from tests.faults import (
    audit_checks,
    change_checks,
    closed_loop_checks,
    completion_checks,
    decision_checks,
    erasure_checks,
    privacy_checks,
    replay_checks,
    round_checks,
)
from tests.faults.completions import is_streamed
from tests.faults.history import (
    ERASED_QUERY_INDEX,
    GATEWAY_REGION,
    STATUS_NO_REPLY,
    Anomaly,
    ClientRun,
    Completion,
    Fault,
    Feedback,
    HoldAnswer,
    NodeErasure,
    NodeState,
    PermanentChange,
    RoundRead,
    TableRead,
    ToolExchange,
    Upload,
    has_texts,
    load_history,
)

# A history with less than this proves nothing, so it fails. The keys are those of `count_activity`.
MIN_ACTIVITY = {
    "faults": 1,
    "decisions": 1000,
    "served_versions": 2,
    "acknowledged_uploads": 10,
    "repeated_acknowledgements": 1,
    "refused_uploads": 1,
    "published_rounds": 2,
    "refused_rounds": 1,
    "client_uploads": 2,
    "uploads_by_digest": 1,
    "audit_records": 1000,
    "acknowledged_feedback": 1,
    "explored_decisions": 1,
    "blended_decisions": 1,
    "erased_matters": 1,
    "feedback_on_other_nodes": 1,
}
MIN_TEXT_ACTIVITY = {"served_embedders": 2, "served_blends": 2, "tool_exchanges": 1, "billed_answers": 1}


def count_activity(history):
    uploads, client_runs = history.get_events(Upload), history.get_events(ClientRun)
    acknowledgements = Counter((upload.round_id, upload.firm_id) for upload in uploads if upload.receipt)
    states = Counter(read.state for read in history.get_events(RoundRead) if read.is_final)
    answered = decision_checks.get_answered_decisions(history).values()
    client_firm_ids, completions = {run.firm_id for run in client_runs}, history.get_events(Completion)
    versions = {version for records in answered for version in np.unique(records["table_version"])}
    headers = [
        table.header for version, (table, _) in decision_checks.decode_tables(history).items() if version in versions
    ]
    grades = history.get_events(Feedback)
    return {
        "faults": len(history.get_events(Fault)),
        "decisions": sum(map(len, answered)),
        "unanswered_requests": sum(int((r["status"] == STATUS_NO_REPLY).sum()) for r in history.decisions.values()),
        "served_versions": len(versions),
        "served_embedders": len({header.embedder for header in headers} - {None}),
        "served_signing_keys": len({header.key_chain for header in headers}),
        "served_pool_sizes": sorted({len(header.models) for header in headers}),
        "served_blends": len({blend_id for records in answered for blend_id in np.unique(records["blend_id"])} - {0}),
        "permanent_changes": len(history.get_events(PermanentChange)),
        "revoked_uploads": sum(upload.refusal_code == "unauthorized" for upload in uploads),
        "tables": len({read.version for read in history.get_events(TableRead)}),
        "acknowledged_uploads": len(acknowledgements),
        "repeated_acknowledgements": acknowledgements.total() - len(acknowledgements),
        "refused_uploads": sum(upload.refusal_code is not None for upload in uploads),
        "unknown_uploads": sum(upload.refusal_code is None and upload.receipt is None for upload in uploads),
        "published_rounds": states["published"],
        "refused_rounds": states["refused"],
        "client_uploads": sum(firm_id in client_firm_ids for _, firm_id in acknowledgements),
        "uploads_by_digest": sum(upload.is_repeated for upload in uploads if upload.receipt),
        "audit_records": sum(map(len, history.audit_records.values())),
        "acknowledged_feedback": len({grade.decision_id for grade in grades}),
        "feedback_on_other_nodes": len({g.decision_id for g in grades if g.node_name != g.deciding_node_name}),
        "max_feedback_delay_seconds": round(max((grade.delay_seconds for grade in grades), default=0)),
        "tool_exchanges": len(history.get_events(ToolExchange)),
        "billed_answers": len({key for state in history.get_events(NodeState) for key in state.billed_ids}),
        "explored_decisions": sum(int(records["is_exploration"].sum()) for records in answered),
        "blended_decisions": sum(int(np.count_nonzero(records["blend_id"])) for records in answered),
        "stream_variants": sum(is_streamed(completion.query_index) for completion in completions),
        "closed_streams": sum(completion.ending == "closed" for completion in completions),
        "erased_matters": erasure_checks.count_erased_matters(history),
        "answered_holds": len(history.get_events(HoldAnswer)),
        "node_erasures": len(history.get_events(NodeErasure)),
        "erased_audit_records": sum(
            int((r["query_index"] == ERASED_QUERY_INDEX).sum()) for r in history.audit_records.values()
        ),
        **closed_loop_checks.count_activity(history),
    }


def find_missing_activity(history):
    """Return {name of a count or a node: description} for everything that is below its minimum."""
    activity, descriptions = count_activity(history), {}
    minima = MIN_ACTIVITY | dict.fromkeys(closed_loop_checks.count_activity(history), 1)
    for name, minimum in (minima | (MIN_TEXT_ACTIVITY if has_texts(history.queries) else {})).items():
        if activity[name] < minimum:
            descriptions[name] = f"{name}={activity[name]}, expected >= {minimum}"
    for name, records in decision_checks.get_answered_decisions(history).items():
        if len(np.unique(records["table_version"])) < MIN_ACTIVITY["served_versions"]:
            descriptions[name] = f"{name} served fewer than {MIN_ACTIVITY['served_versions']} versions"
        if (records["region"] == GATEWAY_REGION).any() and not activity["stream_variants"]:
            descriptions[name] = f"{name} is a gateway, but no stream was recorded"
    return descriptions


def check_activity(history):
    yield from find_missing_activity(history).values()


def check_anomalies(history):
    for anomaly in history.get_events(Anomaly):
        yield f"{anomaly.description} (time={anomaly.end_time:.3f})"


CHECKS = (*round_checks.CHECKS, *decision_checks.CHECKS, *audit_checks.CHECKS, *privacy_checks.CHECKS)
CHECKS += (*replay_checks.CHECKS, *completion_checks.CHECKS, *erasure_checks.CHECKS, *change_checks.CHECKS)
CHECKS += (*closed_loop_checks.CHECKS, check_activity, check_anomalies)


def check_history(history, checks=CHECKS):
    """Return {check name: descriptions of its violations}, which is empty for a valid history."""
    violations_by_check = {check.__name__: list(check(history)) for check in checks}
    return {name: violations for name, violations in violations_by_check.items() if violations}


def create_report(history):
    faults = Counter(f"{fault.role}:{fault.kind}" for fault in history.get_events(Fault))
    violations = {
        name: {"count": len(descriptions), "first": descriptions[:5]}
        for name, descriptions in check_history(history).items()
    }
    return {"activity": count_activity(history), "faults": dict(sorted(faults.items())), "violations": violations}


def print_report(*history_directories):
    """Print the report as JSON, and return whether the history is valid."""
    report = create_report(load_history(*history_directories))
    print(json.dumps(report, indent=1))
    return not report["violations"]


if __name__ == "__main__":
    sys.exit(not print_report(*sys.argv[1:]))
