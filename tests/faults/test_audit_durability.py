"""A power loss takes no answered decision from the audit log of a running server."""

import pytest

from fedrouter.router.audit.segments import list_segments
from tests.faults.federation import DIMENSION, Federation
from tests.faults.processes import create_trigger_environment, get_synced_size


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
