"""One comparison of WAL permits one connection, and only if no connection was open during it."""

import contextlib
import fcntl
import os
import shutil
from pathlib import Path

import pytest

from fedrouter.cluster.store.receiver_gate import Permit, ReceiverGate
from fedrouter.errors import RetryLaterError
from tests.support.cluster import wait_until


@pytest.fixture
def gate():
    with contextlib.closing(ReceiverGate()) as gate:
        yield gate


def try_connection(gate):
    """Read the service file as libpq does. It is absent for a moment after each attempt."""
    while True:
        with contextlib.suppress(FileNotFoundError), open(gate.server_environment["PGSERVICEFILE"]) as service_file:
            return service_file.read() == f"[{gate.server_environment['PGSERVICE']}]\noptions=-c role=none\n"


def test_permit_is_used_once(gate):
    assert [try_connection(gate) for _ in range(2)] == [False, False]
    for _ in range(50):
        gate.permit = Permit(gate.idle_period)
        assert [try_connection(gate) for _ in range(3)] == [True, False, False]


def test_comparison_that_overlaps_a_connection_permits_nothing(gate):
    try_connection(gate)
    period_before_connection = gate.idle_period
    gate.permit = Permit(period_before_connection)
    assert try_connection(gate)
    for period in (gate.idle_period, period_before_connection):
        gate.permit = Permit(period)
        assert [try_connection(gate) for _ in range(2)] == [False, False]


def test_directory_is_locked_against_cleaners_and_its_deletion_is_noticed(gate):
    path = Path(gate.server_environment["PGSERVICEFILE"])
    descriptor = os.open(path.parent, os.O_RDONLY)
    with pytest.raises(BlockingIOError):
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(descriptor)
    wait_until(path.exists)
    gate.check_files()
    shutil.rmtree(path.parent)
    with pytest.raises(RetryLaterError, match="deleted"):
        gate.check_files()
