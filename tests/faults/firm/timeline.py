"""Relates a firm's calls to the faults that were in force."""

from collections import Counter, defaultdict
from functools import cached_property  # noqa: TID251

from tests.faults.firm.history import (
    JUDGE_MODEL,
    STORE_ROLE,
    Call,
    ControlChange,
    Delivery,
    DiskStall,
    FinalState,
    FirmSetup,
    MonthTurn,
    Restart,
)
from tests.faults.history import Event, Fault
from tests.faults.timeline import group_by

# A running worker polls the store twice a second. These allow for a reconnection, and the second for a busy machine.
_POLL_ALLOWANCE_SECONDS, _BUSY_POLL_ALLOWANCE_SECONDS = 3, 10
_ISOLATING_KINDS = ("partition", "lost_replies", "partitioned_kill", "partitioned_disk_loss")
_INTERRUPTING_KINDS = ("kill", "kill_child", "pause", "reboot", "old_disk", "empty_disk", "partitioned_kill")
_INTERRUPTING_KINDS += ("partitioned_disk_loss", "disk_loss_without_commands", "power_loss", "full_disk_kill")


def get_duration(event):
    return event.end_time - event.start_time


def overlaps(event, intervals, seconds_after=0):
    return any(event.end_time >= i.start_time and event.start_time <= i.end_time + seconds_after for i in intervals)


class Timeline:
    """The indexes that the checks share. It takes the place of the History in `check_history`."""

    def __init__(self, history):
        self.get_events, (self.final_state,) = history.get_events, history.get_events(FinalState)
        (setup,), self.month_turns = history.get_events(FirmSetup), history.get_events(MonthTurn)
        self.budgets, self.disk_stalls = setup.budgets, history.get_events(DiskStall) if setup.is_machine_busy else []
        self.poll_seconds = _BUSY_POLL_ALLOWANCE_SECONDS if setup.is_machine_busy else _POLL_ALLOWANCE_SECONDS
        self.calls = {call.request_id: call for call in history.get_events(Call)}
        self.gateway_calls = [call for call in self.calls.values() if call.kind != "route"]
        self.decided_calls = [call for call in self.calls.values() if call.decision_id]
        self.deliveries = group_by(history.get_events(Delivery), "request_id")
        self.usage_records = {record.decision_id: record for record in self.final_state.usage_records}
        self.erasures = {change.subject: change for change in self.list_changes("erase")}
        self._faults, self._restarts = history.get_events(Fault), group_by(history.get_events(Restart), "node")

    @cached_property
    def month_steps(self):
        """When the nodes' clocks skipped the rest of a month."""
        faults = [fault for fault in self._faults if fault.kind == "month_turn"]
        pairs = zip(faults, self.month_turns, strict=False)
        return [Event(start_time=fault.start_time, end_time=turn.end_time) for fault, turn in pairs]

    @cached_property
    def billed_costs(self):
        """What the provider bills, by the scope of a budget."""
        return self.sum_billed_costs(self.gateway_calls)

    def sum_billed_costs(self, calls):
        costs = Counter()
        for call in calls:
            cost = sum(delivery.cost for delivery in self.deliveries.get(call.request_id, ()))
            costs.update(dict.fromkeys(list_scopes(call), cost))
        return costs

    @cached_property
    def open_spans(self):
        """When the provider was answering each call, by the scope of a budget."""
        spans = defaultdict(list)
        for call in self.gateway_calls:
            for delivery in self.list_answers(call):
                span = Event(start_time=delivery.end_time, end_time=self.extend_call(call).end_time)
                for scope in list_scopes(call):
                    spans[scope].append(span)
        return spans

    def list_answers(self, call):
        return [entry for entry in self.deliveries.get(call.request_id, ()) if entry.model != JUDGE_MODEL]

    def extend_call(self, call):
        """After a cancellation, the gateway may read on until the provider's answer ends, and then records it."""
        end_times = [entry.end_time + entry.seconds + 1 for entry in self.list_answers(call) if call.is_cancelled]
        return Event(start_time=call.start_time, end_time=max([call.end_time, *end_times]))

    def may_lose_judge_record(self, delivery):
        """No reply waits for it, so a lost disk can take it until the worker's next commit."""
        node = self.calls[delivery.request_id].node
        span = Event(start_time=delivery.end_time, end_time=delivery.end_time + self.poll_seconds)
        return overlaps(span, self.list_disk_losses(node)) or self.is_lost_in_isolation(
            self.calls[delivery.request_id], self.poll_seconds
        )

    def list_months(self):
        """Return, for each month, the calls that are certainly in it, and those that may be."""
        if not self.month_turns:
            return [(self.gateway_calls, self.gateway_calls)]
        calls, (turn,) = self.gateway_calls, self.month_turns
        return [
            ([c for c in calls if c.end_time < turn.start_time], [c for c in calls if c.start_time <= turn.end_time]),
            ([c for c in calls if c.start_time > turn.end_time], [c for c in calls if c.end_time >= turn.start_time]),
        ]

    def list_changes(self, kind):
        return [change for change in self.get_events(ControlChange) if change.kind == kind]

    def list_restarts(self, node):
        return self._restarts.get(node, [])

    def list_disk_losses(self, node):
        return [restart for restart in self.list_restarts(node) if restart.is_disk_lost]

    def list_faults(self, node, *kinds):
        return [fault for fault in self._faults if fault.target == node and fault.kind in kinds]

    def list_interruptions(self, node):
        """Return the faults that stop or pause a process of `node`."""
        return self.list_faults(node, *_INTERRUPTING_KINDS)

    def list_isolations(self, node):
        """Return the events during which `node` may get no answer from the store."""
        faults = [f for f in self._faults if f.role == STORE_ROLE or (f.target == node and f.kind in _ISOLATING_KINDS)]
        return faults + self.disk_stalls

    def is_lost_in_isolation(self, call, seconds_before=0):
        """Whether the node could not reach the store from the end of `call` until it lost its disk."""
        end_time = self.extend_call(call).end_time
        return any(
            fault.start_time - seconds_before <= end_time and call.start_time <= loss.end_time
            for fault in self.list_isolations(call.node)
            for loss in self.list_disk_losses(call.node)
            if fault.start_time <= loss.start_time <= fault.end_time
        )

    def may_lack_change(self, call, change, is_confirmed=False):
        """Whether the node of `call` may not yet have read `change` from the store.

        A node that started after the change must have it, unless it could not reach the store. One that
        `is_confirmed` to have the change needs no store for it, until it loses its disk.
        """
        isolations = self.list_isolations(call.node)
        for restart in self.list_restarts(call.node):
            is_new_process = change.end_time < restart.end_time < call.start_time
            if is_new_process and not overlaps(restart, isolations):
                return False
        losses = self.list_disk_losses(call.node)
        if is_confirmed and not any(change.start_time < loss.end_time < call.end_time for loss in losses):
            isolations = self.disk_stalls
        deadline = change.end_time + self.poll_seconds
        pauses = [fault for fault in self.list_interruptions(call.node) if fault.kind == "pause"]
        for fault in sorted(isolations + pauses, key=lambda fault: fault.start_time):
            if fault.start_time <= deadline and fault.end_time > change.start_time:
                deadline = max(deadline, fault.end_time + self.poll_seconds)
        return call.start_time <= deadline


def list_scopes(call):
    return "firm", f"team:{call.team}", f"user:{call.user}"
