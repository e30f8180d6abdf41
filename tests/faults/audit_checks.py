"""Checks of what a node keeps on its disk: one audit record per decision, visible gaps, feedback and usage."""

from collections import Counter

import numpy as np

from tests.faults.decision_checks import get_answered_decisions
from tests.faults.decision_file import parse_decision_id
from tests.faults.history import (
    DECISION_DTYPE,
    ERASED_QUERY_INDEX,
    GATEWAY_REGION,
    Feedback,
    FeedbackRefusal,
    NodeErasure,
    NodeState,
)
from tests.faults.node_requests import RAW_BATCH_ROW_COUNT
from tests.faults.replay_checks import FULL_DISK_KINDS, compare_decisions
from tests.faults.timeline import group_by, overlaps_fault, split_streams

# Of a full log, these segments may be missing or older than a deleted record: the one deleted last, one for each of two
# workers, and the size of all headers. A segment has 1/64 of the capacity, and its last batch can exceed that.
_SLACK_SEGMENT_COUNT, _SEGMENTS_PER_LOG = 4, 64
# After a failed write, the audit writer drops records for a moment before it tries again.
_RETRY_SECONDS = 1


def check_decision_ids_are_unique(history):
    parts = [records[["stream", "sequence"]] for records in get_answered_decisions(history).values()]
    for stream, records in split_streams(np.concatenate(parts)).items() if parts else ():
        if len(repeats := np.flatnonzero(np.diff(records["sequence"]) == 0)):
            yield f"stream={stream} gave sequence={records['sequence'][repeats[0]]} and {len(repeats) - 1} more twice"


def check_audit_logs_replay(history):
    for state in history.get_events(NodeState):
        if state.replay_errors:
            yield f"{state.node_name}: {len(state.replay_errors)} errors, the first {state.replay_errors[:2]}"


def join_audit_records(history, node_name):
    """Yield each stream of a node, its answered decisions with a record, those records, and the other decisions."""
    answered_by_name = get_answered_decisions(history)
    client_parts = [records for name, records in answered_by_name.items() if "-client" in name]
    records_by_stream = split_streams(history.audit_records[node_name])
    streams = np.array([*records_by_stream, *_get_gaps_by_stream(history, node_name)], np.uint64)
    parts = [answered_by_name[node_name], *(part[np.isin(part["stream"], streams)] for part in client_parts)]
    for stream, decisions in split_streams(np.concatenate(parts)).items():
        records = records_by_stream.get(stream, history.audit_records[node_name][:0])
        is_recorded = np.isin(decisions["sequence"], records["sequence"])
        recorded = decisions[is_recorded]
        records = records[np.searchsorted(records["sequence"], recorded["sequence"])]
        yield stream, recorded, records, decisions[~is_recorded]


def _get_gaps_by_stream(history, node_name):
    states = [state for state in history.get_events(NodeState) if state.node_name == node_name]
    return group_by([gap for state in states for gap in state.gaps], "stream")


def get_erasure_times(history, node_name):
    """Return the start and the end of the last erasure that covered each query of a node, or -inf.

    An erasure covers the queries of all earlier ones too.
    """
    times, query_indices = np.full((2, len(history.queries)), -np.inf), []
    for erasure in history.get_events(NodeErasure):
        if erasure.node_name == node_name:
            query_indices += erasure.query_indices
            times[:, query_indices] = [[erasure.start_time], [erasure.end_time]]
    return times


def check_decisions_are_audited(history):
    """Each decision equals its audit record. Without one, it lies in a listed gap whose cause did occur.

    The record of an erased query lacks only that query. A full log in `audit_capacities` may lack its oldest records.
    """
    for node_name in group_by(history.get_events(NodeState), "node_name"):
        gaps_by_stream, erasure_end_times = (
            _get_gaps_by_stream(history, node_name),
            get_erasure_times(history, node_name)[1],
        )
        streams = list(join_audit_records(history, node_name))
        rotation_time = _get_rotation_time(history, node_name, streams)
        for stream, recorded, records, missing in streams:
            may_be_erased = recorded["start_time"] <= erasure_end_times[recorded["query_index"]]
            is_erased = may_be_erased & (records["query_index"] == ERASED_QUERY_INDEX)
            records["query_index"][is_erased] = recorded["query_index"][is_erased]
            names = set(records.dtype.names) & set(recorded.dtype.names)
            is_equal = compare_decisions(recorded, {name: records[name] for name in names})
            if not is_equal.all():
                yield f"{node_name}: decision {recorded[~is_equal][0]} has the record {records[~is_equal][0]}"
            is_rotated = missing["start_time"] < rotation_time
            is_lost = overlaps_fault(history, node_name, missing, FULL_DISK_KINDS, seconds_after=_RETRY_SECONDS)
            is_explained = np.zeros(len(missing), bool)
            for gap in gaps_by_stream.get(stream, ()):
                # Rotation also deletes the segments that showed another gap.
                is_explained |= _is_in_gap(missing, gap) & (is_rotated if gap.cause == "rotated" else is_lost)
            if not is_explained.all():
                yield (
                    f"{node_name}: {(~is_explained).sum()} decisions have no record, and no gap with a cause: "
                    f"{missing[~is_explained][0]}, gaps={gaps_by_stream.get(stream)}"
                )


def _is_in_gap(decisions, gap):
    end_sequence = np.inf if gap.count is None else gap.first_sequence + gap.count
    return (decisions["sequence"] >= gap.first_sequence) & (decisions["sequence"] < end_sequence)


def _get_rotation_time(history, node_name, streams):
    """Return the time after which the node made just enough decisions to fill its audit log, or -inf.

    A record whose decision no caller has recorded gets the time of the next one in its stream.
    """
    if not (capacity := history.setup.audit_capacities.get(node_name)):
        return -np.inf
    recorded_by_stream = {stream: recorded for stream, recorded, _, _ in streams}
    parts = [missing["end_time"] for _, _, _, missing in streams]
    for stream, records in split_streams(history.audit_records[node_name]).items():
        recorded = recorded_by_stream.get(stream, np.empty(0, DECISION_DTYPE))
        indices = np.searchsorted(recorded["sequence"], np.unique(records["sequence"]))
        parts.append(np.append(recorded["end_time"], np.inf)[indices])
    times = np.sort(np.concatenate(parts))
    count = max(capacity - _SLACK_SEGMENT_COUNT * capacity // _SEGMENTS_PER_LOG - RAW_BATCH_ROW_COUNT, capacity // 2)
    return times[-count] if count < len(times) else -np.inf


def check_feedback_is_stored_once(history):
    feedback_by_node = group_by(history.get_events(Feedback), "node_name")
    for node_name, states in group_by(history.get_events(NodeState), "node_name").items():
        stored_ids = {decision_id for state in states for decision_id in state.feedback_ids}
        erasure_end_times = get_erasure_times(history, node_name)[1]
        for decision_id, (first, *_) in group_by(feedback_by_node.get(node_name, ()), "decision_id").items():
            if decision_id not in stored_ids and first.start_time > erasure_end_times[first.query_index]:
                yield f"{node_name} has lost the acknowledged feedback on decision_id={decision_id}"
        for state in states:
            for decision_id, count in Counter(state.feedback_ids).items():
                if count > 1:
                    yield f"{node_name} has {count} rows of feedback on decision_id={decision_id}"


def check_feedback_is_accepted(history):
    """Any node takes a grade for any decision at any age, unless that node has erased the query."""
    for refusal in history.get_events(FeedbackRefusal):
        if refusal.code != "erased" or np.isinf(get_erasure_times(history, refusal.node_name)[1, refusal.query_index]):
            yield f"{refusal} has no cause"


def check_answers_are_billed_once(history):
    """Each answer of a gateway or the plug-in has a usage record, and counts once toward the budget."""
    answered_by_name = get_answered_decisions(history)
    for node_name, states in group_by(history.get_events(NodeState), "node_name").items():
        if any(state.billed_count != len(set(state.billed_ids)) for state in states):
            yield f"{node_name} has monthly totals that differ from its usage records"
        billed_ids = {parse_decision_id(decision_id) for state in states for decision_id in state.billed_ids}
        answers = answered_by_name[node_name][answered_by_name[node_name]["region"] == GATEWAY_REGION]
        is_valid = np.array([key in billed_ids for key in answers[["stream", "sequence"]].tolist()], bool)
        if not is_valid.all():
            yield f"{node_name}: {(~is_valid).sum()} answers have no usage record: {answers[~is_valid][0]}"


CHECKS = (
    check_decision_ids_are_unique,
    check_audit_logs_replay,
    check_decisions_are_audited,
    check_feedback_is_stored_once,
    check_feedback_is_accepted,
    check_answers_are_billed_once,
)
