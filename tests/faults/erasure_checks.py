"""Checks that an erased query is in no later upload, and in none of a node's files."""

import bisect
import itertools

import numpy as np

from tests.faults.audit_checks import get_erasure_times, join_audit_records
from tests.faults.firms import MATTER_COUNT, QUALITY_STEP
from tests.faults.history import ERASED_QUERY_INDEX, ClientRun, Feedback, NodeState, Upload, has_texts
from tests.faults.privacy_checks import read_arrays
from tests.faults.timeline import group_by


def find_matters(history, digest):
    """Return the matters whose marks, from `firms.add_matters`, are in an upload's centroids or quality sums."""
    arrays = read_arrays(history, digest)
    steps = arrays["quality_sums"][:, :MATTER_COUNT] / QUALITY_STEP
    is_marked = np.abs(steps - np.round(steps)) > 0.01
    if not has_texts(history.queries):
        is_marked |= arrays["centroids"][:, -MATTER_COUNT:] != 0
    return set(np.flatnonzero(is_marked.any(axis=0)).tolist())


def _list_uploads(history):
    """Yield per firm a list of (request that a client sent, the run that sent it, the matters that it holds)."""
    uploads_by_firm = group_by(sorted(history.get_events(Upload), key=lambda upload: upload.send_time), "firm_id")
    for firm_id, runs in group_by(history.get_events(ClientRun), "firm_id").items():
        start_times = [run.start_time for run in runs]
        yield [
            (
                upload,
                runs[bisect.bisect(start_times, upload.send_time) - 1],
                find_matters(history, upload.digest),
            )
            for upload in uploads_by_firm.get(firm_id, ())
        ]


def count_erased_matters(history):
    """Count the erasures that took a matter out of the uploads, which proves that the marks are visible."""
    return sum(
        len((matters - next_matters) & set(next_run.erased_matters))
        for uploads in _list_uploads(history)
        for (_, _, matters), (_, next_run, next_matters) in itertools.pairwise(uploads)
    )


def check_erased_matters_leave_the_uploads(history):
    """This includes rows that are logged after the erasure, and bytes that were prepared before it."""
    for upload, run, matters in itertools.chain(*_list_uploads(history)):
        if leaked_matters := matters & set(run.erased_matters):
            yield f"{upload} holds rows of erased_matters={sorted(leaked_matters)}"


def check_erased_queries_leave_the_node(history):
    """No audit record or feedback row from before an erasure holds its queries, nor does a stored blend."""
    feedback_by_node = group_by(history.get_events(Feedback), "node_name")
    for node_name, states in group_by(history.get_events(NodeState), "node_name").items():
        start_times = get_erasure_times(history, node_name)[0]
        if np.isinf(start_times).all():
            continue
        for _, decisions, records, _ in join_audit_records(history, node_name):
            is_erased = decisions["end_time"] < start_times[decisions["query_index"]]
            if len(kept := records[is_erased & (records["query_index"] != ERASED_QUERY_INDEX)]):
                yield f"{node_name} keeps {len(kept)} audit records with an erased query: {kept[0]}"
        stored_ids = {decision_id for state in states for decision_id in state.feedback_ids}
        for feedback in feedback_by_node.get(node_name, ()):
            if feedback.end_time < start_times[feedback.query_index] and feedback.decision_id in stored_ids:
                yield f"{node_name} keeps the erased {feedback}"
        for state in states:
            if indices := [index for index in state.blended_query_indices if np.isfinite(start_times[index])]:
                yield f"{node_name} keeps a blend with the erased query_indices={indices}"


CHECKS = (check_erased_matters_leave_the_uploads, check_erased_queries_leave_the_node)
