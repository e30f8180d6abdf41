"""A backup of the ledger gets an erasure that followed a move of the log."""

import shutil

import pytest

from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger.checkpoint import get_checkpoint_path
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.uploader import upload_log
from fedrouter.errors import LedgerError, RetryLaterError
from tests.integration.test_ledger_replay import Firm
from tests.support.coordinator import run_coordinator


@pytest.fixture
def firm(tmp_path):
    """`backup` is a copy of `state` after the first upload. Their parent directory, with the log, is then renamed."""
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        (directory := tmp_path / "old").mkdir()
        (firm := Firm(directory, coordinator.admin)).upload_file(0)
        shutil.copytree(directory / "state", directory / "backup")
        firm.directory = directory.rename(tmp_path / "new")
        yield firm
    get_checkpoint_path(firm.credentials).unlink(missing_ok=True)


def assert_backup_gets_erasure(firm, credentials):
    erase_rows(firm.directory / "state", {"client": ["client-0"]}, credentials)
    firm.upload_file(None, "backup")
    backup, original = (LedgerStore(firm.directory / name).load_header() for name in ("backup", "state"))
    assert original.erasures and backup.erasures == original.erasures


@pytest.mark.parametrize(
    "is_announced",
    [
        pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=LedgerError, reason="the backup is refused")),
        pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the erasure is lost")),
    ],
)
def test_backup_gets_an_erasure_that_directly_follows_a_move_of_the_log(firm, is_announced):
    assert_backup_gets_erasure(firm, firm.credentials if is_announced else None)


def test_backup_gets_an_erasure_once_a_run_has_recorded_the_new_log_location(firm):
    with pytest.raises(RetryLaterError, match="no round is open"):
        upload_log(firm.directory / "logs", firm.credentials, firm.directory / "state")
    assert_backup_gets_erasure(firm, firm.credentials)
