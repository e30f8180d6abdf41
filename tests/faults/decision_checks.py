"""Checks of P2 and P4: tables, the versions that nodes serve, their decisions and their availability."""

import itertools

import numpy as np

from fedrouter.errors import FedRouterError
from fedrouter.formats.table import decode_table
from fedrouter.policy import reference
from tests.faults.firms import EXTRA_MODEL
from tests.faults.history import (
    BATCH_REGION,
    FAILOVER_CLIENT_PREFIX,
    GATEWAY_REGION,
    NO_MODEL_INDEX,
    ORDERED_CLIENT_PREFIX,
    ROUTE_OPTIONS,
    STATUS_NO_REPLY,
    Fault,
    LatestVersionRead,
    TableRead,
)
from tests.faults.timeline import find_decreases, get_surviving_events, group_by, overlaps_fault

# A node must answer every request during these faults. `partition` cuts it off from the coordinators only.
_HARMLESS_KINDS = {"partition", "full_disk", "clock_step"}
# The fields that a kind of reply does not state.
_ABSENT_FIELDS_BY_REGION = {
    BATCH_REGION: ("region", "expected_quality", "expected_cost", "fallback_index"),
    GATEWAY_REGION: ("region", "fallback_index"),
}


def get_answered_decisions(history):
    return {name: records[records["status"] == 200] for name, records in history.decisions.items()}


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


def check_only_pool_changes_alter_the_pool(history):
    """Neither a round that was open meanwhile nor a republish undoes the addition or the retirement of a model.

    A recovery publishes the changes that the operator made during the restore alarm, which concern only EXTRA_MODEL.
    """
    tables = decode_tables(history)
    causes = {read.version: read.cause for read in get_surviving_events(history, TableRead) if read.cause}
    for parent_version, version in itertools.pairwise(sorted(causes.keys() & tables.keys())):
        exempt_name = EXTRA_MODEL if causes[version].startswith("recover") else None
        pool, parent_pool = (
            [model for model in tables[key][0].header.models if model.name != exempt_name]
            for key in (version, parent_version)
        )
        if pool != parent_pool and causes[version].startswith(("round", "republish", "recover")):
            yield f"table version={version} with cause={causes[version]} has another pool than its parent"


def check_latest_version_never_falls(history):
    reads = get_surviving_events(history, LatestVersionRead)
    columns = ([getattr(read, name) for read in reads] for name in ("start_time", "end_time", "version"))
    for index, highest_version in find_decreases(*map(np.array, columns)):
        yield f"{reads[index]} follows a read of version={highest_version}"


def check_node_version_never_falls(history):
    """Nor does that of a client that sends `min_table_version`."""
    for node_name, answered in get_answered_decisions(history).items():
        if node_name.startswith(FAILOVER_CLIENT_PREFIX):
            continue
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
    for node_name, answered in get_answered_decisions(history).items():
        answered = answered[np.argsort(answered["table_version"], kind="stable")]
        versions, start_indices = np.unique(answered["table_version"], return_index=True)
        for version, decisions in zip(versions.tolist(), np.split(answered, start_indices[1:]), strict=False):
            if version not in tables:
                yield f"{node_name} served version={version}, which no coordinator has returned"
                continue
            if version not in expected_by_version:
                expected_by_version[version] = compute_expected_decisions(history, tables[version][0])
            indices = decisions["option_index"], decisions["query_index"]
            expected = {name: values[indices] for name, values in expected_by_version[version].items()}
            if not (is_equal := compare_decisions(decisions, expected)).all():
                yield f"{node_name}: {(~is_equal).sum()} decisions differ from their replay: {decisions[~is_equal][0]}"


def compare_decisions(decisions, expected):
    """Return whether each decision has the values {field: array} of `expected`, in the fields that its reply states."""
    is_equal = np.ones(len(decisions), bool)
    for name, values in expected.items():
        absent_regions = [region for region, names in _ABSENT_FIELDS_BY_REGION.items() if name in names]
        is_equal &= (decisions[name] == values) | np.isin(decisions["region"], absent_regions)
    return is_equal


def compute_expected_decisions(history, table):
    """Return {field of DECISION_DTYPE: values [option index, query index]}."""
    estimates, names = reference.compute_estimates(table, history.queries), [m.name for m in table.header.models]
    choices = np.stack([reference.choose_models(table, estimates, **options) for options in ROUTE_OPTIONS])
    fallbacks = np.full_like(choices, -1)
    for (option_index, options), (index, name) in itertools.product(enumerate(ROUTE_OPTIONS), enumerate(names)):
        other_models = set(options.get("allowed_models", names)) - {name}
        other_choices = reference.choose_models(table, estimates, **options | {"allowed_models": other_models})
        np.copyto(fallbacks[option_index], other_choices, where=choices[option_index] == index)
    model_indices = np.array([*map(history.setup.models.index, names), NO_MODEL_INDEX])
    query_indices = np.arange(len(history.queries))
    return {
        "model_index": model_indices[choices],
        "fallback_index": model_indices[fallbacks],
        "region": np.broadcast_to(estimates.regions, choices.shape),
        "expected_quality": estimates.quality[query_indices, choices],
        "expected_cost": estimates.cost[query_indices, choices],
    }


def check_routing_continues(history):
    """A node fails a request only during a fault that stops it, and a failover client only if all nodes are stopped.

    A client that sends `min_table_version` may fail if one node is stopped, since the others may lag.
    """
    kinds = {fault.kind for fault in history.get_events(Fault)} - _HARMLESS_KINDS
    for name, records in history.decisions.items():
        failures = records[records["status"] != 200]
        node_names = history.setup.failover_nodes if "-client" in name else [name]
        combine = np.any if name.startswith(ORDERED_CLIENT_PREFIX) else np.all
        is_excused = combine([overlaps_fault(history, node_name, failures, kinds) for node_name in node_names], axis=0)
        is_excused &= np.isin(failures["status"], (STATUS_NO_REPLY, 503))
        if not is_excused.all():
            yield f"{name} failed {(~is_excused).sum()} requests without cause: {failures[~is_excused][0]}"


CHECKS = (
    check_tables_are_whole_and_immutable,
    check_tables_form_one_chain,
    check_only_pool_changes_alter_the_pool,
    check_latest_version_never_falls,
    check_node_version_never_falls,
    check_decisions_replay,
    check_routing_continues,
)
