"""Online backups. A backup is a coordinator directory on SQLite, whichever database it was taken from.

Every copy carries the restore alarm, so it publishes nothing until `admin recover`, even if no member has yet shown
a proof that it does not know.
"""

import os
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from sqlalchemy import ColumnElement, Table, delete, insert, inspect, select, true

from fedrouter.coordinator import settings as directories
from fedrouter.coordinator.settings import Settings, load_settings, open_store, retry_while_unavailable
from fedrouter.coordinator.store import migrations, schema
from fedrouter.coordinator.store.federation import open_federation
from fedrouter.coordinator.store.transactions import LONG_TIMEOUT_SECONDS, Store, Transaction, encode_json, procedure
from fedrouter.errors import ConflictError
from fedrouter.formats.files import create_private_directory, lock_directory, write_file_atomically

Rows = list[dict[str, Any]]

UPLOAD_BATCH_SIZE = 32
_SMALL_TABLES = (
    schema.members,
    schema.former_tokens,
    schema.changes,
    schema.nodes,
    schema.node_blocks,
    schema.table_origins,
    schema.round_actions,
    schema.admin_requests,
)


class CopyReport(msgspec.Struct, frozen=True):
    directory: str
    round_count: int
    table_count: int
    upload_count: int


class _Catalog(msgspec.Struct, frozen=True):
    """The mutable rows at one instant, and the keys of the immutable rows that they refer to."""

    federation: dict[str, Any]
    rows_by_table: dict[Table, Rows]
    file_digests: Sequence[str]
    rounds: Rows
    latest_participants: Rows
    versions: Sequence[int]
    upload_keys: Sequence[tuple[int, str]]


def back_up_coordinator(directory: Path, output_directory: Path) -> CopyReport:
    load_settings(directory)  # Names a missing directory before it is locked.
    # A concurrent rotation would pair the earlier key or admin token with the later store.
    with lock_directory(directory):
        with closing(open_store(directory)) as store:
            retry_while_unavailable(partial(store.run, _check_backup_key))
        return _copy_coordinator(directory, output_directory, None)


def restore_coordinator(backup_directory: Path, directory: Path, database_url: str | None = None) -> CopyReport:
    if not backup_directory.is_dir() or os.access(backup_directory, os.W_OK):
        return _copy_coordinator(backup_directory, directory, database_url)
    # Opening the store needs lock files, and may need a migration, so a read-only backup is copied first.
    with tempfile.TemporaryDirectory() as copy_directory:
        for path in filter(Path.is_file, backup_directory.iterdir()):
            shutil.copyfile(path, Path(copy_directory, path.name))
        return _copy_coordinator(Path(copy_directory), directory, database_url)


def _copy_coordinator(source_directory: Path, target_directory: Path, database_url: str | None) -> CopyReport:
    settings: Settings = msgspec.structs.replace(load_settings(source_directory), database_url=database_url)
    with closing(open_store(source_directory)) as source:
        _check_target_directory(target_directory)
        with lock_directory(path := create_private_directory(target_directory)):
            # A concurrent copy may have finished meanwhile.
            _check_target_directory(path)
            (path / directories.INCOMPLETE_COPY_FILE_NAME).touch()
            try:
                for store_path in path.glob(f"{directories.STORE_FILE_NAME}*"):
                    store_path.unlink()
                directories.prepare_directory(path, settings)
                for name in (directories.KEY_FILE_NAME, directories.ADMIN_FILE_NAME):
                    (path / name).unlink(missing_ok=True)
                    if (source_directory / name).exists():
                        write_file_atomically(path / name, (source_directory / name).read_bytes())
                with closing(open_store(path, settings)) as target:
                    catalog = _copy_store(source, target)
            except BaseException:
                shutil.rmtree(path, ignore_errors=True)
                raise
            # The settings come last, so that an interrupted copy cannot be served or restored.
            settings.save(path)
            (path / directories.INCOMPLETE_COPY_FILE_NAME).unlink()
    return CopyReport(str(path), len(catalog.rounds), len(catalog.versions), len(catalog.upload_keys))


def _check_target_directory(directory: Path) -> None:
    """Accept an empty directory, and the remains of a copy that was killed."""
    names = {path.name for path in directory.iterdir()} if directory.exists() else set()
    if names and (directories.INCOMPLETE_COPY_FILE_NAME not in names or directories.SETTINGS_FILE_NAME in names):
        raise ConflictError(f"directory={directory} is not empty; a copy never overwrites anything")


def _copy_store(source: Store, target: Store) -> _Catalog:
    def copy_rows(table: Table, condition: ColumnElement[bool]) -> None:
        target.run(_insert_rows, table, retry_while_unavailable(partial(source.run, _select_rows, table, condition)))

    catalog = retry_while_unavailable(partial(source.run, _read_catalog))
    if not retry_while_unavailable(partial(target.run, _prepare_target, catalog)):
        return catalog
    copy_rows(
        schema.participants, schema.participants.c.round_id < (catalog.rounds[0]["round_id"] if catalog.rounds else 0)
    )
    for row in catalog.rounds[:-1]:
        copy_rows(schema.participants, schema.participants.c.round_id == row["round_id"])
    for version in catalog.versions:
        copy_rows(schema.routing_tables, schema.routing_tables.c.version == version)
    for digest in catalog.file_digests:
        copy_rows(schema.embedder_files, schema.embedder_files.c.digest == digest)
    uploads = schema.upload_contents
    for round_id in {round_id for round_id, _ in catalog.upload_keys}:
        firm_ids = [firm_id for key_round_id, firm_id in catalog.upload_keys if key_round_id == round_id]
        for index in range(0, len(firm_ids), UPLOAD_BATCH_SIZE):
            is_in_batch = uploads.c.firm_id.in_(firm_ids[index : index + UPLOAD_BATCH_SIZE])
            copy_rows(uploads, (uploads.c.round_id == round_id) & is_in_batch)
    target.run(_write_catalog, catalog)
    return catalog


@procedure("read", LONG_TIMEOUT_SECONDS)
def _select_rows(transaction: Transaction, table: Table, condition: ColumnElement[bool]) -> Rows:
    # The source stays unmigrated, so it may lack columns. The target fills in their defaults.
    columns = [table.c[column["name"]] for column in inspect(transaction.connection).get_columns(table.name)]
    query = select(*columns).where(condition).order_by(*table.primary_key)
    return [dict(row) for row in transaction.execute(query).mappings()]


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _insert_rows(transaction: Transaction, table: Table, rows: Rows) -> None:
    if rows:
        transaction.execute(insert(table), rows)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _read_catalog(transaction: Transaction) -> _Catalog:
    with _open_source(transaction):
        return _select_catalog(transaction)


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _check_backup_key(transaction: Transaction) -> None:
    with _open_source(transaction):
        if transaction.is_key_superseded:
            raise ConflictError(
                "the signing key was rotated, so a backup with this directory's key could not be served; copy the new "
                "signing.key here first"
            )


@contextmanager
def _open_source(transaction: Transaction) -> Iterator[None]:
    """Any migration is rolled back, so the release that wrote the source can still open it."""
    with transaction.connection.begin_nested() as savepoint:
        open_federation(transaction)
        yield
        savepoint.rollback()


def _select_catalog(transaction: Transaction) -> _Catalog:
    alarm = transaction.state.restore_alarm or f"it is a backup taken at time_ms={transaction.now_ms}"
    state = encode_json(msgspec.structs.replace(transaction.state, restore_alarm=alarm))
    rounds = _select_rows(transaction, schema.rounds, true())
    is_in_latest_round = schema.participants.c.round_id == (rounds[-1]["round_id"] if rounds else 0)
    return _Catalog(
        federation={**_select_rows(transaction, schema.federation, true())[0], "state": state},
        rows_by_table={table: _select_rows(transaction, table, true()) for table in _SMALL_TABLES},
        file_digests=transaction.execute(select(schema.embedder_files.c.digest)).scalars().all(),
        rounds=rounds,
        latest_participants=_select_rows(transaction, schema.participants, is_in_latest_round),
        versions=transaction.execute(select(schema.routing_tables.c.version)).scalars().all(),
        upload_keys=[tuple(row) for row in transaction.execute(select(*schema.upload_contents.primary_key))],
    )


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _prepare_target(transaction: Transaction, catalog: _Catalog) -> bool:
    """Return False if an interrupted command has already committed this copy, and no coordinator has started on it."""
    migrations.upgrade_schema(transaction.connection)
    if (rows := _select_rows(transaction, schema.federation, true())) == [catalog.federation]:
        return False
    if rows:
        raise ConflictError("the database already holds a federation; restore into an empty database")
    # Only an interrupted copy leaves rows without a federation.
    for table in (schema.participants, schema.routing_tables, schema.upload_contents, schema.embedder_files):
        transaction.execute(delete(table))
    return True


@procedure("exclusive", LONG_TIMEOUT_SECONDS)
def _write_catalog(transaction: Transaction, catalog: _Catalog) -> None:
    for table, rows in catalog.rows_by_table.items():
        _insert_rows(transaction, table, rows)
    _insert_rows(transaction, schema.rounds, catalog.rounds)
    _insert_rows(transaction, schema.participants, catalog.latest_participants)
    _insert_rows(transaction, schema.federation, [catalog.federation])
