"""Each check accepts a valid history, and finds a history that breaks its promise."""

import pytest
from msgspec.structs import replace

from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.usage.report import ReportRow
from fedrouter.router.audit.replay import Gap
from tests.faults.checker import check_history
from tests.faults.firm.checker import CHECKS
from tests.faults.firm.history import (
    JUDGE_MODEL,
    Call,
    ControlChange,
    Delivery,
    DiskStall,
    FinalState,
    FirmSetup,
    Grade,
    LedgerUpload,
    MonthTurn,
    Restart,
)
from tests.faults.firm.timeline import Timeline
from tests.faults.history import Anomaly, Fault, History


def during(start_time, end_time=None):
    return {"start_time": start_time, "end_time": start_time + 1 if end_time is None else end_time}


class Example:
    """A valid history. Gateway g0 loses its disk at time 102 and version 2 appears at time 50. An answer costs 1."""

    def __init__(self):
        self.state = FinalState(
            usage_records=[], report_rows=[], gap_nodes=[], grades=[("chat-0", 0.5, "kept")], audit_records={},
            audit_gaps=[], replay_errors=[], label_locations={"kept": ["table grades"]}, ledger_round_ids=[1],
        )  # fmt: skip
        self.events = {
            "setup": FirmSetup(budgets={"firm": 1e6, "user:limited": 1}, is_machine_busy=True),
            "fault": Fault(role="gateway", kind="empty_disk", target="g0", **during(100, 105)),
            "restart": Restart(node="g0", is_disk_lost=True, **during(102)),
            "grade": Grade(decision_id="chat-0", node="g1", quality=0.5, status=200, **during(12)),
            "judge": Delivery(request_id="chat", model=JUDGE_MODEL, cost=0, end_time=12),
            "upload": LedgerUpload(round_id=1),
            "block": ControlChange(kind="block", subject="b", **during(98)),
            "erase": ControlChange(kind="erase", subject="erased", **during(98)),
            "revoke": ControlChange(kind="revoke", subject="revoked", **during(98)),
            "add_key": ControlChange(kind="add_key", subject="key-1", **during(30)),
        }
        self.state.usage_records.append(
            UsageRecord("chat-0-judge", 0, JUDGE_MODEL, "", "", 0, 0, 0, 0.0, False, outcome="judge")
        )
        self.add_answer("chat", 10, path="/v1/responses", has_file=True, stated_tokens=0)
        self.change_event("chat", has_output_limit=False, has_quality_limit=True)
        self.add_answer("follow_up", 20, kind="follow_up", previous_id="chat", node="g1", path="/v1/messages")
        self.add_answer("tool_result", 60, kind="tool_result", previous_id="chat", node="g1")
        self.add_answer("route", 60, kind="route", node="router")
        self.add_answer("limited", 30, user="limited")
        self.add_answer("erased", 30, matter="erased")
        self.add_answer("rebooted", 104, key_id="key-1", permitted_models=("a",))
        self.add_answer("cancelled", 70, is_complete=False, is_cancelled=True)
        self.add_failure("over_budget", 40, 402, user="limited")
        self.add_failure("interrupted", 101.5, 0)
        self.add_failure("blocked", 110, 422, required_model="b")
        self.add_failure("revoked", 110, 401, user="revoked")

    def add_failure(self, name, time, status, **fields):
        fields = {"kind": "chat", "node": "g0", "user": "ann", "matter": "kept"} | fields
        self.events[name] = Call(request_id=name, status=status, **during(time), **fields)

    def add_answer(self, name, time, **fields):
        decision = {"decision_id": f"{name}-0", "decision_time": time, "model": "a", "table_version": 1 + (time > 50)}
        self.add_failure(name, time, 200, **{"is_complete": True} | decision | fields)
        call = self.events[name]
        self.state.audit_records[call.decision_id] = call.matter == "erased"
        if call.kind != "route":
            self.events[f"{name}_delivery"] = Delivery(
                request_id=name, model=call.model, cost=1, input_cost=1, end_time=time
            )
            matter = "" if call.matter == "erased" else call.matter
            self.state.usage_records.append(
                UsageRecord(call.decision_id, 0, call.model, "", matter, 0, 0, 0, 1.0, False, user=call.user)
            )
            self.state.report_rows.append(
                ReportRow(call.model, "", matter, 1, 0, 0, 0, 0, 1.0, None, call.user, "", 0, 0)
            )

    def change_event(self, name, **fields):
        self.events[name] = replace(self.events[name], **fields)

    def change_first_record(self, **fields):
        self.change_record("chat-0", **fields)

    def change_record(self, decision_id, **fields):
        records = self.state.usage_records
        records[:] = [replace(record, **fields) if record.decision_id == decision_id else record for record in records]

    def add_refused_wait(self, start_time, end_time):
        self.add_failure("waited", start_time, 503, user="limited", error="budget_reserved: calls in progress")
        self.change_event("waited", end_time=end_time)

    def add_month_turn(self):
        self.events["turn"] = MonthTurn(**during(35))

    def add_lost_answer(self, time, is_isolated=False, has_gaps=True):
        """The store has neither its usage record nor its audit record."""
        self.add_answer("lost", time)
        del self.state.usage_records[-1], self.state.report_rows[-1], self.state.audit_records["lost-0"]
        if is_isolated:
            self.change_event("fault", kind="partitioned_disk_loss", start_time=80)
        if has_gaps:
            self.state.gap_nodes.append("g0")
            self.state.audit_gaps.append(Gap("lost", 0, None, "crash"))

    def add_fault(self, role, kind, target, start_time, end_time):
        self.events[kind] = Fault(role=role, kind=kind, target=target, **during(start_time, end_time))

    def add_late_judge_call(self, call_time, judge_time):
        self.add_answer("late", call_time, matter="erased", node="g1")
        self.events["late_judge"] = Delivery(request_id="late", model=JUDGE_MODEL, cost=0, end_time=judge_time)

    def add_blocked_answer(self, time, node, silent_nodes=()):
        self.change_event("block", silent_nodes=silent_nodes)
        self.add_answer("late", time, model="b", node=node)

    def add_revoked_answer_in_a_partition(self, silent_nodes):
        self.change_event("revoke", silent_nodes=silent_nodes)
        self.add_fault("gateway", "partition", "g1", 95, 118)
        self.add_answer("late", 120, user="revoked", node="g1")

    def find_violations(self):
        return check_history(Timeline(History(events=[*self.events.values(), self.state])), CHECKS)


CORRUPTIONS = {
    "check_completed_calls_are_billed_to_their_user_and_matter": [
        lambda example: example.add_lost_answer(100.5),
        lambda example: example.add_lost_answer(70, is_isolated=True),
        lambda example: example.add_lost_answer(90, is_isolated=True, has_gaps=False),
        lambda example: example.change_first_record(user="bob"),
        lambda example: example.change_first_record(matter=""),
        lambda example: example.change_first_record(cost=2.0),
        lambda example: example.change_first_record(outcome="unanswered"),
    ],
    "check_cancelled_calls_are_billed": [
        lambda example: example.change_record("cancelled-0", cost=0.7),
        lambda example: example.change_record("cancelled-0", cost=0.6, is_estimate=True),
        lambda example: example.change_record("cancelled-0", cost=1.1, is_estimate=True),
        lambda example: (
            example.change_record("cancelled-0", cost=0.7, is_estimate=True),
            example.change_event("cancelled", has_file=True),
        ),
    ],
    "check_judge_is_billed": [
        lambda example: example.change_event("judge", cost=1),
        lambda example: example.state.usage_records.pop(0),
    ],
    "check_each_delivery_has_one_usage_record": [
        lambda example: example.state.usage_records.append(
            replace(example.state.usage_records[4], decision_id="x-1", user="limited")
        ),
        lambda example: example.events.update(repeat=example.events["chat_delivery"]),
    ],
    "check_report_counts_each_record_once": [
        lambda example: example.state.report_rows.append(example.state.report_rows[0]),
        lambda example: example.state.report_rows.pop(),
    ],
    "check_budgets_hold": [
        lambda example: example.change_event("limited_delivery", cost=1.02),
        lambda example: example.change_event("setup", budgets={"firm": 5.9, "user:limited": 1}),
        lambda example: (example.add_month_turn(), example.change_event("limited_delivery", cost=1.02)),
    ],
    "check_budgets_refuse_only_when_spent": [
        lambda example: example.change_event("setup", budgets={"user:limited": 10, "firm": 1e6}),
        lambda example: example.change_event("setup", budgets={"user:limited": 2.5, "firm": 1e6}),
        lambda example: example.add_failure("refused", 200, 402),
        lambda example: (
            example.add_month_turn(),
            example.change_event("setup", budgets={"user:limited": 1.5, "firm": 1e6}),
        ),
        lambda example: example.add_failure("early", 45, 503, user="limited", error="budget_reserved: lists as a gap"),
    ],
    "check_acknowledged_grades_are_kept_once": [
        lambda example: example.state.grades.clear(),
        lambda example: example.state.grades.append(example.state.grades[0]),
        lambda example: example.state.grades.append(("rebooted-0", 0.5, "kept")),
        lambda example: example.change_event("grade", quality=0.25),
    ],
    "check_every_grade_is_accepted": [
        lambda example: example.change_event("grade", status=404),
        lambda example: example.change_event("grade", status=503),
    ],
    "check_only_calls_on_a_failed_machine_fail": [
        lambda example: example.change_event("interrupted", node="g1"),
        lambda example: example.change_event("cancelled", error="upstream_failed: no answer"),
        lambda example: example.add_refused_wait(20, 30.5),
        lambda example: example.add_refused_wait(20, 80),
        lambda example: (
            example.change_event("setup", is_machine_busy=False),
            example.events.update(stall=DiskStall(**during(192, 201))),
            example.add_failure("refused", 200, 503, error="audit_failed: the disk has stalled"),
        ),
        lambda example: example.change_event("interrupted", **during(106)),
        lambda example: example.change_event("interrupted", status=500),
        lambda example: example.change_event("fault", kind="partition"),
        lambda example: example.change_event("blocked", required_model="a"),
        lambda example: example.change_event("revoked", user="ann"),
        lambda example: example.add_failure("refused", 60, 401, key_id="key-1"),
        lambda example: example.add_failure("refused", 200, 503, error="usage_failed: no lease"),
        lambda example: example.add_failure("refused", 200, 503, error="audit_failed: the disk has stalled"),
        lambda example: (
            example.events.update(stall=DiskStall(**during(198, 201))),
            example.add_failure("refused", 200, 503, error="audit_failed: the disk has stalled"),
        ),
    ],
    "check_disk_stalls_are_bounded": [
        lambda example: example.events.update(stall=DiskStall(**during(40, 61))),
        lambda example: example.events.update(first=DiskStall(**during(40, 55)), second=DiskStall(**during(70, 85))),
    ],
    "check_overloads_are_bounded": [
        lambda example: example.add_failure("refused", 200, 503, error="overloaded: ", node="router")
    ],
    "check_cut_streams_do_not_look_complete": [lambda example: example.change_event("interrupted", status=200)],
    "check_conversations_and_tool_exchanges_keep_their_model": [
        lambda example: example.change_event("follow_up", model="c"),
        lambda example: example.change_event("tool_result", model="c"),
        lambda example: example.change_event("follow_up", model="c", matter="erased"),
        lambda example: (
            example.add_fault("store", "kill", "postgres", 15, 25),
            example.change_event("follow_up", model="c", node="g0"),
        ),
        lambda example: (
            example.add_fault("store", "kill", "postgres", 50, 65),
            example.change_event("tool_result", model="c"),
        ),
    ],
    "check_versions_never_fall": [lambda example: example.add_answer("late", 70, node="g1", table_version=1)],
    "check_rebooted_nodes_serve_the_firms_version": [lambda example: example.change_event("rebooted", table_version=1)],
    "check_blocks_hold": [
        lambda example: example.add_blocked_answer(99.5, "g1"),
        lambda example: example.add_blocked_answer(120, "g1", silent_nodes=("g1",)),
        lambda example: example.add_blocked_answer(104, "g0", silent_nodes=("g0",)),
        lambda example: example.change_event("rebooted_delivery", model="b"),
    ],
    "check_text_reaches_only_permitted_models": [
        lambda example: example.change_event("chat", permitted_models=("a",)),
        lambda example: example.change_event("route", required_model="c"),
    ],
    "check_revoked_keys_are_refused": [
        lambda example: example.add_answer("late", 120, user="revoked", node="g1"),
        lambda example: (
            example.change_event("setup", is_machine_busy=False),
            example.add_answer("late", 103, user="revoked", node="g1"),
        ),
        lambda example: example.add_answer("late", 104, user="revoked"),
        lambda example: example.change_event("revoke", subject="key-1"),
        lambda example: example.add_revoked_answer_in_a_partition(silent_nodes=()),
        lambda example: example.add_revoked_answer_in_a_partition(silent_nodes=("g0",)),
    ],
    "check_erased_text_is_not_sent_to_the_judge": [
        lambda example: example.add_late_judge_call(99.1, 99.9),
        lambda example: example.add_late_judge_call(90, 102),
    ],
    "check_erased_matters_are_not_stored": [
        lambda example: example.state.label_locations.update(erased=["table usage_totals"]),
        lambda example: example.state.audit_records.update({"erased-0": False}),
        lambda example: example.state.audit_records.update({"chat-0": True}),
        lambda example: example.state.grades.append(("erased-0", 0.5, "")),
        lambda example: example.change_event("grade", decision_id="erased-0", **during(100)),
    ],
    "check_audit_log_loses_only_its_last_seconds": [
        lambda example: example.add_lost_answer(96),
        lambda example: example.add_lost_answer(104),
        lambda example: example.add_lost_answer(100, has_gaps=False),
        lambda example: (example.add_fault("gateway", "full_disk", "g0", 60, 70), example.add_lost_answer(72)),
        lambda example: example.state.replay_errors.append("the replay failed"),
    ],
    "check_ledger_has_every_upload": [lambda example: example.state.ledger_round_ids.clear()],
    "check_activity": [lambda example: example.events.pop("judge")],
    "check_anomalies": [lambda example: example.events.update(anomaly=Anomaly(description="a command failed"))],
}
PERMITTED_CHANGES = [
    lambda example: None,
    lambda example: example.add_answer("late", 200, kind="follow_up", previous_id="erased", matter="erased", model="c"),
    lambda example: example.add_refused_wait(-30, 30.5),
    lambda example: example.change_record("cancelled-0", is_estimate=True),
    lambda example: (example.add_month_turn(), example.add_answer("renewed", 38, user="limited")),
    lambda example: example.add_failure("refused", 32, 401, key_id="key-1"),
    lambda example: (
        example.events.update(stall=DiskStall(**during(192, 201))),
        example.add_failure("refused", 200, 503, error="audit_failed: the disk has stalled"),
    ),
    lambda example: example.add_lost_answer(90, is_isolated=True),
    lambda example: example.add_blocked_answer(100, "g1", silent_nodes=("g1",)),
    lambda example: example.add_answer("late", 100, user="revoked", node="g1"),
    lambda example: example.add_revoked_answer_in_a_partition(silent_nodes=("g1",)),
]


@pytest.mark.parametrize("change_history", PERMITTED_CHANGES)
def test_valid_history_has_no_violation(change_history):
    change_history(example := Example())
    assert example.find_violations() == {}


@pytest.mark.parametrize(
    ("check_name", "index"), [(name, index) for name, entries in CORRUPTIONS.items() for index in range(len(entries))]
)
def test_check_finds_a_corrupted_history(check_name, index):
    CORRUPTIONS[check_name][index](example := Example())
    assert check_name in example.find_violations()


def test_every_check_has_a_corrupted_history():
    assert set(CORRUPTIONS) == {check.__name__ for check in CHECKS}
