"""Add the change log, former tokens, embedder files and node identities. Running 0.2 coordinators are unaffected."""

from alembic import op
from sqlalchemy import BigInteger, Column, LargeBinary, PrimaryKeyConstraint, Text, text

from fedrouter.coordinator.store.migrations import define_columns
from fedrouter.formats.federation import get_time_ms

revision = "0002"
down_revision = "0001"


def upgrade() -> None:
    op.add_column("federation", Column("full_state", Text))
    state = f'{{"is_upgrade_pending": true, "created_ms": {get_time_ms()}}}'
    op.execute(text("UPDATE federation SET full_state = :state").bindparams(state=state))
    op.add_column("members", Column("firm", Text))
    op.create_table(
        "former_tokens",
        *define_columns(Text, "token_digest"),
        *define_columns(Text, "role", "name", nullable=True),
        *define_columns(BigInteger, "expires_ms"),
        PrimaryKeyConstraint("token_digest"),
    )
    op.create_table(
        "changes",
        *define_columns(BigInteger, "version"),
        *define_columns(Text, "key", "value"),
        *define_columns(LargeBinary, "signature"),
        *define_columns(BigInteger, "adopted_ms", nullable=True),
        PrimaryKeyConstraint("version", "key"),
    )
    op.create_table(
        "embedder_files",
        *define_columns(Text, "digest"),
        *define_columns(LargeBinary, "content"),
        PrimaryKeyConstraint("digest"),
    )
    op.create_table(
        "node_polls",
        *define_columns(Text, "member_name", "node_name", "node_id", "token_digest"),
        *define_columns(BigInteger, "table_version", nullable=True),
        *define_columns(BigInteger, "last_poll_ms"),
        PrimaryKeyConstraint("member_name", "node_name", "node_id"),
    )
    op.execute(
        "INSERT INTO node_polls SELECT member_name, node_name, '', MIN(token_digest), table_version, last_poll_ms "
        "FROM nodes JOIN members ON name = member_name GROUP BY member_name, node_name, table_version, last_poll_ms"
    )
    op.create_table(
        "node_blocks",
        *define_columns(Text, "member_name", "node_id", "blocks"),
        PrimaryKeyConstraint("member_name", "node_id"),
    )
    if op.get_bind().dialect.name == "postgresql":
        op.execute("ALTER TABLE embedder_files ALTER COLUMN content SET STORAGE EXTERNAL")
