"""Checks of P2 and P4: tables, the versions that nodes serve, and their availability."""

import itertools

import numpy as np

from fedrouter.errors import FedRouterError
from fedrouter.formats.table import decode_table
from tests.faults.firms import EXTRA_MODEL
from tests.faults.history import (
    DECISION_DTYPE,
    FAILOVER_CLIENT_PREFIX,
    ORDERED_CLIENT_PREFIX,
    STATUS_NO_REPLY,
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
    """Each table of the surviving store names the table before it as its parent.

    A table that a node returned after a restore may have a lost parent, and may have arrived after its successor.
    """
    tables = decode_tables(history)
    versions = sorted({read.version for read in get_surviving_events(history, TableRead)} & tables.keys())
    adopted_versions, parent_versions = get_adopted_versions(history), []
    for version in versions:
        if version not in adopted_versions:
            digests = [tables[parent_version][1].digest for parent_version in parent_versions]
            if digests and tables[version][0].header.parent_digest not in digests:
                yield f"table version={version} has none of versions={parent_versions} as its parent"
            parent_versions = []
        parent_versions.append(version)


def check_only_pool_changes_alter_the_pool(history):
    """Neither a round that was open meanwhile nor a republish undoes a model's addition, retirement or price.

    A recovery publishes a change of EXTRA_MODEL only if the operator has asked for it since the backup or snapshot.
    """
    tables, reads = decode_tables(history), get_surviving_events(history, TableRead)
    # `check_retirements_and_prices_last` covers these.
    changes = history.get_events(PermanentChange)
    changed_names = {name for change in changes for name in (change.retired_model, change.repriced_model)}
    causes = {read.version: read.cause for read in reads if read.cause}
    versions_by_digest = {proof.digest: version for version, (_, proof) in tables.items()}
    for previous_version, version in itertools.pairwise(sorted(causes.keys() & tables.keys())):
        parent_version = versions_by_digest.get(tables[version][0].header.parent_digest, previous_version)
        pool, parent_pool = (tables[key][0].header.models for key in (version, parent_version))
        is_retirement = all(model.name != EXTRA_MODEL for model in pool)
        if causes[version].startswith("recover") and _is_change_requested(history, version, is_retirement):
            pool, parent_pool = ([m for m in models if m.name != EXTRA_MODEL] for models in (pool, parent_pool))
        if causes[version].startswith("recover"):
            pool, parent_pool = ([m for m in models if m.name not in changed_names] for models in (pool, parent_pool))
        if pool != parent_pool and causes[version].startswith(("round", "republish", "recover", "rotate")):
            yield f"table version={version} with cause={causes[version]} has another pool than its parent"


def _is_change_requested(history, version, is_retirement):
    """Return whether such a change may have taken effect between the restored copy and the first read."""
    read_time = min(read.end_time for read in history.get_events(TableRead) if read.version == version)
    restore_times = [restore.start_time for restore in history.get_events(StoreRestore) if restore.end_time < read_time]
    return any(
        change.is_retirement == is_retirement and change.end_time > max(restore_times, default=np.inf)
        for change in history.get_events(PoolChange)
        if change.start_time < read_time
    )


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
    the client had returned.
    """
    kinds = {fault.kind for fault in history.get_events(Fault)} - HARMLESS_KINDS
    for name, records in history.decisions.items():
        if not len(failures := records[records["status"] != 200]):
            continue
        node_names, times = history.setup.failover_nodes if "-client" in name else [name], failures["end_time"]
        is_stopped = np.array([overlaps_fault(history, node_name, failures, kinds) for node_name in node_names])
        node_versions = [_find_highest_versions(history, node, times - _CLIENT_RETRY_SECONDS) for node in node_names]
        is_lagging = np.array(node_versions) < _find_highest_versions(history, name, times)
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
