"""Every release must continue from the committed store and settings. Their signing key is 32 zero bytes."""

import base64
import lzma
import shutil
from pathlib import Path

import pytest

from fedrouter.coordinator.backup import restore_coordinator
from fedrouter.coordinator.rounds.build_worker import finish_round
from fedrouter.coordinator.settings import rotate_signing_key
from fedrouter.coordinator.store import federation, members, migrations, nodes, tables, uploads
from fedrouter.coordinator.store.recovery import adopt_changes
from fedrouter.errors import ConflictError
from fedrouter.formats.admin_messages import NewMember, NewMembers, NewModel, NewPrice, NewToken, Request
from fedrouter.formats.changes import load_change_log
from fedrouter.formats.federation import get_time_ms
from tests.support.coordinator import get_caller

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
    assert status.summary_format_version == 1
    driver.run(federation.finish_upgrade, Request())
    assert driver.run(uploads.get_federation_status, get_caller("x")).summary_format_version == 2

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


def test_key_rotation_is_refused_while_a_node_of_release_0_2_polls(driver):
    driver.add_firms(x=100)
    key_path, digest, now_ms = driver.directory / "signing.key", get_caller("x").token_digest, get_time_ms()
    silent_poll = nodes.NodePoll("x", "stopped", "", digest, None, now_ms - 2 * nodes.SILENCE_MS)
    driver.run(nodes.record_polls, [silent_poll, nodes.NodePoll("x", "upgraded", "id", digest, None, now_ms)])
    rotate_signing_key(driver.directory)
    key = key_path.read_text()
    driver.run(nodes.record_polls, [nodes.NodePoll("x", "old", "", digest, None, now_ms)])
    with pytest.raises(ConflictError, match="node='old'"):
        rotate_signing_key(driver.directory)
    assert key_path.read_text() == key
    rotate_signing_key(driver.directory, ignore_old_nodes=True)
    assert driver.run(federation.get_status, Request()).key_rotation_count == 2
