"""Checks of P2 and P4: tables, the versions that nodes serve, their decisions and their availability."""

import itertools

import numpy as np

from fedrouter.errors import FedRouterError
from fedrouter.formats.table import decode_table
from fedrouter.policy import reference
from tests.faults.history import (
    BATCH_REGION,
    COST_WEIGHTS,
    FAILOVER_CLIENT_NAME,
    STATUS_NO_REPLY,
    Fault,
    LatestVersionRead,
    TableRead,
)
from tests.faults.timeline import find_decreases, get_surviving_events, group_by

# Replies state estimates as decimal text of float32 values.
_RELATIVE_TOLERANCE = 1e-6


def decode_tables(history):
    """Return {version: (TableData, TableProof)} of the tables that are whole and signed."""
    tables = {}
    for version, digest in {(read.version, read.digest) for read in history.get_events(TableRead)}:
        try:
            data, proof = decode_table(history.contents[digest], history.setup.public_key)
        except FedRouterError:
            continue
        if proof.version == version:
            tables[version] = data, proof
    return tables


def check_tables_are_whole_and_immutable(history):
    tables = decode_tables(history)
    for version, reads in group_by(history.get_events(TableRead), "version").items():
        if version not in tables:
            yield f"table version={version} is damaged, unsigned or of another version"
        if len({read.digest for read in reads}) > 1:
            yield f"table version={version} was read with different contents"


def check_tables_form_one_chain(history):
    """Each table of the surviving store names the table before it as its parent."""
    tables = decode_tables(history)
    versions = sorted({read.version for read in get_surviving_events(history, TableRead)} & tables.keys())
    for parent_version, version in itertools.pairwise(versions):
        if tables[version][0].header.parent_digest != tables[parent_version][1].digest:
            yield f"table version={version} does not have version={parent_version} as its parent"


def check_latest_version_never_falls(history):
    reads = get_surviving_events(history, LatestVersionRead)
    columns = ([getattr(read, name) for read in reads] for name in ("start_time", "end_time", "version"))
    for index, highest_version in find_decreases(*map(np.array, columns)):
        yield f"{reads[index]} follows a read of version={highest_version}"


def check_node_version_never_falls(history):
    for node_name, records in history.decisions.items():
        if node_name == FAILOVER_CLIENT_NAME:
            continue
        answered = records[records["status"] == 200]
        decreases = find_decreases(answered["start_time"], answered["end_time"], answered["table_version"])
        for index, highest_version in decreases:
            yield (
                f"{node_name} served version={answered['table_version'][index]} at "
                f"time={answered['start_time'][index]:.3f}, after version={highest_version}"
            )


def check_decisions_replay(history):
    """Every decision equals that of the NumPy reference on the table version that it carries."""
    tables = decode_tables(history)
    expected_by_version = {}
    for node_name, records in history.decisions.items():
        answered = records[records["status"] == 200]
        answered = answered[np.argsort(answered["table_version"], kind="stable")]
        versions, start_indices = np.unique(answered["table_version"], return_index=True)
        for version, decisions in zip(versions.tolist(), np.split(answered, start_indices[1:]), strict=False):
            if version not in tables:
                yield f"{node_name} served version={version}, which no coordinator has returned"
                continue
            if version not in expected_by_version:
                expected_by_version[version] = compute_expected_decisions(history, tables[version][0])
            expected = expected_by_version[version]
            indices = decisions["cost_weight_index"], decisions["query_index"]
            is_equal = np.ones(len(decisions), bool)
            for name, values in expected.items():
                is_absent = (decisions["region"] == BATCH_REGION) & (name != "model_index")
                is_equal &= is_absent | np.isclose(decisions[name], values[indices], rtol=_RELATIVE_TOLERANCE, atol=0)
            if not is_equal.all():
                yield f"{node_name}: {(~is_equal).sum()} decisions differ from their replay: {decisions[~is_equal][0]}"


def compute_expected_decisions(history, table):
    """Return {field of DECISION_DTYPE: values [cost weight index, query index]}."""
    estimates = reference.compute_estimates(table, history.queries)
    choices = np.stack([reference.choose_models(table, estimates, cost_weight) for cost_weight in COST_WEIGHTS])
    model_indices = np.array([history.setup.models.index(model.name) for model in table.header.models])
    query_indices = np.arange(len(history.queries))
    return {
        "model_index": model_indices[choices],
        "region": np.broadcast_to(estimates.regions, choices.shape),
        "expected_quality": estimates.quality[query_indices, choices],
        "expected_cost": estimates.cost[query_indices, choices],
    }


def check_routing_continues(history):
    """A node fails a request only during a fault on that node, and `RouterClient` only during faults on all nodes."""
    node_names = [name for name in history.decisions if name != FAILOVER_CLIENT_NAME]
    faults_by_target = group_by(history.get_events(Fault), "target")
    for name, records in history.decisions.items():
        failures = records[records["status"] != 200]
        is_excused = np.isin(failures["status"], (STATUS_NO_REPLY, 503))
        for node_name in node_names if name == FAILOVER_CLIENT_NAME else [name]:
            overlaps_fault = np.zeros(len(failures), bool)
            for fault in faults_by_target.get(node_name, ()):
                overlaps_fault |= (failures["end_time"] >= fault.start_time) & (
                    failures["start_time"] <= fault.end_time
                )
            is_excused &= overlaps_fault
        if not is_excused.all():
            yield f"{name} failed {(~is_excused).sum()} requests without cause: {failures[~is_excused][0]}"


CHECKS = (
    check_tables_are_whole_and_immutable,
    check_tables_form_one_chain,
    check_latest_version_never_falls,
    check_node_version_never_falls,
    check_decisions_replay,
    check_routing_continues,
)
