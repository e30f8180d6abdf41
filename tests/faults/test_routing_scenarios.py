"""Routing across changes of the pool, an outage of all coordinators, and a restore of the store."""

import contextlib
import shutil
import time

import numpy as np
import pytest

from fedrouter.errors import RetryLaterError
from fedrouter.http.transport import CoordinatorConnection
from tests.faults import decision_checks, replay_checks
from tests.faults.checker import check_history
from tests.faults.federation import DIMENSION, Federation
from tests.faults.firms import ALL_MODELS, BASE_MODELS
from tests.faults.history import DECISION_DTYPE, Fault, HistoryWriter, Setup, load_history
from tests.faults.observer import Observer
from tests.faults.processes import erase_third_floors, is_ready
from tests.faults.routing_load import RoutingLoad, RoutingLoadSettings
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import create_poll

ROUTING_CHECKS = (*decision_checks.CHECKS, *replay_checks.CHECKS)
SOURCE_NAMES = ("router-0", "router-1", "failover-client-0", "failover-client-async-0", "ordered-client-0")


@pytest.fixture
def federation(create_cluster, tmp_path):
    """Two nodes with two workers each, which serve a table."""
    arguments = ["--floor-directory", tmp_path / "floors"]
    federation = Federation(
        create_cluster(
            models=BASE_MODELS,
            router_count=2,
            worker_count=2,
            coordinator_count=2,
            dimension=DIMENSION,
            router_arguments=arguments,
        )
    )
    federation.first_version = federation.publish_round()
    return federation


@contextlib.contextmanager
def record_routing(federation, directory, requests_per_second):
    """Yield the HistoryWriter of a routing load that lasts for the block."""
    writer = HistoryWriter(directory)
    public_key, names = federation.admin.credentials.public_key, ("router-0", "router-1")
    writer.record_event(Setup(public_key=public_key, models=ALL_MODELS, sample_weights={}, failover_nodes=names))
    np.save(directory / "queries.npy", np.random.default_rng(0).normal(size=(1024, DIMENSION)).astype(np.float32))
    with RoutingLoad(RoutingLoadSettings(directory, federation.routers, ALL_MODELS, requests_per_second)):
        yield writer
    Observer(federation.admin, writer).read_final_state()


def wait_for_decisions(directory):
    """Wait until every node and the failover client have recorded further decisions."""
    for name in ("router-0.0", "router-1.0", "failover-client-0.0"):
        path = directory / "decisions" / name
        wait_until(path.exists)
        for _ in range(2):
            wait_until(lambda path=path, size=path.stat().st_size: path.stat().st_size > size)  # noqa: B008


def wait_for_choices(directory, version, models):
    """Wait until each source has recorded a choice of each of `models` under `version`, without exploration."""
    expected_indices = set(map(ALL_MODELS.index, models))

    def has_choices(name):
        path = directory / "decisions" / f"{name}.0"
        records = np.fromfile(path, DECISION_DTYPE) if path.exists() else np.empty(0, DECISION_DTYPE)
        is_selected = (records["table_version"] == version) & ~records["is_exploration"]
        return expected_indices.issubset(np.unique(records["model_index"][is_selected]))

    for name in SOURCE_NAMES:
        wait_until(lambda name=name: has_choices(name))


def test_every_decision_replays_across_an_addition_a_retirement_and_a_republish(federation, tmp_path):
    admin, directory, versions = federation.admin, tmp_path / "history", [federation.first_version]
    changes = [
        lambda: admin.add_model("d").table_version,
        lambda: federation.publish_round(seed=1),
        lambda: admin.retire_model("a").table_version,
        lambda: admin.republish_table(federation.first_version).version,
    ]
    with record_routing(federation, directory, requests_per_second=np.inf):
        wait_for_choices(directory, versions[0], ["a"])
        for change_table, models in zip(changes, (["a"], ["a", "d"], ["d"], ["b"]), strict=True):
            versions.append(federation.wait_until_served(change_table()))
            wait_for_choices(directory, versions[-1], models)
    history = load_history(directory)
    assert check_history(history, ROUTING_CHECKS) == {}
    for records in history.decisions.values():
        assert np.unique(records["table_version"]).tolist() == versions
        new_model, retired_model = (records[records["model_index"] == ALL_MODELS.index(name)] for name in "da")
        assert set(retired_model["table_version"]) == set(versions[:3])
        # Without evidence, the new model gets only explorations, which the load's feedback has turned on.
        assert set(new_model["table_version"][~new_model["is_exploration"]]) == set(versions[2:4])
        assert versions[0] not in new_model["table_version"]


def test_routing_loses_no_request_while_all_coordinators_are_down(federation, tmp_path):
    control, directory = federation.control, tmp_path / "history"
    with record_routing(federation, directory, requests_per_second=5000) as writer:
        wait_for_decisions(directory)
        control.kill("coordinator-0", "coordinator-1")
        wait_for_decisions(directory)
        start_time = time.monotonic()
        control.kill("router-0")
        control.start("router-0")
        wait_until(lambda: all(federation.get_served_version() == federation.first_version for _ in range(12)))
        times = {"start_time": start_time, "end_time": time.monotonic()}
        writer.record_event(Fault(kind="kill", role="router", target="router-0", **times))
        wait_for_decisions(directory)
        control.start("coordinator-0")
        federation.publish_round(seed=1)
    assert check_history(load_history(directory), ROUTING_CHECKS) == {}


def test_node_that_reboots_on_an_old_disk_waits_for_a_coordinator(federation, tmp_path):
    control, url = federation.control, federation.routers[0]["url"]
    control.copy_disk("router-0")
    version = federation.publish_round(seed=1)
    control.kill("coordinator-0", "coordinator-1", "router-0")
    control.restore_disk("router-0")
    erase_third_floors(*tmp_path.glob("floors/*.json"))
    shutil.rmtree(tmp_path / "floors")
    control.start("router-0")
    wait_until(lambda: is_ready(url, "/healthz"))
    with pytest.raises(TimeoutError):
        wait_until(federation.get_served_version, timeout_seconds=3)
    control.start("coordinator-1")
    assert wait_until(federation.get_served_version) == version


@pytest.mark.parametrize("source", ["backup", "disk copy"])
def test_restored_store_publishes_nothing_until_admin_recover(federation, tmp_path, source):
    admin, control, cluster = federation.admin, federation.control, federation.cluster
    directory = control.get_info("coordinator-0").data_directory
    if source == "backup":
        run_command("coordinator", "backup", "--directory", directory, "--output", tmp_path / "backup")
    else:
        control.copy_disk("coordinator-0", "coordinator-1")
    lost_version = federation.publish_round(seed=1)
    lost_round_id = admin.get_round().round_id
    control.kill("coordinator-0", "coordinator-1")
    if source == "backup":
        control.erase_disk("coordinator-0")
        run_command("coordinator", "restore", "--backup", tmp_path / "backup", "--directory", directory)
    else:
        control.restore_disk("coordinator-0")
    control.start("coordinator-0")

    wait_until(lambda: admin.get_status().restore_alarm)
    with CoordinatorConnection(federation.firms[0], retry_seconds=0) as connection:
        calls = [
            lambda: connection.send_request("POST", "/v1/tables/poll", create_poll(connection, "empty-node")),
            lambda: connection.send_request("GET", "/v1/federation"),
        ]
        for call in calls:
            with pytest.raises(RetryLaterError):
                call()
    wait_until(lambda: len(admin.list_tables()) > 1)
    expected_tables = [(lost_version, "adopted"), (federation.first_version, "round")]
    assert [(record.version, record.cause) for record in admin.list_tables()] == expected_tables
    assert federation.get_served_version() == lost_version

    run_command("admin", "--credentials", cluster.admin_credentials, "recover")
    assert federation.wait_until_served(admin.list_tables()[0].version) > lost_version
    assert federation.publish_round(seed=2) > lost_version
    assert admin.get_round().round_id > lost_round_id
    assert admin.get_status().restore_alarm is None
