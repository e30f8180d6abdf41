"""Backups, restore detection and recovery."""

import errno
import shutil
from unittest import mock
from unittest.mock import Mock

import pytest

from fedrouter.coordinator.backup import back_up_coordinator, restore_coordinator
from fedrouter.coordinator.settings import Settings, initialize_coordinator, rotate_admin_token, rotate_signing_key
from fedrouter.coordinator.store import builds, federation, members, rounds, tables
from fedrouter.coordinator.store.change_log import read_admin_change_log
from fedrouter.coordinator.store.recovery import (
    adopt_changes,
    adopt_table,
    check_proof,
    recover_store,
)
from fedrouter.coordinator.store.state import RestoreDetectedError
from fedrouter.errors import ConflictError, InvalidInputError, RetryLaterError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.credentials import Credentials
from fedrouter.formats.messages import LedgerAdvance
from fedrouter.formats.proofs import Receipt, TableProof
from fedrouter.formats.signatures import generate_private_key
from tests.support.coordinator import MODELS, get_caller
from tests.support.samples import create_table_data


def get_alarm(driver):
    return driver.run(federation.get_status, api.Request()).restore_alarm


def advance_ledger(driver, expected, new):
    driver.advance_ledger(get_caller("x"), LedgerAdvance(expected, new, f"{new:064x}"))


def test_known_proofs_raise_no_alarm(driver):
    driver.add_firms(x=100)
    record = driver.publish_round()
    receipt = driver.upload("x", record.round_id)
    check_proof(driver.store, receipt)
    check_proof(driver.store, driver.read_table(record.version)[1])
    driver.upload("x", driver.open_round(), latest_receipt=receipt)
    assert get_alarm(driver) is None


@pytest.mark.parametrize("kind", ["table", "other content", "receipt", "receipt in upload"])
def test_lost_proof_freezes_the_store_until_recovery(driver, kind):
    driver.add_firms(x=100)
    old = driver.publish_round()
    round_id = driver.seal_full_round()
    # The lost store's clock was an hour ahead.
    identifier = old.version if kind == "other content" else driver.now_ms + 3_600_000
    proof = Receipt(identifier, "x", "0" * 64, 1) if "receipt" in kind else TableProof(identifier, "0" * 64)
    with pytest.raises(RestoreDetectedError, match=str(identifier)):
        if kind == "receipt in upload":
            driver.upload("x", round_id, latest_receipt=proof.sign(driver.store.private_key))
        else:
            check_proof(driver.store, proof)
    for function, *arguments in (
        (driver.run, builds.publish_round, round_id, create_table_data(), {}),
        (driver.run, tables.republish_table, api.TableSelector(old.version)),
        (driver.read_status, get_caller("x")),
        (driver.advance_ledger, get_caller("x"), LedgerAdvance(0, 1, "0" * 64)),
    ):
        with pytest.raises(RestoreDetectedError):
            function(*arguments)
    assert driver.run(tables.retire_model, api.ModelSelector("a")).table_version is None
    assert driver.list_tables() == [old]

    recovery = driver.run(recover_store, api.Request())
    assert recovery.refused_round_id == round_id
    assert recovery.table_version > identifier
    assert [model.name for model in driver.read_table(recovery.table_version)[0].header.models] == ["b", "c"]
    check_proof(driver.store, proof)
    assert get_alarm(driver) is None
    assert driver.open_round() > identifier


def test_recovery_lets_a_ledger_that_is_ahead_continue_once(driver):
    driver.add_firms(x=100)
    advance_ledger(driver, 0, 2)
    with pytest.raises(ConflictError, match="admin recover"):
        advance_ledger(driver, 5, 6)
    driver.run(recover_store, api.Request())
    with pytest.raises(ConflictError):
        advance_ledger(driver, 1, 6)
    advance_ledger(driver, 5, 6)
    with pytest.raises(ConflictError):
        advance_ledger(driver, 8, 9)


def test_backup_holds_everything_and_starts_frozen(driver, open_driver, tmp_path):
    driver.add_firms(x=100, y=100)
    record = driver.publish_round()
    round_id = driver.open_round()
    receipt = driver.upload("x", round_id)
    report = back_up_coordinator(driver.directory, tmp_path / "backup")
    assert (report.round_count, report.table_count, report.upload_count) == (2, 1, 3)
    assert get_alarm(driver) is None
    copy = open_driver(tmp_path / "backup")
    assert "backup" in get_alarm(copy)
    assert copy.run(rounds.list_rounds, api.Page()) == driver.run(rounds.list_rounds, api.Page())
    assert copy.read_table(record.version)[1] == driver.read_table(record.version)[1]
    assert (copy.upload("x", round_id), copy.list_stored_uploads(round_id, "x")) == (receipt, ["x"])
    with pytest.raises(RestoreDetectedError):
        copy.upload("y", round_id)
    with pytest.raises(ConflictError, match="not empty"):
        back_up_coordinator(driver.directory, tmp_path / "backup")
    assert copy.list_tables() == [record]


def test_recovery_reuses_no_version_after_the_clock_was_ahead(driver, open_driver, tmp_path):
    driver.add_firms(x=100)
    driver.now_ms += 3_600_000
    driver.publish_round()
    driver.now_ms -= 3_600_000
    back_up_coordinator(driver.directory, tmp_path / "backup")
    lost_versions = [driver.publish_round().version for _ in range(3)]
    restored = open_driver(tmp_path / "backup")
    restored.now_ms = driver.now_ms
    assert restored.run(recover_store, api.Request()).table_version > max(lost_versions)


@pytest.mark.parametrize("delay_ms", [10, 10_007, 86_400_000])
def test_unnoticed_restore_publishes_above_lost_versions_after_a_clock_step(open_driver, tmp_path, delay_ms):
    initialize_coordinator(tmp_path / "store", MODELS, ["http://127.0.0.1:1"])
    driver = open_driver(tmp_path / "store")
    driver.add_firms(x=100)
    for step_ms in (86_400_000, 1000 - 86_400_000):
        driver.publish_round()
        driver.now_ms += step_ms
    shutil.copytree(driver.directory, tmp_path / "snapshot")
    lost_version = driver.publish_round().version
    restored = open_driver(tmp_path / "snapshot", driver.now_ms + delay_ms)
    assert restored.publish_round(seed=1).version > lost_version


def test_adoption_keeps_the_later_change_of_each_key(driver, open_driver, tmp_path):
    back_up_coordinator(driver.directory, tmp_path / "backup")
    driver.run(tables.set_price, api.NewPrice("a", 2))
    driver.run(tables.set_price, api.NewPrice("b", 2))
    driver.run(tables.add_model, api.NewModel("d", 100, 1, 2))
    restored = open_driver(tmp_path / "backup", driver.now_ms + 1000)
    restored.run(tables.set_price, api.NewPrice("a", 3))
    restored.run(tables.set_context_size, api.NewContextSize("b", 200))
    lost_changes = driver.run(federation.read_snapshot, None).change_log.changes
    assert [restored.run(adopt_changes, lost_changes) for _ in range(2)] == [5, 0]
    models = restored.run(federation.get_status, api.Request()).models
    assert [(model.price_factor, model.context_tokens, model.input_price) for model in models] == [
        (3, None, None), (2, 200, None), (1, None, None), (1, 100, 1),
    ]  # fmt: skip


def test_admin_copy_returns_enrolments_tokens_and_weights(driver, open_driver, tmp_path):
    driver.add_firms(x=100, y=100, rejoined=100)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    driver.add_firms(new=300, revoked=400)
    driver.run(members.set_weight, api.WeightChange("x", 200))
    driver.run(members.replace_token, api.NewToken("firm", "y", "1" * 64, 0))
    driver.run(members.revoke_member, api.MemberName("firm", "revoked"))
    driver.run(members.remove_member, api.MemberName("firm", "rejoined"))
    entries = api.NewMember("firm", "rejoined", "2" * 64, 500), api.NewMember("node", "edge", "3" * 64, firm="new")
    driver.run(members.add_members, api.NewMembers(entries))
    restored = open_driver(tmp_path / "backup", driver.now_ms + 1000)
    restored.run(adopt_changes, driver.run(read_admin_change_log).changes)
    assert restored.run(federation.read_snapshot, None).callers == driver.run(federation.read_snapshot, None).callers
    weights = {firm.name: firm.sample_weight for firm in restored.run(members.list_firms, api.Request())}
    assert weights == {"new": 300, "rejoined": 500, "revoked": 400, "x": 200, "y": 100}


def test_lost_enrolment_undoes_no_later_revocation(driver, open_driver, tmp_path):
    driver.add_firms(x=100, y=100)
    back_up_coordinator(driver.directory, tmp_path / "backup")
    driver.add_firms(new=300, revoked=400)
    driver.run(members.replace_token, api.NewToken("firm", "x", "1" * 64, 0))
    driver.run(members.add_members, api.NewMembers((api.NewMember("node", "edge", "3" * 64, firm="y"),)))
    outdated_copy = driver.run(read_admin_change_log)
    driver.run(members.revoke_member, api.MemberName("firm", "revoked"))
    restored = open_driver(tmp_path / "backup", driver.now_ms + 1000)
    restored.run(adopt_changes, driver.run(federation.read_snapshot, None).change_log.changes)
    restored.run(recover_store, api.Request())
    restored.run(members.revoke_member, api.MemberName("firm", "x"))
    restored.run(members.remove_member, api.MemberName("firm", "y"))
    restored.run(adopt_changes, outdated_copy.changes)
    assert {caller.name for caller in restored.run(federation.read_snapshot, None).callers.values()} == {"admin", "new"}
    assert restored.read_status(get_caller("new")).is_ledger_restored


def test_table_alone_proves_a_retirement_and_a_price(driver, open_driver, tmp_path):
    driver.add_firms(x=100)
    driver.publish_round()
    back_up_coordinator(driver.directory, tmp_path / "backup")
    driver.run(tables.set_price, api.NewPrice("b", 2))
    version = driver.run(tables.retire_model, api.ModelSelector("a")).table_version
    restored = open_driver(tmp_path / "backup", driver.now_ms + 1000)
    restored.run(tables.add_model, api.NewModel("d"))
    restored.run(adopt_table, *driver.read_table(version), driver.run(tables.read_table_content, version))
    pool = restored.read_table(restored.run(recover_store, api.Request()).table_version)[0].header.models
    assert [(model.name, model.price_factor) for model in pool] == [("b", 2), ("c", 1), ("d", 1)]


def test_recovery_needs_a_signing_key_that_was_rotated_after_the_backup(driver, open_driver, tmp_path):
    driver.add_firms(x=100)
    driver.publish_round()
    back_up_coordinator(driver.directory, tmp_path / "backup")
    version = rotate_signing_key(driver.directory)
    with pytest.raises(RetryLaterError, match="copy the new"):
        driver.open_round()
    restored = open_driver(tmp_path / "backup")
    restored.run(adopt_table, *driver.read_table(version), driver.run(tables.read_table_content, version))
    with pytest.raises(ConflictError, match="rotated"):
        restored.run(recover_store, api.Request())
    shutil.copy(driver.directory / "signing.key", restored.directory)
    restored.store.reload_private_key()
    assert restored.run(recover_store, api.Request()).table_version > version


def test_status_marks_a_restored_ledger_record_until_the_firm_advances(driver):
    def is_restored(name):
        return driver.read_status(get_caller(name)).is_ledger_restored

    driver.add_firms(x=100)
    assert not is_restored("x")
    driver.run(recover_store, api.Request())
    driver.add_firms(y=100)
    assert (is_restored("x"), is_restored("y")) == (True, False)
    advance_ledger(driver, 0, 1)
    assert not is_restored("x")


def test_restore_fills_an_empty_database(database_url, open_driver, tmp_path):
    initialize_coordinator(tmp_path / "source", MODELS, ["http://127.0.0.1:1"])
    source = open_driver(tmp_path / "source")
    source.add_firms(x=100)
    record = source.publish_round()
    back_up_coordinator(source.directory, tmp_path / "backup")
    shutil.rmtree(source.directory)
    restore_coordinator(tmp_path / "backup", tmp_path / "restored", database_url)
    restored = open_driver(tmp_path / "restored")
    assert restored.run(recover_store, api.Request()).table_version > record.version
    assert restored.publish_round().round_id > record.round_id
    if database_url is not None:
        with pytest.raises(ConflictError, match="already holds"):
            restore_coordinator(tmp_path / "backup", tmp_path / "second", database_url)
        assert len(restored.list_tables()) == 3


def test_store_refuses_another_signing_key(driver):
    driver.store.private_key = generate_private_key()
    with pytest.raises(InvalidInputError, match="another federation"):
        driver.run(federation.open_federation)


def test_interrupted_initialization_can_be_repeated(driver, database_url):
    arguments = driver.directory, MODELS, ["http://127.0.0.1:1"]
    with pytest.raises(ConflictError, match="already holds"):
        initialize_coordinator(*arguments, database_url=database_url)
    (driver.directory / "settings.json").unlink()
    credentials = initialize_coordinator(*arguments, database_url=database_url)
    assert credentials.public_key == driver.public_key


def test_read_only_backup_is_restored_without_a_write_to_it(open_driver, tmp_path, database_url, monkeypatch):
    initialize_coordinator(tmp_path / "source", MODELS, ["http://127.0.0.1:1"])
    source, backup = open_driver(tmp_path / "source"), tmp_path / "backup"
    source.add_firms(x=100)
    record = source.publish_round()
    back_up_coordinator(source.directory, backup)
    (backup / "store.sqlite.lock").unlink()
    # File modes do not bind root.
    monkeypatch.setattr("os.access", lambda path, mode: path != backup)
    contents = {path: path.read_bytes() for path in backup.iterdir()}
    restore_coordinator(backup, tmp_path / "restored", database_url)
    assert {path: path.read_bytes() for path in backup.iterdir()} == contents
    assert open_driver(tmp_path / "restored").list_tables() == [record]


def test_admin_token_stays_valid_if_its_successor_cannot_be_saved(driver, monkeypatch):
    callers = driver.run(federation.read_snapshot, None).callers
    monkeypatch.setattr(Credentials, "save", Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
    with pytest.raises(OSError, match="No space"):
        rotate_admin_token(driver.directory)
    assert driver.run(federation.read_snapshot, None).callers == callers


@pytest.mark.parametrize("database_url", [None], ids=["sqlite"])
def test_killed_restore_can_be_repeated_and_is_not_initialized(driver, open_driver, tmp_path, monkeypatch):
    driver.add_firms(x=100)
    record, directory = driver.publish_round(), tmp_path / "restored"
    back_up_coordinator(driver.directory, tmp_path / "backup")
    with monkeypatch.context() as patch:
        # The files at this moment are those that a kill leaves.
        patch.setattr(Settings, "save", lambda _, path: shutil.copytree(path, directory))
        restore_coordinator(tmp_path / "backup", tmp_path / "killed")
    with pytest.raises(ConflictError, match="interrupted"):
        initialize_coordinator(directory, ["a"], ["http://127.0.0.1:1"])
    restore_coordinator(tmp_path / "backup", directory)
    assert open_driver(directory).list_tables() == [record]
    with pytest.raises(ConflictError, match="not empty"):
        restore_coordinator(tmp_path / "backup", directory)


@pytest.mark.replicated
def test_restore_that_fails_after_its_last_commit_can_be_repeated(driver, postgres_server, open_driver, tmp_path):
    driver.add_firms(x=100)
    version, url = driver.publish_round().version, postgres_server.create_database()
    for name in ("backup", "later"):
        back_up_coordinator(driver.directory, tmp_path / name)
    with (
        mock.patch("fedrouter.coordinator.settings.Settings.save", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        restore_coordinator(tmp_path / "backup", tmp_path / "restored", url)
    with pytest.raises(ConflictError, match="already holds"):
        restore_coordinator(tmp_path / "later", tmp_path / "restored", url)
    restore_coordinator(tmp_path / "backup", tmp_path / "restored", url)
    assert open_driver(tmp_path / "restored").run(recover_store, api.Request()).table_version > version


def test_version_from_after_a_slow_clock_raises_the_alarm_on_a_store_that_has_lost_it(open_driver, tmp_path):
    """The clock is behind that version, so only a node or a firm store that holds it can tell."""
    initialize_coordinator(tmp_path / "store", MODELS, ["http://127.0.0.1:1"])
    driver = open_driver(tmp_path / "store")
    driver.add_firms(x=100)
    driver.publish_round()
    shutil.copytree(driver.directory, tmp_path / "snapshot")
    for step_ms in (-3_600_000, 3_600_000):
        driver.now_ms += step_ms
        lost_version = driver.publish_round().version
    restored = open_driver(tmp_path / "snapshot", driver.now_ms + 60_000)
    with pytest.raises(RestoreDetectedError, match=str(lost_version)):
        check_proof(restored.store, driver.read_table(lost_version)[1])
    assert restored.run(recover_store, api.Request()).table_version > lost_version
