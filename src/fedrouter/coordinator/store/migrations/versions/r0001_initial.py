"""Create the initial schema."""

from alembic import op
from sqlalchemy import BigInteger, Boolean, Integer, LargeBinary, PrimaryKeyConstraint, Text, UniqueConstraint

from fedrouter.coordinator.store.migrations import define_columns

revision = "0001"
down_revision = None


def upgrade() -> None:
    op.create_table("federation", *define_columns(Text, "public_key", "state"), PrimaryKeyConstraint("public_key"))
    op.create_table(
        "members",
        *define_columns(Text, "role", "name", "state", "token_digest", "ledger_digest"),
        *define_columns(BigInteger, "sample_weight", "ledger_sequence"),
        *define_columns(Boolean, "is_ledger_restored"),
        PrimaryKeyConstraint("role", "name"),
        UniqueConstraint("token_digest"),
    )
    op.create_table(
        "rounds",
        *define_columns(BigInteger, "round_id", "opened_ms", "deadline_ms", "build_lease_ms"),
        *define_columns(BigInteger, "sealed_ms", "finished_ms", "table_version", nullable=True),
        *define_columns(Integer, "build_claim_count", "build_failure_count"),
        *define_columns(Text, "state", "model_names", "flagged_firms"),
        *define_columns(Text, "refusal_reason", "build_owner", nullable=True),
        PrimaryKeyConstraint("round_id"),
    )
    op.create_table(
        "participants",
        *define_columns(BigInteger, "round_id", "registered_weight", "credited_weight"),
        *define_columns(Text, "firm_id"),
        *define_columns(Text, "upload_digest", nullable=True),
        PrimaryKeyConstraint("round_id", "firm_id"),
    )
    op.create_index("participants_by_firm", "participants", ["firm_id", "round_id"])
    op.create_table(
        "upload_contents",
        *define_columns(BigInteger, "round_id"),
        *define_columns(Text, "firm_id"),
        *define_columns(LargeBinary, "content"),
        PrimaryKeyConstraint("round_id", "firm_id"),
    )
    op.create_table(
        "routing_tables",
        *define_columns(BigInteger, "version", "published_ms", "round_id", "size_bytes"),
        *define_columns(Integer, "model_count", "region_count"),
        *define_columns(Text, "digest", "cause"),
        *define_columns(LargeBinary, "content"),
        PrimaryKeyConstraint("version"),
    )
    op.create_table(
        "nodes",
        *define_columns(Text, "member_name", "node_name"),
        *define_columns(BigInteger, "table_version", nullable=True),
        *define_columns(BigInteger, "last_poll_ms"),
        PrimaryKeyConstraint("member_name", "node_name"),
    )
    op.create_table(
        "admin_requests",
        *define_columns(Text, "request_id", "reply"),
        *define_columns(BigInteger, "created_ms"),
        PrimaryKeyConstraint("request_id"),
    )
    barriers = op.create_table(
        "commit_barriers",
        *define_columns(Integer, "slot"),
        *define_columns(BigInteger, "counter"),
        PrimaryKeyConstraint("slot"),
    )
    op.bulk_insert(barriers, [{"slot": slot, "counter": 0} for slot in range(256)])
    if op.get_bind().dialect.name == "postgresql":
        # Float arrays hardly compress, and the attempt costs more CPU time than the rest of an insert.
        for table_name in ("upload_contents", "routing_tables"):
            op.execute(f"ALTER TABLE {table_name} ALTER COLUMN content SET STORAGE EXTERNAL")
