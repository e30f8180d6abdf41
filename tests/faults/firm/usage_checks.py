"""The promises about spend, budgets and grades."""

import math
from collections import Counter

from tests.faults.firm.history import JUDGE_MODEL, Delivery, Grade
from tests.faults.firm.timeline import get_duration, list_scopes, overlaps
from tests.faults.history import Event, Fault
from tests.faults.timeline import group_by

MAX_BUDGET_FACTOR = 1.01
# Without the provider's count, a gateway takes four bytes for a token. The provider takes three, and counts the markup.
_MIN_ESTIMATED_SHARE = 0.65
_ADMISSION_TIMEOUT_SECONDS = 60


def check_completed_calls_are_billed_to_their_user_and_matter(timeline):
    for call in (call for call in timeline.gateway_calls if call.is_complete):
        if (record := timeline.usage_records.get(call.decision_id)) is None:
            if not timeline.is_lost_in_isolation(call):
                yield f"no usage record for {call}"
            elif call.node not in timeline.final_state.gap_nodes:
                yield f"the report lists no gap for the lost {call}"
            continue
        costs = [entry.cost for entry in timeline.deliveries.get(call.request_id, ()) if entry.model == call.model]
        labels = ("", "") if call.matter in timeline.erasures else (call.client, call.matter)
        expected = "answer", call.model, call.user, call.team, *labels
        if (record.outcome, record.model, record.user, record.team, record.client, record.matter) != expected:
            yield f"{record} differs from {call}"
        elif not any(math.isclose(record.cost, cost) for cost in costs):
            yield f"{record} has another cost than the provider's costs={costs}"


def check_cancelled_calls_are_billed(timeline):
    """Under a budget, a gateway waits for the provider's count of a file, unless a fault stops it."""
    for call in (call for call in timeline.gateway_calls if call.is_cancelled):
        (delivery, *_), record = timeline.list_answers(call), timeline.usage_records.get(call.decision_id)
        is_interrupted = overlaps(timeline.extend_call(call), timeline.list_interruptions(call.node))
        min_cost = delivery.input_cost * (1 if call.has_file else _MIN_ESTIMATED_SHARE)
        if not (is_interrupted or timeline.is_lost_in_isolation(call)) and not (
            record and (record.is_estimate or math.isclose(record.cost, delivery.cost))
            and min_cost * (1 - 1e-9) <= record.cost <= delivery.cost * (1 + 1e-9)
        ):  # fmt: skip
            yield f"{record} of {call} differs from {delivery}"


def check_judge_is_billed(timeline):
    """Each exact record has a charge of its amount. A charge without one was cut off, and has an estimate."""
    records = [record for record in timeline.usage_records.values() if record.outcome == "judge"]
    exact_costs = Counter(round(record.cost, 9) for record in records if not record.is_estimate)
    charges = [entry for entry in timeline.get_events(Delivery) if entry.model == JUDGE_MODEL]
    for cost in exact_costs - Counter(round(entry.cost, 9) for entry in charges):
        yield f"the provider has no charge for a judge's record with cost={cost}"
    durable_costs = Counter(round(entry.cost, 9) for entry in charges if not timeline.may_lose_judge_record(entry))
    if (count := (durable_costs - exact_costs).total()) > len(records) - exact_costs.total():
        yield f"{count} of the judge's charges have no exact record, and too few have an estimate"


def check_each_delivery_has_one_usage_record(timeline):
    """A call that was not completed may have a record, and must if its provider got it and the disk survived."""
    records = group_by([r for r in timeline.usage_records.values() if r.outcome in ("answer", "unanswered")], "user")
    calls_by_user = group_by(timeline.gateway_calls, "user")
    for user in records.keys() | calls_by_user.keys():
        min_count = max_count = 0
        for call in calls_by_user.get(user, ()):
            count = len(timeline.list_answers(call))
            is_open_at_loss = not call.is_complete and overlaps(
                timeline.extend_call(call), timeline.list_disk_losses(call.node)
            )
            min_count += 0 if is_open_at_loss or timeline.is_lost_in_isolation(call) else count
            max_count += max(count, not call.is_complete and call.status in (0, 200))
        if not min_count <= (count := len(records.get(user, ()))) <= max_count:
            yield f"user={user} has {count} billed records, expected {min_count} to {max_count}"


def check_report_counts_each_record_once(timeline):
    differences = Counter()
    for row in timeline.final_state.report_rows:
        key = row.model, row.user, row.team, row.client, row.matter
        differences.update({(*key, "cost"): row.cost, (*key, "request_count"): row.request_count})
    for record in timeline.final_state.usage_records:
        key = record.model, record.user, record.team, record.client, record.matter
        differences.subtract({(*key, "cost"): record.cost, (*key, "request_count"): record.outcome == "answer"})
    for key, difference in differences.items():
        if abs(difference) > 1e-6:
            yield f"the report exceeds the sum of the records by {difference} in {key}"


def check_budgets_hold(timeline):
    """Also over all months together, because the calls at a turn can be in either."""
    months = timeline.list_months()
    for calls, month_count in [
        *((calls, 1) for calls, _ in months if months[1:]),
        (timeline.gateway_calls, len(months)),
    ]:
        costs = timeline.sum_billed_costs(calls)
        for scope, budget in timeline.budgets.items():
            if costs[scope] > MAX_BUDGET_FACTOR * budget * month_count:
                yield f"the provider bills {costs[scope]:.2f} for scope={scope} with budget={budget:.2f}"


def check_budgets_refuse_only_when_spent(timeline):
    """The lease of a silent worker stays reserved, so this skips each budget that was in use around a fault.

    Before any fault has silenced a worker, the refusal is 402.
    """
    budgets, faults = timeline.budgets, timeline.get_events(Fault)
    faults = [fault for fault in faults if fault.role in ("gateway", "store")]
    highest_costs, disturbed_scopes = Counter(), set()
    for call in timeline.gateway_calls:
        for delivery in timeline.deliveries.get(call.request_id, ()):
            highest_costs |= dict.fromkeys(list_scopes(call), delivery.cost)
            disturbed_scopes.update(list_scopes(call) if overlaps(call, faults) else ())
    if not _is_firm_budget_small(timeline):
        disturbed_scopes.discard("firm")
    months = [
        ({call.request_id for call in calls}, timeline.sum_billed_costs(calls)) for _, calls in timeline.list_months()
    ]
    for call in (call for call in timeline.gateway_calls if call.is_over_budget()):
        if not any(
            scope in disturbed_scopes or costs[scope] + highest_costs[scope] >= budgets[scope]
            for scope in budgets.keys() & list_scopes(call)
            for request_ids, costs in months
            if call.request_id in request_ids
        ):
            yield f"no budget is spent for {call}"
        elif call.status != 402 and not any(
            fault.start_time <= call.end_time for fault in faults + timeline.disk_stalls
        ):
            yield f"no worker was silent before {call}"


def check_acknowledged_grades_are_kept_once(timeline):
    stored_qualities = {}
    for decision_id, quality, _ in timeline.final_state.grades:
        stored_qualities.setdefault(decision_id, []).append(quality)
    matters = {call.decision_id: call.matter for call in timeline.decided_calls}
    attempts_by_id = group_by(timeline.get_events(Grade), "decision_id")
    for decision_id in stored_qualities.keys() - attempts_by_id.keys():
        yield f"nobody sent the stored grade of decision_id={decision_id}"
    for decision_id, attempts in attempts_by_id.items():
        expected = [attempts[0].quality]
        is_required = any(grade.status == 200 for grade in attempts) and matters[decision_id] not in timeline.erasures
        if (qualities := stored_qualities.get(decision_id, [])) != expected and (is_required or qualities):
            yield f"decision_id={decision_id} has the stored qualities={qualities}, expected {expected}"


def check_every_grade_is_accepted(timeline):
    """On any gateway, once the store is reachable. The cost of a call whose record is lost is unknown."""
    calls = {call.decision_id: call for call in timeline.decided_calls}
    for decision_id, attempts in group_by(timeline.get_events(Grade), "decision_id").items():
        call = calls[decision_id]
        erasure = timeline.erasures.get(call.matter)
        if timeline.is_lost_in_isolation(call):
            continue
        for grade in attempts:
            is_erased = grade.status == 404 and erasure is not None and grade.end_time > erasure.start_time
            is_repeated = grade.status in (0, 503) and grade is not attempts[-1]
            if grade.status != 200 and not is_erased and not is_repeated:
                yield f"{grade} was refused"


def may_lack_lease(timeline, call):
    """A worker spends only its lease while it cannot reach the store, which is small only under a small budget."""
    isolations = timeline.list_isolations(call.node)
    if f"user:{call.user}" not in timeline.budgets and not _is_firm_budget_small(timeline):
        # A worker that starts meanwhile has none.
        isolations = [fault for fault in isolations if overlaps(fault, timeline.list_restarts(call.node))]
    elif call.error.startswith("budget_reserved:") and _has_waited_for_calls(timeline, call):
        return True
    return overlaps(call, isolations, timeline.poll_seconds)


def _has_waited_for_calls(timeline, call):
    """Whether `call` waited for the whole timeout, and another call under its budgets was open near the end."""
    scopes = (timeline.budgets.keys() & list_scopes(call)) - (set() if _is_firm_budget_small(timeline) else {"firm"})
    span = Event(start_time=call.end_time - timeline.poll_seconds, end_time=call.end_time)
    return get_duration(call) >= _ADMISSION_TIMEOUT_SECONDS and any(
        overlaps(span, timeline.open_spans.get(scope, ())) for scope in scopes
    )


def _is_firm_budget_small(timeline):
    """Otherwise one worker's share of the leases covers the whole run."""
    return timeline.billed_costs["firm"] > 1e-3 * timeline.budgets["firm"]


CHECKS = (
    check_completed_calls_are_billed_to_their_user_and_matter,
    check_cancelled_calls_are_billed,
    check_judge_is_billed,
    check_each_delivery_has_one_usage_record,
    check_report_counts_each_record_once,
    check_budgets_hold,
    check_budgets_refuse_only_when_spent,
    check_acknowledged_grades_are_kept_once,
    check_every_grade_is_accepted,
)
