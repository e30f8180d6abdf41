"""Record each upload's token, the uptime from which retention counts, and the operators' actions on rounds."""

from alembic import op
from sqlalchemy import BigInteger, Column, PrimaryKeyConstraint, Text, text

from fedrouter.coordinator.store.migrations import define_columns
from fedrouter.formats.federation import get_time_ms

revision = "0004"
down_revision = "0003"


def upgrade() -> None:
    op.add_column("participants", Column("token_digest", Text))
    op.add_column("node_polls", Column("poll_uptime_ms", BigInteger, nullable=False, server_default="0"))
    op.add_column("rounds", Column("finished_uptime_ms", BigInteger))
    _date_finished_rounds()
    op.create_table(
        "round_actions",
        *define_columns(BigInteger, "sequence", "version", "time_ms"),
        *define_columns(Text, "operator", "command"),
        PrimaryKeyConstraint("sequence"),
    )


def _date_finished_rounds() -> None:
    """The uptime is 0 at the end of the latest round, so a clock that is ahead during the upgrade ages nothing."""
    if (latest_ms := op.get_bind().execute(text("SELECT max(finished_ms) FROM rounds")).scalar()) is not None:
        age = "CASE WHEN finished_ms > :origin_ms THEN 0 ELSE finished_ms - :origin_ms END"
        statement = text(f"UPDATE rounds SET finished_uptime_ms = {age}")
        op.execute(statement.bindparams(origin_ms=min(latest_ms, get_time_ms())))
