"""Checks of what a gateway forwards: whole answers of the model that it names, or a visible failure."""

import math

from tests.faults.completions import get_contents, is_aborted, is_interrupted, is_refused
from tests.faults.decision_checks import HARMLESS_KINDS
from tests.faults.history import Completion, Fault, ToolExchange
from tests.faults.replay_checks import FULL_DISK_KINDS

# A gateway finishes the answers in progress after SIGTERM, and continues them after a pause.
_STREAM_PRESERVING_KINDS = {*HARMLESS_KINDS, "restart", "pause", "pause_child"}
_OLD_DISK_KINDS = ("old_disk", "old_disk_while_running")


def check_completions_come_from_the_named_model(history):
    """The texts are those of this model for this query, in order. Only a model that did fail is failed or skipped."""
    first_failure_times = {}
    for completion in sorted(history.get_events(Completion), key=lambda event: event.start_time):
        for model in (*completion.failed_models, *[completion.model] * is_interrupted(completion.query_index)):
            first_failure_times.setdefault(model, completion.start_time)
    for completion in history.get_events(Completion):
        if any(first_failure_times.get(model, math.inf) > completion.end_time for model in completion.skipped_models):
            yield f"{completion} lists a skipped model that had not failed"
        expected = get_contents(completion.model, completion.query_index)
        if completion.contents != (expected[: len(completion.contents)] if completion.ending == "closed" else expected):
            yield f"{completion} should have contents={expected}"
        if not completion.has_equal_headers:
            yield f"{completion} has headers that contradict its object `fedrouter`"
        # Every model aborts such a stream. One whose end arrives with its first chunk fails before any is relayed.
        if is_aborted(completion.query_index) and completion.ending != "done":
            continue
        if not all(is_refused(model, completion.query_index) for model in completion.failed_models):
            yield f"{completion} lists a failed model that would have answered"


def check_incomplete_streams_are_reported(history):
    """A stream ends with [DONE] if the model's did, and otherwise with an error. Only a crash closes it early."""
    faults = [fault for fault in history.get_events(Fault) if fault.kind not in _STREAM_PRESERVING_KINDS]
    for completion in history.get_events(Completion):
        expected = "error" if is_interrupted(completion.query_index) else "done"
        is_excused = completion.ending == "closed" and _overlaps_any(completion, faults)
        if completion.ending != expected and not is_excused:
            yield f"{completion} should have ending={expected}"


def check_tool_exchanges_keep_their_model(history):
    """Only a failure of the model ends this, or the loss of every copy.

    An empty disk is a new node. A reboot takes the copy in memory, which is the only one if the ID is a counter or the
    disk is old or full.
    """

    def has_fault(exchange, *kinds):
        return _overlaps_any(exchange, [fault for fault in history.get_events(Fault) if fault.kind in kinds])

    for exchange in history.get_events(ToolExchange):
        if exchange.first_model in (exchange.model, *exchange.unavailable_models) or has_fault(exchange, "empty_disk"):
            continue
        is_on_disk = exchange.has_unique_id and not has_fault(exchange, *_OLD_DISK_KINDS, *FULL_DISK_KINDS)
        if is_on_disk or not has_fault(exchange, "reboot", "power_loss"):
            yield f"{exchange} changed its model"


def _overlaps_any(event, faults):
    return any(
        fault.target == event.node_name and fault.start_time <= event.end_time and event.start_time <= fault.end_time
        for fault in faults
    )


CHECKS = (
    check_completions_come_from_the_named_model,
    check_incomplete_streams_are_reported,
    check_tool_exchanges_keep_their_model,
)
