"""PostgreSQL ends the session of a process that pauses in a transaction. The store then repeats the transaction."""

import functools
import time

import pytest
from sqlalchemy import Column, Integer, Table, func, insert, select

from fedrouter.database.interface import StoreUnavailableError
from fedrouter.firm_store import leases
from fedrouter.firm_store.core import FirmStore
from fedrouter.firm_store.topic import Topic
from fedrouter.formats.usage import FIRM_SCOPE, get_month
from fedrouter.integrations.usage.leases import Verdict
from fedrouter.integrations.usage.writer import Writer
from tests.support.cluster import wait_until

pytestmark = pytest.mark.replicated

TOPIC = Topic("pauses")
rows = Table("paused_rows", TOPIC.metadata, Column("value", Integer))


def wait_for_session_end(server, connection):
    backend_pid = connection.connection.driver_connection.info.backend_pid
    wait_until(lambda: not server.execute_statement(f"SELECT pid FROM pg_stat_activity WHERE pid = {backend_pid}"))


@TOPIC.procedure("exclusive", timeout_seconds=12)
def add_rows(connection, row_count, pause):
    connection.execute(insert(rows), [{"value": 0}])
    pause(connection)
    connection.execute(insert(rows), [{"value": value} for value in range(1, row_count)])
    return connection.scalar(select(func.count()).select_from(rows))


@pytest.mark.parametrize("row_count", [2, 20_000])
def test_transaction_takes_effect_once_after_a_pause(postgres_server, postgres_database_url, row_count):
    pauses = [functools.partial(wait_for_session_end, postgres_server)]
    with FirmStore(postgres_database_url) as store:
        assert store.run(add_rows, row_count, lambda connection: pauses and pauses.pop()(connection)) == row_count


def test_transaction_that_always_pauses_fails_without_an_effect(postgres_server, postgres_database_url):
    with FirmStore(postgres_database_url) as store:
        with pytest.raises(StoreUnavailableError):
            store.run(add_rows, 2, functools.partial(wait_for_session_end, postgres_server))
        assert store.run(add_rows, 2, lambda connection: None) == 2


def test_request_gets_its_lease_from_a_repeated_renewal(postgres_server, postgres_database_url, tmp_path, monkeypatch):
    def insert_rows(connection, table, *arguments):
        if table is leases.spend and reservation.is_held and not pauses:
            pauses.append(wait_for_session_end(postgres_server, connection))
        return original_insert_rows(connection, table, *arguments)

    original_insert_rows, pauses = leases.bulk.insert_rows, []
    monkeypatch.setattr(leases.renew_leases, "timeout_seconds", 12)
    with FirmStore(postgres_database_url, tmp_path) as store:
        writer = Writer(store, tmp_path, "node", time.time)
        writer.may_lease = True
        with writer.mutex:
            writer.leases.set_limits({FIRM_SCOPE: 100.0})
            reservation = writer.leases.create_reservation(get_month(time.time()), (FIRM_SCOPE,), 50.0)
            monkeypatch.setattr(leases.bulk, "insert_rows", insert_rows)
            assert writer.leases.request_reservation(reservation, time.monotonic(), False) is Verdict.WAITING
        wait_until(lambda: writer.commit_now() or reservation.verdict is Verdict.GRANTED, 40)
        writer.close()
    assert pauses
