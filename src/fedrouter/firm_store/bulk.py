"""Statements that take any number of rows as one JSON parameter.

`executemany` releases the interpreter's lock for each row, and must win it back from a busy event loop each time.
"""

import functools
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
from sqlalchemy import Column, ColumnElement, Connection, CursorResult, Table, Text, bindparam, text
from sqlalchemy.dialects import postgresql


def insert_rows(
    connection: Connection, table: Table, rows: Sequence[object], clause: str, names: Sequence[str] = ()
) -> CursorResult[Any]:
    """Each row encodes as an array of the columns `names`, by default all. `clause` starts with ON CONFLICT."""
    statement = _create_insert(connection.dialect.name == "postgresql", table, tuple(names or table.c.keys()), clause)
    return connection.exec_driver_sql(statement, (_encode_json(rows),))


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


@functools.cache
def _create_insert(is_postgres: bool, table: Table, names: tuple[str, ...], clause: str) -> str:
    values = [f"json_extract(value, '$[{index}]')" for index in range(len(names))]
    source = "json_each(?)"
    if is_postgres:
        values = [f"CAST(value ->> {index} AS {_get_postgres_type(table.c[name])})" for index, name in enumerate(names)]
        source = "jsonb_array_elements(CAST(%s AS jsonb))"
    columns = ", ".join(map(_quote, names))
    # Without WHERE, SQLite would read ON CONFLICT as part of a join.
    return f"INSERT INTO {table.name} ({columns}) SELECT {', '.join(values)} FROM {source} WHERE true {clause}"


@functools.cache
def _get_postgres_type(column: Column[Any]) -> str:
    return column.type.compile(postgresql.dialect())  # type: ignore[no-untyped-call]


def _quote(name: str) -> str:
    return f'"{name}"'


def _encode_json(value: object) -> str:
    """PostgreSQL's text cannot hold NUL."""
    return msgspec.json.encode(value).decode().replace("\\u0000", "\\ufffd")
