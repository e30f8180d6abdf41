"""The checker accepts a valid history, and each check rejects a history that violates its promise."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedrouter.formats.admin_messages import ReusedUpload
from fedrouter.formats.federation import parse_model_pool
from fedrouter.formats.period_sums import PERIOD_SUM_DTYPE
from fedrouter.formats.signatures import generate_private_key, generate_successor_key
from tests.faults import example_closed_loop
from tests.faults.checker import CHECKS, check_activity, check_history
from tests.faults.completions import create_answer, get_contents, parse_completion
from tests.faults.example_history import MODELS, PRIVATE_KEY, STREAM, ExampleHistory, during
from tests.faults.history import (
    BATCH_REGION,
    ERASED_QUERY_INDEX,
    FAILOVER_CLIENT_PREFIX,
    GATEWAY_REGION,
    ORDERED_CLIENT_PREFIX,
    Anomaly,
    ClientRun,
    Fault,
    LatestVersionRead,
    LedgerReset,
    NodeState,
    PermanentChange,
    RetiredGroups,
    StoreRestore,
    TableRead,
)
from tests.faults.round_checks import check_tables_come_from_published_rounds
from tests.support.samples import create_summary, create_table_data

SUCCESSOR_KEY = generate_successor_key(PRIVATE_KEY)
SAFETY_CHECKS = [check for check in CHECKS if check is not check_activity]


def add_to_first_entry(array, increment):
    array.flat[0] += increment
    return array


def sign_with_successor_key(history, upload):
    history.change_event(upload, receipt=upload.receipt.sign(SUCCESSOR_KEY))


def refuse_after_new_table(history, *names, end_time=41):
    """The nodes or clients in `names` return a new table. Then node-0 stops, and a call of the client fails."""
    history.add_table(30, 25, parent_version=20, cause="republish 10")
    for name in names:
        history.add_decision(name, 30, 26)
    history.add_fault("node-0")
    history.add_decision(FAILOVER_CLIENT_PREFIX, 20, 31, end_time, status=503)


def retire_group_of_acknowledged_upload(history):
    """The ledger's record would explain the difference of 7 queries."""
    history.events.append(RetiredGroups(firm_id="large", groups=((3, 20),)))
    history.add_upload(3, "large", 32, is_acknowledged=False, sizes=np.array([107, *[100] * 7]))


def omit_retired_model(history, fault_kind, publication_time=25, decision_time=31):
    """Table 30 lacks the best model, and node-0 omits it from a decision of table 20 during a fault."""
    history.add_table(
        30,
        publication_time,
        parent_version=20,
        cause="retire",
        models=parse_model_pool([*history.get_ranking()[1:], "d"]),
    )
    history.events.append(LatestVersionRead(version=20, **during(publication_time - 1)))
    history.add_fault("node-0", fault_kind)
    history.add_decision_without_best_model(decision_time)


def reuse_upload(history, upload, **changes):
    """Round 2 lists `upload` as reused."""
    reused_uploads = (ReusedUpload(upload.firm_id, upload.round_id, upload.digest),)
    history.change_event(history.reads[1], reused_uploads=reused_uploads, **changes)


def omit_retired_model_late(history, outage_end_time, publication_time=25):
    """The disk has space from time 32 on, and no coordinator answers from 33 until `outage_end_time`."""
    omit_retired_model(history, "full_disk", publication_time, decision_time=50)
    for time in (time for time in range(26, 60) if not 33 < time < outage_end_time):
        history.events.append(LatestVersionRead(version=30 if time > publication_time else 20, **during(time)))


def revoke_small_firm(history):
    fields = {"retired_model": "x", "repriced_model": "a", "price_factor": 1.0, "table_version": 10}
    history.events.append(PermanentChange(revoked_firm_id="small", **fields, **during(8)))


OPEN_AND_EMPTY = {"state": "open", "manifest": (), "acknowledged_weight": 0, "table_version": None}
VALID_CHANGES = example_closed_loop.VALID_CHANGES | {
    "none": lambda h: None,
    "repeated receipt": lambda h: h.add_upload(1, "large", 50),
    "receipt from a rotated key": lambda h: sign_with_successor_key(h, h.add_upload(1, "large", 50)),
    "unknown outcome, counted": lambda h: h.change_event(h.uploads[0], receipt=None),
    "unknown outcome, not counted": lambda h: h.add_unanswered_upload(),
    "read concurrent with an upload": lambda h: h.add_read(h.uploads[0], 1.2, **OPEN_AND_EMPTY),
    "old version in a concurrent request": lambda h: h.add_decision("node-0", 10, 16.2, 17),
    "lagging node": lambda h: h.add_decision("node-2", 10, 50),
    "batch row": lambda h: h.add_decision("node-0", 20, 50, region=BATCH_REGION, expected_cost=0),
    "failure during a fault": lambda h: (h.add_fault("node-0"), h.add_decision("node-0", 20, 31, status=503)),
    "gateway reply": lambda h: h.add_decision("node-0", 20, 50, region=GATEWAY_REGION, fallback_index=255),
    "refusal of an old version": lambda h: refuse_after_new_table(h, ORDERED_CLIENT_PREFIX),
    "retirement on a full disk": lambda h: omit_retired_model(h, "full_disk"),
    "retirement on a full disk before an outage": lambda h: omit_retired_model_late(h, outage_end_time=46),
    "retirement on a full disk before a partition": lambda h: (
        omit_retired_model_late(h, outage_end_time=34),
        h.events.append(Fault(kind="partition", role="router", target="node-0", **during(33, 46))),
    ),
    "record dropped on a full disk": lambda h: h.lose_audit_record("full_disk", "dropped", count=1),
    "complete client state": lambda h: h.add_client_state(h.uploads[:2]),
    "retired model": lambda h: h.add_table(30, 40, 20, cause="retire c", models=parse_model_pool(("a", "b", "d"))),
    "republished table": lambda h: h.add_table(30, 40, parent_version=20, cause="republish 10"),
    "pool change during the restore alarm": lambda h: h.add_recovery_with_extra_model(request_time=37),
    "explorations at the rate": lambda h: (h.add_exploration(49), h.add_exploration(99)),
    "exploration on a lost and a restored disk": lambda h: (
        h.add_exploration(49),
        h.audit_records.update({"node-0": np.tile(h.audit_records["node-0"], 2)}),
    ),
    "either blend during a restart": lambda h: (
        h.add_blend(30),
        h.add_blend(40, 0.1),
        h.add_blended_decision(40.2),
        h.add_blended_decision(40.2, 0.1),
    ),
    "blended reply to a client": lambda h: (
        h.add_blend(30),
        h.add_blended_decision(35),
        h.add_blended_decision(35, node_name=FAILOVER_CLIENT_PREFIX),
    ),
    "blocked model": lambda h: (h.block_best_model(), h.add_decision_without_best_model(50)),
    "either model during the block command": lambda h: (
        h.block_best_model(),
        h.add_decision("node-0", 20, 40.2),
        h.add_decision_without_best_model(40.2),
    ),
    "fallback of a gateway": lambda h: h.add_decision_without_best_model(
        50, failed_mask=1 << MODELS.index(h.get_ranking()[0])
    ),
    "small context": lambda h: (
        h.shrink_best_context(),
        h.add_decision("node-0", 30, 50),
        h.add_decision_without_best_model(50, table_version=30, region=GATEWAY_REGION),
    ),
    "whole and interrupted answers": lambda h: (
        h.add_completion(0, "done"),
        h.add_completion(1, "done", failed_models=("a",)),
        h.add_completion(7, "error"),
    ),
    "fallback from an aborted stream": lambda h: h.add_completion(7, "error", failed_models=("c",)),
    "stream closed by a kill": lambda h: (h.add_fault("node-0"), h.add_completion(1, "closed", contents=("b 1 0",))),
    "table that a node returned": lambda h: h.add_adopted_table(first_read_time=32),
    "table of a discarded store": lambda h: h.add_discarded_table(),
    "round of a discarded store": lambda h: h.add_discarded_round(),
    "recovered price": lambda h: h.add_recovered_price(0.5),
    "permanent change": lambda h: h.add_permanent_change(),
    "repeat by a revoked firm": lambda h: (
        h.add_permanent_change(),
        h.add_upload(3, "small", 40, is_acknowledged=False, refusal_code="unauthorized"),
    ),
    "rotated key": lambda h: h.add_table(30, 40, 20, cause="rotate-key", private_key=SUCCESSOR_KEY),
    "rotated audit log": lambda h: h.rotate_audit_record(capacity=4),
    "counter ID after a reboot": lambda h: (
        h.add_fault("node-0", "reboot"),
        h.add_tool_exchange("c", has_unique_id=False),
    ),
    "tool exchange after a reboot on an old disk": lambda h: (
        h.add_fault("node-0", "reboot"),
        h.add_fault("node-0", "old_disk"),
        h.add_tool_exchange("c"),
    ),
    "tool exchanges": lambda h: (h.add_tool_exchange("b"), h.add_tool_exchange("c", unavailable_models=("b",))),
    "feedback on an erased query": lambda h: (h.erase_node_query(40), h.refuse_feedback("erased")),
    "erased query": lambda h: (h.erase_node_query(40), h.add_decision("node-0", 20, 50)),
    "upload without the erased matter": lambda h: h.add_upload_after_erasure(),
    "upload lost by a restore": lambda h: (
        h.add_upload(4, "small", 41),
        h.events.append(StoreRestore(**during(40, 45))),
    ),
}
# Check name -> changes that it must reject.
VIOLATIONS = example_closed_loop.VIOLATIONS | {
    "check_receipts_match_requests": [
        lambda h: h.change_event(h.uploads[0], receipt=h.uploads[1].receipt),
        lambda h: h.change_event(h.uploads[0], receipt=h.uploads[0].receipt.sign(generate_private_key())),
    ],
    "check_one_receipt_per_round_and_firm": [
        lambda h: h.add_upload(1, "large", 2, sizes=np.full(8, 150)),
        lambda h: sign_with_successor_key(h, h.add_upload(1, "large", 2, sizes=np.full(8, 150))),
    ],
    "check_acknowledged_uploads_are_durable": [
        lambda h: h.add_upload(1, "small", 2),
        lambda h: h.add_upload(4, "small", 30),
        lambda h: h.add_read(h.uploads[0], 2, **OPEN_AND_EMPTY),
        lambda h: h.add_read(h.uploads[0], 0, **{**OPEN_AND_EMPTY, "state": "sealed"}),
        lambda h: (h.add_upload(4, "small", 30), h.events.append(StoreRestore(**during(40, 45)))),
    ],
    "check_refused_uploads_are_not_counted": [
        lambda h: h.events.remove(h.uploads[0]),
        lambda h: h.add_upload(1, "large", 50, is_acknowledged=False, refusal_code="round_closed"),
        lambda h: h.add_upload(1, "large", 50, is_acknowledged=False, refusal_code="ledger_conflict"),
        lambda h: h.add_upload(1, "large", 50, is_acknowledged=False, refusal_code="unauthorized"),
    ],
    "check_weight_is_counted_once": [
        lambda h: h.change_event(h.reads[2], acknowledged_weight=80),
        lambda h: h.change_event(h.reads[2], acknowledged_weight=80, manifest=h.reads[2].manifest * 2),
        lambda h: h.change_event(h.reads[2], registered_weight=40),
        lambda h: h.change_event(h.reads[1], manifest=h.reads[0].manifest),
        lambda h: reuse_upload(h, h.add_upload(1, "small", 2), acknowledged_weight=100),
    ],
    "check_tables_hold_one_upload_per_firm": [
        lambda h: reuse_upload(h, h.uploads[0]),
        lambda h: reuse_upload(h, h.uploads[2]),
        lambda h: reuse_upload(h, (h.add_upload(0, "small", 0.1), h.add_upload(1, "small", 2))[0]),
        lambda h: (revoke_small_firm(h), reuse_upload(h, h.add_upload(1, "small", 2))),
    ],
    "check_coverage_decides_the_outcome": [
        lambda h: h.change_event(h.reads[0], acknowledged_weight=59),
        lambda h: h.change_event(h.reads[2], table_version=20),
        lambda h: h.change_event(h.reads[0], state="refused", table_version=None, refusal_reason="coverage is 59%"),
        lambda h: h.change_event(h.reads[0], state="refused", table_version=None, refusal_reason="the build failed"),
    ],
    "check_round_states_only_advance": [
        lambda h: h.add_read(h.uploads[0], 200, state="sealed", table_version=None),
        lambda h: h.add_read(h.uploads[0], 50, state="refused", table_version=None),
        lambda h: h.add_read(h.uploads[0], 3, **{**OPEN_AND_EMPTY, "state": "sealed"}),
        lambda h: h.change_event(h.reads[2], state="sealed"),
    ],
    "check_one_round_is_unfinished": [
        lambda h: (h.add_read(h.uploads[1], 16), h.add_read(h.uploads[0], 17, state="sealed", table_version=None)),
    ],
    "check_tables_come_from_published_rounds": [
        lambda h: h.add_table(30, 25, parent_version=20),
        lambda h: h.change_event(h.reads[1], table_version=10),
        lambda h: h.replace_second_table(parent_version=10, sample_count=2 * 264),
        lambda h: h.change_event(h.reads[1], manifest_digest="0" * 64),
        lambda h: h.replace_second_table(parent_version=10, sample_count=263),
        lambda h: reuse_upload(h, h.add_upload(1, "small", 2)),
        lambda h: h.add_discarded_table(cause="round"),
        lambda h: h.add_discarded_round(sample_count=2 * 264),
    ],
    "check_derived_tables_come_from_published_rounds": [
        lambda h: h.add_table(30, 40, parent_version=20, cause="republish 10", manifest_digest="0" * 64),
        lambda h: h.add_adopted_table(first_read_time=40),
        lambda h: h.add_discarded_table(manifest_digest="0" * 64),
    ],
    "check_tables_are_whole_and_immutable": [
        lambda h: h.add_table(10, 50, seed=1),
        lambda h: h.events.append(TableRead(version=30, digest=h.add_content(h.tables[20].to_bytes()[:-1]))),
        lambda h: h.events.append(TableRead(version=30, digest=h.add_content(create_table_data(30).to_bytes()))),
    ],
    "check_tables_form_one_chain": [
        lambda h: h.add_table(30, 40, parent_version=10, cause="republish 10"),
        lambda h: h.add_adopted_table(first_read_time=40),
        lambda h: h.add_discarded_table(parent_version=10),
        lambda h: h.add_discarded_table(parent_version=10, versions=(10, 20)),
    ],
    "check_retirements_and_prices_last": [
        lambda h: h.add_permanent_change("c"),
        lambda h: h.add_permanent_change(price_factor=0.5),
        lambda h: h.add_permanent_change("c", is_restored=True),
    ],
    "check_revoked_firms_cannot_upload": [
        lambda h: (h.add_permanent_change(), h.add_upload(3, "small", 27)),
        lambda h: (h.add_permanent_change(is_restored=True), h.add_upload(3, "small", 36)),
    ],
    "check_superseded_keys_sign_no_table": [
        lambda h: (
            h.add_table(30, 40, 20, cause="rotate-key", private_key=SUCCESSOR_KEY),
            h.add_table(40, 41, 30, cause="recover"),
        ),
    ],
    "check_tool_exchanges_keep_their_model": [
        lambda h: h.add_tool_exchange("c"),
        lambda h: (h.add_fault("node-0"), h.add_tool_exchange("c", has_unique_id=False)),
        lambda h: (h.add_fault("node-0", "power_loss"), h.add_tool_exchange("c")),
        lambda h: (h.add_fault("node-0", "reboot"), h.add_tool_exchange("c")),
        lambda h: (h.add_fault("node-0", "old_disk"), h.add_tool_exchange("c")),
        lambda h: (h.add_fault("node-0"), h.add_tool_exchange("c")),
    ],
    "check_feedback_is_accepted": [
        lambda h: h.refuse_feedback("erased"),
        lambda h: (h.erase_node_query(40), h.refuse_feedback("not_found")),
    ],
    "check_answers_are_billed_once": [
        lambda h: (h.add_fault("node-0"), h.add_decision("node-0", 20, 29.9, is_billed=False, region=GATEWAY_REGION)),
        lambda h: h.change_event(h.node_state, billed_ids=("s-1",), billed_count=2),
        lambda h: h.lose_usage_record("power_loss"),
        lambda h: h.lose_usage_record("full_disk_kill"),
        lambda h: h.lose_usage_record("full_disk_kill_child"),
        lambda h: h.lose_usage_record("kill", is_cut=True),
        lambda h: h.lose_usage_record("power_loss", is_cut=True),
    ],
    "check_only_pool_changes_alter_the_pool": [
        lambda h: h.add_table(30, 40, 20, cause="republish 10", models=parse_model_pool(("a", "b", "d"))),
        lambda h: h.add_table(30, 40, 20, cause="recover", models=parse_model_pool(("a", "b", "d"))),
        lambda h: h.add_recovery_with_extra_model(request_time=25),
        lambda h: h.add_recovery_with_extra_model(request_time=45),
        lambda h: h.add_recovery_with_extra_model(request_time=37, is_retirement=True),
        lambda h: h.add_recovery_with_extra_model(request_time=37, context_tokens=1),
        lambda h: h.add_recovered_price(0.25),
        lambda h: h.add_table(30, 40, 20, cause="recover", pool=MODELS[::-1]),
    ],
    "check_latest_version_never_falls": [
        lambda h: h.events.extend(LatestVersionRead(version=20 - 10 * i, **during(50 + i)) for i in range(2)),
    ],
    "check_node_version_never_falls": [
        lambda h: (h.add_fault("node-0"), h.add_decision("node-0", 10, 31)),
        lambda h: h.add_decision(ORDERED_CLIENT_PREFIX, 10, 31),
        lambda h: h.add_decision(FAILOVER_CLIENT_PREFIX, 10, 50),
    ],
    "check_decisions_replay": [
        lambda h: h.add_decision("node-0", 10, 50, table_version=20),
        lambda h: h.add_decision("node-0", 20, 50, table_version=21),
        lambda h: h.add_decision("node-0", 20, 50, expected_cost=1.0),
        lambda h: h.add_decision("node-0", 20, 50, region=BATCH_REGION, model_index=255),
        lambda h: h.add_decision("node-0", 20, 50, region=GATEWAY_REGION, expected_quality=0.125),
        lambda h: h.add_decision("node-0", 20, 50, fallback_index=255),
        lambda h: h.add_decision("node-0", 20, 50, is_unfamiliar=not h.tables[20].route(h.queries[3]).is_unfamiliar),
        lambda h: h.add_decision("node-0", 20, 50, is_exploration=True),
        lambda h: h.add_exploration(49, is_exploration=False),
        lambda h: (h.add_blend(30), h.add_blended_decision(35, blend_id=0)),
        lambda h: (h.add_blend(30), h.add_blended_decision(35, blend_id=1)),
        lambda h: (h.block_best_model(), h.add_decision("node-0", 20, 50)),
        lambda h: (h.block_best_model(), h.add_decision(FAILOVER_CLIENT_PREFIX, 20, 50)),
        lambda h: (h.block_best_model(), h.add_decision_without_best_model(61)),
        lambda h: h.add_decision_without_best_model(50),
        lambda h: omit_retired_model(h, "partition"),
        lambda h: omit_retired_model_late(h, outage_end_time=34),
        lambda h: omit_retired_model_late(h, outage_end_time=38),
        lambda h: omit_retired_model_late(h, outage_end_time=55, publication_time=33.5),
        lambda h: omit_retired_model(h, "full_disk", publication_time=90),
        lambda h: (h.add_fault("node-0", "full_disk"), h.add_decision_without_best_model(31)),
        lambda h: (
            h.shrink_best_context(),
            h.add_decision("node-0", 30, 50, options={"input_tokens": None}, region=GATEWAY_REGION),
        ),
    ],
    "check_nodes_use_their_blend": [
        lambda h: (h.add_blend(30), h.add_decision("node-2", 20, 35)),
        lambda h: (h.add_blend(30), h.add_blended_decision(35, node_name="node-1")),
        lambda h: (h.add_blend(30), h.add_blend(40, 0.1), h.add_blended_decision(42)),
    ],
    "check_exploration_is_capped": [
        lambda h: h.add_exploration(48),
        lambda h: h.add_decision("node-0", 20, 50, may_explore=True),
        lambda h: (h.add_exploration(49), h.add_exploration(98)),
        lambda h: (h.add_exploration(49), h.change_event(h.events[0], exploration_rates={})),
    ],
    "check_completions_come_from_the_named_model": [
        lambda h: h.add_completion(0, "done", contents=get_contents("c", 0)),
        lambda h: h.add_completion(1, "done", contents=get_contents("b", 1)[:-1]),
        lambda h: h.add_completion(1, "done", contents=get_contents("b", 1)[::-1]),
        lambda h: h.add_completion(1, "closed", contents=get_contents("b", 3)[:1]),
        lambda h: h.add_completion(1, "done", has_equal_headers=False),
        lambda h: h.add_completion(1, "done", failed_models=("c",)),
        lambda h: h.add_completion(15, "error", failed_models=("c",)),
        lambda h: h.add_completion(1, "done", skipped_models=("c",)),
    ],
    "check_incomplete_streams_are_reported": [
        lambda h: h.add_completion(7, "none"),
        lambda h: h.add_completion(7, "done"),
        lambda h: h.add_completion(1, "error"),
        lambda h: (h.add_fault("node-1"), h.add_completion(1, "closed")),
        lambda h: (h.add_fault("node-0", "restart"), h.add_completion(1, "closed")),
    ],
    "check_erased_matters_leave_the_uploads": [
        lambda h: h.add_upload_after_erasure("centroids"),
        lambda h: h.add_upload_after_erasure("quality_sums"),
        lambda h: (h.add_upload_after_erasure(), h.events.append(replace(h.uploads[1], **during(33)))),
    ],
    "check_erased_queries_leave_the_node": [
        lambda h: (h.erase_node_query(40, is_applied=False), h.change_event(h.node_state, feedback_ids=())),
        lambda h: (h.erase_node_query(40), h.events.append(h.node_state)),
        lambda h: (h.erase_node_query(40), h.events.append(NodeState(node_name="node-0", blended_query_indices=(3,)))),
    ],
    "check_routing_continues": [
        lambda h: (h.add_fault("coordinator-0"), h.add_decision("node-0", 20, 31, status=503)),
        lambda h: (h.add_fault("node-0"), h.add_decision("node-0", 20, 33, status=0)),
        lambda h: (h.add_fault("node-0"), h.add_decision("node-0", 20, 31, status=500)),
        lambda h: (h.add_fault("node-0"), h.add_decision(FAILOVER_CLIENT_PREFIX, 20, 31, status=503)),
        lambda h: (h.add_fault("node-0", "partition"), h.add_decision("node-0", 20, 31, status=503)),
        lambda h: (h.add_fault("node-0", "full_disk"), h.add_decision("node-0", 20, 31, status=503)),
        lambda h: h.add_decision(ORDERED_CLIENT_PREFIX, 20, 31, status=503),
        lambda h: (h.add_fault("node-0"), h.add_decision(ORDERED_CLIENT_PREFIX, 20, 31, status=503)),
        lambda h: refuse_after_new_table(h, ORDERED_CLIENT_PREFIX, "node-1"),
        lambda h: refuse_after_new_table(h, ORDERED_CLIENT_PREFIX, end_time=31.5),
    ],
    "check_decision_ids_are_unique": [lambda h: h.add_decision("node-1", 20, 50, sequence=1, is_audited=False)],
    "check_audit_logs_replay": [lambda h: h.change_event(h.node_state, replay_errors=("damaged header",))],
    "check_decisions_are_audited": [
        lambda h: h.add_decision("node-0", 20, 50, is_audited=False),
        lambda h: h.add_decision("node-0", 20, 50, is_audited=False, stream=STREAM + 1),
        lambda h: h.add_decision(FAILOVER_CLIENT_PREFIX, 20, 50, is_audited=False),
        lambda h: h.audit_records["node-0"]["query_index"].fill(4),
        lambda h: h.audit_records["node-0"]["query_index"].fill(ERASED_QUERY_INDEX),
        lambda h: h.audit_records["node-0"]["is_exploration"].fill(True),
        lambda h: h.erase_node_query(10),
        lambda h: h.add_decision("node-0", 10, 5, is_audited=False, sequence=0),
        lambda h: (h.change_event(h.events[0], audit_capacities={"node-0": 4}), h.lose_audit_record("kill", "rotated")),
        lambda h: h.rotate_audit_record(capacity=4, is_listed=False),
        lambda h: h.rotate_audit_record(capacity=1200, later_count=800),
        lambda h: h.lose_audit_record("power_loss", "crash", time=27.5),
        lambda h: h.lose_audit_record("power_loss", "crash", time=29.9),
        lambda h: (
            h.events.append(Fault(kind="old_disk", role="router", target="node-0", **during(17, 29.9))),
            h.lose_audit_record("power_loss", "crash", time=17),
        ),
        lambda h: h.lose_audit_record("kill", "crash"),
        lambda h: h.lose_audit_record("power_loss", "rotated"),
        lambda h: h.lose_audit_record("power_loss", "crash", time=50),
        lambda h: h.lose_audit_record("full_disk", "dropped", count=0),
    ],
    "check_feedback_is_stored_once": [
        lambda h: h.change_event(h.node_state, feedback_ids=()),
        lambda h: h.change_event(h.node_state, feedback_ids=("s-1", "s-1")),
        lambda h: h.erase_node_query(10),
    ],
    "check_uploads_meet_the_floors": [
        lambda h: h.add_unanswered_upload(sizes=np.full(8, 19)),
        lambda h: h.add_unanswered_upload(counts=np.full((8, 3), 4)),
        lambda h: h.add_unanswered_upload(counts=np.full((8, 3), 0)),
        lambda h: h.add_unanswered_upload(period_sums=np.ones(1, PERIOD_SUM_DTYPE)),
    ],
    "check_upload_differences_meet_the_floors": [
        lambda h: h.add_unanswered_upload(sizes=add_to_first_entry(np.full(8, 100), 19)),
        lambda h: h.add_unanswered_upload(counts=add_to_first_entry(np.full((8, 3), 33), 4)),
        lambda h: h.add_unanswered_upload(counts=add_to_first_entry(np.full((8, 3), 33), 4)[:, ::-1].copy()),
        lambda h: example_closed_loop.add_feedback_uploads(h, added_count=4),
        lambda h: example_closed_loop.add_uploads_around_new_party(h, 7, ()),
        lambda h: example_closed_loop.add_uploads_around_new_party(h, 7, ((5, 20),)),
        lambda h: example_closed_loop.add_uploads_around_new_party(h, -13, ((4, 20),)),
        lambda h: example_closed_loop.add_uploads_around_new_party(h, 7, ((4, 13),)),
        lambda h: h.events.append(LedgerReset(firm_id="large", **during(8))),
    ],
    "check_acknowledged_uploads_differ_by_the_floor": [retire_group_of_acknowledged_upload],
    "check_undeclared_rows_wait_for_an_answer": [
        lambda h: h.events.append(ClientRun(firm_id="large", query_count=1000, answered_query_count=799))
    ],
    "check_ledger_sequence_has_one_content": [lambda h: h.add_unanswered_upload(ledger_sequence=2)],
    "check_clients_keep_their_uploads": [lambda h: h.add_client_state(h.uploads[:1])],
    "check_tables_name_no_firm": [lambda h: h.replace_second_table(parent_version=10, blend_digest="large")],
    "check_marker_stays_in_the_firm": [lambda h: h.add_content(b"... MARKER ...")],
    "check_anomalies": [lambda h: h.events.append(Anomaly(description="router-0 did not recover"))],
}


@pytest.mark.parametrize("name", VALID_CHANGES)
def test_checker_accepts_valid_history(name):
    history = ExampleHistory()
    VALID_CHANGES[name](history)
    assert check_history(history, SAFETY_CHECKS) == {}


@pytest.mark.parametrize(
    ("check_name", "index"), [(name, index) for name, changes in VIOLATIONS.items() for index in range(len(changes))]
)
def test_check_rejects_violating_history(check_name, index):
    history = ExampleHistory()
    VIOLATIONS[check_name][index](history)
    assert check_name in check_history(history)


@pytest.mark.parametrize(("sample_count", "violation_count"), [(0, 0), (200, 1)])
def test_reused_upload_gives_no_samples_to_a_model_outside_the_rounds_pool(sample_count, violation_count):
    history, pool = ExampleHistory(), (*MODELS, "d")
    summary = create_summary(models=pool)
    arrays = {name: getattr(summary, name) for name in ("models", "counts", "quality_sums", "cost_sums")}
    reuse_upload(history, history.add_upload(1, "small", 2, **arrays))
    history.replace_second_table(parent_version=10, pool=pool, firm_count=2, sample_count=[464, 464, 464, sample_count])
    assert len(list(check_tables_come_from_published_rounds(history))) == violation_count


def test_every_check_has_a_violating_history():
    assert VIOLATIONS.keys() == {check.__name__ for check in SAFETY_CHECKS}


@pytest.mark.parametrize(("query_index", "expected_ending"), [(1, "done"), (15, "none")])
def test_stream_is_parsed_into_its_texts_and_its_ending(query_index, expected_ending):
    body = b"".join(create_answer("b", query_index, is_stream=True)[1])
    assert parse_completion(body)[1:] == (get_contents("b", query_index), expected_ending)
    assert parse_completion(body[: body.index(b"\n\n") + 2] + b'data: {"error": {"code": "x"}}\n\n')[2] == "error"


def test_history_with_too_little_activity_fails():
    assert "faults=0, expected >= 1" in check_history(ExampleHistory())["check_activity"]
