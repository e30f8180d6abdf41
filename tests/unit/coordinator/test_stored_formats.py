"""Every release must continue from the committed store and settings. Their signing key is 32 zero bytes."""

import base64
import lzma
import shutil
import sqlite3
from contextlib import closing
from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedrouter.coordinator.backup import restore_coordinator
from fedrouter.coordinator.rounds.build_worker import finish_round
from fedrouter.coordinator.store import (
    builds,
    federation,
    members,
    migrations,
    nodes,
    retention,
    review,
    tables,
)
from fedrouter.coordinator.store.change_log import list_history, read_admin_change_log, read_changes
from fedrouter.coordinator.store.recovery import adopt_changes, adopt_table, recover_store
from fedrouter.coordinator.store.rounds import cancel_round
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.errors import ConflictError
from fedrouter.formats.admin_messages import (
    NewMember,
    NewMembers,
    NewModel,
    NewPrice,
    NewToken,
    Page,
    Request,
    RoundSelector,
    SettingsChange,
    TableSelector,
)
from fedrouter.formats.changes import Change, load_change_log
from fedrouter.formats.federation import ModelSpec, PriceChange, get_time_ms
from fedrouter.formats.table import decode_table
from tests.support.coordinator import START_TIME_MS, get_caller
from tests.support.samples import change_table, create_table_data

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
    status = driver.read_status(get_caller("x"))
    assert (status.ledger_sequence, status.latest_receipt.credited_weight, status.models[0].price_factor) == (
        1,
        100,
        0.5,
    )
    finish_round(driver.store, driver.seal_round().round_id)
    # The fixture's table is random, and so unrelated to its upload.
    finish_round(driver.store, driver.run(review.approve_round, RoundSelector()).round_id)
    assert [record.cause for record in driver.list_tables()] == ["round", "set-price a 0.5", "round"]

    changes = load_change_log(FIXTURE_DIRECTORY / "changes-v1.json").changes
    for change in changes:
        change.verify(driver.public_key)
    driver.run(adopt_changes, changes)
    report = driver.run(federation.get_status, Request())
    assert [model.name for model in report.models] == ["a", "c"]
    assert get_caller("x") not in driver.run(federation.read_snapshot, None).callers.values()


def test_migrated_store_keeps_its_rounds_until_the_operator_limits_the_history(tmp_path, open_driver, monkeypatch):
    monkeypatch.setattr(retention, "MIN_HISTORY_ROUND_COUNT", 1)
    driver = open_driver(unpack_store(tmp_path, "store-0002.sqlite.xz"))
    driver.run(federation.open_federation)
    table, _ = driver.read_table(driver.list_tables()[0].version)
    driver.run(builds.publish_round, driver.seal_round().round_id, table, {})
    driver.now_ms += 1000
    driver.upload("x", round_id := driver.open_round(), dimension=8, ledger_sequence=1)
    driver.seal_round()
    driver.run(builds.publish_round, round_id, table, {})
    driver.run(federation.change_settings, SettingsChange(retained_round_count=0))
    driver.advance_time(100 * 86_400_000)
    while driver.run(retention.delete_expired_uploads):
        pass
    assert driver.run(retention.find_history_start) is None
    driver.run(federation.change_settings, SettingsChange(history_days=35))
    assert driver.run(retention.find_history_start) is not None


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
def test_migrated_store_accepts_what_release_0_2_lacked(tmp_path, open_driver, procedure, message):
    driver = open_driver(unpack_store(tmp_path))
    driver.run(federation.open_federation)
    snapshot = driver.run(federation.read_snapshot, None)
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
def test_changes_of_release_0_2_return_from_a_store_that_has_been_migrated(tmp_path, open_driver, is_backup):
    """The earlier store starts last. It may be an old disk, whose own values must not outrank the lost ones."""
    current, earlier = unpack_store(tmp_path / "current"), unpack_store(tmp_path / "earlier")
    change_store_as_release_0_2(earlier, 30, get_time_ms())
    change_store_as_release_0_2(current, 40, get_time_ms() + 1000)
    if is_backup:
        restore_coordinator(earlier, earlier := tmp_path / "restored")
    source, restored = open_driver(current, get_time_ms() + 10_000), open_driver(earlier, get_time_ms() + 20_000)
    for driver in (source, restored):
        driver.run(federation.start_coordinator)
    # What a test of a backup adds to the admin's copy must neither change production nor raise its alarm.
    status = source.run(federation.get_status, Request())
    assert source.run(adopt_changes, restored.run(read_admin_change_log).changes, is_admin=True)
    assert source.run(federation.get_status, Request()) == status
    restored.run(adopt_changes, source.run(read_admin_change_log).changes, is_admin=True)
    assert restored.run(federation.get_status, Request()).min_centroid_size == 40
    assert restored.run(members.list_firms, Request())[0].sample_weight == 40


def test_second_upgrade_keeps_what_release_0_2_has_reset_since_the_first(tmp_path, open_driver):
    directories = unpack_store(tmp_path / "first"), unpack_store(tmp_path / "second")
    change_store_as_release_0_2(directories[0], 40, get_time_ms())
    change_store_as_release_0_2(directories[1], 30, get_time_ms() + 1000)
    with closing(sqlite3.connect(directories[0] / "store.sqlite")) as connection, connection:
        connection.execute("UPDATE federation SET state = json_set(state, '$.retained_round_count', 7)")
    with closing(sqlite3.connect(directories[1] / "store.sqlite")) as connection, connection:
        connection.execute("UPDATE federation SET state = json_remove(state, '$.models[0].price_changes')")
    first, second = (open_driver(directory, get_time_ms() + 10_000) for directory in directories)
    for driver in (first, second):
        driver.run(federation.start_coordinator)
    second.run(adopt_changes, first.run(read_admin_change_log).changes, is_admin=True)
    status = second.run(federation.get_status, Request())
    assert (status.min_centroid_size, status.retained_round_count, status.models[0].price_factor) == (30, 3, 1)


def test_table_returns_the_pool_to_a_migrated_old_disk(tmp_path, open_driver):
    driver = open_driver(unpack_store(tmp_path))
    driver.run(federation.start_coordinator)
    data = driver.read_table(driver.list_tables()[0].version)[0]
    models = (ModelSpec("a", price_changes=(PriceChange(0, 4),)), *data.header.models[1:])
    content = change_table(data, version=data.header.version + 1000, models=models).to_bytes(driver.store.private_key)
    driver.run(adopt_table, *decode_table(content), content)
    assert driver.run(federation.get_status, Request()).models == models


@pytest.mark.parametrize(
    ("backup_floor", "later_floor", "expected_floor"),
    [(20, 20, 50), (25, 25, 50), (40, 20, 50)],
)
def test_floor_from_after_the_first_upgrade_returns_after_the_second(
    tmp_path, open_driver, backup_floor, later_floor, expected_floor
):
    """A floor that release 0.2 has lowered looks like the backup's own, so the higher one is in force."""
    now_ms, directories = get_time_ms(), (unpack_store(tmp_path / "first"), unpack_store(tmp_path / "second"))
    change_store_as_release_0_2(directories[0], backup_floor, now_ms)
    first = open_driver(directories[0], now_ms + 10_000)
    first.run(federation.start_coordinator)
    first.run(cancel_round, RoundSelector())
    first.run(federation.change_settings, SettingsChange(min_centroid_size=50))
    # This also stands for `admin recover` under release 0.2.
    change_store_as_release_0_2(directories[1], later_floor, now_ms + 100_000)
    second = open_driver(directories[1], now_ms + 200_000)
    second.run(federation.start_coordinator)
    second.run(adopt_changes, first.run(read_admin_change_log).changes, is_admin=True)
    assert second.run(federation.get_status, Request()).min_centroid_size == expected_floor


def open_migrated_store(open_driver, directory, name):
    driver = open_driver(unpack_store(directory, f"store-0002-{name}.sqlite.xz"), START_TIME_MS + 100_000)
    driver.run(federation.open_federation)
    return driver


def read_configuration(driver):
    """Return what commands change, except the admin token."""
    snapshot = driver.run(federation.read_snapshot, None)
    firms = [(firm.name, firm.state, firm.sample_weight) for firm in driver.run(members.list_firms, Request())]
    return snapshot.state.get_baseline_fields(), snapshot.callers, firms


def test_store_of_release_0_3_4_keeps_its_pool_members_and_history(tmp_path, open_driver, database_url):
    unpack_store(tmp_path / "source", "store-0002-later.sqlite.xz")
    restore_coordinator(tmp_path / "source", tmp_path / "copy", database_url)
    driver = open_driver(tmp_path / "copy", START_TIME_MS + 100_000)
    fields, callers, firms = read_configuration(driver)
    assert [(model.name, model.price_factor, model.context_tokens) for model in fields["models"]] == [
        ("a", 0.5, 2000), ("d", 1, 1000), ("b", 1, None),
    ]  # fmt: skip
    assert (fields["min_centroid_size"], fields["retained_round_count"], fields["schedule"].interval_seconds) == (
        30,
        5,
        600,
    )
    assert firms == [("revoked", "revoked", 10), ("x", "active", 200), ("z", "active", 50)]
    assert sorted((caller.role, caller.name) for caller in callers.values()) == [
        ("admin", "admin"), ("firm", "x"), ("firm", "z"), ("node", "x"),
    ]  # fmt: skip
    assert all(firm.is_outdated for firm in driver.run(members.list_firms, Request()))
    history = [(entry.operator, entry.command) for entry in driver.run(list_history, Page())]
    assert ("", 'retire-model name="c"') in history
    driver.run(recover_store, Request())
    records = driver.list_tables()
    assert [record.cause for record in records[:3]] == [
        "recover",
        "set-context a 2000",
        f"republish {records[-3].version}",
    ]
    origin = driver.read_table(records[0].version)[0].header.origin
    assert (origin.built_version, origin.estimates_version) == (records[-3].version, records[2].version)
    with pytest.raises(ConflictError, match="removed firm='y'"):
        driver.run(tables.republish_table, TableSelector(records[-2].version))
    driver.run(tables.republish_table, TableSelector(records[-3].version))


@pytest.mark.parametrize("is_copy_migrated", [False, True])
def test_earlier_store_of_release_0_3_4_takes_back_the_later_ones_changes_and_table(
    tmp_path, open_driver, is_copy_migrated
):
    earlier, later = (open_migrated_store(open_driver, tmp_path / name, name) for name in ("earlier", "later"))
    changes = later.run(read_admin_change_log).changes
    if not is_copy_migrated:
        changes = [change for change in later.run(procedure("read")(read_changes)) if change.version]
    version = later.list_tables()[0].version
    earlier.run(adopt_changes, changes, is_admin=True)
    earlier.run(adopt_table, *later.read_table(version), later.run(tables.read_table_content, version))
    assert read_configuration(earlier) == read_configuration(later)
    recovery = earlier.run(recover_store, Request())
    assert recovery.cleared_alarm
    assert earlier.read_table(recovery.table_version)[0].header.manifest_digest == "2" * 64


@pytest.mark.parametrize("has_earlier_entry", [False, True])
def test_retirement_that_release_0_2_has_not_logged_outranks_the_log(tmp_path, open_driver, has_earlier_entry):
    """Coordinators of both releases could share a store. Only model `d` has an entry that says it is in the pool."""
    directory, index = unpack_store(tmp_path, "store-0002-later.sqlite.xz"), int(has_earlier_entry)
    with closing(sqlite3.connect(directory / "store.sqlite")) as connection, connection:
        model = f"json_extract(state, '$.models[{index}]')"
        state = f"json_remove(json_insert(state, '$.retired_models[#]', {model}), '$.models[{index}]', '$.rubric')"
        connection.execute(f"UPDATE federation SET state = {state}, full_state = json_set(state, '$.rubric', 'kept')")
    driver = open_driver(directory)
    driver.run(federation.open_federation)
    status = driver.run(federation.get_status, Request())
    assert ([model.name for model in status.models], status.rubric) == (
        ["a" if has_earlier_entry else "d", "b"],
        "kept",
    )


def test_removal_under_release_0_2_bars_only_the_tables_that_precede_it(tmp_path, open_driver):
    directory = unpack_store(tmp_path, "store-0002-later.sqlite.xz")
    with closing(sqlite3.connect(directory / "store.sqlite")) as connection, connection:
        connection.execute("DELETE FROM changes")
        connection.execute("DELETE FROM former_tokens")
    driver = open_driver(directory, START_TIME_MS + 100_000)
    driver.run(federation.open_federation)
    later, earlier = (record for record in driver.list_tables() if record.cause == "round")
    assert driver.run(tables.republish_table, TableSelector(later.version)).round_id == later.round_id
    with pytest.raises(ConflictError, match="removed firm='y'"):
        driver.run(tables.republish_table, TableSelector(earlier.version))


@pytest.mark.parametrize("name", ["store.sqlite.xz", "store-0002.sqlite.xz"])
@pytest.mark.parametrize("has_new_price", [False, True])
def test_round_that_spans_the_upgrade_does_not_restate_an_earlier_price(tmp_path, open_driver, name, has_new_price):
    driver = open_driver(unpack_store(tmp_path, name), get_time_ms() + 86_400_000)
    driver.run(federation.open_federation)
    round_id, models = driver.seal_round().round_id, driver.run(federation.get_status, Request()).models
    if has_new_price:
        driver.run(tables.set_price, NewPrice("a", 0.25))
    data = change_table(create_table_data(), models=models, costs=[0.006, 0.01, 0.01])
    published = driver.read_table(driver.run(builds.publish_round, round_id, data, {}).version)[0].arrays
    np.testing.assert_array_equal(published.sample_counts, data.arrays.sample_counts)
    np.testing.assert_array_equal(published.costs, data.arrays.costs)


def test_price_that_release_0_3_4_has_backdated_during_a_round_applies_once(tmp_path, open_driver):
    """The round's uploads already show the halved cost, and were prepared before the command."""
    driver = open_migrated_store(open_driver, tmp_path, "backdated")
    driver.now_ms += 86_400_000
    models = driver.run(federation.get_status, Request()).models
    data = change_table(create_table_data(), models=models, costs=[0.005, 0.01, 0.01])
    version = driver.run(builds.publish_round, driver.get_round().round_id, data, {}).version
    assert driver.read_table(version)[0].compute_current_costs()[0][-1] == pytest.approx([0.005, 0.01, 0.01])


def test_price_period_that_was_lost_before_the_upgrade_returns_after_it(tmp_path, open_driver):
    driver = open_migrated_store(open_driver, tmp_path, "later")
    first, last = driver.run(federation.get_status, Request()).models[0].price_changes
    lost = PriceChange(last.effective_time_ms - 500, 3)
    value = msgspec.json.encode({"price_changes": [first, lost]}).decode()
    driver.run(adopt_changes, [Change(lost.effective_time_ms, "model a price", value).sign(driver.store.private_key)])
    assert driver.run(federation.get_status, Request()).models[0].price_changes == (first, lost, last)


def test_lost_price_that_a_backdated_one_has_replaced_stays_replaced(tmp_path, open_driver):
    driver = open_migrated_store(open_driver, tmp_path, "later")
    first, last = driver.run(federation.get_status, Request()).models[0].price_changes
    value = msgspec.json.encode({"price_changes": [first, PriceChange(last.effective_time_ms + 1, 3)]}).decode()
    change = Change(last.effective_time_ms - 500, "model a price", value).sign(driver.store.private_key)
    driver.run(adopt_changes, [change])
    assert driver.run(federation.get_status, Request()).models[0].price_changes == (first, last)


@procedure("exclusive")
def revert_to_revision_0003(transaction):
    for statement in (
        "ALTER TABLE participants DROP COLUMN token_digest",
        "ALTER TABLE participants DROP COLUMN sent_ms",
        "ALTER TABLE participants DROP COLUMN received_ms",
        "ALTER TABLE node_polls DROP COLUMN poll_uptime_ms",
        "ALTER TABLE node_polls DROP COLUMN node_time_ms",
        "ALTER TABLE rounds DROP COLUMN finished_uptime_ms",
        "DROP TABLE round_actions",
        "UPDATE alembic_version SET version_num = '0003'",
    ):
        transaction.connection.exec_driver_sql(statement)


def test_store_of_release_0_4_keeps_the_age_of_its_uploads(tmp_path, open_driver, database_url):
    """The upload of `old` is 3 days old, and the others are new. `leaked` was revoked and enrolled again."""
    directory = unpack_store(tmp_path / "source", "store-0003.sqlite.xz")
    if database_url is not None:
        restore_coordinator(directory, directory := tmp_path / "copy", database_url)
    driver = open_driver(directory)
    if database_url is not None:
        driver.run(revert_to_revision_0003)
    driver.run(federation.open_federation)
    round_id = driver.get_round().round_id
    for expected in (["old", "recent"], ["recent"], ["recent"], ["recent"], []):
        assert [entry.firm_id for entry in driver.run(builds.read_build_input, round_id).reusable_uploads] == expected
        driver.advance_time(86_400_000)
    driver.run(nodes.delete_expired_nodes)
    assert (len(driver.list_tables()), len(driver.run(nodes.list_nodes, Request()))) == (3, 1)
