"""Statements that move any number of rows in a few steps.

`executemany`, and each row of a result in SQLite, releases the interpreter's lock, which a busy event loop then keeps.
"""

import functools
import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
from sqlalchemy import Column, ColumnElement, Connection, Select, Table, Text, any_, bindparam, func, select, text
from sqlalchemy.dialects import postgresql

# Few sizes keep SQLite's cache of prepared statements effective.
_SQLITE_ROW_COUNTS = (1024, 256, 64, 16)
_SQLITE_MAX_PARAMETER_COUNT = 32_766
_ALL_NEW_CONDITION = "(SELECT count(*) FROM new_rows) = (SELECT count FROM expected)"
# The driver's SQL and its parameters.
Statement = tuple[str, tuple[object, ...]]


class Insert(NamedTuple):
    """Each row has the columns `names`, by default all. `clause` starts with ON CONFLICT."""

    table: Table
    rows: Sequence[Sequence[object]]
    clause: str
    names: Sequence[str] = ()

    def list_statements(self, connection: Connection, condition: str = "true") -> list[Statement]:
        """`condition` applies only in PostgreSQL."""
        table, rows, clause = self[:3]
        names, start = tuple(self.names) or _get_names(table), 0
        statements: list[Statement] = []
        if connection.dialect.name == "postgresql":
            return [(_create_postgres_insert(table, names, clause, condition), (_encode_json(rows),))] * bool(rows)
        while remaining_count := len(rows) - start:
            max_count = min(remaining_count, _SQLITE_MAX_PARAMETER_COUNT // len(names))
            count = next((count for count in _SQLITE_ROW_COUNTS if count <= max_count), max_count)
            values = tuple(itertools.chain.from_iterable(rows[start : start + count]))
            statements.append((_create_sqlite_insert(table, names, clause, count), values))
            start += count
        return statements

    def run(self, connection: Connection) -> None:
        for statement in self.list_statements(connection):
            connection.exec_driver_sql(*statement)


def insert_rows(
    connection: Connection, table: Table, rows: Sequence[Sequence[object]], clause: str, names: Sequence[str] = ()
) -> None:
    Insert(table, rows, clause, names).run(connection)


def insert_new_rows(
    connection: Connection, table: Table, rows: Sequence[Sequence[object]],
    earlier_statements: Sequence[Statement] = (),
    list_later_inserts: Callable[[set[Any]], Iterable[Insert]] = lambda keys: (), may_assume_new: bool = True,
) -> None:  # fmt: skip
    """Run the `earlier_statements`, insert the new `rows`, and then run the later inserts for their keys.

    The first column is the key, and no two rows share one. With `may_assume_new`, the later inserts are also listed
    before anything has run, so that PostgreSQL needs only one round trip if all rows are new.
    """
    key, keys, insert = table.c[0], {row[0] for row in rows}, Insert(table, rows, "ON CONFLICT DO NOTHING")
    if rows and connection.dialect.name == "postgresql":
        statements = [*earlier_statements, *insert.list_statements(connection)]
        for later_insert in list_later_inserts(keys) if may_assume_new else ():
            statements += later_insert.list_statements(connection, _ALL_NEW_CONDITION)
        texts, values = zip(*statements, strict=True)
        text = _combine_statements(texts, len(earlier_statements), key.name)
        new_keys = set(connection.exec_driver_sql(text, (len(keys), *itertools.chain(*values))).one()[-1] or ())
        if may_assume_new and len(new_keys) == len(keys):
            return
    else:
        for statement in earlier_statements:
            connection.exec_driver_sql(*statement)
        # SQLite has only one writer.
        new_keys = keys and keys - set(connection.scalars(select(key).where(is_in(connection, key, keys))))
        insert.run(connection)
    for later_insert in list_later_inserts(new_keys):
        later_insert.run(connection)


def select_rows(connection: Connection, statement: Select[Any]) -> Sequence[Sequence[Any]]:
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
def _get_names(table: Table) -> tuple[str, ...]:
    return tuple(table.c.keys())


@functools.cache
def _create_postgres_insert(table: Table, names: tuple[str, ...], clause: str, condition: str) -> str:
    values = (f"CAST(value ->> {index} AS {_get_postgres_type(table.c[name])})" for index, name in enumerate(names))
    source = f"SELECT {', '.join(values)} FROM jsonb_array_elements(CAST(%s AS jsonb)) WHERE {condition}"
    return f"INSERT INTO {table.name} ({', '.join(map(_quote, names))}) {source} {clause}"


@functools.cache
def _combine_statements(texts: tuple[str, ...], main_index: int, key_name: str) -> str:
    """The result ends with the keys that the main insert has added. Its other columns fix the order of the locks."""
    names = ["new_rows" if index == main_index else f"part_{index}" for index in range(len(texts))]
    parts = [
        f"{name} AS ({text} RETURNING {key_name if name == 'new_rows' else 1})"
        for name, text in zip(names, texts, strict=True)
    ]
    counts = "".join(f"(SELECT count(*) FROM {name}), " for name in names)
    keys = f"(SELECT json_agg({key_name}) FROM new_rows)"
    return f"WITH expected AS (SELECT %s AS count), {', '.join(parts)} SELECT {counts}{keys}"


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
    """PostgreSQL's text cannot hold NUL."""
    return msgspec.json.encode(value).decode().replace("\\u0000", "\\ufffd")
