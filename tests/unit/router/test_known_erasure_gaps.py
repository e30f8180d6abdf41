"""What an erasure still leaves. See journal/bug-what-an-erasure-leaves.md."""

import contextlib
import secrets

import numpy as np
import pytest

from fedrouter import summarize_log
from fedrouter.cli.firm_erasure import FirmErasure
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.errors import FedRouterError
from fedrouter.firm_store import usage
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.usage_erasure import UsageLabels
from fedrouter.formats.erasure_log import create_erasure_entry
from fedrouter.formats.usage import create_free_record
from fedrouter.router.erasure.records import AuditStore
from fedrouter.router.in_process import Router
from tests.support.client_logs import MODELS, create_rows
from tests.support.firm_store import run_statement
from tests.support.routing import create_embeddings


def mark_known_gap(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_known_gap("nothing lists a firm's lone nodes")
def test_erasure_that_succeeds_has_reached_every_lone_node(publisher, tmp_path):
    publisher.publish_table(5)
    for directory in (directories := [tmp_path / "first", tmp_path / "second"]):
        with Router(publisher.credentials_path, directory, floor_directory=tmp_path / "floor") as router:
            router.route_batch(create_embeddings(3), client="Acme")
    with contextlib.suppress(FedRouterError):
        FirmErasure(None, directories[:1], lambda _: False).erase_identifiers({"client": ["Acme"]})
        assert not AuditStore(directories[1]).find_records(create_erasure_entry({"client": ["Acme"]})).record_count


@mark_known_gap("the scores identify a rewritten copy of an erased row")
def test_ledger_keeps_no_score_of_an_erased_and_deleted_row(tmp_path):
    rows, options = create_rows(400), {"firm_id": "f", "models": MODELS, "state_directory": tmp_path}
    erased_rows = create_rows(40, seed=1).replace_columns(client="Acme")
    summarize_log(rows + erased_rows, **options)
    erase_rows(tmp_path, {"client": ["Acme"]})
    summarize_log(rows, **options)
    scores = LedgerStore(tmp_path).load_ledger().evaluations.values["logged_quality"]
    assert not np.isin(erased_rows.quality.astype(np.float32), scores[len(rows) :]).any()


@pytest.mark.replicated
@mark_known_gap("no statement overwrites a dead row or the WAL")
def test_files_of_postgres_keep_no_erased_label(postgres_server):
    label, store_url = secrets.token_hex(8), postgres_server.create_database()
    with FirmStore(store_url) as store:
        store.run(usage.add_batch, usage.Batch("writer", [create_free_record("embedding", "", "", label, "")], []))
        UsageLabels(store).redact_records(create_erasure_entry({"client": [label]}))
    run_statement(store_url, "VACUUM FULL usage_records, usage_totals")
    ((name,),) = run_statement(store_url, "SELECT pg_walfile_name(pg_current_wal_lsn())")
    # The log may have moved on to its next file.
    paths = sorted(path for path in (postgres_server.data_path / "pg_wal").iterdir() if path.name <= name)[-2:]
    assert not any(label.encode() in path.read_bytes() for path in paths)
