"""Reads what a stopped routing node has left in its data directories: the audit log, feedback and blends."""

import contextlib
import json
from functools import cache, partial
from io import FileIO

import numpy as np

from fedrouter.errors import FedRouterError, NotFoundError
from fedrouter.policy.table.blend import Blend, apply_blend, load_blend
from fedrouter.policy.table.kernels import FLAG_EXPLORED, FLAG_UNFAMILIAR, NO_MODEL
from fedrouter.policy.table.reference import quantize_embeddings
from fedrouter.policy.table.routing_table import RoutingTable
from fedrouter.policy.table.routing_table import load_table as load_table_file
from fedrouter.router.audit.reader import find_erased_records, get_queries, read_records
from fedrouter.router.audit.replay import replay_log
from fedrouter.router.audit.segments import list_segments, read_header
from fedrouter.router.state.table_loader import ErasedBlendError, get_blended_table_path
from tests.faults.decision_checks import decode_tables
from tests.faults.history import (
    AUDIT_DTYPE,
    ERASED_QUERY_INDEX,
    NO_MODEL_INDEX,
    UNKNOWN_QUERY_INDEX,
    AuditGap,
    NodeState,
    get_blend_id,
    hash_stream_id,
)
from tests.support.usage import read_billed_usage

# The leading 8 quantized values identify one of the workload's queries.
_FINGERPRINT_SIZE = 8


def record_node_state(node_name, data_directories, history, writer):
    """`data_directories` includes those that a fault took from the node. `history` has the tables and the queries."""
    tables = decode_tables(history)
    find_queries = _create_query_finder(history, {table.header.embedder for table, _ in tables.values()})

    @cache
    def load_table(directory, version, blend_digest, audit_format_version):
        if version not in tables:
            raise NotFoundError(f"no coordinator has returned table version={version}")
        if not blend_digest:
            return RoutingTable(tables[version][0])
        if (path := directory / "blends" / f"{blend_digest}.blend").exists() and not path.stat().st_size:
            raise ErasedBlendError(f"{path} is empty")
        if path.exists():
            return RoutingTable(apply_blend(tables[version][0], load_blend(path)))
        key = version, blend_digest, audit_format_version
        return verify_blended_table(directory, key, tables[version][0], history.contents)

    for index, directory in enumerate(data_directories):
        report = replay_log(directory, partial(load_table, directory))
        errors = () if report.is_verified else (*report.errors, *report.failed_decision_ids, "the replay failed")
        # An erasure leaves every record in place, so its gaps explain no missing one.
        gaps = tuple(
            AuditGap(hash_stream_id(gap.stream_id), gap.first_sequence, gap.count, gap.cause)
            for gap in report.gaps
            if gap.cause != "erased"
        )
        lines = (line for path in directory.glob("feedback/*.jsonl") for line in path.read_bytes().split(b"\n")[:-1])
        feedback_ids = tuple(json.loads(line)["query_id"] for line in lines if line.strip())
        blends = [load_blend(path) for path in directory.glob("blends/*.blend") if path.stat().st_size]
        blended_indices = {int(index) for blend in blends for index in find_queries(blend.queries)}
        contents = {"feedback_ids": feedback_ids, "blended_query_indices": tuple(sorted(blended_indices))}
        contents |= _read_usage(directory)
        writer.record_event(NodeState(node_name=node_name, replay_errors=errors, gaps=gaps, **contents))
        with (writer.directory / "audit_records" / f"{node_name}.{index}").open("wb") as file:
            for records in _read_audit_log(directory, find_queries, tables, history.setup.models):
                records.tofile(file)


def verify_blended_table(directory, key, table_data, contents):
    """Return the table that has replaced an old blend. It must follow from `table_data` and the blend in `contents`."""
    version, blend_digest, _ = key
    if blend_digest not in contents:
        raise NotFoundError(f"the history has no blend with blend_digest={blend_digest}")
    table = RoutingTable(apply_blend(table_data, Blend.from_bytes(contents[blend_digest])))
    if load_table_file(get_blended_table_path(directory, key)).to_bytes() != table.to_bytes():
        raise NotFoundError(f"the stored table is not version={version} with blend_digest={blend_digest}")
    return table


def _read_usage(directory):
    """Return the fields `billed_ids` and `billed_count` of a NodeState."""
    if not (directory / "usage").exists():
        return {}
    records, call_count = read_billed_usage(directory)
    return {"billed_ids": tuple(record.decision_id for record in records), "billed_count": call_count}


def _compute_fingerprints(quantized_queries):
    return np.ascontiguousarray(quantized_queries[:, :_FINGERPRINT_SIZE], np.int8).view("u8")[:, 0]


def _create_query_finder(history, embedder_specs):
    """Return a function from quantized queries, in any of these spaces, to their indices in `history.queries`."""
    embeddings = np.concatenate(list(map(history.embed_queries, embedder_specs)))
    fingerprints, row_indices = np.unique(_compute_fingerprints(quantize_embeddings(embeddings)), return_index=True)
    query_indices = row_indices % len(history.queries)

    def find_queries(quantized_queries):
        stored_fingerprints = _compute_fingerprints(quantized_queries)
        positions = np.searchsorted(fingerprints, stored_fingerprints) % len(fingerprints)
        return np.where(fingerprints[positions] == stored_fingerprints, query_indices[positions], UNKNOWN_QUERY_INDEX)

    return find_queries


def _read_audit_log(directory, find_queries, tables, models):
    """Yield the intact records of each segment."""
    for segment in list_segments(directory):
        path = segment.get_path(directory)
        # The replay has reported a damaged header.
        with contextlib.suppress(FedRouterError), FileIO(path) as file:
            header = read_header(file)
            stored, is_intact = read_records(file, header, 0, path.stat().st_size // header.dimension)
            records, decisions = np.empty(len(stored), AUDIT_DTYPE), stored["decision"]
            records["stream"], records["table_version"] = hash_stream_id(segment.stream_id), header.table_version
            records["sequence"] = segment.first_sequence + np.arange(len(stored))
            records["query_index"] = find_queries(get_queries(stored, _FINGERPRINT_SIZE))
            records["query_index"][find_erased_records(stored, header.dimension)] = ERASED_QUERY_INDEX
            records["may_explore"] = stored["parameters"]["explore"]
            records["blend_id"] = get_blend_id(header.blend_digest)
            records["is_unfamiliar"] = decisions["flags"] & FLAG_UNFAMILIAR
            records["is_exploration"] = decisions["flags"] & FLAG_EXPLORED
            pool = tables[header.table_version][0].header.models if header.table_version in tables else ()
            model_indices = [*(models.index(model.name) for model in pool), NO_MODEL_INDEX]
            records["model_index"] = np.take(model_indices, decisions["ranking"] & NO_MODEL, mode="clip")
            records["region"] = decisions["region"]
            records["expected_quality"], records["expected_cost"] = decisions["quality"], decisions["cost"]
            yield records[is_intact]
