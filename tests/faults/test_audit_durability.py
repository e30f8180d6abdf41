"""A power loss takes no answered decision from the audit log of a running server."""

import contextlib
import os

import pytest

from fedrouter.router.audit.replay import replay_log
from fedrouter.router.audit.segments import list_segments
from fedrouter.router.client import RouterClient
from tests.faults.federation import DIMENSION, Federation
from tests.faults.file_systems import cut_power, mount_file_system
from tests.faults.processes import create_trigger_environment, get_synced_size
from tests.support.routing import TOKEN, RouterProcess, TablePublisher, create_embeddings


@pytest.mark.parametrize("is_follower_paused", [False, True])
def test_records_are_flushed_while_the_workers_serve(create_cluster, monkeypatch, tmp_path, is_follower_paused):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    federation = Federation(create_cluster(dimension=DIMENSION, worker_count=2))
    federation.publish_round()
    directory = federation.control.directory / "router-0"
    if is_follower_paused:
        processes = federation.control.find_processes("router-0")
        (follower,) = (
            process for process in processes if any(file.path.endswith(".sync.lock") for file in process.open_files())
        )
        follower.suspend()
    try:
        federation.route_query()
        path = max(list_segments(directory)).get_path(directory)
        assert get_synced_size(path) == path.stat().st_size
    finally:
        federation.control.resume("router-0")


@pytest.mark.skipif(not os.access("/dev/loop-control", os.W_OK), reason="needs a loop device")
def test_records_that_overwrite_preallocated_zeros_outlast_a_real_power_loss(tmp_path):
    with contextlib.closing(TablePublisher(tmp_path)) as publisher:
        table, node = publisher.publish_table(5), RouterProcess(publisher, tmp_path / "node")
        with mount_file_system(node.data_directory):
            try:
                with RouterClient(node.start().wait_for_version(5).url, TOKEN, timeout_seconds=60) as client:
                    for seed in range(70):
                        client.route_batch(create_embeddings(100, seed=seed))
            finally:
                node.kill()
            cut_power(node.data_directory)
            (segment,) = list_segments(node.data_directory)
            assert segment.get_path(node.data_directory).read_bytes().endswith(bytes(4096))
            report = replay_log(node.data_directory, lambda *key: table)
    assert (report.is_verified, report.replayed_count) == (True, 7000)
    assert [(gap.first_sequence, gap.count, gap.cause) for gap in report.gaps] == [(7000, None, "crash")]
