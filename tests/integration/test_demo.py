import json
import subprocess
import sys
from pathlib import Path

import psutil

SEEDING_DIRECTORY = Path(__file__).parents[1] / "support" / "seeded_exploration"


def test_demo_runs_every_step_and_cleans_up(tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(SEEDING_DIRECTORY), prepend=":")
    arguments = ["demo", "--firms", "20", "--scale", "0.03", "--output-directory", str(tmp_path), "--json"]
    output = subprocess.run([sys.executable, "-m", "fedrouter", *arguments], stdout=subprocess.PIPE, check=True).stdout
    result = json.loads(output)

    outcomes = [(entry["state"], entry["upload_count"]) for entry in result["rounds"]]
    assert outcomes == [("published", 20), ("published", 16), ("refused", 5), *[("published", 20)] * 5]
    assert result["regret"] < result["local_regret"]
    first, *_, before_change, _, _, last = result["periods"]
    assert (first["shares"][result["new_model"]], last["shares"][result["new_model"]] > 0.1) == (0, True)
    assert last["shares"][result["degraded_model"]] < before_change["shares"][result["degraded_model"]] / 3
    assert last["regret"] < last["first_table_regret"]
    traffic = result["traffic"]
    assert traffic["decision_count"] >= 1500
    assert traffic["version_count"] == 8
    assert (traffic["failure_count"], traffic["rollback_count"], traffic["mismatch_count"]) == (0, 0, 0)

    assert [path.name for path in tmp_path.iterdir()] == ["report.html"]
    report = (tmp_path / "report.html").read_text()
    assert report.count("<svg") == 3
    assert f"{result['firms_won']} of 20" in report
    assert result["period_labels"] == ["3", "3, model added", "4", "5", "6", "7", "8"]
    assert ("3, model added" in report, "Round 8, firms add" in report) == (True, True)
    command_lines = [" ".join(process.info["cmdline"] or ()) for process in psutil.process_iter(["cmdline"])]
    assert not [line for line in command_lines if str(tmp_path) in line]
