"""Records what the stores of releases up to 0.3.4 left implicit: the tables' origins, and the change log's baseline."""

from collections.abc import Callable
from contextlib import suppress

import msgspec
from sqlalchemy import func, insert, select, update

from fedrouter.coordinator.store.change_log import log_baseline, read_changes, read_federation
from fedrouter.coordinator.store.rounds import refuse_unfinished_round
from fedrouter.coordinator.store.schema import admin_requests, embedder_files, rounds, routing_tables, table_origins
from fedrouter.coordinator.store.transactions import Transaction
from fedrouter.errors import InvalidTableError
from fedrouter.formats.admin_messages import MAX_HISTORY_DAYS, NewEmbeddingSpace
from fedrouter.formats.changes import MEMBER_KEY_PREFIX
from fedrouter.formats.commands import RevokeToken, SetBaseline, SetMemberBaseline
from fedrouter.formats.embedder import DEFAULT_ALLOWLIST
from fedrouter.formats.migrations.unfiltered_spaces import add_default_allowlist
from fedrouter.formats.proofs import TableOrigin
from fedrouter.formats.table import TableHeader, decode_table

_tables = routing_tables.c


def migrate_store(transaction: Transaction) -> None:
    """Runs once, in the transaction of schema revision 0003."""
    _record_origins(transaction)
    _add_name_filter(transaction)
    # The default would delete stored rounds at this start, before the operator could change it.
    transaction.update_state(history_days=MAX_HISTORY_DAYS)
    _record_baseline(transaction)


def _add_name_filter(transaction: Transaction) -> None:
    """No table may be built from the stored uploads, whose centroids hold names. See journal/name-filter-upgrade.md."""
    old = NewEmbeddingSpace(transaction.state.embedding_space, transaction.state.embedder)
    if (new := add_default_allowlist(old)) == old:
        return
    from fedrouter.embedders.word_filter import DEFAULT_ALLOWLIST_PATH  # It imports Numba.

    refuse_unfinished_round(transaction, "the upgrade has added the name filter to the embedding space")
    transaction.execute(update(rounds).values(is_discarded=True))
    transaction.update_state(embedding_space=new.embedding_space, embedder=new.embedder)
    if new.embedder:
        content = DEFAULT_ALLOWLIST_PATH.read_bytes()
        transaction.execute(insert(embedder_files).values(digest=DEFAULT_ALLOWLIST.digest, content=content))


def estimate_origin(
    transaction: Transaction, version: int, header: TableHeader | None, get_origin: Callable[[int], TableOrigin]
) -> TableOrigin:
    """Return the origin of an adopted table from before format version 6.

    Unless it repeats its stored parent's estimates, it counts as built before every removal of a firm.
    """
    query = select(_tables.version).where(
        _tables.digest == (header and header.parent_digest), _tables.version < version
    )
    if header and (parent_version := transaction.execute(query).scalar()):
        parent = _read_header(transaction, parent_version)
        if parent and parent.manifest_digest == header.manifest_digest:
            return get_origin(parent_version)
    round_id = transaction.execute(select(func.max(rounds.c.round_id)).where(rounds.c.round_id < version)).scalar()
    return TableOrigin(round_id or 0, version, 0, version)


def _read_header(transaction: Transaction, version: int) -> TableHeader | None:
    content = transaction.execute(select(_tables.content).filter_by(version=version)).scalar_one()
    with suppress(InvalidTableError):  # A damaged table must not prevent the migration.
        return decode_table(bytes(content))[0].header
    return None


def _record_origins(transaction: Transaction) -> None:
    query = select(_tables.version, _tables.cause, _tables.round_id, rounds.c.sealed_ms)
    query = query.outerjoin(rounds, rounds.c.round_id == _tables.round_id).order_by(_tables.version)
    origins: dict[int, TableOrigin] = {}
    latest_origins: dict[int, TableOrigin] = {}
    for version, cause, round_id, sealed_ms in transaction.execute(query).all():
        if cause == "adopted":
            origin = estimate_origin(transaction, version, _read_header(transaction, version), origins.__getitem__)
        elif cause.startswith("republish "):
            origin = msgspec.structs.replace(origins[int(cause.split()[1])], estimates_version=version)
        elif cause == "round" or round_id not in latest_origins:
            origin = TableOrigin(round_id, sealed_ms or version, version, version)
        else:
            origin = latest_origins[round_id]
        origins[version] = origin
        if origin.estimates_version >= latest_origins.get(round_id, origin).estimates_version:
            latest_origins[round_id] = origin
    if rows := [{"version": version, **msgspec.structs.asdict(origin)} for version, origin in origins.items()]:
        transaction.execute(insert(table_origins), rows)


def _record_baseline(transaction: Transaction) -> None:
    """The baseline has the time of the store's last activity, so that an old disk's does not outrank a later one."""
    federation, state = read_federation(transaction), transaction.state
    versions = {change.key: change.version for change in read_changes(transaction)}
    # Release 0.2 recorded only the last round that may hold a removed firm's evidence.
    last_built = select(func.max(rounds.c.table_version)).where(rounds.c.round_id <= state.removal_round_id)
    removal_version = (transaction.execute(last_built).scalar() or 0) + 1
    revocations = [
        RevokeToken(member.token_digest, 0, removal_version if member.state == "removed" else None)
        for member in federation.members.values()
        if member.state != "active" and f"token {member.token_digest}" not in versions
    ]
    members = SetMemberBaseline(
        tuple(federation.members.values()),
        tuple(federation.former_tokens.values()),
        {key: version for key, version in versions.items() if key.startswith(MEMBER_KEY_PREFIX)},
    )
    included = {key: version for key, version in versions.items() if key.startswith(("model ", "setting "))}
    included.pop("setting signing_key", None)
    columns = admin_requests.c.created_ms, rounds.c.opened_ms, _tables.published_ms
    times_ms = [
        transaction.execute(select(func.max(column)).where(column <= transaction.now_ms)).scalar() or 0
        for column in columns
    ]
    time_ms = max(*times_ms, *(version for version in versions.values() if version <= transaction.now_ms))
    log_baseline(transaction, [SetBaseline(state.get_baseline_fields(), included), members, *revocations], time_ms)
