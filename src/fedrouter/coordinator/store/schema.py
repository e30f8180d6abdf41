"""The current schema. The scripts in `migrations/versions` create it."""

from sqlalchemy import BigInteger, Boolean, Column, Index, Integer, LargeBinary, MetaData, Table, Text, false

from fedrouter.database.interface import define_barrier_table

REVISION = "0006"

metadata = MetaData()

# One row. `state` is the JSON of a FederationState, which changes only under the exclusive lock.
federation = Table(
    "federation", metadata, Column("public_key", Text, primary_key=True), Column("state", Text, nullable=False)
)

# A removed firm keeps its row, so that enrolling the name again cannot reset its ledger sequence number.
members = Table(
    "members",
    metadata,
    Column("role", Text, primary_key=True),
    Column("name", Text, primary_key=True),
    Column("state", Text, nullable=False),
    Column("token_digest", Text, nullable=False, unique=True),
    Column("sample_weight", BigInteger, nullable=False),
    Column("ledger_sequence", BigInteger, nullable=False),
    Column("ledger_digest", Text, nullable=False),
    Column("is_ledger_restored", Boolean, nullable=False),
    Column("firm", Text),
    Column("protocol_version", Integer, nullable=False),  # Of the latest request of a firm's client.
)

# Revoked and replaced tokens. One can read tables until `expires_ms`. Its member is unknown if a restore lost it.
former_tokens = Table(
    "former_tokens",
    metadata,
    Column("token_digest", Text, primary_key=True),
    Column("role", Text),
    Column("name", Text),
    Column("expires_ms", BigInteger, nullable=False),
)

# The change log. `adopted_ms` is set on a change that came back from a member.
changes = Table(
    "changes",
    metadata,
    Column("version", BigInteger, primary_key=True),
    Column("key", Text, primary_key=True),
    Column("value", Text, nullable=False),
    Column("signature", LargeBinary, nullable=False),
    Column("adopted_ms", BigInteger),
)

embedder_files = Table(
    "embedder_files", metadata, Column("digest", Text, primary_key=True), Column("content", LargeBinary, nullable=False)
)

rounds = Table(
    "rounds",
    metadata,
    Column("round_id", BigInteger, primary_key=True, autoincrement=False),
    Column("state", Text, nullable=False),
    Column("model_names", Text, nullable=False),
    Column("opened_ms", BigInteger, nullable=False),
    Column("deadline_ms", BigInteger, nullable=False),
    # The time to the seal. It passes only while a coordinator can write to the store.
    Column("remaining_ms", BigInteger, nullable=False, server_default="0"),
    Column("sealed_ms", BigInteger),
    Column("finished_ms", BigInteger),
    Column("table_version", BigInteger),
    Column("refusal_reason", Text),
    Column("hold_reason", Text),
    Column("approved_by", Text),  # The operator who has released the hold.
    Column("flagged_firms", Text, nullable=False),
    Column("build_owner", Text),
    Column("build_lease_ms", BigInteger, nullable=False),
    Column("build_claim_count", Integer, nullable=False),
    Column("build_failure_count", Integer, nullable=False),
    Column("is_discarded", Boolean, nullable=False, server_default=false()),  # No later round reuses its uploads.
    Column("finished_uptime_ms", BigInteger),  # The state's `uptime_ms` at `finished_ms`.
)

# One row per firm registered when the round opened. The rows with an `upload_digest` are the round's manifest.
participants = Table(
    "participants",
    metadata,
    Column("round_id", BigInteger, primary_key=True),
    Column("firm_id", Text, primary_key=True),
    Column("registered_weight", BigInteger, nullable=False),
    Column("credited_weight", BigInteger, nullable=False),
    Column("upload_digest", Text),
    Column("reused_round_id", BigInteger),  # The round whose upload represents an absent firm in this one's table.
    Column("token_digest", Text),  # Of the token that made the upload. Revision 0003 did not record it.
    Column("sent_ms", BigInteger),  # The client's own clock when it sent the upload.
    Column("received_ms", BigInteger),
    Index("participants_by_firm", "firm_id", "round_id"),
)

# `version` is the highest identifier at the time of the action.
round_actions = Table(
    "round_actions",
    metadata,
    Column("sequence", BigInteger, primary_key=True, autoincrement=False),
    Column("version", BigInteger, nullable=False),
    Column("time_ms", BigInteger, nullable=False),
    Column("operator", Text, nullable=False),
    Column("command", Text, nullable=False),
)

upload_contents = Table(
    "upload_contents",
    metadata,
    Column("round_id", BigInteger, primary_key=True),
    Column("firm_id", Text, primary_key=True),
    Column("content", LargeBinary, nullable=False),
)

routing_tables = Table(
    "routing_tables",
    metadata,
    Column("version", BigInteger, primary_key=True, autoincrement=False),
    Column("digest", Text, nullable=False),
    Column("published_ms", BigInteger, nullable=False),
    Column("cause", Text, nullable=False),
    Column("round_id", BigInteger, nullable=False),
    Column("model_count", Integer, nullable=False),
    Column("region_count", Integer, nullable=False),
    Column("size_bytes", BigInteger, nullable=False),
    Column("content", LargeBinary, nullable=False),
)

# The TableOrigin of each table. A table from before format version 6 has it only here.
table_origins = Table(
    "table_origins",
    metadata,
    Column("version", BigInteger, primary_key=True, autoincrement=False),
    Column("round_id", BigInteger, nullable=False),
    Column("sealed_ms", BigInteger, nullable=False),
    Column("built_version", BigInteger, nullable=False),
    Column("estimates_version", BigInteger, nullable=False),
)

# An outdated node may have an empty `node_id`.
nodes = Table(
    "node_polls",
    metadata,
    Column("member_name", Text, primary_key=True),
    Column("node_name", Text, primary_key=True),
    Column("node_id", Text, primary_key=True),
    Column("token_digest", Text, nullable=False),
    Column("table_version", BigInteger),
    Column("last_poll_ms", BigInteger, nullable=False),
    Column("protocol_version", Integer, nullable=False),
    Column("poll_uptime_ms", BigInteger, nullable=False, server_default="0"),
    Column("node_time_ms", BigInteger),  # The node's own clock at `last_poll_ms`.
)

# The JSON of each node's Blocks, if it has any. For a replaced token, `member_name` is its digest.
node_blocks = Table(
    "node_blocks",
    metadata,
    Column("member_name", Text, primary_key=True),
    Column("node_id", Text, primary_key=True),
    Column("blocks", Text, nullable=False),
)

# The reply to each recent admin request, so that a retry has no second effect.
admin_requests = Table(
    "admin_requests",
    metadata,
    Column("request_id", Text, primary_key=True),
    Column("created_ms", BigInteger, nullable=False),
    Column("reply", Text, nullable=False),
)

commit_barriers = define_barrier_table(metadata)
