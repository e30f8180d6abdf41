"""A restored store takes back what it lost, in whichever order the copies and the operator's changes arrive."""

import itertools
import json
import os
import shutil
from contextlib import ExitStack
from unittest import mock

import msgspec
import pytest
import sqlalchemy

from fedrouter.coordinator.backup import back_up_coordinator, restore_coordinator
from fedrouter.coordinator.settings import NEW_KEY_FILE_NAME, finish_key_rotation, rotate_signing_key
from fedrouter.coordinator.store import builds, embedders, federation, members, nodes, tables
from fedrouter.coordinator.store.change_log import read_admin_change_log
from fedrouter.coordinator.store.recovery import (
    adopt_changes,
    adopt_table,
    recover_store,
)
from fedrouter.coordinator.store.rounds import get_manifest
from fedrouter.coordinator.store.state import RestoreDetectedError
from fedrouter.errors import ConflictError
from fedrouter.formats import admin_messages as api
from fedrouter.formats.changes import Change
from fedrouter.formats.federation import EmbeddingSpace
from fedrouter.formats.proofs import TableOrigin
from fedrouter.formats.signatures import generate_successor_key
from fedrouter.formats.table import TableData
from tests.support.cluster import wait_until
from tests.support.coordinator import get_caller, run_coordinator
from tests.support.samples import change_table, create_table_data

NEW_DIGEST, THIRD_DIGEST = "1" * 64, "2" * 64


@pytest.fixture
def restore_store(request, driver, database_url, open_driver, tmp_path):
    """Enrols `x` and `y`, publishes a table and takes a backup. Each call restores it into an empty store."""
    driver.add_firms(x=100, y=100)
    driver.publish_round()
    back_up_coordinator(driver.directory, tmp_path / "backup")
    indexes = itertools.count()

    def restore_backup():
        url = database_url and request.getfixturevalue("postgres_server").create_database()
        directory = tmp_path / f"restored-{next(indexes)}"
        restore_coordinator(tmp_path / "backup", directory, url)
        return open_driver(directory, driver.now_ms + 1000)

    return restore_backup


def read_snapshot(driver):
    return driver.run(federation.read_snapshot, None)


def return_copy(source, restored, holder):
    if holder == "admin":
        return restored.run(adopt_changes, source.run(read_admin_change_log).changes, is_admin=True)
    return restored.run(adopt_changes, read_snapshot(source).change_log.changes)


def list_firms(driver):
    return {firm.name: (firm.state, firm.sample_weight) for firm in driver.run(members.list_firms, api.Request())}


def rotate_key(driver):
    version = rotate_signing_key(driver.directory)
    driver.store.reload_private_key()
    return version


def copy_key(source, restored):
    shutil.copy(source.directory / "signing.key", restored.directory)
    restored.store.reload_private_key()


def sign_retirement(private_key):
    return Change(1, "model b retired", "true").sign(private_key)


@pytest.mark.parametrize("holder", ["node", "admin"])
@pytest.mark.parametrize("rotation_count", [1, 2])
def test_changes_from_before_a_lost_key_rotation_return(driver, restore_store, holder, rotation_count):
    first_key = driver.store.private_key
    driver.run(members.revoke_member, api.MemberName("firm", "y"))
    driver.run(federation.change_settings, api.SettingsChange(min_centroid_size=50))
    for _ in range(rotation_count):
        rotate_key(driver)
    restored = restore_store()
    copy_key(driver, restored)
    assert any("earlier key" in line for line in restored.run(recover_store, api.Request()).unverified)
    return_copy(driver, restored, holder)
    assert (list_firms(restored)["y"][0], read_snapshot(restored).state.min_centroid_size) == ("revoked", 50)
    # The copy has returned the rotation too, and with it everything that the first key had signed.
    assert restored.run(adopt_changes, [sign_retirement(first_key)]) == 0
    assert not any("earlier key" in line for line in restored.run(recover_store, api.Request()).unverified)


def test_table_from_before_a_lost_key_rotation_returns(driver, restore_store):
    version = driver.publish_round(seed=1).version
    rotate_key(driver)
    restored = restore_store()
    copy_key(driver, restored)
    restored.run(recover_store, api.Request())
    return_table(driver, restored, version)
    assert version in [record.version for record in restored.list_tables()]


def test_only_the_admin_returns_changes_after_a_rotation_on_the_restored_store(driver, restore_store):
    driver.run(members.revoke_member, api.MemberName("firm", "y"))
    restored = restore_store()
    with pytest.raises(RestoreDetectedError):
        rotate_key(restored)
    restored.run(recover_store, api.Request())
    rotate_key(restored)
    assert return_copy(driver, restored, "node") == 0
    return_copy(driver, restored, "admin")
    assert list_firms(restored)["y"][0] == "revoked"


def test_rotation_after_a_recovery_waits_for_the_nodes_that_may_hold_lost_changes(driver, restore_store):
    def record_poll(name):
        restored.now_ms += 1000
        poll = nodes.NodePoll(name, "edge", "id", get_caller(name).token_digest, None, restored.now_ms)
        restored.run(nodes.record_polls, [poll])
        restored.now_ms += 1000

    driver.run(members.revoke_member, api.MemberName("firm", "y"))
    restored = restore_store()
    for name in ("x", "y"):
        record_poll(name)
    restored.run(recover_store, api.Request())
    with pytest.raises(ConflictError, match="node_count=2 nodes have not reported since the recovery"):
        rotate_key(restored)
    return_copy(driver, restored, "node")
    record_poll("x")
    rotate_key(restored)
    assert list_firms(restored)["y"][0] == "revoked"


def test_recovery_needs_the_later_key_although_no_node_returned_its_table(driver, restore_store):
    rotate_key(driver)
    restored = restore_store()
    return_copy(driver, restored, "admin")
    with pytest.raises(ConflictError, match="rotated"):
        restored.run(recover_store, api.Request())


@pytest.mark.parametrize("holders", [("node", "admin"), ("admin", "node")])
def test_firm_that_was_removed_and_enrolled_again_survives_two_restores(driver, restore_store, holders):
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    entries = api.NewMember("firm", "y", NEW_DIGEST, 77), api.NewMember("node", "edge", THIRD_DIGEST, firm="y")
    for entry in entries:
        driver.run(members.add_members, api.NewMembers((entry,)))
    driver.run(members.set_weight, api.WeightChange("y", 78))
    source = driver
    for _ in range(2):
        restored = restore_store()
        for holder in holders:
            return_copy(source, restored, holder)
        assert list_firms(restored) == {"x": ("active", 100), "y": ("active", 78)}
        assert read_snapshot(restored).callers == read_snapshot(driver).callers
        assert restored.list_stored_uploads(restored.get_round().round_id, "x", "y") == ["x"]
        source = restored


def test_late_removal_spares_the_enrolment_that_the_operator_has_repeated(driver, restore_store):
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    restored = restore_store()
    restored.run(members.remove_member, api.MemberName("firm", "y"))
    restored.run(members.add_members, api.NewMembers((api.NewMember("firm", "y", NEW_DIGEST, 77),)))
    return_copy(driver, restored, "node")
    assert read_snapshot(restored).callers[NEW_DIGEST].role == "firm"


def test_removal_of_a_firm_that_the_backup_lacks_discards_the_previous_table(driver, restore_store):
    driver.add_firms(z=100)
    version = driver.publish_round(seed=1).version
    driver.run(members.remove_member, api.MemberName("firm", "z"))
    restored = restore_store()
    return_copy(driver, restored, "node")
    return_table(driver, restored, version)
    restored.run(recover_store, api.Request())
    assert restored.run(builds.read_build_input, restored.seal_full_round()).previous is None


@pytest.mark.parametrize("holders", [("node", "admin"), ("admin", "node")])
def test_grace_periods_of_tokens_that_the_backup_lacks_return(driver, restore_store, holders):
    driver.add_firms(z=100)
    for name, digest in (("x", NEW_DIGEST), ("x", THIRD_DIGEST), ("z", "3" * 64)):
        driver.run(members.replace_token, api.NewToken("firm", name, digest))
    restored = restore_store()
    for holder in holders:
        return_copy(driver, restored, holder)
    assert read_snapshot(restored).callers == read_snapshot(driver).callers


@pytest.mark.parametrize("is_replacement_known", [False, True])
def test_new_weight_on_the_restored_store_keeps_a_lost_token(driver, restore_store, is_replacement_known):
    driver.run(members.replace_token, api.NewToken("firm", "x", NEW_DIGEST, 0))
    restored = restore_store()
    if is_replacement_known:
        return_copy(driver, restored, "node")
    restored.run(members.set_weight, api.WeightChange("x", 5))
    return_copy(driver, restored, "admin")
    assert read_snapshot(restored).callers == read_snapshot(driver).callers
    assert list_firms(restored)["x"] == ("active", 5)


def test_grace_period_on_the_restored_store_does_not_undo_a_lost_revocation(driver, restore_store):
    driver.run(members.revoke_member, api.MemberName("firm", "x"))
    restored = restore_store()
    restored.run(members.replace_token, api.NewToken("firm", "x", NEW_DIGEST))
    return_copy(driver, restored, "node")
    assert get_caller("x").token_digest not in read_snapshot(restored).callers


def test_price_on_the_restored_store_keeps_a_lost_price_change_that_returns_later(driver, restore_store):
    driver.run(tables.set_price, api.NewPrice("a", 2))
    restored = restore_store()
    restored.run(tables.set_price, api.NewPrice("a", 3))
    return_copy(driver, restored, "node")
    assert [change.factor for change in read_snapshot(restored).state.models[0].price_changes] == [2, 3]


def list_price_history(driver):
    model = read_snapshot(driver).state.models[0]
    return [model.get_list_prices(change) for change in (None, *model.price_changes)]


def test_list_prices_on_the_restored_store_follow_lost_ones_that_return_one_by_one(driver, restore_store):
    for prices in ((1, 4), (2, 8)):
        driver.run(tables.set_price, api.NewPrice("a", None, None, *prices))
        driver.now_ms += 1000
    restored = restore_store()
    for prices in ((3, 12), (4, 16)):
        restored.now_ms += 1000
        restored.run(tables.set_price, api.NewPrice("a", None, None, *prices))
    for change in read_snapshot(driver).change_log.changes:
        restored.run(adopt_changes, [change])
    assert list_price_history(restored) == [(1, 4), (2, 8), (3, 12), (4, 16)]
    assert read_snapshot(restored).state.models[0].price_factor == 4
    # The log holds the merged history, so another restore gets it back.
    driver.run(adopt_changes, read_snapshot(restored).change_log.changes)
    assert list_price_history(driver) == list_price_history(restored)


@pytest.mark.parametrize(("input_price", "expected_input_price"), [(1, 1), (None, 2)])
def test_output_price_on_the_restored_store_keeps_a_lost_input_price(
    driver, restore_store, input_price, expected_input_price
):
    driver.run(tables.set_price, api.NewPrice("a", None, None, 1, 4))
    restored = restore_store()
    return_copy(driver, restored, "node")
    driver.now_ms = restored.now_ms + 1000
    driver.run(tables.set_price, api.NewPrice("a", None, None, 2, None))
    restored.now_ms += 2000
    restored.run(tables.set_price, api.NewPrice("a", None, None, input_price, 8))
    return_copy(driver, restored, "node")
    assert list_price_history(restored)[-2:] == [(2, 4), (expected_input_price, 8)]


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_output_price_on_the_restored_store_keeps_input_prices_that_return_one_by_one(driver, restore_store, order):
    driver.run(tables.set_price, api.NewPrice("a", None, None, 1, 4))
    restored = restore_store()
    return_copy(driver, restored, "node")
    for input_price in (2, 3):
        driver.now_ms += 2000
        driver.run(tables.set_price, api.NewPrice("a", input_price=input_price))
    restored.now_ms = driver.now_ms + 1000
    restored.run(tables.set_price, api.NewPrice("a", output_price=8))
    for index in order:
        restored.run(adopt_changes, [read_snapshot(driver).change_log.changes[-2:][index]])
    assert list_price_history(restored) == [(1, 4), (2, 4), (3, 4), (3, 8)]


def test_price_on_the_restored_store_follows_a_lost_entry_of_release_0_3_1(driver, restore_store):
    value = json.dumps({"price_changes": [{"effective_time_ms": driver.now_ms, "factor": 2}]})
    lost = Change(driver.now_ms + 10, "model a price", value).sign(driver.store.private_key)
    restored = restore_store()
    restored.run(tables.set_price, api.NewPrice("a", 3))
    restored.run(adopt_changes, [lost])
    assert [change.factor for change in read_snapshot(restored).state.models[0].price_changes] == [2, 3]


@pytest.mark.parametrize(
    ("target", "lost_request", "later_request"),
    [
        (federation.set_schedule, api.ScheduleChange(api.Schedule(600, 60)), api.ScheduleChange(None)),
        (federation.change_settings, api.SettingsChange(min_cell_size=6), api.SettingsChange(min_cell_size=9)),
        (tables.set_context_size, api.NewContextSize("a", 2000), api.NewContextSize("a", 1000)),
        (embedders.change_embedder, *(api.NewEmbeddingSpace(EmbeddingSpace(name), None) for name in ("lost", "later"))),
    ],
)
def test_command_that_repeats_the_restored_value_outranks_a_lost_change(
    driver, restore_store, target, lost_request, later_request
):
    driver.run(target, later_request)
    restored = restore_store()
    return_copy(driver, restored, "node")
    driver.run(target, lost_request)
    restored.run(target, later_request)
    expected = read_snapshot(restored).state.get_baseline_fields()
    assert return_copy(driver, restored, "node") == 1
    assert read_snapshot(restored).state.get_baseline_fields() == expected


def test_backdated_price_on_the_restored_store_replaces_later_lost_changes(driver, restore_store):
    since_ms = driver.now_ms - 1
    driver.run(tables.set_price, api.NewPrice("a", 2))
    restored = restore_store()
    restored.run(tables.set_price, api.NewPrice("a", 3, since_ms))
    return_copy(driver, restored, "node")
    assert [change.factor for change in read_snapshot(restored).state.models[0].price_changes] == [3]


def test_removal_after_the_recovery_discards_the_table_of_lost_uploads(driver, restore_store):
    driver.add_firms(z=100)
    version = driver.publish_round(seed=1).version
    restored = restore_store()
    return_copy(driver, restored, "admin")
    return_table(driver, restored, version)
    restored.run(recover_store, api.Request())
    restored.run(members.remove_member, api.MemberName("firm", "z"))
    assert restored.run(builds.read_build_input, restored.seal_full_round()).previous is None


def test_lost_removal_spares_a_node_that_had_moved_and_takes_one_added_since(driver, restore_store):
    def add_node(target, name, digest, firm):
        target.run(members.add_members, api.NewMembers((api.NewMember("node", name, digest, firm=firm),)))

    add_node(driver, "moved", NEW_DIGEST, "y")
    restored = restore_store()
    return_copy(driver, restored, "admin")
    add_node(driver, "moved", NEW_DIGEST, "x")
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    add_node(restored, "late", THIRD_DIGEST, "y")
    for holder in ("node", "admin"):
        return_copy(driver, restored, holder)
    assert read_snapshot(restored).callers == read_snapshot(driver).callers


def test_table_from_before_a_lost_removal_stays_barred_once_a_later_one_returns(driver, restore_store):
    barred_version = driver.list_tables()[0].version
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    version = publish_other_manifest(driver)
    restored = restore_store()
    return_copy(driver, restored, "node")
    return_table(driver, restored, version)
    restored.run(recover_store, api.Request())
    with pytest.raises(ConflictError, match="removed firm='y'"):
        restored.run(tables.republish_table, api.TableSelector(barred_version))


def test_backup_refuses_a_directory_with_a_superseded_key(driver, tmp_path):
    old_key = driver.store.private_key
    rotate_key(driver)
    (driver.directory / "signing.key").write_text(old_key)
    with pytest.raises(ConflictError, match="copy the new signing"):
        back_up_coordinator(driver.directory, tmp_path / "backup")
    assert not (tmp_path / "backup").exists()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can create files for another user")
def test_store_that_root_restores_into_a_services_directory_belongs_to_the_service(driver, tmp_path):
    back_up_coordinator(driver.directory, tmp_path / "backup")
    (directory := tmp_path / "service").mkdir(mode=0o700)
    os.chown(directory, 65534, 65534)
    restore_coordinator(tmp_path / "backup", directory)
    assert {path.stat().st_uid for path in directory.iterdir()} == {65534}


@pytest.mark.parametrize("holders", [("node", "admin"), ("admin", "node")])
def test_enrolments_and_weights_of_revoked_firms_return(driver, restore_store, holders):
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    restored = restore_store()
    return_copy(driver, restored, "admin")
    driver.add_firms(z=100, departed=100)
    for entry in (api.NewMember("firm", "y", NEW_DIGEST, 77), api.NewMember("node", "edge", THIRD_DIGEST, firm="z")):
        driver.run(members.add_members, api.NewMembers((entry,)))
    driver.run(members.set_weight, api.WeightChange("x", 5))
    for name in ("x", "y", "z"):
        driver.run(members.revoke_member, api.MemberName("firm", name))
    driver.run(members.remove_member, api.MemberName("firm", "departed"))
    for holder in holders:
        return_copy(driver, restored, holder)
    assert list_firms(restored) == {"x": ("revoked", 5), "y": ("revoked", 77), "z": ("revoked", 100)}
    assert read_snapshot(restored).callers == read_snapshot(driver).callers
    restored.run(members.remove_member, api.MemberName("firm", "z"))
    assert THIRD_DIGEST not in read_snapshot(restored).callers


def test_lost_tokens_do_not_undo_a_removal_on_the_restored_store(driver, restore_store):
    restored = restore_store()
    restored.run(members.remove_member, api.MemberName("firm", "y"))
    for digest in (NEW_DIGEST, THIRD_DIGEST):
        driver.run(members.replace_token, api.NewToken("firm", "y", digest))
        return_copy(driver, restored, "admin")
        assert "y" not in list_firms(restored)


def publish_other_manifest(driver):
    data = create_table_data(seed=1)
    data = TableData(msgspec.structs.replace(data.header, manifest_digest=NEW_DIGEST), data.arrays)
    return driver.run(builds.publish_round, driver.seal_full_round(), data, {}).version


def return_table(source, restored, version):
    restored.run(adopt_table, *source.read_table(version), source.run(tables.read_table_content, version))


@pytest.mark.parametrize("evidence", ["change", "table"])
def test_rotation_that_returns_after_the_recovery_raises_the_alarm_again(driver, restore_store, evidence):
    version = rotate_key(driver)
    restored = restore_store()
    restored.run(recover_store, api.Request())
    if evidence == "change":
        return_copy(driver, restored, "node")
    else:
        return_table(driver, restored, version)
    assert restored.run(tables.retire_model, api.ModelSelector("b")).table_version is None
    copy_key(driver, restored)
    header = restored.read_table(restored.run(recover_store, api.Request()).table_version)[0].header
    assert header.key_chain == driver.read_table(version)[0].header.key_chain
    assert [model.name for model in header.models] == ["a", "c"]


@pytest.mark.parametrize("recovery_count", [1, 2])
def test_table_of_an_earlier_recovery_does_not_outrank_a_later_round(driver, restore_store, recovery_count):
    version = publish_other_manifest(driver)
    first, second = restore_store(), restore_store()
    recovery_versions = [first.run(recover_store, api.Request()).table_version for _ in range(recovery_count)]
    if recovery_count > 1:  # A node returns its change log before its table. Only a lost parent requires that.
        return_copy(first, second, "node")
    return_table(first, second, recovery_versions[-1])
    second.run(recover_store, api.Request())
    return_table(driver, second, version)
    header = second.read_table(second.list_tables()[0].version)[0].header
    assert header.manifest_digest == NEW_DIGEST


@pytest.mark.parametrize("is_republished", [False, True])
def test_only_a_republish_after_a_lost_recovery_outranks_a_later_round(driver, restore_store, is_republished):
    old_version, version = driver.list_tables()[0].version, publish_other_manifest(driver)
    first, second = restore_store(), restore_store()
    first.run(recover_store, api.Request())
    if is_republished:
        first.run(tables.republish_table, api.TableSelector(old_version))
    derived_version = first.run(tables.set_context_size, api.NewContextSize("a", 1000)).table_version
    return_copy(first, second, "node")
    return_table(first, second, derived_version)
    second.run(recover_store, api.Request())
    return_table(driver, second, version)
    header = second.read_table(second.list_tables()[0].version)[0].header
    assert (header.manifest_digest == NEW_DIGEST) != is_republished


def test_table_of_a_lost_recovery_returns_without_its_source(driver, restore_store):
    version = publish_other_manifest(driver)
    first, second = restore_store(), restore_store()
    return_table(driver, first, version)
    recovery_version = first.run(recover_store, api.Request()).table_version
    return_copy(first, second, "node")
    return_table(first, second, recovery_version)
    header = second.read_table(second.run(recover_store, api.Request()).table_version)[0].header
    assert header.manifest_digest == NEW_DIGEST


def test_adopted_table_has_its_own_round_although_that_is_lost(driver, restore_store):
    record = driver.publish_round(seed=1)
    version = driver.run(tables.set_context_size, api.NewContextSize("a", 1000)).table_version
    restored = restore_store()
    return_table(driver, restored, version)
    assert restored.list_tables()[0].round_id == record.round_id
    origin = restored.read_table(restored.run(recover_store, api.Request()).table_version)[0].header.origin
    assert origin == TableOrigin(record.round_id, driver.get_round().sealed_ms, record.version, record.version)


@pytest.mark.parametrize(("min_cell_size", "expected_state"), [(5, "open"), (6, "refused")])
def test_setting_that_returns_late_refuses_the_round_only_if_it_differs(
    driver, restore_store, min_cell_size, expected_state
):
    driver.run(federation.change_settings, api.SettingsChange(min_cell_size=min_cell_size))
    restored = restore_store()
    restored.run(recover_store, api.Request())
    restored.open_round()
    assert return_copy(driver, restored, "node") == 1
    assert restored.get_round().state == expected_state


def test_lost_recovery_that_returns_late_refuses_no_round(restore_store):
    first, second = restore_store(), restore_store()
    first.run(recover_store, api.Request())
    second.now_ms += 60_000
    second.run(recover_store, api.Request())
    second.open_round()
    return_copy(first, second, "node")
    snapshot = read_snapshot(second)
    assert (snapshot.progress.state, snapshot.state.restore_alarm) == ("open", None)


@pytest.mark.parametrize("is_table_returned", [False, True])
def test_upload_that_a_lost_one_may_have_replaced_is_not_reused(driver, restore_store, is_table_returned):
    data = change_table(create_table_data(), manifest_digest="lost")
    record = driver.run(builds.publish_round, driver.seal_full_round(), data, {})
    restored = restore_store()
    if is_table_returned:
        return_table(driver, restored, record.version)
    restored.run(recover_store, api.Request())
    restored.upload("x", round_id := restored.open_round())
    assert restored.run(builds.read_build_input, round_id).reusable_uploads == []


def test_restored_store_reports_the_later_key_before_the_recovery(driver, restore_store):
    rotate_key(driver)
    restored = restore_store()
    copy_key(driver, restored)
    assert restored.run(federation.get_status, api.Request()).key_chain == read_snapshot(driver).state.key_chain


def test_returned_pool_change_after_a_removal_bars_no_table(driver, restore_store):
    old_version = driver.list_tables()[0].version
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    version = driver.run(tables.set_context_size, api.NewContextSize("a", 1000)).table_version
    restored = restore_store()
    return_copy(driver, restored, "node")
    return_table(driver, restored, version)
    restored.run(recover_store, api.Request())
    assert restored.run(tables.republish_table, api.TableSelector(old_version)).version > version


@pytest.mark.parametrize("is_derived", [False, True])
def test_returned_table_of_a_round_before_the_removal_stays_barred(driver, restore_store, is_derived):
    version = publish_other_manifest(driver)
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    if is_derived:
        version = driver.run(tables.set_context_size, api.NewContextSize("a", 1000)).table_version
    restored = restore_store()
    return_copy(driver, restored, "node")
    return_table(driver, restored, version)
    recovery_version = restored.run(recover_store, api.Request()).table_version
    restored.publish_round()
    for barred_version in (version, recovery_version):
        with pytest.raises(ConflictError, match="removed firm"):
            restored.run(tables.republish_table, api.TableSelector(barred_version))


@pytest.mark.parametrize("is_derived", [False, True])
def test_returned_table_from_after_a_removal_can_be_republished(driver, restore_store, is_derived):
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    version = publish_other_manifest(driver)
    if is_derived:
        version = driver.run(tables.set_context_size, api.NewContextSize("a", 1000)).table_version
    restored = restore_store()
    return_copy(driver, restored, "node")
    return_table(driver, restored, version)
    restored.run(recover_store, api.Request())
    assert restored.run(tables.republish_table, api.TableSelector(version)).version > version


def test_lost_republish_from_after_a_removal_stays_barred(driver, restore_store):
    old_version = publish_other_manifest(driver)
    data = change_table(create_table_data(), manifest_digest=THIRD_DIGEST)
    parent_version = driver.run(builds.publish_round, driver.seal_full_round(), data, {}).version
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    version = driver.run(tables.republish_table, api.TableSelector(old_version)).version
    restored = restore_store()
    return_copy(driver, restored, "node")
    for returned_version in (parent_version, version):
        return_table(driver, restored, returned_version)
    restored.run(recover_store, api.Request())
    restored.publish_round()
    with pytest.raises(ConflictError, match="removed firm"):
        restored.run(tables.republish_table, api.TableSelector(version))


def test_adoption_needs_few_round_trips_however_many_changes_are_lost(driver, restore_store):
    """It then ends well within both its timeout and a starting coordinator's wait for the nodes."""
    driver.add_firms(**{f"firm{index}": 100 for index in range(100)})
    for index in range(30):
        driver.run(members.remove_member, api.MemberName("firm", f"firm{index}"))
        driver.run(federation.change_settings, api.SettingsChange(min_centroid_size=1000 + index))
    restored, changes, statements = restore_store(), driver.run(read_admin_change_log).changes, []

    def record_statement(statement, **_):
        statements.append(statement)

    sqlalchemy.event.listen(sqlalchemy.Engine, "before_cursor_execute", record_statement, named=True)
    try:
        assert restored.run(adopt_changes, changes, is_admin=True) == 190
        assert len(statements) < 30
        assert len(restored.run(recover_store, api.Request()).adopted) == 190 > len(statements)
    finally:
        sqlalchemy.event.remove(sqlalchemy.Engine, "before_cursor_execute", record_statement)


def test_recovery_of_a_tested_backup_raises_no_alarm_in_production(driver, restore_store):
    restored = restore_store()
    restored.run(recover_store, api.Request())
    return_copy(restored, driver, "admin")
    assert read_snapshot(driver).state.restore_alarm is None


def test_lost_republish_of_an_earlier_stored_round_stays_barred(driver, open_driver, tmp_path):
    driver.add_firms(x=100, y=100)
    manifest = driver.run(get_manifest, api.RoundSelector(round_id := driver.seal_full_round()))
    data = change_table(create_table_data(), manifest_digest=manifest.manifest_digest)
    old_version = driver.run(builds.publish_round, round_id, data, {}).version
    driver.publish_round()
    driver.run(members.remove_member, api.MemberName("firm", "y"))
    back_up_coordinator(driver.directory, tmp_path / "backup")
    version = driver.run(tables.republish_table, api.TableSelector(old_version)).version
    restored = open_driver(tmp_path / "backup", driver.now_ms + 1000)
    return_table(driver, restored, version)
    restored.run(recover_store, api.Request())
    restored.publish_round()
    with pytest.raises(ConflictError, match="removed firm"):
        restored.run(tables.republish_table, api.TableSelector(version))


def test_interrupted_rotation_is_reported_only_if_the_old_key_is_no_longer_trusted(driver):
    driver.add_firms(x=100)
    with (
        mock.patch("fedrouter.coordinator.settings.retry_while_unavailable", side_effect=RuntimeError),
        pytest.raises(RuntimeError),
    ):
        rotate_signing_key(driver.directory)
    driver.store.reload_private_key()
    driver.open_round()
    state = read_snapshot(driver).state
    assert state.key_chain == state.get_trusted_key_chain()


def interrupt_rotation_after_the_activation(directory):
    def activate_and_fail(function):
        function()
        raise RuntimeError

    with (
        mock.patch("fedrouter.coordinator.settings.retry_while_unavailable", activate_and_fail),
        pytest.raises(RuntimeError),
    ):
        rotate_signing_key(directory)


def test_repeated_rotation_succeeds_a_key_that_an_interrupted_one_activated(driver):
    interrupt_rotation_after_the_activation(driver.directory)
    active_chain = driver.run(federation.get_status, api.Request()).key_chain
    rotate_key(driver)
    assert read_snapshot(driver).state.key_chain.startswith(active_chain) and active_chain
    assert not (driver.directory / NEW_KEY_FILE_NAME).exists()


@pytest.mark.parametrize("is_activated", [False, True])
def test_leftover_new_key_replaces_no_key_that_it_does_not_supersede(driver, is_activated):
    if is_activated:
        rotate_key(driver)
    new_key = driver.store.private_key if is_activated else generate_successor_key(driver.store.private_key)
    (driver.directory / NEW_KEY_FILE_NAME).write_text(new_key)
    # A restored store is given a later key than it has activated.
    expected_key = generate_successor_key(new_key) if is_activated else driver.store.private_key
    (driver.directory / "signing.key").write_text(expected_key)
    finish_key_rotation(driver.directory, driver.store)
    assert (driver.directory / "signing.key").read_text() == expected_key


@pytest.mark.parametrize("is_running", [False, True])
def test_coordinator_installs_the_key_of_a_rotation_that_was_interrupted_after_the_activation(tmp_path, is_running):
    directory = tmp_path / "coordinator"
    with ExitStack() as stack:
        coordinator = stack.enter_context(run_coordinator(directory))
        firm = coordinator.admin.add_firm("x", 100)
        if not is_running:
            stack.close()
        interrupt_rotation_after_the_activation(directory)
        if not is_running:
            coordinator = stack.enter_context(run_coordinator(directory))
        wait_until(lambda: not (directory / NEW_KEY_FILE_NAME).exists())
        assert coordinator.run_round([firm]).state == "published"
        assert coordinator.admin.get_status().key_rotation_count == 1
