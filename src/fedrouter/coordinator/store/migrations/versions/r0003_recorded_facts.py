"""Record the members' protocol versions, the tables' origins, and which uploads a table reuses or may not reuse."""

import json

from alembic import op
from sqlalchemy import BigInteger, Boolean, Column, Integer, PrimaryKeyConstraint, Text, false, text

from fedrouter.coordinator.store.migrations import define_columns

revision = "0003"
down_revision = "0002"


def upgrade() -> None:
    _merge_states()
    op.drop_table("nodes")
    op.create_table(
        "table_origins",
        *define_columns(BigInteger, "version", "round_id", "sealed_ms", "built_version", "estimates_version"),
        PrimaryKeyConstraint("version"),
    )
    for table in ("members", "node_polls"):
        op.add_column(table, Column("protocol_version", Integer, nullable=False, server_default="1"))
    _add_round_columns()


def _add_round_columns() -> None:
    op.add_column("participants", Column("reused_round_id", BigInteger))
    op.add_column("rounds", Column("remaining_ms", BigInteger, nullable=False, server_default="0"))
    # The firms could not upload during the upgrade, so an open round gets its whole duration again.
    op.execute("UPDATE rounds SET remaining_ms = deadline_ms - opened_ms WHERE state = 'open'")
    for name in ("hold_reason", "approved_by"):
        op.add_column("rounds", Column(name, Text))
    op.add_column("rounds", Column("is_discarded", Boolean, nullable=False, server_default=false()))
    op.execute(
        "UPDATE rounds SET is_discarded = TRUE "
        "WHERE refusal_reason LIKE 'cancelled %' OR refusal_reason LIKE 'the build %'"
    )


def _merge_states() -> None:
    """A coordinator of release 0.2 has dropped the fields that it did not know from `state`."""
    for state, full_state in op.get_bind().execute(text("SELECT state, full_state FROM federation")).all():
        merged = json.dumps(json.loads(full_state or "{}") | json.loads(state))
        op.execute(text("UPDATE federation SET state = :state").bindparams(state=merged))
    with op.batch_alter_table("federation") as batch:
        batch.drop_column("full_state")
