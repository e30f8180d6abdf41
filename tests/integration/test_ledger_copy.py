"""With a shared firm store, any client continues the one ledger."""

import errno
import json
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest

from fedrouter import summarize_log
from fedrouter.client.erasure.erase import erase_rows
from fedrouter.client.ledger import state as ledger_state
from fedrouter.client.ledger import store as ledger_store
from fedrouter.client.ledger.checkpoint import get_checkpoint_path
from fedrouter.client.ledger.state import WithholdReason
from fedrouter.client.ledger.store import LedgerStore
from fedrouter.client.settings import ReleaseSettings
from fedrouter.client.upload.session import LedgerSession
from fedrouter.client.uploader import upload_log
from fedrouter.errors import LedgerError, RetryLaterError
from fedrouter.firm_store import ledger as stored
from fedrouter.firm_store.core import FirmStore
from fedrouter.formats.summary import Summary
from fedrouter.http.transport import CoordinatorConnection
from tests.integration.test_ledger_replay import Firm
from tests.support.client_logs import create_rows, get_topic_centers
from tests.support.cluster import FEDROUTER_COMMAND, run_command
from tests.support.coordinator import MODELS, run_coordinator
from tests.support.firm_store import save_store_backup, stop_database

pytestmark = pytest.mark.replicated


@pytest.fixture
def firm(tmp_path, postgres_database_url, monkeypatch):
    """`backup` is a copy of `state` after the first upload. Small blocks give a small ledger many."""
    monkeypatch.setattr(ledger_store, "BLOCK_SIZE", 4096)
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        (firm := Firm(tmp_path, coordinator.admin, postgres_database_url)).upload_file(0)
        firm.admin = coordinator.admin
        firm.credentials.save(tmp_path / "firm.json")
        shutil.copytree(tmp_path / "state", tmp_path / "backup")
        yield firm
    get_checkpoint_path(firm.credentials).unlink(missing_ok=True)


def load_ledger(firm, state_name):
    store = LedgerStore(firm.directory / state_name, firm.store_url)
    with store.hold_lock():
        return store.load_ledger()


def read_stored_bytes(firm):
    with FirmStore(firm.store_url) as store:
        revision, names = store.run(stored.list_files)
        return store.run(stored.load_manifest, revision) + b"".join(store.run(stored.load_files, names).values())


def assert_erased(firm, state_name):
    """The last upload has the topics of the other clients, but not that of `client-0`."""
    centroids = Summary.from_bytes(firm.read_uploads(state_name)[-1]).centroids
    assert set((centroids @ get_topic_centers(4).T).argmax(axis=1)) == {1, 2, 3}


@pytest.mark.parametrize("state_name", ["backup", "empty"])
def test_command_continues_on_an_old_or_empty_disk(firm, state_name):
    firm.upload_file(1)
    erase_rows(firm.directory / "state", {"client": ["client-0"]}, firm.credentials, store_url=firm.store_url)
    firm.upload_file(None)
    expected = Summary.from_bytes(firm.read_uploads("state")[-1])
    shutil.rmtree(firm.directory / "state")
    get_checkpoint_path(firm.credentials).unlink()
    firm.admin.open_round()
    options = "--state-directory", firm.directory / state_name, "--store-url", firm.store_url
    run_command("client", "upload", firm.directory / "logs", "--credentials", firm.directory / "firm.json", *options)

    assert_erased(firm, state_name)
    summary = Summary.from_bytes(firm.read_uploads(state_name)[-1])
    assert summary.counts.sum() >= expected.counts.sum() > 300
    history = json.loads(run_command("client", "history", *options, "--json").stdout)
    assert [entry["is_acknowledged"] for entry in history if entry["kind"] == "upload"] == [True] * 4


def test_damaged_files_are_fetched_again(firm):
    (firm.directory / "state/ledger").write_bytes(b"damaged")
    first_block, second_block, *_ = (firm.directory / "state/blocks").iterdir()
    first_block.write_bytes(bytes(4096))
    second_block.unlink()
    firm.upload_file(1)
    assert LedgerStore(firm.directory / "state").load_ledger().queries.count == 600


def test_commit_sends_only_changed_blocks(firm, monkeypatch):
    sent_names, run = [], FirmStore.run

    def run_and_record(store, target, *arguments):
        sent_names.extend(arguments[1] if target is stored.add_files else ())
        return run(store, target, *arguments)

    monkeypatch.setattr(FirmStore, "run", run_and_record)
    firm.upload_file(1)
    old, new = (
        {f"blocks/{path.name}" for path in firm.directory.glob(f"{name}/blocks/*")} for name in ("backup", "state")
    )
    assert old & new
    assert sorted(sent_names) == sorted(new - old | {"uploads/00000001.receipt.json"})


def test_nothing_is_sent_or_committed_unless_the_store_has_the_ledger(firm):
    def erase_on_another_machine(*_):
        erase_rows(firm.directory / "other", {"client": ["client-0"]}, store_url=firm.store_url)

    create_rows(300, 1, models=MODELS).write_parquet(firm.directory / "logs/1.parquet")
    round_id = firm.admin.open_round().round_id
    with pytest.raises(RetryLaterError, match="another client changed the ledger"):
        upload_log(
            firm.directory / "logs", firm.credentials, firm.directory / "state", store_url=firm.store_url,
            settings=ReleaseSettings(report_progress=erase_on_another_machine),
        )  # fmt: skip
    assert LedgerStore(firm.directory / "state").load_header().sequence == 1
    assert firm.admin.get_round(round_id).state == "open"  # The only firm's upload would have sealed it.

    upload_log(firm.directory / "logs", firm.credentials, firm.directory / "state", store_url=firm.store_url)
    assert_erased(firm, "state")


def test_upload_waits_while_the_store_is_down(firm, postgres_server):
    round_id = firm.admin.open_round().round_id
    with stop_database(postgres_server, firm.store_url), pytest.raises(RetryLaterError):
        upload_log(firm.directory / "logs", firm.credentials, firm.directory / "state", store_url=firm.store_url)
    assert firm.admin.get_round(round_id).upload_count == 0


def test_client_that_fails_after_the_commit_in_the_store_continues(firm, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(OSError, match="No space"):
        patch.setattr(LedgerStore, "commit_manifest", Mock(side_effect=OSError(errno.ENOSPC, "No space left")))
        firm.upload_file(1)
    result = upload_log(firm.directory / "logs", firm.credentials, firm.directory / "state", store_url=firm.store_url)
    assert (result.was_sent, result.statistics.read_row_count, result.statistics.row_count) == (True, 0, 600)


def test_two_clients_take_turns_on_one_ledger(firm):
    for seed, state_name in enumerate(("other", "state", "other"), 1):
        firm.upload_file(seed, state_name)
    first, second = (load_ledger(firm, name) for name in ("state", "other"))
    assert first.header == second.header
    assert (first.header.sequence, first.queries.count) == (4, 1200)


def test_client_retries_if_another_uploads_between_its_reads_of_the_store_and_the_coordinator(firm):
    store = LedgerStore(firm.directory / "state", firm.store_url)
    with CoordinatorConnection(firm.credentials) as connection, pytest.raises(RetryLaterError), store.hold_lock():
        firm.upload_file(1, "other")
        LedgerSession(connection, store).check_ledger(store.load_header())


def test_concurrent_commands_upload_once_in_each_round(firm):
    def run_upload(state_name):
        options = "--credentials", "firm.json", "--state-directory", state_name, "--store-url", firm.store_url
        command = [*FEDROUTER_COMMAND, "client", "upload", "logs", *options]
        return subprocess.run(command, cwd=firm.directory, capture_output=True, timeout=120, check=False).returncode

    with ThreadPoolExecutor(2) as executor:
        for seed in (1, 2):
            create_rows(300, seed, models=MODELS).write_parquet(firm.directory / f"logs/{seed}.parquet")
            round_id = firm.admin.open_round().round_id
            assert sorted(executor.map(run_upload, ("state", "other"))) in ([0, 0], [0, 75])
            assert firm.admin.wait_for_round(round_id).state == "published"
    assert load_ledger(firm, "state").header == load_ledger(firm, "other").header


def test_erasure_without_a_state_directory_deletes_a_waiting_embedding_from_the_store(firm):
    create_rows(3, 5, topics=[7], models=MODELS).write_parquet(firm.directory / "logs/few.parquet")
    firm.upload_file(None)
    embedding = load_ledger(firm, "state").waiting_embeddings.values[-1].tobytes()
    assert embedding in read_stored_bytes(firm)
    run_command("client", "erase", "--client", "client-7", "--store-url", firm.store_url)

    assert embedding not in read_stored_bytes(firm)
    reasons = load_ledger(firm, "state").queries.values["withhold_reasons"]
    assert np.count_nonzero(reasons & WithholdReason.ERASED.value) == 3


def test_erasure_without_the_store_on_an_old_disk_reaches_the_current_ledger(firm):
    firm.upload_file(1)
    erase_rows(firm.directory / "backup", {"client": ["client-0"]})
    firm.upload_file(None, "backup")
    assert_erased(firm, "backup")


@pytest.mark.parametrize("is_announced", [True, False])
def test_ledger_that_the_coordinator_has_recorded_prevails_after_a_restore_of_the_store(firm, is_announced):
    """Another machine forks the restored ledger by an erasure. The first has no record but its state directory."""
    with FirmStore(firm.store_url) as store:
        revision, names = store.run(stored.list_files)
        manifest, files = store.run(stored.load_manifest, revision), store.run(stored.load_files, names)
        credentials = [firm.credentials, None][:: 1 if is_announced else -1]
        erase_rows(firm.directory / "state", {"client": ["client-0"]}, credentials[0], store_url=firm.store_url)
        later_revision, later_names = store.run(stored.list_files)
        store.run(stored.add_files, later_revision, {name: files[name] for name in names - later_names})
        store.run(stored.replace_manifest, later_revision, revision, manifest, names)
    erase_rows(firm.directory / "other", {"client": ["nobody"]}, credentials[1], store_url=firm.store_url)
    get_checkpoint_path(firm.credentials).unlink()
    for state_name in ("state", "other"):
        firm.upload_file(None, state_name)
        assert_erased(firm, state_name)


def lose_answer_in_a_restore(firm):
    """The restored store has the hold of 300 rows, but only `state` has the answer."""
    firm.upload_file(1, settings=ReleaseSettings(append_only=False))
    restore_store = save_store_backup(firm.store_url)
    options = "--state-directory", firm.directory / "state", "--store-url", firm.store_url
    run_command("client", "holds", "resolve", 1, "--rewritten", *options)
    restore_store()


def count_uploaded_evaluations(firm, state_name):
    firm.upload_file(None, state_name)
    return Summary.from_bytes(firm.read_uploads(state_name)[-1]).counts.sum()


def test_rewritten_answer_outlasts_a_restore_and_an_erasure_on_another_machine(firm):
    lose_answer_in_a_restore(firm)
    erase_rows(firm.directory / "other", {"client": ["nobody"]}, firm.credentials, store_url=firm.store_url)
    assert 250 < count_uploaded_evaluations(firm, "state") <= 300


def test_rewritten_answer_in_a_restored_store_outlasts_the_ledger_that_replaces_it(firm):
    firm.upload_file(1, settings=ReleaseSettings(append_only=False))
    restore_store = save_store_backup(firm.store_url)
    erase_rows(firm.directory / "state", {"client": ["nobody"]}, firm.credentials, store_url=firm.store_url)
    restore_store()
    options = "--state-directory", firm.directory / "other", "--store-url", firm.store_url
    run_command("client", "holds", "resolve", 1, "--rewritten", *options)
    assert 250 < count_uploaded_evaluations(firm, "state") <= 300


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the coordinator learns of an answer only with an upload")
def test_rewritten_answer_outlasts_a_restore_and_an_upload_of_another_machine(firm):
    lose_answer_in_a_restore(firm)
    assert count_uploaded_evaluations(firm, "other") <= 300


def test_fork_is_refused_after_the_store_has_dropped_the_upload_with_its_sequence_number(firm, monkeypatch):
    monkeypatch.setattr(ledger_state, "RECENT_UPLOAD_COUNT", 1)
    rows = create_rows(300, 0, models=MODELS) + create_rows(300, 2, models=MODELS)
    summarize_log(rows, firm_id="firm", models=MODELS, state_directory=firm.directory / "backup")
    for day in (0, 0, 5):
        monkeypatch.setattr(ledger_state, "get_time_ms", lambda day=day: (30_000 + day) * 86_400_000)
        firm.upload_file(None)
    assert load_ledger(firm, "state").header.is_dropped(2)
    with pytest.raises(LedgerError, match="each has an upload that the other lacks"):
        load_ledger(firm, "backup")


def test_upload_without_the_store_is_copied_later_and_a_fork_is_refused(firm):
    store_url, firm.store_url = firm.store_url, None
    firm.upload_file(1)
    rows = create_rows(300, 0, models=MODELS) + create_rows(300, 2, models=MODELS)
    summarize_log(rows, firm_id="firm", models=MODELS, state_directory=firm.directory / "backup")
    firm.store_url = store_url
    assert [load_ledger(firm, name).header.sequence for name in ("state", "empty")] == [2, 2]
    with pytest.raises(LedgerError, match="each has an upload that the other lacks"):
        load_ledger(firm, "backup")
