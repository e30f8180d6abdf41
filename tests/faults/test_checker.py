"""The checker accepts a valid history, and each check rejects a history that violates its promise."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from fedrouter.formats.federation import parse_model_pool
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest, derive_public_key, generate_private_key
from fedrouter.formats.table import TableData, decode_table
from fedrouter.policy.table import RoutingTable
from tests.faults.checker import CHECKS, check_activity, check_history
from tests.faults.history import (
    AUDIT_DTYPE,
    BATCH_REGION,
    DECISION_DTYPE,
    FAILOVER_CLIENT_PREFIX,
    GATEWAY_REGION,
    ORDERED_CLIENT_PREFIX,
    ROUTE_OPTIONS,
    Anomaly,
    AuditGap,
    ClientRun,
    ClientState,
    Fault,
    Feedback,
    History,
    LatestVersionRead,
    LedgerReset,
    ManifestEntry,
    NodeState,
    RoundRead,
    Setup,
    StoreRestore,
    TableRead,
    Upload,
)
from tests.support.samples import create_summary, create_table_data

PRIVATE_KEY = generate_private_key()
MODELS = ("a", "b", "c")
NODES = ("node-0", "node-1")
STREAM = 7
WEIGHTS = {"large": 60, "small": 40}
SAFETY_CHECKS = [check for check in CHECKS if check is not check_activity]


def during(start_time, end_time=None):
    return {"start_time": start_time, "end_time": end_time or start_time + 0.5}


class ExampleHistory(History):
    """Rounds 1 and 2 publish versions 10 and 20 at exactly 60% coverage, and round 3 is refused."""

    def __init__(self):
        super().__init__(queries=np.random.default_rng(0).normal(size=(8, 256)).astype(np.float32))
        self.events.append(
            Setup(
                public_key=derive_public_key(PRIVATE_KEY),
                models=MODELS,
                sample_weights=WEIGHTS,
                marker="MARKER",
                failover_nodes=NODES,
            )
        )
        self.events.append(ClientRun(firm_id="large", query_count=1000))
        self.tables, self.next_sequence = {}, 0
        self.audit_records["node-0"] = np.empty(0, AUDIT_DTYPE)
        self.uploads = [
            self.add_upload(1, "large", 1),
            self.add_upload(2, "large", 11),
            self.add_upload(3, "small", 21),
        ]
        self.add_table(10, 5)
        self.add_table(20, 15, parent_version=10)
        self.reads = [self.add_read(upload, 100, is_final=True) for upload in self.uploads]
        for node_name in (*NODES, FAILOVER_CLIENT_PREFIX, ORDERED_CLIENT_PREFIX):
            self.add_decision(node_name, 10, 6)
            self.add_decision(node_name, 20, 16)
        self.node_state = NodeState(node_name="node-0", feedback_ids=("s-1",))
        self.events += [self.node_state, Feedback(node_name="node-0", decision_id="s-1")]

    def add_content(self, content):
        self.contents[compute_digest(content)] = content
        return compute_digest(content)

    def add_upload(self, round_id, firm_id, time, is_acknowledged=True, refusal_code=None, **arrays):
        summary = create_summary(firm_id, round_id=round_id, ledger_sequence=round_id)
        digest = self.add_content(dataclasses.replace(summary, **arrays).to_bytes())
        receipt = Receipt(round_id, firm_id, digest, WEIGHTS[firm_id]).sign(PRIVATE_KEY) if is_acknowledged else None
        fields = {"firm_id": firm_id, "round_id": round_id, "receipt": receipt, "refusal_code": refusal_code}
        self.events.append(Upload(digest=digest, **fields, **during(time)))
        return self.events[-1]

    def add_table(self, version, time, parent_version=None, seed=0, sample_count=264, cause="round", **fields):
        data = create_table_data(version, seed=seed + version)
        parent_digest = decode_table(self.tables[parent_version].to_bytes())[1].digest if parent_version else ""
        arrays = dataclasses.replace(data.arrays, sample_counts=np.full_like(data.arrays.sample_counts, sample_count))
        content = TableData(replace(data.header, firm_count=1, parent_digest=parent_digest, **fields), arrays).to_bytes(
            PRIVATE_KEY
        )
        self.tables[version] = RoutingTable.from_bytes(content)
        digest = self.add_content(content)
        self.events.append(TableRead(version=version, digest=digest, cause=cause, **during(time)))

    def add_read(self, upload, time, **changes):
        weight = WEIGHTS[upload.firm_id]
        read = RoundRead(
            round_id=upload.round_id,
            state="published" if weight >= 60 else "refused",
            registered_weight=100,
            acknowledged_weight=weight,
            manifest=(ManifestEntry(upload.firm_id, upload.digest, weight),),
            table_version=10 * upload.round_id if weight >= 60 else None,
            **during(time),
        )
        self.events.append(replace(read, **changes))
        return self.events[-1]

    def add_decision(self, node_name, version, time, end_time=None, is_audited=True, **changes):
        decision = self.tables[version].route(self.queries[3], **ROUTE_OPTIONS[1])
        self.next_sequence += 1
        fields = {
            "stream": STREAM,
            "sequence": self.next_sequence,
            "table_version": version,
            "expected_quality": decision.expected_quality,
            "expected_cost": decision.expected_cost,
            "region": decision.region,
            "query_index": 3,
            "status": 200,
            "option_index": 1,
            "fallback_index": MODELS.index(decision.fallback_models[0]),
            "model_index": MODELS.index(decision.model),
            **during(time, end_time),
            **changes,
        }
        record = np.array([tuple(fields[name] for name in DECISION_DTYPE.names)], DECISION_DTYPE)
        self.decisions[node_name] = np.concatenate([self.decisions.get(node_name, record[:0]), record])
        if is_audited:
            audit_record = np.array([tuple(fields[name] for name in AUDIT_DTYPE.names)], AUDIT_DTYPE)
            self.audit_records["node-0"] = np.concatenate([self.audit_records["node-0"], audit_record])

    def lose_audit_record(self, fault_kind, cause, count=None, name="node-0", time=31):
        """Add a decision without a record, a fault from time 30 to 32, and a gap that starts at the decision."""
        self.add_decision(name, 20, time, is_audited=False)
        self.add_fault("node-0", fault_kind)
        self.change_event(self.node_state, gaps=(AuditGap(STREAM, self.next_sequence, count, cause),))

    def add_client_state(self, uploads):
        self.events.append(ClientState(firm_id="large", upload_digests=tuple(upload.digest for upload in uploads)))

    def change_event(self, event, **changes):
        self.events[self.events.index(event)] = replace(event, **changes)

    def add_fault(self, target, kind="kill"):
        self.events.append(Fault(kind=kind, role="router", target=target, **during(30, 32)))

    def add_unanswered_upload(self, **arrays):
        self.add_upload(3, "large", 22, is_acknowledged=False, **arrays)

    def replace_second_table(self, **changes):
        self.events.remove(self.get_events(TableRead)[1])
        self.add_table(20, 15, **changes)


def add_to_first_entry(array, increment):
    array.flat[0] += increment
    return array


OPEN_AND_EMPTY = {"state": "open", "manifest": (), "acknowledged_weight": 0, "table_version": None}
VALID_CHANGES = {
    "none": lambda h: None,
    "repeated receipt": lambda h: h.add_upload(1, "large", 50),
    "unknown outcome, counted": lambda h: h.change_event(h.uploads[0], receipt=None),
    "unknown outcome, not counted": lambda h: h.add_unanswered_upload(),
    "read concurrent with an upload": lambda h: h.add_read(h.uploads[0], 1.2, **OPEN_AND_EMPTY),
    "old version in a concurrent request": lambda h: h.add_decision("node-0", 10, 16.2, 17),
    "lagging node": lambda h: h.add_decision("node-2", 10, 50),
    "batch row": lambda h: h.add_decision("node-0", 20, 50, region=BATCH_REGION, expected_cost=0),
    "failure during a fault": lambda h: (h.add_fault("node-0"), h.add_decision("node-0", 20, 31, status=503)),
    "gateway reply": lambda h: h.add_decision("node-0", 20, 50, region=GATEWAY_REGION, fallback_index=255),
    "lagging reply to a client": lambda h: h.add_decision(FAILOVER_CLIENT_PREFIX, 10, 50),
    "refusal of an old version": lambda h: (
        h.add_fault("node-0"),
        h.add_decision(ORDERED_CLIENT_PREFIX, 20, 31, status=503),
    ),
    "record dropped on a full disk": lambda h: h.lose_audit_record("full_disk", "dropped", count=1),
    "record lost with the power": lambda h: h.lose_audit_record("power_loss", "crash", time=25),
    "complete client state": lambda h: h.add_client_state(h.uploads[:2]),
    "retired model": lambda h: h.add_table(30, 40, 20, cause="retire c", models=parse_model_pool(("a", "b", "d"))),
    "republished table": lambda h: h.add_table(30, 40, parent_version=20, cause="republish 10"),
    "upload lost by a restore": lambda h: (
        h.add_upload(4, "small", 41),
        h.events.append(StoreRestore(**during(40, 45))),
    ),
}
# Check name -> changes that it must reject.
VIOLATIONS = {
    "check_receipts_match_requests": [
        lambda h: h.change_event(h.uploads[0], receipt=h.uploads[1].receipt),
        lambda h: h.change_event(h.uploads[0], receipt=h.uploads[0].receipt.sign(generate_private_key())),
    ],
    "check_one_receipt_per_round_and_firm": [lambda h: h.add_upload(1, "large", 2, sizes=np.full(8, 150))],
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
    ],
    "check_weight_is_counted_once": [
        lambda h: h.change_event(h.reads[2], acknowledged_weight=80),
        lambda h: h.change_event(h.reads[2], acknowledged_weight=80, manifest=h.reads[2].manifest * 2),
        lambda h: h.change_event(h.reads[2], registered_weight=40),
    ],
    "check_coverage_decides_the_outcome": [
        lambda h: h.change_event(h.reads[0], acknowledged_weight=59),
        lambda h: h.change_event(h.reads[2], table_version=20),
        lambda h: h.change_event(h.reads[0], state="refused", table_version=None, refusal_reason="coverage is 59%"),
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
    ],
    "check_derived_tables_come_from_published_rounds": [
        lambda h: h.add_table(30, 40, parent_version=20, cause="republish 10", manifest_digest="0" * 64),
    ],
    "check_tables_are_whole_and_immutable": [
        lambda h: h.add_table(10, 50, seed=1),
        lambda h: h.events.append(TableRead(version=30, digest=h.add_content(h.tables[20].to_bytes()[:-1]))),
        lambda h: h.events.append(TableRead(version=30, digest=h.add_content(create_table_data(30).to_bytes()))),
    ],
    "check_tables_form_one_chain": [lambda h: h.add_table(30, 40, parent_version=10, cause="republish 10")],
    "check_only_pool_changes_alter_the_pool": [
        lambda h: h.add_table(30, 40, 20, cause="republish 10", models=parse_model_pool(("a", "b", "d"))),
        lambda h: h.add_table(30, 40, 20, cause="recover", models=parse_model_pool(("a", "b", "d"))),
    ],
    "check_latest_version_never_falls": [
        lambda h: h.events.extend(LatestVersionRead(version=20 - 10 * i, **during(50 + i)) for i in range(2)),
    ],
    "check_node_version_never_falls": [
        lambda h: (h.add_fault("node-0"), h.add_decision("node-0", 10, 31)),
        lambda h: h.add_decision(ORDERED_CLIENT_PREFIX, 10, 31),
    ],
    "check_decisions_replay": [
        lambda h: h.add_decision("node-0", 10, 50, table_version=20),
        lambda h: h.add_decision("node-0", 20, 50, table_version=21),
        lambda h: h.add_decision("node-0", 20, 50, expected_cost=1.0),
        lambda h: h.add_decision("node-0", 20, 50, region=BATCH_REGION, model_index=255),
        lambda h: h.add_decision("node-0", 20, 50, region=GATEWAY_REGION, expected_quality=0.125),
        lambda h: h.add_decision("node-0", 20, 50, fallback_index=255),
    ],
    "check_routing_continues": [
        lambda h: (h.add_fault("coordinator-0"), h.add_decision("node-0", 20, 31, status=503)),
        lambda h: (h.add_fault("node-0"), h.add_decision("node-0", 20, 33, status=0)),
        lambda h: (h.add_fault("node-0"), h.add_decision("node-0", 20, 31, status=500)),
        lambda h: (h.add_fault("node-0"), h.add_decision(FAILOVER_CLIENT_PREFIX, 20, 31, status=503)),
        lambda h: (h.add_fault("node-0", "partition"), h.add_decision("node-0", 20, 31, status=503)),
        lambda h: (h.add_fault("node-0", "full_disk"), h.add_decision("node-0", 20, 31, status=503)),
        lambda h: h.add_decision(ORDERED_CLIENT_PREFIX, 20, 31, status=503),
    ],
    "check_decision_ids_are_unique": [lambda h: h.add_decision("node-1", 20, 50, sequence=1, is_audited=False)],
    "check_audit_logs_replay": [lambda h: h.change_event(h.node_state, replay_errors=("damaged header",))],
    "check_decisions_are_audited": [
        lambda h: h.add_decision("node-0", 20, 50, is_audited=False),
        lambda h: h.add_decision("node-0", 20, 50, is_audited=False, stream=STREAM + 1),
        lambda h: h.add_decision(FAILOVER_CLIENT_PREFIX, 20, 50, is_audited=False),
        lambda h: h.audit_records["node-0"]["query_index"].fill(4),
        lambda h: h.lose_audit_record("kill", "crash"),
        lambda h: h.lose_audit_record("power_loss", "rotated"),
        lambda h: h.lose_audit_record("power_loss", "crash", time=50),
        lambda h: h.lose_audit_record("full_disk", "dropped", count=0),
    ],
    "check_feedback_is_stored_once": [
        lambda h: h.change_event(h.node_state, feedback_ids=()),
        lambda h: h.change_event(h.node_state, feedback_ids=("s-1", "s-1")),
    ],
    "check_uploads_meet_the_floors": [
        lambda h: h.add_unanswered_upload(sizes=np.full(8, 19)),
        lambda h: h.add_unanswered_upload(counts=np.full((8, 3), 4)),
        lambda h: h.add_unanswered_upload(counts=np.full((8, 3), 0)),
    ],
    "check_upload_differences_meet_the_floors": [
        lambda h: h.add_unanswered_upload(sizes=add_to_first_entry(np.full(8, 100), 19)),
        lambda h: h.add_unanswered_upload(counts=add_to_first_entry(np.full((8, 3), 33), 4)),
        lambda h: h.add_unanswered_upload(counts=add_to_first_entry(np.full((8, 3), 33), 4)[:, ::-1].copy()),
        lambda h: h.events.append(LedgerReset(firm_id="large", **during(8))),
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


def test_every_check_has_a_violating_history():
    assert VIOLATIONS.keys() == {check.__name__ for check in SAFETY_CHECKS}


def test_history_with_too_little_activity_fails():
    assert "faults=0, expected >= 1" in check_history(ExampleHistory())["check_activity"]
