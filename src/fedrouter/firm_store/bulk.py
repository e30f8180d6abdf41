"""Statements that move any number of rows in a few steps.

`executemany`, and each row of a result in SQLite, releases the interpreter's lock, which a busy event loop then keeps.
"""

import functools
import itertools
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
from sqlalchemy import Column, ColumnElement, Connection, Select, Table, Text, any_, bindparam, func, select, text
from sqlalchemy.dialects import postgresql

from fedrouter.database.interface import Statement

# Few sizes keep SQLite's cache of prepared statements effective.
_SQLITE_ROW_COUNTS = (1024, 256, 64, 16)
_SQLITE_MAX_PARAMETER_COUNT = 32_766


class Insert(NamedTuple):
    """The arguments of `insert_rows`."""

    table: Table
    rows: Sequence[Sequence[object]]
    clause: str
    names: Sequence[str] = ()

    def format_for_postgres(self) -> Statement:
        return _create_postgres_insert(self.table, tuple(self.names), self.clause), (_encode_json(self.rows),)


def insert_rows(
    connection: Connection, table: Table, rows: Sequence[Sequence[object]], clause: str, names: Sequence[str] = ()
) -> None:
    """Each row has the columns `names`, by default all. `clause` starts with ON CONFLICT."""
    if rows and connection.dialect.name == "postgresql":
        connection.exec_driver_sql(*Insert(table, rows, clause, names).format_for_postgres())
        return
    names, start = tuple(names or table.c.keys()), 0
    while remaining_count := len(rows) - start:
        max_count = min(remaining_count, _SQLITE_MAX_PARAMETER_COUNT // len(names))
        count = next((count for count in _SQLITE_ROW_COUNTS if count <= max_count), max_count)
        values = tuple(itertools.chain.from_iterable(rows[start : start + count]))
        connection.exec_driver_sql(_create_sqlite_insert(table, names, clause, count), values)
        start += count


def insert_new_rows(connection: Connection, table: Table, rows: Sequence[Sequence[object]]) -> set[object]:
    """Return the keys that were new. The first column is the key, and no two rows share one."""
    key = table.c[0]
    if connection.dialect.name == "postgresql":
        insert = Insert(table, rows, f"ON CONFLICT DO NOTHING RETURNING {key.name}")
        return set(connection.exec_driver_sql(*insert.format_for_postgres()).scalars().all())
    keys = {row[0] for row in rows}  # SQLite has only one writer.
    keys -= set(connection.scalars(select(key).where(is_in(connection, key, keys))))
    insert_rows(connection, table, rows, "ON CONFLICT DO NOTHING")
    return keys


def select_rows(connection: Connection, statement: Select[*tuple[Any, ...]]) -> Sequence[Sequence[Any]]:
    """In SQLite, a number keeps only 15 digits."""
    if connection.dialect.name == "postgresql":
        return connection.execute(statement).all()
    content = connection.scalars(select(func.json_group_array(func.json_array(*statement.subquery().c)))).one()
    return msgspec.json.decode(content, type=list[list[Any]])


def format_upsert(table: Table, assignments: Iterable[str]) -> str:
    return f"ON CONFLICT ({', '.join(map(_quote, table.primary_key.c.keys()))}) DO UPDATE SET {', '.join(assignments)}"


def format_additions(table: Table, names: Iterable[str]) -> list[str]:
    return [f"{name} = {table.name}.{name} + excluded.{name}" for name in names]


def format_replacements(names: Iterable[str]) -> list[str]:
    return [f"{name} = excluded.{name}" for name in names]


def format_maximum(table: Table, name: str) -> str:
    old_value, new_value = f"{table.name}.{name}", f"excluded.{name}"
    return f"{name} = CASE WHEN {new_value} > {old_value} THEN {new_value} ELSE {old_value} END"


def is_in(connection: Connection, column: Column[Any], values: Iterable[object]) -> ColumnElement[bool]:
    """`column.in_(values)` without a limit on their number."""
    source = "value FROM json_each(:values)"
    if connection.dialect.name == "postgresql":
        source = f"CAST(value AS {_get_postgres_type(column)}) FROM jsonb_array_elements_text(CAST(:values AS jsonb))"
    parameter = bindparam("values", _encode_json(list(values)), type_=Text, unique=True)
    return column.in_(text(f"SELECT {source}").bindparams(parameter))


def is_in_index(connection: Connection, column: Column[Any], values: Iterable[object]) -> ColumnElement[bool]:
    """`is_in` as a condition on an index. PostgreSQL plans `is_in` as a join, and may then scan the table."""
    if connection.dialect.name != "postgresql":
        return is_in(connection, column, values)
    return column == any_(bindparam("values", list(values), type_=postgresql.ARRAY(column.type), unique=True))


def convert_to_signed(digests: Iterable[int]) -> list[int]:
    """Return 64-bit digests as a BIGINT column holds them."""
    return [digest - (digest >> 63 << 64) for digest in digests]


@functools.cache
def _create_postgres_insert(table: Table, names: tuple[str, ...], clause: str) -> str:
    names = names or tuple(table.c.keys())
    values = (f"CAST(value ->> {index} AS {_get_postgres_type(table.c[name])})" for index, name in enumerate(names))
    source = f"SELECT {', '.join(values)} FROM jsonb_array_elements(CAST(%s AS jsonb))"
    return f"INSERT INTO {table.name} ({', '.join(map(_quote, names))}) {source} {clause}"


@functools.cache
def _create_sqlite_insert(table: Table, names: tuple[str, ...], clause: str, row_count: int) -> str:
    rows = ", ".join([f"({', '.join('?' * len(names))})"] * row_count)
    return f"INSERT INTO {table.name} ({', '.join(map(_quote, names))}) VALUES {rows} {clause}"


@functools.cache
def _get_postgres_type(column: Column[Any]) -> str:
    return column.type.compile(postgresql.dialect())  # type: ignore[no-untyped-call]


def _quote(name: str) -> str:
    return f'"{name}"'


def _encode_json(value: object) -> str:
    """PostgreSQL's text cannot hold NUL. The first replacement respells each backslash, which may precede `u0000`."""
    content = msgspec.json.encode(value).decode()
    return content.replace("\\\\", "\\u005c").replace("\\u0000", "\\ufffd") if "\\u0000" in content else content
