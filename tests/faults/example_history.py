"""A small valid history, and the changes that the tests of the checker make to it."""

import dataclasses

import numpy as np
from msgspec.structs import replace

from fedrouter.formats.federation import ModelSpec, PriceChange, parse_model_pool
from fedrouter.formats.proofs import Receipt
from fedrouter.formats.signatures import compute_digest, derive_public_key, generate_private_key, get_key_chain
from fedrouter.formats.table import NO_EVIDENCE_MARGIN, TableData, decode_table
from fedrouter.policy.table.blend import Blend, BlendHeader, apply_blend
from fedrouter.policy.table.reference import quantize_embeddings
from fedrouter.policy.table.routing_table import RoutingTable
from tests.faults.completions import get_contents
from tests.faults.firms import EXTRA_MODEL, MATTER_COUNT, QUALITY_STEP
from tests.faults.history import (
    AUDIT_DTYPE,
    DECISION_DTYPE,
    ERASED_QUERY_INDEX,
    FAILOVER_CLIENT_PREFIX,
    GATEWAY_REGION,
    ORDERED_CLIENT_PREFIX,
    ROUTE_OPTIONS,
    TEXT_INPUT_TOKENS,
    AuditGap,
    BlendChange,
    ClientRun,
    ClientState,
    Completion,
    DiscardedStore,
    Fault,
    Feedback,
    FeedbackRefusal,
    History,
    LedgerErasure,
    ManifestEntry,
    ModelBlock,
    NodeErasure,
    NodeState,
    PermanentChange,
    PoolChange,
    RoundRead,
    Setup,
    StoreRestore,
    TableRead,
    ToolExchange,
    Upload,
    get_blend_id,
    hash_stream_id,
)
from tests.support.samples import create_summary, create_table_data

PRIVATE_KEY = generate_private_key()
MODELS = ("a", "b", "c")
NODES = ("node-0", "node-1")
STREAM = hash_stream_id("s")
WEIGHTS = {"large": 60, "small": 40}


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
                exploration_rates={"node-0": 0.02},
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
        self.events += [self.node_state, Feedback(node_name="node-0", decision_id="s-1", query_index=3, **during(17))]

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

    def add_table(
        self,
        version,
        time,
        parent_version=None,
        seed=0,
        sample_count=264,
        cause="round",
        pool=MODELS,
        untried_model=None,
        private_key=PRIVATE_KEY,
        **fields,
    ):
        data = create_table_data(version, models=pool, seed=seed + version)
        if untried_model:
            margins = data.arrays.quality_margins.copy()
            margins[:, pool.index(untried_model)] = NO_EVIDENCE_MARGIN
            data = TableData(data.header, dataclasses.replace(data.arrays, quality_margins=margins))
        parent_digest = decode_table(self.tables[parent_version].to_bytes())[1].digest if parent_version else ""
        arrays = dataclasses.replace(data.arrays, sample_counts=np.full_like(data.arrays.sample_counts, sample_count))
        fields.setdefault("firm_count", 1)
        fields |= {"parent_digest": parent_digest, "key_chain": get_key_chain(private_key)}
        content = TableData(replace(data.header, **fields), arrays).to_bytes(private_key)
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

    def add_decision(
        self, node_name, version, time, end_time=None, is_audited=True, is_billed=True, options=(), **changes
    ):
        """`options` are keywords of `route` that the request did not have."""
        options = {
            "input_tokens": TEXT_INPUT_TOKENS if changes.get("region") == GATEWAY_REGION else None,
            **dict(options),
        }
        decision = self.tables[version].route(self.queries[3], **ROUTE_OPTIONS[1] | options)
        self.next_sequence += 1
        fields = {
            "stream": STREAM,
            "sequence": self.next_sequence,
            "table_version": version,
            "expected_quality": decision.expected_quality,
            "expected_cost": decision.expected_cost,
            "region": decision.region,
            "query_index": 3,
            "blend_id": get_blend_id(decision.blend_digest),
            "is_unfamiliar": decision.is_unfamiliar,
            "is_exploration": decision.is_exploration,
            "failed_mask": 0,
            "may_explore": decision.is_exploration,
            "status": 200,
            "option_index": 1,
            "fallback_index": MODELS.index(decision.fallback_models[0]),
            "model_index": MODELS.index(decision.model),
            **during(time, end_time),
            **changes,
        }
        record = np.array([tuple(fields[name] for name in DECISION_DTYPE.names)], DECISION_DTYPE)
        self.decisions[node_name] = np.concatenate([self.decisions.get(node_name, record[:0]), record])
        if is_billed and fields["region"] == GATEWAY_REGION:
            self.events.append(NodeState(node_name=node_name, billed_ids=(f"s-{fields['sequence']}",), billed_count=1))
        if is_audited:
            audit_record = np.array([tuple(fields[name] for name in AUDIT_DTYPE.names)], AUDIT_DTYPE)
            self.audit_records["node-0"] = np.concatenate([self.audit_records["node-0"], audit_record])

    def lose_audit_record(self, fault_kind, cause, count=None, name="node-0", time=31):
        """Add a decision without a record, a fault from time 30 to 32, and a gap that starts at the decision."""
        self.add_decision(name, 20, time, is_audited=False)
        self.add_fault("node-0", fault_kind)
        self.change_event(self.node_state, gaps=(AuditGap(STREAM, self.next_sequence, count, cause),))

    def rotate_audit_record(self, capacity, later_count=0, is_listed=True):
        """Add a decision without a record before all others, and `later_count` decisions after them."""
        self.change_event(self.events[0], audit_capacities={"node-0": capacity})
        self.add_decision("node-0", 10, 5, is_audited=False, sequence=0)
        self.change_event(self.node_state, gaps=(AuditGap(STREAM, 0, 1, "rotated"),) * is_listed)
        for _ in range(later_count):
            self.add_decision("node-0", 20, 50)

    def lose_usage_record(self, fault_kind, is_cut=False):
        self.add_fault("node-0", fault_kind)
        self.add_decision("node-0", 20, 31, is_billed=False, region=GATEWAY_REGION)
        if is_cut:
            self.add_completion(1, "closed", contents=("b 1 0",))

    def add_exploration(self, sequence, **changes):
        """Version 30 has no evidence on one model that is not the usual choice, so an exploration takes it."""
        if 30 not in self.tables:
            self.add_table(30, 40, 20, cause="republish 20", untried_model=self.get_ranking()[-1])
        self.add_decision("node-0", 30, 50, options={"explore": True}, sequence=sequence, **changes)

    def add_blend(self, time, quality=0.9, node_name="node-2"):
        """The node changes to a new blend during the second from `time`. It applies to version 20."""
        data, queries = self.tables[20].data, np.tile(quantize_embeddings(self.queries), (30, 1))
        model_indices, values = np.arange(len(queries), dtype=np.uint8) % 3, np.full(len(queries), quality, np.float32)
        blend = Blend(BlendHeader(MODELS, data.header.embedding_space), queries, model_indices, values, values / 100)
        self.tables["blended", quality] = RoutingTable(apply_blend(data, blend))
        digest = self.add_content(blend.to_bytes())
        self.events.append(BlendChange(node_name=node_name, digest=digest, **during(time, time + 1)))

    def add_blended_decision(self, time, quality=0.9, node_name="node-2", **changes):
        fields = {"table_version": 20, "stream": STREAM + 2, "is_audited": False} | changes
        self.add_decision(node_name, ("blended", quality), time, **fields)

    def get_ranking(self):
        """Return the models in the order of version 20 for the query of all decisions."""
        decision = self.tables[20].route(self.queries[3], **ROUTE_OPTIONS[1])
        return [decision.model, *decision.fallback_models]

    def add_decision_without_best_model(self, time, node_name="node-0", **changes):
        self.add_decision(node_name, 20, time, options={"allowed_models": self.get_ranking()[1:]}, **changes)

    def shrink_best_context(self):
        """Publish the estimates of version 20 as version 30, with a context of one token for the best model."""
        best_model = self.get_ranking()[0]
        models = [replace(m, context_tokens=1) if m.name == best_model else m for m in parse_model_pool(MODELS)]
        self.add_table(30, 40, 20, seed=-10, cause="set-context", models=tuple(models))

    def block_best_model(self):
        """Block it on node-0 from 40 to 41, and unblock it from 59 to 60."""
        fields = {"node_name": "node-0", "model": self.get_ranking()[0], "command_seconds": 1}
        self.events.append(ModelBlock(**fields, **during(40, 60)))

    def add_completion(self, query_index, ending, model="b", **changes):
        fields = {"query_index": query_index, "model": model, "contents": get_contents(model, query_index)}
        self.events.append(Completion(node_name="node-0", ending=ending, **fields | during(31) | changes))

    def erase_node_query(self, time, is_applied=True):
        """Erase the query of all decisions from node-0. If `is_applied`, its audit records and feedback lose it."""
        self.events.append(NodeErasure(node_name="node-0", query_indices=(3,), **during(time)))
        if is_applied:
            self.audit_records["node-0"]["query_index"] = ERASED_QUERY_INDEX
            self.change_event(self.node_state, feedback_ids=())

    def add_upload_after_erasure(self, marked_array=None):
        """Matter 1 is erased at time 30. The upload has no mark, except that of matter 1 in `marked_array`."""
        self.events.append(LedgerErasure(firm_id="large", **during(30)))
        self.events.append(ClientRun(firm_id="large", query_count=1000, erased_matters=(1,), **during(31)))
        arrays = {"centroids": create_summary().centroids, "quality_sums": np.full((8, 3), 100 * QUALITY_STEP)}
        arrays["centroids"][:, -MATTER_COUNT:] = 0
        if marked_array:
            arrays[marked_array][0, 1 - MATTER_COUNT] += QUALITY_STEP / 32
        sizes = np.array([99, *[100] * 7])
        self.add_upload(3, "large", 32, is_acknowledged=False, sizes=sizes, **arrays)

    def add_recovery_with_extra_model(self, request_time, is_retirement=False, **fields):
        """The store is restored at time 35, and the recovery at time 40 publishes EXTRA_MODEL with `fields`."""
        self.events.append(StoreRestore(**during(30, 35)))
        self.events.append(PoolChange(attribute="is_in_pool", value=not is_retirement, **during(request_time)))
        pool = (*parse_model_pool(MODELS), ModelSpec(EXTRA_MODEL, **fields))
        self.add_table(30, 40, 20, cause="recover", pool=(*MODELS, EXTRA_MODEL), models=pool)

    def add_permanent_change(self, retired_model="x", price_factor=1.0, is_restored=False):
        """Version 30 follows the change, at time 40. If `is_restored`, the store is restored at time 35."""
        fields = {"retired_model": retired_model, "repriced_model": "a", "price_factor": price_factor}
        self.events.append(PermanentChange(revoked_firm_id="small", table_version=25, **fields, **during(25)))
        if is_restored:
            self.events.append(StoreRestore(**during(24, 35)))
        self.add_table(30, 40, 20, cause="start")

    def add_recovered_price(self, price_factor):
        """The restore loses a price factor of 0.5, and the recovery publishes `price_factor`."""
        fields = {"retired_model": "x", "repriced_model": "a", "price_factor": 0.5}
        self.events.append(PermanentChange(revoked_firm_id="small", table_version=25, **fields, **during(25)))
        self.events.append(StoreRestore(**during(24, 35)))
        repriced_model = ModelSpec("a", price_changes=(PriceChange(0, price_factor),))
        self.add_table(30, 40, 20, cause="recover", models=(repriced_model, *parse_model_pool(MODELS[1:])))

    def add_discarded_table(self, parent_version=20, cause="republish 20", versions=(10, 20, 30), **fields):
        """Version 30 is published at time 32, lost by a restore at time 35, and adopted."""
        self.events += [StoreRestore(**during(30, 35)), DiscardedStore(versions=versions)]
        self.add_table(30, 32, parent_version, cause=cause, **fields)
        self.events.append(replace(self.events[-1], cause="adopted", **during(100)))

    def add_discarded_round(self, **fields):
        self.add_discarded_table(cause="round", **fields)
        self.add_read(self.add_upload(4, "large", 31), 33, table_version=30, is_discarded=True)

    def add_adopted_table(self, first_read_time):
        """Version 30 has a lost parent and a lost round. The store is restored at time 35."""
        self.events.append(StoreRestore(**during(30, 35)))
        self.add_table(30, first_read_time, 10, cause="", manifest_digest="0" * 64)
        self.events.append(replace(self.events[-1], cause="adopted", **during(100)))

    def add_tool_exchange(self, model, **changes):
        self.events.append(ToolExchange(node_name="node-0", first_model="b", model=model, **during(31), **changes))

    def refuse_feedback(self, code):
        self.events.append(FeedbackRefusal(node_name="node-0", query_index=3, code=code, **during(50)))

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
