"""Record the members' protocol versions, and which uploads a table reuses or may not reuse."""

from alembic import op
from sqlalchemy import BigInteger, Boolean, Column, Integer, false

revision = "0003"
down_revision = "0002"


def upgrade() -> None:
    op.drop_table("nodes")
    for table in ("members", "node_polls"):
        op.add_column(table, Column("protocol_version", Integer, nullable=False, server_default="1"))
    _add_round_columns()


def _add_round_columns() -> None:
    op.add_column("participants", Column("reused_round_id", BigInteger))
    op.add_column("rounds", Column("is_discarded", Boolean, nullable=False, server_default=false()))
    op.execute(
        "UPDATE rounds SET is_discarded = TRUE "
        "WHERE refusal_reason LIKE 'cancelled %' OR refusal_reason LIKE 'the build %'"
    )
