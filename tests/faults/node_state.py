"""Reads what a stopped routing node has left in its data directories: the audit log and the feedback log."""

import contextlib
import json
from functools import cache
from io import FileIO

import numpy as np

from fedrouter.errors import FedRouterError, NotFoundError
from fedrouter.policy.kernels import NO_MODEL
from fedrouter.policy.reference import quantize_embeddings
from fedrouter.policy.table import RoutingTable
from fedrouter.router.audit.reader import get_queries, read_records
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.audit.segments import list_segments, read_header
from tests.faults.decision_checks import decode_tables
from tests.faults.history import AUDIT_DTYPE, AuditGap, NodeState, hash_stream_id

# The leading 8 quantized values identify one of the workload's queries.
_FINGERPRINT_SIZE = 8
_UNKNOWN_QUERY_INDEX = 0xFFFF


def record_node_state(node_name, data_directories, history, writer):
    """`data_directories` includes those that a fault took from the node. `history` has the tables and the queries."""
    tables = decode_tables(history)

    @cache
    def load_table(version, blend_digest):
        if version not in tables:
            raise NotFoundError(f"no coordinator has returned table version={version}")
        return RoutingTable(tables[version][0])

    for index, directory in enumerate(data_directories):
        report = replay_log(directory, load_table)
        errors = () if report.is_verified else (*report.errors, *report.failed_decision_ids, "the replay failed")
        gaps = (
            AuditGap(hash_stream_id(gap.stream_id), gap.first_sequence, gap.count, gap.cause) for gap in report.gaps
        )
        lines = (line for path in directory.glob("feedback/*.jsonl") for line in path.read_bytes().split(b"\n")[:-1])
        feedback_ids = tuple(json.loads(line)["query_id"] for line in lines)
        writer.record_event(
            NodeState(node_name=node_name, replay_errors=errors, gaps=tuple(gaps), feedback_ids=feedback_ids)
        )
        with (writer.directory / "audit_records" / f"{node_name}.{index}").open("wb") as file:
            for records in _read_audit_log(directory, history.queries):
                records.tofile(file)


def _compute_fingerprints(quantized_queries):
    return np.ascontiguousarray(quantized_queries[:, :_FINGERPRINT_SIZE], np.int8).view("u8")[:, 0]


def _read_audit_log(directory, queries):
    """Yield the intact records of each segment. Every pool of the workloads is a prefix of `Setup.models`."""
    fingerprints, query_indices = np.unique(_compute_fingerprints(quantize_embeddings(queries)), return_index=True)
    for segment in list_segments(directory):
        path = segment.get_path(directory)
        # The replay has reported a damaged header.
        with contextlib.suppress(FedRouterError), FileIO(path) as file:
            header = read_header(file)
            stored, is_intact = read_records(file, header, 0, path.stat().st_size // header.dimension)
            stored_fingerprints = _compute_fingerprints(get_queries(stored, _FINGERPRINT_SIZE))
            positions = np.searchsorted(fingerprints, stored_fingerprints) % len(fingerprints)
            is_known = fingerprints[positions] == stored_fingerprints
            records, decisions = np.empty(len(stored), AUDIT_DTYPE), stored["decision"]
            records["stream"], records["table_version"] = hash_stream_id(segment.stream_id), header.table_version
            records["sequence"] = segment.first_sequence + np.arange(len(stored))
            records["query_index"] = np.where(is_known, query_indices[positions], _UNKNOWN_QUERY_INDEX)
            records["model_index"], records["region"] = decisions["ranking"] & NO_MODEL, decisions["region"]
            records["expected_quality"], records["expected_cost"] = decisions["quality"], decisions["cost"]
            yield records[is_intact]
