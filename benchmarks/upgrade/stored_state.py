"""Stops a cluster of the previous release during an open round, and continues from its files with this release."""

import argparse
import functools
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import pyarrow.parquet
import pytest

import fedrouter
from benchmarks.upgrade.federation import FIRMS, run_command
from fedrouter.cluster.launcher import stop_cluster
from fedrouter.errors import ConflictError

ROW_COUNT, DECISION_COUNT, FEEDBACK_COUNT = 3000, 400, 200
ADMIN = "admin --credentials cluster/coordinator/admin.json"
NODE = f"--credentials {FIRMS[0]}.json --data-directory node"
LISTINGS = ("firm list", "model list", "round list", "round manifest", "table list")
# Runs on the previous release.
ROUTING_PROGRAM = f"""
import json, fedrouter, pyarrow.parquet
queries = pyarrow.parquet.read_table("rows/{FIRMS[1]}.parquet")["embedding"].to_pylist()[:{DECISION_COUNT}]
with fedrouter.Router("{FIRMS[0]}.json", "node", blend_path="firm.blend", exploration_rate=0.02) as router:
    decisions = [router.route(query) for query in queries]
    for decision in decisions[:{FEEDBACK_COUNT}]:
        router.record_feedback(decision.decision_id, quality=0.75, cost=0.004, client="Acme")
models = fedrouter.load_table("shared.table").route_batch(queries).models
print(json.dumps([{{decision.decision_id: decision.model for decision in decisions}}, list(models)]))
"""


def is_preserved(old, new):
    """Return whether the JSON value `new` differs from `old` only by added fields."""
    if isinstance(old, dict):
        return all(key in new and is_preserved(value, new[key]) for key, value in old.items())
    return len(old) == len(new) and all(map(is_preserved, old, new)) if isinstance(old, list) else old == new


def run_client(run, command, firm):
    return run(f"client {command} rows/{firm}.parquet --credentials {firm}.json --state-directory {firm}-state")


def publish_first_table(run, is_replicated):
    models = run(f"simulate --output-directory rows --firms {len(FIRMS)} --rows {ROW_COUNT}")["models"]
    run(f"cluster up --directory cluster --models {','.join(models)} {'--replicated' if is_replicated else ''}")
    for firm in FIRMS:
        run(f"{ADMIN} firm add {firm} --sample-weight {ROW_COUNT} --output {firm}.json")
    run(f"{ADMIN} round open")
    for firm in FIRMS:
        run_client(run, "upload", firm)
    run(f"{ADMIN} round close")
    run(f"{ADMIN} firm revoke {FIRMS[3]}")
    run(f"{ADMIN} model retire {models[0]}")
    version = run(f"{ADMIN} model set-price {models[1]} --factor 0.5")["table_version"]
    run(f"{ADMIN} table download {version} --output shared.table")
    run_client(run, "blend --output firm.blend", FIRMS[0])


def check_node(directory, run, models_by_id):
    graded_id, *_, ungraded_id = models_by_id
    with fedrouter.Router(
        directory / f"{FIRMS[0]}.json", directory / "node", blend_path=directory / "firm.blend"
    ) as router:
        assert router.table.blend_digest
        for decision_id in (graded_id, ungraded_id):
            receipt = router.record_feedback(decision_id, quality=0.75, cost=0.004, client="Acme")
            assert receipt.model == models_by_id[decision_id] == run(f"audit explain {decision_id} {NODE}")["model"]
        with pytest.raises(ConflictError):
            router.record_feedback(graded_id, quality=0.5, cost=0.004)
    replay = run(f"audit replay {NODE}")
    assert (replay["replayed_count"], replay["gaps"]) == (DECISION_COUNT, []), replay
    assert count_feedback_rows(directory) == FEEDBACK_COUNT + 1


def count_feedback_rows(directory):
    return sum(path.read_text().count('"quality"') for path in directory.glob("node/feedback/*.jsonl"))


def check_upgrade(directory, previous_python, is_replicated):
    run_old, run_new = (
        functools.partial(run_command, python, directory) for python in (previous_python, sys.executable)
    )
    publish_first_table(run_old, is_replicated)
    models_by_id, models = json.loads(subprocess.check_output([previous_python, "-c", ROUTING_PROGRAM], cwd=directory))
    run_old(f"{ADMIN} round open")
    receipt = run_client(run_old, "upload", FIRMS[1])["receipt"]
    listings = {command: run_old(f"{ADMIN} {command}") for command in LISTINGS}
    del listings["round list"][0]["deadline_ms"]  # The outage of the upgrade postpones it.
    first_manifest = run_old(f"{ADMIN} round manifest {listings['round list'][-1]['round_id']}")
    run_old("coordinator backup --directory cluster/coordinator --output backup")
    run_old("cluster down --directory cluster")
    # An upgrade in place keeps the interpreter's path.
    path = directory / "cluster/cluster.json"
    path.write_text(path.read_text().replace(str(previous_python), sys.executable))
    run_new("cluster up --directory cluster")
    for command, expected in listings.items():
        assert is_preserved(expected, listing := run_new(f"{ADMIN} {command}")), (command, expected, listing)
    queries = pyarrow.parquet.read_table(directory / f"rows/{FIRMS[1]}.parquet")["embedding"].to_pylist()
    assert list(fedrouter.load_table(directory / "shared.table").route_batch(queries[:DECISION_COUNT]).models) == models
    check_node(directory, run_new, models_by_id)
    assert run_client(run_new, "upload", FIRMS[1])["receipt"] == receipt
    credited_weight = run_client(run_new, "upload", FIRMS[2])["receipt"]["credited_weight"]
    assert credited_weight == first_manifest["uploads"][2]["credited_weight"]
    (directory / "log.toml").write_text('feedback_paths = ["node/feedback"]')
    run_client(run_new, "upload --log-config log.toml", FIRMS[0])
    assert run_new(f"{ADMIN} round close")["upload_count"] == 3
    run_new(f"client erase --state-directory {FIRMS[0]}-state --client Acme --unattributed keep {NODE}")
    assert count_feedback_rows(directory) == 0
    assert run_new("coordinator restore --backup backup --directory restored")["table_count"] == len(
        listings["table list"]
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_checkout", type=Path, help="a checkout in which `make install` has run")
    parser.add_argument("--replicated", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        (directory := Path(name)).chmod(0o755)  # For PostgreSQL's service user.
        try:
            check_upgrade(directory, arguments.previous_checkout.absolute() / ".venv/bin/python", arguments.replicated)
        finally:
            if (directory / "cluster/cluster.json").exists():
                stop_cluster(directory / "cluster")
    print("all checks passed")


if __name__ == "__main__":
    main()
