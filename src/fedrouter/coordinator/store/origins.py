"""The stored origin of each table, and the questions that it answers. See journal/table-origin.md."""

import msgspec
from sqlalchemy import func, insert, select

from fedrouter.coordinator.commands import decode_commands
from fedrouter.coordinator.store.change_log import IS_PUBLIC, read_changes
from fedrouter.coordinator.store.schema import changes, routing_tables, table_origins
from fedrouter.coordinator.store.transactions import Transaction
from fedrouter.formats.commands import RestoreTable, SetPrice
from fedrouter.formats.proofs import TableOrigin

_origins, _tables = table_origins.c, routing_tables.c
_ORIGIN_COLUMNS = [_origins[name] for name in TableOrigin.__struct_fields__]


def insert_origin(transaction: Transaction, version: int, origin: TableOrigin) -> None:
    transaction.execute(insert(table_origins).values(version=version, **msgspec.structs.asdict(origin)))


def read_origin(transaction: Transaction, version: int) -> TableOrigin:
    return TableOrigin(*transaction.execute(select(*_ORIGIN_COLUMNS).where(_origins.version == version)).one())


def find_first_version(transaction: Transaction, origin: TableOrigin) -> int:
    """Return the earliest stored table of the build of `origin`: the round's own, unless a restore has lost that."""
    query = select(func.min(_origins.version)).filter_by(round_id=origin.round_id, built_version=origin.built_version)
    return int(transaction.execute(query).scalar_one())


def find_seal_time_ms(transaction: Transaction, origin: TableOrigin) -> int:
    """Whatever the clock said then, the seal precedes this transaction, and each undated price after the build."""
    log = decode_commands(read_changes(transaction, IS_PUBLIC, changes.c.version > origin.built_version))
    times_ms = [
        entry.time_ms
        for _, entry in log
        if isinstance(entry.command, SetPrice) and entry.command.price.effective_time_ms == entry.time_ms
    ]
    return min(origin.sealed_ms, transaction.now_ms, *filter(None, times_ms))


def find_version_after(transaction: Transaction, time_ms: int) -> int | None:
    """Return the earliest stored table whose round was sealed after `time_ms`."""
    return transaction.execute(select(func.min(_origins.version)).where(_origins.sealed_ms > time_ms)).scalar()


def find_latest_estimates(transaction: Transaction) -> int | None:
    """Return the table with the estimates that a round or the operator put in force last.

    A table that this store has derived from another does not count, because its pool may have been out of date. The
    change log still names the operator's choice if a restore has lost the table that carried it.
    """
    query = select(_origins.version).join(routing_tables, _tables.version == _origins.version)
    query = query.where((_origins.estimates_version == _origins.version) | (_tables.cause == "adopted"))
    query = query.order_by(_origins.estimates_version.desc(), _origins.version.desc())
    if (version := transaction.execute(query).scalar()) is None:
        return None
    is_later = changes.c.version > read_origin(transaction, version).estimates_version
    for _, entry in reversed(decode_commands(read_changes(transaction, IS_PUBLIC, is_later))):
        if isinstance(command := entry.command, RestoreTable):
            # If the chosen table is lost too, the one before it at least precedes the damage.
            chosen = select(func.max(_origins.version)).where(_origins.version <= command.version)
            return int(transaction.execute(chosen).scalar() or version)
    return int(version)
