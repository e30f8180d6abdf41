"""Converts the usage database of releases 0.3.0 to 0.3.4, which has format version 1."""

import sqlite3

# Nothing recorded the source of a cost, so those columns stay null.
_ADDED_COLUMNS = ("cost_source", "price_version", "price_factor", "is_substituted DEFAULT 0")


def migrate_database(connection: sqlite3.Connection) -> None:
    """Call this in a write transaction. It only adds optional columns, so a reader need not call it."""
    if connection.execute("PRAGMA user_version").fetchone()[0] == 1:
        for column in _ADDED_COLUMNS:
            connection.execute(f"ALTER TABLE requests ADD COLUMN {column}")
        connection.execute("PRAGMA user_version = 2")
