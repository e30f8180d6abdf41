"""Record which earlier uploads a table reuses, and which rounds' uploads may not be reused."""

from alembic import op
from sqlalchemy import BigInteger, Boolean, Column, false

revision = "0003"
down_revision = "0002"


def upgrade() -> None:
    _add_round_columns()


def _add_round_columns() -> None:
    op.add_column("participants", Column("reused_round_id", BigInteger))
    op.add_column("rounds", Column("is_discarded", Boolean, nullable=False, server_default=false()))
    op.execute(
        "UPDATE rounds SET is_discarded = TRUE "
        "WHERE refusal_reason LIKE 'cancelled %' OR refusal_reason LIKE 'the build %'"
    )
