"""Checks of P2 and P4: tables, the versions that nodes serve, and their availability."""

import itertools

import numpy as np

from fedrouter.errors import FedRouterError
from fedrouter.formats.federation import ModelSpec
from fedrouter.formats.table import decode_table
from tests.faults.firms import EXTRA_MODEL
from tests.faults.history import (
    DECISION_DTYPE,
    FAILOVER_CLIENT_PREFIX,
    ORDERED_CLIENT_PREFIX,
    STATUS_NO_REPLY,
    DiscardedStore,
    Fault,
    LatestVersionRead,
    PermanentChange,
    PoolChange,
    StoreRestore,
    TableRead,
)
from tests.faults.timeline import find_decreases, get_adopted_versions, get_surviving_events, group_by, overlaps_fault

# A node must answer every request during these faults. `partition` cuts it off from the coordinators only.
HARMLESS_KINDS = {"partition", "full_disk", "clock_step", "erase_queries", "block_model"}
# A client asks a lagging node again within half of this time.
_CLIENT_RETRY_SECONDS = 1.0
# A client waits for a lagging node until its `timeout_seconds` of 10.
_MIN_CLIENT_WAIT_SECONDS = 9.9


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
    """In the surviving store and in each discarded one, each table names the table before it as its parent.

    A table that a node returned has its parent in the store that published it, and may arrive after its successor.
    """
    tables, all_adopted_versions = decode_tables(history), get_adopted_versions(history)
    stores = [({read.version for read in get_surviving_events(history, TableRead)}, all_adopted_versions)]
    for store in history.get_events(DiscardedStore):
        stores.append((set(store.versions), all_adopted_versions.intersection(store.adopted_versions)))
    for versions, adopted_versions in stores:
        parent_versions = []
        for version in sorted(versions & tables.keys()):
            if version not in adopted_versions:
                digests = [tables[parent_version][1].digest for parent_version in parent_versions]
                if digests and tables[version][0].header.parent_digest not in digests:
                    yield f"table version={version} has none of versions={parent_versions} as its parent"
                parent_versions = []
            parent_versions.append(version)


def check_only_pool_changes_alter_the_pool(history):
    """Neither a round that was open meanwhile nor a republish undoes a model's addition, retirement or price.

    A recovery differs from its parent only by values that the operator has asked for since the backup or snapshot.
    """
    tables, reads = decode_tables(history), get_surviving_events(history, TableRead)
    causes = {read.version: read.cause for read in reads if read.cause}
    versions_by_digest = {proof.digest: version for version, (_, proof) in tables.items()}
    for previous_version, version in itertools.pairwise(sorted(causes.keys() & tables.keys())):
        parent_version = versions_by_digest.get(tables[version][0].header.parent_digest, previous_version)
        pool, parent_pool = (tables[key][0].header.models for key in (version, parent_version))
        if causes[version].startswith("recover"):
            if values := _find_unrequested_values(history, version, pool, parent_pool):
                yield f"table version={version} with cause={causes[version]} has the unrequested values={values}"
        elif pool != parent_pool and causes[version].startswith(("round", "republish", "rotate", "start")):
            yield f"table version={version} with cause={causes[version]} has another pool than its parent"


def _list_pool_values(pool):
    """Return a set of (model name, attribute, value)."""
    return {
        (model.name, attribute, getattr(model, attribute))
        for model in pool
        for attribute in ("price_factor", "context_tokens")
    } | {(model.name, "is_in_pool", True) for model in pool}


def _find_unrequested_values(history, version, pool, parent_pool):
    """Return what a recovery changed, except by requests between the restored copy and the table's first read."""
    read_time = min(read.end_time for read in history.get_events(TableRead) if read.version == version)
    restore_times = [restore.start_time for restore in history.get_events(StoreRestore) if restore.end_time < read_time]
    requests = [(event, (EXTRA_MODEL, event.attribute, event.value)) for event in history.get_events(PoolChange)]
    for change in history.get_events(PermanentChange):
        requests.append((change, (change.retired_model, "is_in_pool", False)))
        requests.append((change, (change.repriced_model, "price_factor", change.price_factor)))
    names, parent_names = ({model.name for model in models} for models in (pool, parent_pool))
    # An added model has the defaults, or the values that it had when it was retired.
    permitted_values = _list_pool_values([ModelSpec(name) for name in names - parent_names])
    permitted_values = {value for value in permitted_values if value[1] != "is_in_pool"}
    for event, value in requests:
        is_retained = value[0] not in parent_names and value[1] != "is_in_pool"
        if event.start_time < read_time and (is_retained or event.end_time > max(restore_times, default=np.inf)):
            permitted_values.add(value)
    values = _list_pool_values(pool) | {(name, "is_in_pool", False) for name in parent_names - names}
    values -= _list_pool_values(parent_pool)
    # A model without any request must also keep its list prices and its price history.
    requested_names = {name for name, _, _ in permitted_values}
    values |= {(model.name, "spec", model) for model in {*pool} - {*parent_pool} if model.name not in requested_names}
    # Ties go to the first model. Only one that was retired and added again moves.
    moved_names = (names ^ parent_names) | {
        name for name, attribute, _ in permitted_values if attribute == "is_in_pool"
    }
    order, parent_order = ([m.name for m in models if m.name not in moved_names] for models in (pool, parent_pool))
    if order != parent_order:
        values.add(("", "order", tuple(order)))
    return values - permitted_values


def check_latest_version_never_falls(history):
    reads = get_surviving_events(history, LatestVersionRead)
    columns = ([getattr(read, name) for read in reads] for name in ("start_time", "end_time", "version"))
    for index, highest_version in find_decreases(*map(np.array, columns)):
        yield f"{reads[index]} follows a read of version={highest_version}"


def _get_replies(history, name):
    """Return the decisions of a node or a client. A client's calls with `min_table_version` have their own file."""
    name = name.replace(ORDERED_CLIENT_PREFIX, FAILOVER_CLIENT_PREFIX)
    names = {name, name.replace(FAILOVER_CLIENT_PREFIX, ORDERED_CLIENT_PREFIX)} & history.decisions.keys()
    parts = [history.decisions[name][history.decisions[name]["status"] == 200] for name in sorted(names)]
    return np.concatenate([np.empty(0, DECISION_DTYPE), *parts])


def _find_highest_versions(history, name, times):
    """Return the highest version that a node or a client had returned at each of `times`."""
    replies = _get_replies(history, name)
    order = np.argsort(replies["end_time"])
    versions = np.maximum.accumulate(np.append(0, replies["table_version"][order].astype(np.int64)))
    return versions[np.searchsorted(replies["end_time"][order], times)]


def check_node_version_never_falls(history):
    """Nor does that of a failover client."""
    for node_name in history.decisions:
        answered = _get_replies(history, node_name)
        decreases = find_decreases(answered["start_time"], answered["end_time"], answered["table_version"])
        for index, highest_version in decreases:
            yield (
                f"{node_name} served version={answered['table_version'][index]} at "
                f"time={answered['start_time'][index]:.3f}, after version={highest_version}"
            )


def check_routing_continues(history):
    """A node fails a request only during a fault that stops it.

    A failover client fails only if a node is stopped, and each other node is stopped too, or was below the version that
    the client had returned until the call timed out.
    """
    kinds = {fault.kind for fault in history.get_events(Fault)} - HARMLESS_KINDS
    for name, records in history.decisions.items():
        if not len(failures := records[records["status"] != 200]):
            continue
        node_names, times = history.setup.failover_nodes if "-client" in name else [name], failures["end_time"]
        is_stopped = np.array([overlaps_fault(history, node_name, failures, kinds) for node_name in node_names])
        node_versions = [_find_highest_versions(history, node, times - _CLIENT_RETRY_SECONDS) for node in node_names]
        is_lagging = np.array(node_versions) < _find_highest_versions(history, name, times)
        is_lagging &= times - failures["start_time"] >= _MIN_CLIENT_WAIT_SECONDS
        is_excused = is_stopped.any(axis=0) & (is_stopped | is_lagging).all(axis=0)
        is_excused &= np.isin(failures["status"], (STATUS_NO_REPLY, 503))
        if not is_excused.all():
            yield f"{name} failed {(~is_excused).sum()} requests without cause: {failures[~is_excused][0]}"


CHECKS = (
    check_tables_are_whole_and_immutable,
    check_tables_form_one_chain,
    check_only_pool_changes_alter_the_pool,
    check_latest_version_never_falls,
    check_node_version_never_falls,
    check_routing_continues,
)
