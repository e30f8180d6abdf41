"""Every release must continue from the committed store and settings. Their signing key is 32 zero bytes."""

import base64
import lzma
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import pytest

from fedrouter.coordinator.backup import restore_coordinator
from fedrouter.coordinator.rounds.build_worker import finish_round
from fedrouter.coordinator.store import federation, members, migrations, tables, uploads
from fedrouter.coordinator.store.recovery import adopt_changes, adopt_table, read_admin_change_log
from fedrouter.errors import ConflictError
from fedrouter.formats.admin_messages import (
    NewMember,
    NewMembers,
    NewModel,
    NewPrice,
    NewToken,
    Request,
    SettingsChange,
)
from fedrouter.formats.changes import load_change_log
from fedrouter.formats.federation import ModelSpec, PriceChange, get_time_ms
from fedrouter.formats.table import decode_table
from tests.support.coordinator import get_caller
from tests.support.samples import change_table

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures" / "coordinator"


def unpack_store(directory, name="store.sqlite.xz"):
    directory.mkdir(exist_ok=True)
    shutil.copy(FIXTURE_DIRECTORY / "settings.json", directory)
    (directory / "store.sqlite").write_bytes(lzma.decompress((FIXTURE_DIRECTORY / name).read_bytes()))
    (directory / "signing.key").write_bytes(base64.b64encode(bytes(32)))
    return directory


@pytest.mark.parametrize("name", ["store.sqlite.xz", "store-0002.sqlite.xz"])
def test_stored_federation_finishes_its_open_round(tmp_path, open_driver, name):
    driver = open_driver(unpack_store(tmp_path, name))
    driver.run(federation.open_federation)
    status = driver.run(uploads.get_federation_status, get_caller("x"))
    assert (status.ledger_sequence, status.latest_receipt.credited_weight, status.models[0].price_factor) == (
        1,
        100,
        0.5,
    )
    finish_round(driver.store, driver.seal_round().round_id)
    assert [record.cause for record in driver.list_tables()] == ["round", "set-price a 0.5", "round"]
    driver.run(federation.finish_upgrade, Request())

    changes = load_change_log(FIXTURE_DIRECTORY / "changes-v1.json").changes
    for change in changes:
        change.verify(driver.public_key)
    driver.run(adopt_changes, changes)
    report = driver.run(federation.get_status, Request())
    assert [model.name for model in report.models] == ["a", "c"]
    assert get_caller("x") not in driver.run(federation.read_snapshot, None).callers.values()


def test_copy_of_an_earlier_store_is_migrated_and_its_source_is_not(tmp_path, open_driver, database_url):
    source = open_driver(unpack_store(tmp_path / "source"))
    restore_coordinator(source.directory, tmp_path / "copy", database_url)
    with source.store.database.begin_transaction("read", 60) as connection:
        assert migrations.get_revision(connection) == "0001"
    source.run(federation.open_federation)
    copy = open_driver(tmp_path / "copy")
    assert (copy.list_tables(), copy.get_round()) == (source.list_tables(), source.get_round())


@pytest.mark.parametrize(
    ("procedure", "message"),
    [
        (tables.set_price, NewPrice("a", input_price=1.0, output_price=4.0)),
        (tables.add_model, NewModel("new", output_price=4.0)),
        (members.replace_token, NewToken("firm", "x", "1" * 64)),
        (members.add_members, NewMembers((NewMember("node", "new", "1" * 64, firm="x"),))),
    ],
)
def test_state_that_an_earlier_coordinator_would_lose_is_refused_until_the_upgrade_ends(
    tmp_path, open_driver, procedure, message
):
    driver = open_driver(unpack_store(tmp_path))
    driver.run(federation.open_federation)
    snapshot = driver.run(federation.read_snapshot, None)
    with pytest.raises(ConflictError, match="finish-upgrade"):
        driver.run(procedure, message)
    assert driver.run(federation.read_snapshot, None) == snapshot
    driver.run(federation.finish_upgrade, Request())
    driver.run(procedure, message)
    new_snapshot = driver.run(federation.read_snapshot, None)
    assert (new_snapshot.state.models, new_snapshot.callers) != (snapshot.state.models, snapshot.callers)


def change_store_as_release_0_2(directory, min_centroid_size, time_ms):
    """Set the floor, and the weight of firm `x`, to `min_centroid_size`, without any entry in a change log."""
    with closing(sqlite3.connect(directory / "store.sqlite")) as connection, connection:
        statement = "UPDATE federation SET state = json_set(state, '$.min_centroid_size', ?)"
        connection.execute(statement, [min_centroid_size])
        connection.execute("UPDATE members SET sample_weight = ? WHERE name = 'x'", [min_centroid_size])
        statement = "INSERT INTO admin_requests (request_id, reply, created_ms) VALUES (?, '', ?)"
        connection.execute(statement, [str(time_ms), time_ms])


@pytest.mark.parametrize("is_backup", [False, True])
def test_changes_of_release_0_2_return_after_a_sole_coordinator_has_finished_the_upgrade(
    tmp_path, open_driver, is_backup
):
    """The earlier store starts last. It may be an old disk, whose own values must not outrank the lost ones."""
    current, earlier = unpack_store(tmp_path / "current"), unpack_store(tmp_path / "earlier")
    change_store_as_release_0_2(earlier, 30, get_time_ms())
    change_store_as_release_0_2(current, 40, get_time_ms() + 1000)
    if is_backup:
        restore_coordinator(earlier, earlier := tmp_path / "restored")
    source, restored = open_driver(current, get_time_ms() + 10_000), open_driver(earlier, get_time_ms() + 20_000)
    for driver in (source, restored):
        driver.run(federation.start_coordinator, is_only_coordinator=True)
        assert not driver.run(federation.get_status, Request()).is_upgrade_pending
    # A test of a backup must add nothing to the admin's copy, which would raise the alarm in production.
    assert bool(restored.run(read_admin_change_log).changes) != is_backup
    restored.run(adopt_changes, source.run(read_admin_change_log).changes, is_admin=True)
    assert restored.run(federation.get_status, Request()).min_centroid_size == 40
    assert restored.run(members.list_firms, Request())[0].sample_weight == 40


_UNLOGGED_RESET_MARK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="release 0.2 logs no change")


@pytest.mark.parametrize("is_only_coordinator", [True, pytest.param(False, marks=_UNLOGGED_RESET_MARK)])
def test_second_upgrade_keeps_what_release_0_2_has_reset_since_the_first(tmp_path, open_driver, is_only_coordinator):
    directories = unpack_store(tmp_path / "first"), unpack_store(tmp_path / "second")
    change_store_as_release_0_2(directories[0], 40, get_time_ms())
    change_store_as_release_0_2(directories[1], 30, get_time_ms() + 1000)
    with closing(sqlite3.connect(directories[0] / "store.sqlite")) as connection, connection:
        connection.execute("UPDATE federation SET state = json_set(state, '$.retained_round_count', 7)")
    with closing(sqlite3.connect(directories[1] / "store.sqlite")) as connection, connection:
        connection.execute("UPDATE federation SET state = json_remove(state, '$.models[0].price_changes')")
    first, second = (open_driver(directory, get_time_ms() + 10_000) for directory in directories)
    for driver in (first, second):
        driver.run(federation.start_coordinator, is_only_coordinator)
        driver.run(federation.finish_upgrade, Request())
    second.run(adopt_changes, first.run(read_admin_change_log).changes, is_admin=True)
    status = second.run(federation.get_status, Request())
    assert (status.min_centroid_size, status.retained_round_count, status.models[0].price_factor) == (30, 3, 1)


def test_table_returns_the_pool_to_an_old_disk_whose_upgrade_has_finished_by_itself(tmp_path, open_driver):
    driver = open_driver(unpack_store(tmp_path))
    driver.run(federation.start_coordinator, is_only_coordinator=True)
    data = driver.read_table(driver.list_tables()[0].version)[0]
    models = (ModelSpec("a", price_changes=(PriceChange(0, 4),)), *data.header.models[1:])
    content = change_table(data, version=data.header.version + 1000, models=models).to_bytes(driver.store.private_key)
    driver.run(adopt_table, *decode_table(content), content)
    assert driver.run(federation.get_status, Request()).models == models


@pytest.mark.parametrize(
    ("backup_floor", "later_floor", "expected_floor"),
    [
        (20, 20, 50),
        pytest.param(25, 25, 50, marks=_UNLOGGED_RESET_MARK),
        pytest.param(40, 20, 20, marks=_UNLOGGED_RESET_MARK),
    ],
)
def test_floor_from_after_the_first_upgrade_returns_after_the_second(
    tmp_path, open_driver, backup_floor, later_floor, expected_floor
):
    """It must not return if the operator has changed the backup's floor under release 0.2."""
    now_ms, directories = get_time_ms(), (unpack_store(tmp_path / "first"), unpack_store(tmp_path / "second"))
    change_store_as_release_0_2(directories[0], backup_floor, now_ms)
    first = open_driver(directories[0], now_ms + 10_000)
    first.run(federation.start_coordinator, is_only_coordinator=True)
    first.seal_round()
    first.run(federation.change_settings, SettingsChange(min_centroid_size=50))
    # This also stands for `admin recover` under release 0.2.
    change_store_as_release_0_2(directories[1], later_floor, now_ms + 100_000)
    second = open_driver(directories[1], now_ms + 200_000)
    second.run(federation.start_coordinator, is_only_coordinator=True)
    second.run(adopt_changes, first.run(read_admin_change_log).changes, is_admin=True)
    assert second.run(federation.get_status, Request()).min_centroid_size == expected_floor
