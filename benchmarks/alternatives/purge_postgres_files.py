"""Lists the files of PostgreSQL that keep an erased label after each statement that could remove it.

See journal/bug-what-an-erasure-leaves.md.
"""

import secrets
import tempfile
from pathlib import Path

from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.usage_erasure import UsageLabels
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.usage import create_free_record
from tests.support.postgres import run_postgres_server

# Each switch needs a record in the new segment, and a checkpoint keeps the segment of its own start.
SWITCH_STATEMENTS = ("SELECT pg_switch_wal()", "CHECKPOINT") * 2


def list_directories(server, label):
    paths = (path for path in server.data_path.rglob("*") if path.is_file() and label.encode() in path.read_bytes())
    return sorted({path.relative_to(server.data_path).parts[0] for path in paths})


def run_statements(directory, settings):
    with run_postgres_server(directory, extra_settings=settings) as server:
        label, url = secrets.token_hex(8), server.create_database()
        with FirmStore(url) as store:
            store.run(usage.add_batch, usage.Batch("writer", [create_free_record("embedding", "", "", label, "")], []))
            server.execute_statement("CHECKPOINT")
            UsageLabels(store).redact_records(create_erasure_entry({"client": [label]}))
        for statements in ("CHECKPOINT",), ("VACUUM", "CHECKPOINT"), ("VACUUM FULL", "CHECKPOINT"), SWITCH_STATEMENTS:
            for statement in statements:
                server.execute_statement(statement, url.rpartition("/")[2])
            print(f"{settings}, after {statements[0]}: {list_directories(server, label)}")


if __name__ == "__main__":
    for server_settings in [], ["wal_recycle=off"], ["wal_recycle=off", "wal_keep_size=1GB"]:
        with tempfile.TemporaryDirectory() as name:
            run_statements(Path(name), server_settings)
