"""Valid and violating histories for the checks of the closed loop. Each function changes an ExampleHistory."""

from functools import partial

import numpy as np
from msgspec.structs import replace

from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.usage import UsageRecord
from fedrouter.integrations.messages import DecisionReport
from tests.faults import closed_loop_traffic as traffic
from tests.faults.closed_loop_traffic import GATEWAY_NAME, JUDGE_MODEL, KEPT_CLIENT, SPENT_COST_WEIGHT
from tests.faults.example_history import MODELS, during
from tests.faults.history import (
    BudgetChange,
    Fault,
    FirmNodeState,
    LabelErasure,
    ModelCall,
    ProviderCall,
    RetiredGroups,
    TokenProbe,
)

# 40 input tokens, 20 cached ones at a tenth of their price, and 100 output tokens, at 2 and 8 USD per million.
_COST = 884e-6
_ERASED_CLIENT = "label-erased"
_SPENT = {"cost_weight": SPENT_COST_WEIGHT, "reasons": ("budget",)}
_REFUSED = {"status": 402, "decision": None}
_TWO_RECORDS = tuple(UsageRecord(key, 70, "b", KEPT_CLIENT, "1", 60, 20, 100, _COST, False) for key in ("s-8", "s-9"))
_CHEAP_RECORD = replace(_TWO_RECORDS[0], decision_id="s-7", cost=0.01 * _COST)


def add_call(
    history, time=70, client=KEPT_CLIENT, call=(), decision=(), usage=(), state=(), row=(), budget=(), fault_kind=None
):
    """Add a graded answer of model `b`, with its records. Each mapping changes fields of that record."""
    pool = tuple(ModelSpec(name, input_price=2.0, output_price=8.0) for name in MODELS)
    history.add_table(30, 40, parent_version=20, cause="price b", models=pool)
    report = DecisionReport("b", 30, "s-9", 0.5, 0.001, False, False, (), (), (), 10.0, 50, True)
    event = ModelCall(
        node_name=GATEWAY_NAME, request_id="first", path=traffic.CHAT_PATH, is_stream=False, status=200,
        options={"cost_weight": 10.0, "client": client, "matter": "1", "allowed_models": ["a", "b", JUDGE_MODEL]},
        text="answer of b to first", is_complete=True, decision=replace(report, **dict(decision)),
        acknowledged_quality=0.25, **during(time),
    )  # fmt: skip
    record = replace(UsageRecord("s-9", 70, "b", client, "1", 60, 20, 100, _COST, False), **dict(usage))
    row = {"query_id": "s-9", "quality": 0.25, "model": "b", "client": client} | dict(row)
    files = {"usage_records": (record,), "feedback_rows": (row,), "has_query_by_id": {"s-9": True}} | dict(state)
    budget = {"monthly_budget": 1.0, "when_budget_spent": "refuse"} | dict(budget)
    history.events += [replace(event, **dict(call)), FirmNodeState(node_name=GATEWAY_NAME, **files)]
    history.events += [BudgetChange(node_name=GATEWAY_NAME, **budget)]
    history.events += [LabelErasure(client=_ERASED_CLIENT, is_complete=True, **during(80))]
    history.events += [Fault(kind=fault_kind, role="firm", target=GATEWAY_NAME, **during(70))] * bool(fault_kind)


def add_provider_calls(history, model, outcome="answer", times=((70, 70),), has_routing_options=False, **changes):
    add_call(history, **changes)
    fields = {"request_id": "first", "model": model, "outcome": outcome, "has_routing_options": has_routing_options}
    history.events += [ProviderCall(**fields, **during(*pair)) for pair in times]


def add_erased_call(history, **changes):
    state = {"feedback_rows": (), "has_query_by_id": {"s-9": False}}
    add_call(history, client=_ERASED_CLIENT, **{"usage": {"client": "", "matter": ""}, "state": state} | changes)


def add_marked_upload(history, time):
    add_erased_call(history)
    quality_sums = np.full((8, 3), 2 + traffic.QUALITY_MARK)
    history.add_upload(3, traffic.FIRM_NAME, time, is_acknowledged=False, quality_sums=quality_sums)


def add_feedback_uploads(history, added_count, time=75):
    """The firm uploads at time 72, and at `time` with `added_count` more evaluations. It erases from time 79 to 80."""
    add_erased_call(history)
    history.events.append(LabelErasure(client=_ERASED_CLIENT, is_complete=False, **during(79)))
    for round_id, upload_time, count in ((3, 72, 0), (4, time, added_count)):
        counts, quality_sums = np.full((8, 3), 33), np.full((8, 3), 2.0)
        counts[0, 0] += count
        arrays = {"counts": counts, "quality_sums": quality_sums}
        history.add_upload(round_id, traffic.FIRM_NAME, upload_time, is_acknowledged=False, **arrays)


def add_uploads_around_new_party(history, size_change, retired_groups):
    """The second upload has ledger sequence 4, and `size_change` more queries than the first, which has no receipt."""
    add_call(history)
    history.events.append(RetiredGroups(firm_id=traffic.FIRM_NAME, groups=retired_groups))
    for round_id, change in ((3, 0), (4, size_change)):
        sizes = np.array([100 + change, *[100] * 7])
        history.add_upload(round_id, traffic.FIRM_NAME, 69 + round_id, is_acknowledged=False, sizes=sizes)


def add_skip(history, failure_time):
    add_provider_calls(history, "a", "503", [(failure_time, failure_time)], decision={"skipped_models": ("a",)})


def add_stall(history, answer_time):
    add_provider_calls(history, "a", "hang", [(70, 115)] * 3, call={"end_time": answer_time})


VALID_CHANGES = {
    "answer with its records": add_call,
    "judged answer": partial(add_provider_calls, model=JUDGE_MODEL),
    "request during a kill": partial(add_call, call={"status": 0, "decision": None}, fault_kind="kill"),
    "recently failed model": partial(add_skip, failure_time=63),
    "hedged call": partial(add_stall, answer_time=100),
    "held turn": partial(add_call, call={"previous_model": "b"}, decision={"reasons": ("held_for_cache",)}),
    "answer just after the budget": partial(add_call, time=72, budget={"monthly_budget": _COST}),
    "refusal": partial(add_call, call={"status": 402, "decision": None}, budget={"monthly_budget": _COST}),
    "refusal of a last call": partial(add_call, call=_REFUSED, budget={"monthly_budget": 1.9 * _COST}),
    "one more cell of feedback": partial(add_feedback_uploads, added_count=5),
    "one group for another": partial(add_uploads_around_new_party, size_change=7, retired_groups=((4, 20),)),
    "erased client": add_erased_call,
    "upload before its erasure": partial(add_marked_upload, time=75),
}
VIOLATIONS = {
    "check_old_tokens_lose_their_access": [
        lambda history: history.events.append(TokenProbe(member_name="large", expected_access="read", access="upload"))
    ],
    "check_every_api_answers_while_a_provider_fails": [
        partial(add_call, call={"text": "answer of a to first"}),
        partial(add_call, call={"request_id": "interrupted", "text": "answer of b to interrupted"}),
        partial(add_call, call={"status": 503, "decision": None}),
        partial(add_call, call={"status": 500, "decision": None}, fault_kind="kill"),
    ],
    "check_text_reaches_only_permitted_models": [
        partial(add_provider_calls, model="c"),
        partial(add_provider_calls, model="b", has_routing_options=True),
        partial(add_provider_calls, model=JUDGE_MODEL, client=traffic.EXCLUDED_CLIENT),
        partial(add_provider_calls, model=JUDGE_MODEL, client=_ERASED_CLIENT, time=81),
    ],
    "check_recovered_models_regain_their_traffic": [partial(add_skip, failure_time=58)],
    "check_stalled_calls_move_to_another_model": [partial(add_stall, answer_time=104)],
    "check_long_prompts_keep_their_model": [partial(add_call, call={"previous_model": "a"}, fault_kind="kill")],
    "check_budget_is_kept": [
        partial(add_call, call={"status": 402, "decision": None}),
        partial(add_call, call=_REFUSED, budget={"monthly_budget": 1.99 * _COST}),
        partial(add_call, state={"usage_records": _TWO_RECORDS}, budget={"monthly_budget": 1.9 * _COST}),
        partial(
            add_call, state={"usage_records": (_CHEAP_RECORD, *_TWO_RECORDS)}, budget={"monthly_budget": 1.9 * _COST}
        ),
        partial(add_call, time=77, budget={"monthly_budget": _COST}),
        partial(add_call, time=77, budget={"monthly_budget": _COST}, decision=_SPENT),
        partial(add_call, budget={"when_budget_spent": "cheapest"}, decision=_SPENT),
        partial(add_call, decision={"cost_weight": 9.0}),
        partial(add_call, decision={"cost_weight": 11.0}),
    ],
    "check_usage_has_the_tokens_prices_and_labels": [
        partial(add_call, state={"usage_records": ()}, fault_kind="kill"),
        partial(add_call, state={"usage_records": ()}, fault_kind="power_loss"),
        partial(add_call, usage={"cost": 1.01 * _COST}),
        partial(add_call, usage={"cached_tokens": 0}),
        partial(add_call, usage={"client": "", "matter": ""}),
    ],
    "check_erasure_takes_exactly_the_labeled_records": [
        partial(add_erased_call, usage={}),
        partial(add_erased_call, state={"feedback_rows": ()}),
        partial(add_erased_call, state={"has_query_by_id": {}}),
        partial(add_call, state={"feedback_rows": ()}),
        partial(add_call, state={"has_query_by_id": {"s-9": False}}),
        partial(add_call, row={"client": None}),
    ],
    "check_erased_feedback_leaves_the_uploads": [partial(add_marked_upload, time=81)],
}
