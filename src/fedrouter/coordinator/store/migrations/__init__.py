"""Alembic migrations. They run inside an exclusive transaction, so coordinators may start concurrently."""

from pathlib import Path
from typing import Any

from sqlalchemy import Column, Connection, inspect, text

from fedrouter.coordinator.store.schema import REVISION
from fedrouter.errors import InvalidInputError


def get_revision(connection: Connection) -> str | None:
    """Return the schema revision of the database, or None if it is empty."""
    if not inspect(connection).has_table("alembic_version"):
        return None
    return connection.execute(text("SELECT version_num FROM alembic_version")).scalar()


def upgrade_schema(connection: Connection) -> None:
    revision = get_revision(connection)
    if revision == REVISION:
        return
    if revision is not None and revision > REVISION:
        raise InvalidInputError(f"the store has schema revision={revision}; this release reads up to {REVISION}")
    # Importing Alembic takes 0.2 s, which a start on a current schema avoids.
    from alembic import command, config

    configuration = config.Config(attributes={"connection": connection})
    configuration.set_main_option("script_location", str(Path(__file__).parent).replace("%", "%%"))
    command.upgrade(configuration, REVISION)


def define_columns(column_type: Any, *names: str, nullable: bool = False) -> list[Column[Any]]:
    return [Column(name, column_type, nullable=nullable, autoincrement=False) for name in names]
