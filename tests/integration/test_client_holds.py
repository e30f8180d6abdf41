"""A firm answers a hold, or declares its row identity, with the commands and a running coordinator."""

import json

import pytest

from fedrouter.client.ledger.checkpoint import get_checkpoint_path
from tests.support.client_logs import create_rows
from tests.support.cluster import run_command
from tests.support.coordinator import MODELS, run_coordinator


@pytest.mark.parametrize("answer", ["--new", "--rewritten", "declaration"])
def test_rotated_log_waits_for_the_answer(tmp_path, answer):
    def run_client(*arguments, status=0):
        return json.loads(run_command("client", *arguments, *state_option, "--json", expected_status=status).stdout)

    def upload_rows(seed, *options, status=0):
        create_rows(400, seed, models=MODELS).write_parquet(log_path)
        return run_client("upload", log_path, "--credentials", tmp_path / "firm.json", *options, status=status)

    state_option, log_path = ("--state-directory", tmp_path / "state"), tmp_path / "log.parquet"
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        (credentials := coordinator.admin.add_firm("firm", 100)).save(tmp_path / "firm.json")
        round_id = coordinator.admin.open_round().round_id
        upload_rows(0)
        coordinator.admin.wait_for_round(round_id)
        coordinator.admin.open_round()
        assert "client holds list" in upload_rows(1, status=1)["error"]["message"]
        (hold,) = run_client("holds", "list")
        assert (hold["cause"], hold["evaluation_count"]) == ("departed_rows", 400)
        options = ()
        if answer == "declaration":
            assert run_client("check", log_path)["suggested_row_identity"] == "query_id"
            (tmp_path / "log.toml").write_text('row_identity = "query_id"')
            options = "--log-config", tmp_path / "log.toml"
        else:
            run_client("holds", "resolve", hold["hold_id"], answer)
        if answer == "--rewritten":
            assert "'duplicate': 400" in upload_rows(1, status=1)["error"]["message"]
        else:
            assert upload_rows(1, *options)["statistics"]["released_evaluation_count"] >= 300
        assert run_client("holds", "list") == []
    get_checkpoint_path(credentials).unlink(missing_ok=True)


def test_added_rows_wait_until_the_log_config_states_append_only(tmp_path, monkeypatch):
    def upload_rows(row_count):
        rows[:row_count].write_parquet(log_path)
        round_id = coordinator.admin.open_round().round_id
        result = run_command("client", "upload", log_path, *options, "--log-config", config_path, "--json")
        coordinator.admin.wait_for_round(round_id)
        return json.loads(result.stdout)["statistics"]

    monkeypatch.delenv("FEDROUTER_APPEND_ONLY")
    rows, log_path = create_rows(800, models=MODELS), tmp_path / "log.parquet"
    options = "--credentials", tmp_path / "firm.json", "--state-directory", tmp_path / "state"
    (config_path := tmp_path / "log.toml").write_text("max_invalid_rows = 0")
    with run_coordinator(tmp_path / "coordinator") as coordinator:
        (credentials := coordinator.admin.add_firm("firm", 100)).save(tmp_path / "firm.json")
        first, second = upload_rows(400), upload_rows(800)
        config_path.write_text("append_only = true")
        third = upload_rows(800)
    get_checkpoint_path(credentials).unlink(missing_ok=True)
    assert second["released_evaluation_count"] == first["released_evaluation_count"]
    assert second["withheld_evaluation_counts"] == {"suspected_duplicate": 400}
    assert "set append_only = true in the log config" in second["pending_holds"]
    unsent_count = third["waiting_evaluation_count"] + third["withheld_evaluation_counts"].get("cell_not_releasable", 0)
    assert third["released_evaluation_count"] == 800 - unsent_count > 600 and not third["pending_holds"]
