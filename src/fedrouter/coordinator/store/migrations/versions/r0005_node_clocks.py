"""Record each routing node's own time at its last poll."""

from alembic import op
from sqlalchemy import BigInteger, Column

revision = "0005"
down_revision = "0004"


def upgrade() -> None:
    op.add_column("node_polls", Column("node_time_ms", BigInteger))
