"""A store that does not know that it was restored must not sign a lost version again."""

from tests.faults.federation import DIMENSION, Federation
from tests.faults.processes import create_trigger_environment, step_clocks
from tests.support.cluster import run_cluster


def test_store_on_a_disk_snapshot_reuses_no_version_after_a_clock_step(tmp_path, monkeypatch):
    for name, value in create_trigger_environment(tmp_path / "triggers").items():
        monkeypatch.setenv(name, value)
    with run_cluster(tmp_path / "cluster", ("a", "b", "c"), router_count=0, dimension=DIMENSION) as cluster:
        federation = Federation(cluster)
        admin, control = federation.admin, federation.control
        with step_clocks(["coordinator-0"], 86400):
            federation.publish_round()
        control.copy_disk("coordinator-0")
        lost_version = admin.add_model("d").table_version
        control.kill("coordinator-0")
        control.restore_disk("coordinator-0")
        control.start("coordinator-0")
        assert admin.retire_model("a").table_version != lost_version
