"""A restore undoes nothing that a reachable party can prove."""

import json
import shutil
import time
from contextlib import closing
from pathlib import Path

import psutil
import pytest
from sqlalchemy import delete, update

from fedrouter import Router, RouterClient
from fedrouter.cluster.ports import is_port_listening
from fedrouter.cluster.processes import poll_until
from fedrouter.coordinator.catch_up import CATCH_UP_SECONDS, get_change_copy_path
from fedrouter.coordinator.settings import initialize_coordinator, open_store
from fedrouter.coordinator.store.rounds import open_round
from fedrouter.coordinator.store.schema import participants, rounds, routing_tables, table_origins, upload_contents
from fedrouter.coordinator.store.transactions import procedure
from fedrouter.errors import AuthenticationError, ConflictError, RetryLaterError
from fedrouter.formats.admin_messages import CHANGE_SETTINGS, NewRound, SettingsChange
from fedrouter.formats.changes import load_change_log
from fedrouter.formats.commands import is_revocation
from fedrouter.formats.files import create_volatile_directory
from fedrouter.formats.floors import open_second_floor
from fedrouter.formats.table import decode_table
from fedrouter.http.transport import CoordinatorConnection
from fedrouter.router.state.block_list import change_blocked_models
from tests.faults.federation import DIMENSION, Federation
from tests.faults.processes import create_trigger_environment, erase_third_floors, is_ready, step_clocks
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import MODELS, find_free_port, run_coordinator


@pytest.fixture
def federation(request, create_cluster, tmp_path, monkeypatch):
    """In a test with the mark `replicated`, the node has a shared firm store."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "operator"))
    arguments = ["--floor-directory", tmp_path / "floors"]
    if request.node.get_closest_marker("replicated"):
        arguments += ["--store-url", request.getfixturevalue("postgres_database_url")]
    federation = Federation(create_cluster(dimension=DIMENSION, router_arguments=arguments))
    federation.publish_round()
    return federation


def delete_volatile_state(federation):
    directory = Path(federation.control.get_info("coordinator-0").data_directory)
    floor = open_second_floor(create_volatile_directory(), directory, federation.admin.credentials.public_key)
    floor.path.unlink()
    get_change_copy_path(floor).unlink()


def reboot_coordinator_on_old_disk(federation):
    federation.control.kill("coordinator-0")
    federation.control.restore_disk("coordinator-0")
    delete_volatile_state(federation)
    federation.control.start("coordinator-0")


def stop_node_and_restore_its_disk(federation, tmp_path):
    federation.control.kill("router-0")
    federation.control.restore_disk("router-0")
    erase_third_floors(*tmp_path.glob("floors/*.json"))
    shutil.rmtree(tmp_path / "floors")


@pytest.mark.parametrize("holder", ["node", "operator"])
def test_changes_survive_a_restore_of_the_store(federation, tmp_path, holder):
    admin, control, (leaked, removed, _) = federation.admin, federation.control, federation.firms
    control.copy_disk("coordinator-0")
    lost_table = decode_table(admin.download_table(federation.publish_round(seed=1)))[0]
    later = admin.add_firm("later", 10)
    admin.revoke_member(later.name)
    admin.revoke_member(leaked.name)
    admin.remove_member(removed.name)
    admin.call(CHANGE_SETTINGS, SettingsChange(min_cell_size=6))
    admin.set_model_price("small", 0.5)
    lost_version = federation.wait_until_served(admin.retire_model("large").table_version)
    if holder == "node":
        shutil.rmtree(tmp_path / "operator")
    else:
        control.kill("router-0")
    reboot_coordinator_on_old_disk(federation)

    output = run_command("admin", "--credentials", federation.cluster.admin_credentials, "recover", "--json").stdout
    recovery = json.loads(output)
    assert 'retire-model name="large"' in recovery["adopted"]
    assert any("router-0/router-0" in line for line in recovery["unverified"]) == (holder == "operator")
    assert recovery["table_version"] > lost_version
    expected_states = {"firm-0": "revoked", "firm-2": "active"} | ({"later": "revoked"} if holder == "operator" else {})
    assert {firm.name: firm.state for firm in admin.list_firms()} == expected_states
    assert admin.get_status().min_cell_size == 6
    for credentials in (leaked, removed):
        with CoordinatorConnection(credentials) as connection, pytest.raises(AuthenticationError):
            connection.send_request("GET", "/v1/federation")
    with pytest.raises(ConflictError, match="revoked"):
        admin.enrol_members({later: 10})

    # A node that returns after the recovery still gives back the lost estimates.
    control.start("router-0")
    wait_until(lambda: lost_version in [record.version for record in admin.list_tables()])
    table = decode_table(admin.download_table(federation.wait_until_served(admin.list_tables()[0].version)))[0]
    assert [(model.name, model.price_factor) for model in table.header.models] == [("small", 0.5), ("medium", 1)]
    assert table.header.manifest_digest == lost_table.header.manifest_digest
    assert admin.get_status().restore_alarm is None


@pytest.mark.parametrize("is_restarted", [False, True])
def test_version_does_not_fall_when_store_and_node_reboot_on_old_disks(federation, tmp_path, is_restarted):
    """The restart stands for any later process on that store, such as a second coordinator or worker."""
    for name in ("coordinator-0", "router-0"):
        federation.control.copy_disk(name)
    lost_version = federation.publish_round(seed=1)
    stop_node_and_restore_its_disk(federation, tmp_path)
    reboot_coordinator_on_old_disk(federation)
    if is_restarted:
        wait_until(lambda: is_ready(federation.cluster.coordinator_urls[0]))
        federation.control.kill("coordinator-0")
        federation.control.start("coordinator-0")
    federation.control.start("router-0")
    assert wait_until(federation.get_served_version) > lost_version


def test_block_survives_a_reboot_on_an_old_disk(federation, tmp_path):
    directory = federation.control.get_info("router-0").data_directory
    federation.control.copy_disk("router-0")
    assert federation.route_query().model == "large"
    run_command("router", "block", "large", "--data-directory", directory)
    wait_until(lambda: json.loads(Path(directory, "blocked-models.json").read_text())["is_backed_up"])
    stop_node_and_restore_its_disk(federation, tmp_path)
    federation.control.start("router-0")
    decision = federation.route_query()
    assert "large" not in (decision.model, *decision.fallback_models)
    run_command("router", "unblock", "large", "--data-directory", directory)
    assert federation.route_query().model == "large"


@pytest.mark.parametrize("is_blocked_again", [False, True])
def test_restored_node_keeps_only_a_new_block_against_an_unblock_with_a_later_time(
    federation, tmp_path, monkeypatch, is_blocked_again
):
    directory = Path(federation.control.get_info("router-0").data_directory)

    def change_blocks(**models):
        change_blocked_models(directory, **models)
        wait_until(lambda: json.loads((directory / "blocked-models.json").read_text())["is_backed_up"])

    change_blocks(added_models=["large"])
    federation.control.copy_disk("router-0")
    with monkeypatch.context() as patch:
        patch.setattr("fedrouter.formats.messages.get_time_ms", lambda: int(1000 * (time.time() + 3600)))
        change_blocks(removed_models=["large"])
    stop_node_and_restore_its_disk(federation, tmp_path)
    if is_blocked_again:
        change_blocked_models(directory, added_models=["large"])
    federation.control.start("router-0")
    federation.wait_until_served(federation.admin.list_tables()[0].version)
    assert (federation.route_query().model == "large") != is_blocked_again


def has_revocation(node_directory):
    return any(map(is_revocation, load_change_log(node_directory / "changes.json").changes))


def download_table(credentials, version, retry_seconds):
    with CoordinatorConnection(credentials, retry_seconds) as connection:
        return connection.send_request("GET", f"/v1/tables/{version}")


def test_rebooted_store_waits_for_a_slow_node_that_holds_a_revocation(federation):
    admin, control, (leaked, other, _) = federation.admin, federation.control, federation.firms
    version, node_directory = admin.list_tables()[0].version, Path(control.get_info("router-0").data_directory)
    wait_until(admin.list_nodes)
    control.copy_disk("coordinator-0")
    admin.revoke_member(leaked.name)
    wait_until(lambda: has_revocation(node_directory))
    control.pause("router-0")
    reboot_coordinator_on_old_disk(federation)
    wait_until(lambda: is_ready(federation.cluster.coordinator_urls[0]))
    for delay_seconds in (0, CATCH_UP_SECONDS + 1):
        time.sleep(delay_seconds)
        with pytest.raises(RetryLaterError, match="yet to confirm"):
            download_table(leaked, version, retry_seconds=0)
    control.resume("router-0")
    with pytest.raises(AuthenticationError):
        download_table(leaked, version, retry_seconds=60)
    download_table(other, version, retry_seconds=0)


def test_revocation_returns_with_its_only_holder_after_the_wait_has_ended(federation):
    admin, control, leaked = federation.admin, federation.control, federation.firms[0]
    version, node_directory = admin.list_tables()[0].version, Path(control.get_info("router-0").data_directory)
    wait_until(admin.list_nodes)
    control.copy_disk("coordinator-0")
    admin.revoke_member(leaked.name)
    wait_until(lambda: has_revocation(node_directory))
    control.kill("router-0")
    reboot_coordinator_on_old_disk(federation)
    # The store cannot tell this from a current disk and a node that is gone, so it resumes.
    download_table(federation.firms[1], version, retry_seconds=120)
    control.start("router-0")
    wait_until(lambda: admin.get_status().restore_alarm)
    with pytest.raises(AuthenticationError):
        download_table(leaked, version, retry_seconds=60)


@pytest.mark.parametrize("has_admin_copy", [True, False])
def test_revocation_returns_from_a_node_whose_token_is_newer_than_the_old_disk(
    create_cluster, tmp_path, monkeypatch, has_admin_copy
):
    federation = Federation(create_cluster(router_count=0, dimension=DIMENSION))
    version, leaked = federation.publish_round(), federation.firms[0]
    federation.control.copy_disk("coordinator-0")
    with Router(federation.admin.add_node("later"), tmp_path / "node"):
        federation.admin.revoke_member(leaked.name)
        wait_until(lambda: has_revocation(tmp_path / "node"))
        reboot_coordinator_on_old_disk(federation)

        # The revoked token gets no table at any time, and is refused for good before the operator acts.
        def is_refused():
            with pytest.raises((AuthenticationError, RetryLaterError)) as error_info:
                download_table(leaked, version, retry_seconds=0)
            return error_info.type is AuthenticationError

        wait_until(is_refused)
        with pytest.raises(RetryLaterError, match="admin recover"):
            download_table(federation.firms[1], version, retry_seconds=CATCH_UP_SECONDS + 1)
        if not has_admin_copy:
            monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-account"))
        federation.admin.recover()
        with pytest.raises(AuthenticationError):
            download_table(leaked, version, retry_seconds=60)


def test_refused_poll_counts_only_for_the_node_that_sent_it(create_cluster, tmp_path):
    federation = Federation(create_cluster(router_count=0, dimension=DIMENSION))
    federation.publish_round()
    admin, credentials = federation.admin, federation.firms[0]
    with Router(credentials, tmp_path / "running"):
        with Router(credentials, tmp_path / "stopped"):
            wait_until(lambda: len(admin.list_nodes()) == 2)
        admin.revoke_member(credentials.name)

        def has_one_recent_poll():
            ages = sorted(node.poll_age_seconds for node in admin.list_nodes())
            return ages[0] < 1 and ages[1] > 3

        wait_until(has_one_recent_poll, 30)


@pytest.mark.replicated
def test_block_from_an_outage_survives_a_reboot_on_an_old_disk(federation, tmp_path, postgres_database_url):
    control = federation.control
    control.kill("coordinator-0")
    control.copy_disk("router-0")
    run_command("router", "block", "large", "--store-url", postgres_database_url)
    stop_node_and_restore_its_disk(federation, tmp_path)
    for name in ("coordinator-0", "router-0"):
        control.start(name)
    assert federation.route_query().model != "large"


def test_lone_node_keeps_a_block_from_an_outage_in_a_durable_floor_directory(federation, tmp_path):
    control = federation.control
    control.kill("coordinator-0")
    control.copy_disk("router-0")
    run_command("router", "block", "large", "--data-directory", control.get_info("router-0").data_directory)
    control.kill("router-0")
    control.restore_disk("router-0")
    erase_third_floors(*tmp_path.glob("floors/*.json"))
    control.start("router-0")
    assert federation.route_query().model != "large"


@pytest.mark.parametrize("is_rebooted", [False, pytest.param(True, marks=pytest.mark.replicated)])
def test_version_does_not_fall_when_a_snapshot_holds_both_directories_of_a_node(federation, tmp_path, is_rebooted):
    control = federation.control
    control.kill("router-0")
    control.copy_disk("router-0")
    shutil.copytree(tmp_path / "floors", tmp_path / "snapshot")
    control.start("router-0")
    lost_version = federation.wait_until_served(federation.admin.retire_model("large").table_version)
    control.kill("coordinator-0", "router-0")
    control.restore_disk("router-0")
    # Overwriting keeps the inodes, as a snapshot of the file system does.
    shutil.copytree(tmp_path / "snapshot", tmp_path / "floors", dirs_exist_ok=True)
    if is_rebooted:
        erase_third_floors(*tmp_path.glob("floors/*.json"))
    control.start("router-0")
    wait_until(lambda: is_port_listening(control.get_info("router-0").ports[0]))
    if is_rebooted:
        assert wait_until(federation.get_served_version) == lost_version
    else:
        assert not poll_until(lambda: 0 < federation.get_served_version() < lost_version, 60)


@pytest.mark.parametrize("last_copy", ["client", pytest.param("firm_store", marks=pytest.mark.replicated)])
def test_version_does_not_fall_when_every_disk_is_old_and_the_clock_is_behind(
    request, tmp_path, monkeypatch, last_copy
):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    federation = request.getfixturevalue("federation")
    for name in ("coordinator-0", "router-0"):
        federation.control.copy_disk(name)
    with step_clocks(["coordinator-0"], 86400):
        lost_version = federation.wait_until_served(federation.admin.retire_model("large").table_version)
    router, embedding = federation.cluster.routers[0], [1.0] * DIMENSION
    with RouterClient([router.url], router.token, timeout_seconds=2) as client:
        assert client.route(embedding).table_version == lost_version
        stop_node_and_restore_its_disk(federation, tmp_path)
        reboot_coordinator_on_old_disk(federation)
        federation.control.start("router-0")
        version = wait_until(federation.get_served_version)
        if last_copy == "firm_store":
            assert version >= lost_version
            wait_until(lambda: federation.admin.get_status().restore_alarm)
        else:  # A lone node cannot tell, but a client that has returned the lost version refuses an earlier one.
            with pytest.raises(RetryLaterError):
                client.route(embedding)


@pytest.mark.parametrize("command", ["round open", "round close", "table republish {version}"])
def test_command_that_publishes_first_returns_a_revocation_that_only_the_operator_holds(
    create_cluster, tmp_path, monkeypatch, command
):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "operator"))
    federation = Federation(create_cluster(router_count=0, dimension=DIMENSION))
    arguments = command.format(version=federation.publish_round()).split()
    if command == "round close":
        federation.admin.open_round()
    federation.control.copy_disk("coordinator-0")
    federation.admin.revoke_member("firm-0")
    reboot_coordinator_on_old_disk(federation)
    download_table(federation.firms[1], federation.admin.list_tables()[0].version, retry_seconds=60)
    options = "--credentials", federation.cluster.admin_credentials, "--retry-seconds", 0
    assert "admin recover" in run_command("admin", *options, *arguments, expected_status=75).stderr
    assert federation.admin.list_firms()[0].state == "revoked"


def test_restarted_coordinator_returns_a_revocation_that_no_member_holds(federation):
    control, leaked = federation.control, federation.firms[0]
    version = federation.admin.list_tables()[0].version
    control.kill("router-0")
    control.copy_disk("coordinator-0")
    federation.admin.revoke_member(leaked.name)
    control.kill("coordinator-0")
    control.restore_disk("coordinator-0")
    control.start("coordinator-0")
    with pytest.raises(AuthenticationError):
        download_table(leaked, version, retry_seconds=60)


def test_rebooted_coordinator_resumes_without_an_operator_although_a_node_is_gone(federation):
    wait_until(federation.admin.list_nodes)
    version = federation.admin.list_tables()[0].version
    federation.control.kill("router-0")
    federation.control.copy_disk("coordinator-0")
    reboot_coordinator_on_old_disk(federation)
    download_table(federation.firms[0], version, retry_seconds=60)
    assert federation.admin.get_status().restore_alarm is None


@pytest.mark.parametrize("coordinator_count", [1, 2])
def test_coordinator_that_reboots_with_its_clock_ahead_does_not_seal_the_round(
    create_cluster, monkeypatch, tmp_path, coordinator_count
):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    federation = Federation(create_cluster(coordinator_count=coordinator_count, router_count=0, dimension=DIMENSION))
    admin, control = federation.admin, federation.control
    federation.publish_round()
    admin.open_round()
    control.kill("coordinator-0")
    delete_volatile_state(federation)
    with step_clocks(["coordinator-0"], 2 * 86400):
        control.start("coordinator-0")
        wait_until(lambda: is_ready(federation.cluster.coordinator_urls[0]))
        assert not poll_until(lambda: admin.get_round().state != "open", 3 * CATCH_UP_SECONDS)


@pytest.fixture
def postgres_directory(tmp_path, postgres_database_url):
    directory, urls = tmp_path / "coordinator", [f"http://127.0.0.1:{find_free_port()}"]
    initialize_coordinator(directory, MODELS, urls, database_url=postgres_database_url)
    return directory


@procedure("exclusive")
def roll_back_round(transaction, round_id):
    for table in (routing_tables, table_origins, upload_contents, participants, rounds):
        transaction.execute(delete(table).filter_by(round_id=round_id))


def open_round_before_a_reboot(directory, deadline_seconds):
    """Leave a stopped coordinator with an open round."""
    with run_coordinator(directory) as coordinator:
        coordinator.admin.add_firm("x", 100)
    with closing(open_store(directory)) as store:
        store.run(open_round, NewRound(deadline_seconds))


@pytest.mark.replicated
def test_sole_coordinator_that_reboots_with_its_clock_ahead_of_postgresql_does_not_seal_the_round(
    postgres_directory, monkeypatch, tmp_path
):
    environment = create_trigger_environment(tmp_path / "triggers") | {"FEDROUTER_TEST_PROCESS_NAME": "coordinator-0"}
    for name, value in environment.items():
        monkeypatch.setenv(name, value)
    open_round_before_a_reboot(postgres_directory, 3600)
    with step_clocks(["coordinator-0"], 2 * 86400), run_coordinator(postgres_directory) as coordinator:
        assert not poll_until(lambda: coordinator.admin.get_round().state != "open", 3 * CATCH_UP_SECONDS)


@pytest.mark.parametrize("is_postgres", [False, pytest.param(True, marks=pytest.mark.replicated)])
def test_rebooted_coordinator_gives_the_firms_the_time_that_was_left(request, tmp_path, is_postgres):
    directory = request.getfixturevalue("postgres_directory") if is_postgres else tmp_path / "coordinator"
    open_round_before_a_reboot(directory, deadline_seconds := 4)
    time.sleep(deadline_seconds)
    with run_coordinator(directory) as coordinator:
        assert not poll_until(lambda: coordinator.admin.get_round().state != "open", deadline_seconds / 2)
        assert poll_until(lambda: coordinator.admin.get_round().state != "open", deadline_seconds / 2 + 5)
        report = coordinator.admin.get_round()
        assert report.sealed_ms >= report.deadline_ms > report.opened_ms + 1500 * deadline_seconds


@pytest.mark.replicated
def test_coordinator_raises_the_alarm_when_its_running_store_loses_an_acknowledged_upload(postgres_directory):
    @procedure("exclusive")
    def roll_back_upload(transaction):
        transaction.execute(delete(upload_contents).filter_by(firm_id="x"))
        transaction.execute(update(participants).filter_by(firm_id="x").values(upload_digest=None, credited_weight=0))

    with run_coordinator(postgres_directory) as coordinator:
        admin = coordinator.admin
        firms, round_id = admin.add_firms({"x": 100, "y": 700, "z": 100}), admin.open_round().round_id
        for name in ("x", "y"):
            coordinator.upload(firms[name], round_id)
        with closing(open_store(postgres_directory)) as store:
            store.run(roll_back_upload)
        assert "a receipt of firm='x'" in wait_until(lambda: admin.get_status().restore_alarm, 20)
        assert admin.recover().refused_round_id == round_id
        assert coordinator.run_round(firms.values()).upload_count == 3
        assert admin.get_status().restore_alarm is None


@pytest.mark.replicated
def test_coordinator_that_ran_through_a_restore_takes_the_lost_table_from_a_late_node(postgres_directory, tmp_path):
    with run_coordinator(postgres_directory) as coordinator:
        admin, firm = coordinator.admin, coordinator.admin.add_firm("x", 100)
        _, lost = (coordinator.run_round([firm]) for _ in range(2))
        with Router(firm, tmp_path / "node"):
            wait_until(lambda: [node.table_version for node in admin.list_nodes()] == [lost.table_version])
        with closing(open_store(postgres_directory)) as store:
            store.run(roll_back_round, lost.round_id)
        wait_until(lambda: admin.get_status().restore_alarm)
        admin.recover()
        with Router(firm, tmp_path / "node"):
            wait_until(lambda: lost.table_version in [record.version for record in admin.list_tables()], 20)


@pytest.mark.replicated
def test_coordinator_survives_a_restore_that_removes_the_round_of_its_build(postgres_directory):
    with run_coordinator(postgres_directory) as coordinator:
        admin, firm = coordinator.admin, coordinator.admin.add_firm("x", 100)
        round_id = admin.open_round().round_id
        (worker,) = wait_until(psutil.Process(coordinator.process.pid).children)
        wait_until(lambda: "fedrouter.coordinator.rounds.build_worker" in worker.cmdline())
        worker.suspend()
        coordinator.upload(firm, round_id)
        wait_until(lambda: "build_started" in coordinator.log_path.read_text())
        with closing(open_store(postgres_directory)) as store:
            store.run(roll_back_round, round_id)
        wait_until(lambda: not worker.is_running())
        admin.recover()
        assert coordinator.run_round([firm]).state == "published"
