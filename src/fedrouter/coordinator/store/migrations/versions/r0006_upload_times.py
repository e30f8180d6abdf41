"""Record when each upload arrived, by its sender's clock and by the coordinator's."""

from alembic import op
from sqlalchemy import BigInteger, Column

revision = "0006"
down_revision = "0005"


def upgrade() -> None:
    op.add_column("participants", Column("sent_ms", BigInteger))
    op.add_column("participants", Column("received_ms", BigInteger))
