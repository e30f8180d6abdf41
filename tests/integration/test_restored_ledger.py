"""A coordinator that is restored from a backup has lost its record of each firm's last upload."""

import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedrouter.client.erasure.reset import reset_ledger
from fedrouter.client.ledger.checkpoint import Checkpoint, get_checkpoint_path, load_checkpoint
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.upload.participant import join_rounds
from fedrouter.client.uploader import upload_log
from fedrouter.coordinator.backup import back_up_coordinator
from fedrouter.errors import LedgerError
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.usage import UsageRecord
from tests.support.client_logs import create_rows
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import MODELS, run_coordinator
from tests.support.usage import list_monthly_totals, write_records

ROWS = create_rows(900, models=MODELS)


@pytest.fixture
def firm(tmp_path):
    """Credentials for a restored coordinator that has lost the second of two uploads. `old-state` has lost it too."""
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        credentials = coordinator.admin.add_firm("firm", 100)
        coordinator.admin.add_firm("absent", 1)
        for row_count in (300, 600):
            coordinator.admin.open_round()
            upload_log(ROWS[:row_count], credentials, tmp_path / "state")
            coordinator.admin.cancel_round()
            if row_count == 300:
                back_up_coordinator(coordinator.directory, tmp_path / "backup")
                shutil.copytree(tmp_path / "state", tmp_path / "old-state")
    credentials.save(tmp_path / "firm.json")
    with run_coordinator(tmp_path / "backup") as coordinator:
        coordinator.admin.recover()
        coordinator.admin.open_round()
        yield credentials
    get_checkpoint_path(credentials).unlink(missing_ok=True)


def confirm_ledger(directory, name, *options, expected_status):
    options += "--credentials", directory / "firm.json", "--state-directory", directory / name
    run_command("client", "confirm-ledger", *options, expected_status=expected_status)


def test_old_ledger_is_refused_and_the_current_one_continues(firm, tmp_path):
    with pytest.raises(LedgerError, match="this machine has seen ledger_sequence=2"):
        upload_log(ROWS[:599], firm, tmp_path / "old-state")
    confirm_ledger(tmp_path, "old-state", expected_status=1)
    assert upload_log(ROWS, firm, tmp_path / "state").was_sent


def test_ledger_needs_a_confirmation_after_a_reboot(firm, tmp_path):
    get_checkpoint_path(firm).unlink()
    for name in ("old-state", "state"):
        with pytest.raises(LedgerError, match="confirm-ledger"):
            upload_log(ROWS, firm, tmp_path / name)
    confirm_ledger(tmp_path, "state", expected_status=0)
    assert upload_log(ROWS, firm, tmp_path / "state").was_sent


@pytest.mark.parametrize(("cause", "message"), [("reboot", "confirm-ledger"), ("replaced_token", "token")])
def test_erasure_that_the_coordinator_refuses_reaches_the_node(firm, tmp_path, cause, message):
    get_checkpoint_path(firm).unlink()
    if cause == "replaced_token":
        replace(firm, token="earlier").save(tmp_path / "firm.json")
    ((directory := tmp_path / "data") / "audit").mkdir(parents=True)
    with FirmStore(None, directory) as store:
        write_records(store, directory, [UsageRecord("d-4", int(time.time()), "a", "Acme", "", 10, 0, 10, 1.0, False)])
    options = "--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "state", "--json"
    result = run_command("client", "erase", "--client=Acme", "--data-directory", directory, *options, expected_status=1)
    assert [(total.client, total.cost) for total in list_monthly_totals(directory) if total.cost] == [("", 1.0)]
    assert "the rows are erased" in result.stdout and message in result.stdout


@pytest.mark.replicated
def test_ledger_in_a_firm_store_needs_a_confirmation_on_a_machine_with_an_earlier_upload(
    firm, tmp_path, postgres_database_url
):
    """The store gets the ledger of `old-state`, as from a backup."""
    upload, path = partial(upload_log, ROWS, firm, store_url=postgres_database_url), get_checkpoint_path(firm)
    latest_checkpoint = load_checkpoint(path)
    release = LedgerStore(tmp_path / "old-state").load_header().releases[-1]
    Checkpoint(release.sequence, release.ledger_digest).save(path)
    with pytest.raises(LedgerError, match="confirm-ledger"):
        upload(tmp_path / "old-state")
    latest_checkpoint.save(path)
    confirm_ledger(tmp_path, "old-state", f"--store-url={postgres_database_url}", expected_status=1)
    assert not path.with_suffix(".confirmed").exists()
    confirm_ledger(tmp_path, "state", f"--store-url={postgres_database_url}", expected_status=0)
    assert upload(tmp_path / "state").was_sent
    assert not path.with_suffix(".confirmed").exists()
    upload(tmp_path / "old-state")
    assert LedgerStore(tmp_path / "old-state").load_header().sequence == 3


@pytest.mark.replicated
def test_confirmation_does_not_cover_a_later_restore(tmp_path, postgres_database_url):
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        (credentials := coordinator.admin.add_firm("firm", 100)).save(tmp_path / "firm.json")
        upload = partial(upload_log, ROWS, credentials, tmp_path / "state", store_url=postgres_database_url)
        coordinator.admin.open_round()
        coordinator.admin.wait_for_round(upload().round_id)
        for name in ("first", "second"):
            back_up_coordinator(coordinator.directory, tmp_path / name)
    for name in ("first", "second"):
        with run_coordinator(tmp_path / name) as coordinator:
            coordinator.admin.recover()
            with pytest.raises(LedgerError, match="confirm-ledger"):
                upload()
            confirm_ledger(tmp_path, "state", f"--store-url={postgres_database_url}", expected_status=0)
    for path in (get_checkpoint_path(credentials), get_checkpoint_path(credentials).with_suffix(".confirmed")):
        path.unlink()


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_reset_of_an_old_ledger_releases_only_later_rows(firm, tmp_path, is_rebooted):
    if is_rebooted:
        get_checkpoint_path(firm).unlink()
    reset_ledger(ROWS[:600], firm, tmp_path / "old-state")
    assert upload_log(ROWS, firm, tmp_path / "old-state").statistics.released_query_count <= 300


def test_running_client_sends_again_an_upload_that_the_store_lost(tmp_path, caplog):
    caplog.set_level("INFO", join_rounds.__module__)
    stop_event, upload = threading.Event(), partial(upload_log, ROWS, state_directory=tmp_path / "state")
    with ThreadPoolExecutor(1) as executor:
        try:
            with run_coordinator(tmp_path / "coordinator") as coordinator:
                (credentials := coordinator.admin.add_firm("firm", 100)).save(tmp_path / "firm.json")
                coordinator.admin.add_firm("absent", 1)
                round_id = coordinator.admin.open_round().round_id
                coordinator_directory = coordinator.directory
            shutil.copytree(coordinator_directory, tmp_path / "snapshot")
            with run_coordinator(coordinator_directory):
                future = executor.submit(join_rounds, tmp_path / "firm.json", upload, stop_event, 0.05)
                wait_until(lambda: "upload_acknowledged" in caplog.messages)
            with run_coordinator(tmp_path / "snapshot") as coordinator:
                wait_until(lambda: coordinator.admin.get_status().restore_alarm)
                coordinator.admin.recover()
                coordinator.admin.open_round()
                wait_until(lambda: caplog.messages.count("upload_acknowledged") == 2)
        finally:
            stop_event.set()
    assert future.result()[0] == round_id < future.result()[1]
    get_checkpoint_path(credentials).unlink()


def test_stored_checkpoint_opens():
    assert load_checkpoint(Path(__file__).parents[1] / "fixtures/ledger-checkpoint-v1.json") == Checkpoint(3, "ab" * 32)
