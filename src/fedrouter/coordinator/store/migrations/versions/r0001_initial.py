"""Create the initial schema."""

from typing import Any

from alembic import op
from sqlalchemy import BigInteger, Boolean, Column, Integer, LargeBinary, PrimaryKeyConstraint, Text, UniqueConstraint

revision = "0001"
down_revision = None


def _define_columns(column_type: Any, *names: str, nullable: bool = False) -> list[Column[Any]]:
    return [Column(name, column_type, nullable=nullable, autoincrement=False) for name in names]


def upgrade() -> None:
    op.create_table("federation", *_define_columns(Text, "public_key", "state"), PrimaryKeyConstraint("public_key"))
    op.create_table(
        "members",
        *_define_columns(Text, "role", "name", "state", "token_digest", "ledger_digest"),
        *_define_columns(BigInteger, "sample_weight", "ledger_sequence"),
        *_define_columns(Boolean, "is_ledger_restored"),
        PrimaryKeyConstraint("role", "name"),
        UniqueConstraint("token_digest"),
    )
    op.create_table(
        "rounds",
        *_define_columns(BigInteger, "round_id", "opened_ms", "deadline_ms", "build_lease_ms"),
        *_define_columns(BigInteger, "sealed_ms", "finished_ms", "table_version", nullable=True),
        *_define_columns(Integer, "build_claim_count", "build_failure_count"),
        *_define_columns(Text, "state", "model_names", "flagged_firms"),
        *_define_columns(Text, "refusal_reason", "build_owner", nullable=True),
        PrimaryKeyConstraint("round_id"),
    )
    op.create_table(
        "participants",
        *_define_columns(BigInteger, "round_id", "registered_weight", "credited_weight"),
        *_define_columns(Text, "firm_id"),
        *_define_columns(Text, "upload_digest", nullable=True),
        PrimaryKeyConstraint("round_id", "firm_id"),
    )
    op.create_index("participants_by_firm", "participants", ["firm_id", "round_id"])
    op.create_table(
        "upload_contents",
        *_define_columns(BigInteger, "round_id"),
        *_define_columns(Text, "firm_id"),
        *_define_columns(LargeBinary, "content"),
        PrimaryKeyConstraint("round_id", "firm_id"),
    )
    op.create_table(
        "routing_tables",
        *_define_columns(BigInteger, "version", "published_ms", "round_id", "size_bytes"),
        *_define_columns(Integer, "model_count", "region_count"),
        *_define_columns(Text, "digest", "cause"),
        *_define_columns(LargeBinary, "content"),
        PrimaryKeyConstraint("version"),
    )
    op.create_table(
        "nodes",
        *_define_columns(Text, "member_name", "node_name"),
        *_define_columns(BigInteger, "table_version", nullable=True),
        *_define_columns(BigInteger, "last_poll_ms"),
        PrimaryKeyConstraint("member_name", "node_name"),
    )
    op.create_table(
        "admin_requests",
        *_define_columns(Text, "request_id", "reply"),
        *_define_columns(BigInteger, "created_ms"),
        PrimaryKeyConstraint("request_id"),
    )
    barriers = op.create_table(
        "commit_barriers",
        *_define_columns(Integer, "slot"),
        *_define_columns(BigInteger, "counter"),
        PrimaryKeyConstraint("slot"),
    )
    op.bulk_insert(barriers, [{"slot": slot, "counter": 0} for slot in range(256)])
    if op.get_bind().dialect.name == "postgresql":
        # Float arrays hardly compress, and the attempt costs more CPU time than the rest of an insert.
        for table_name in ("upload_contents", "routing_tables"):
            op.execute(f"ALTER TABLE {table_name} ALTER COLUMN content SET STORAGE EXTERNAL")
