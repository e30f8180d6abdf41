"""Runs the documented upgrade under traffic: stop the coordinators, back up, upgrade them, and then the firms.

Meanwhile the previous release's nodes must keep answering, and its members must be refused and listed as outdated.
Every receipt, decision and feedback is checked.
The previous release is a checkout in which `make install` has run.
"""

import argparse
import collections
import contextlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from benchmarks.upgrade.federation import FIRMS, TIMEOUT_SECONDS, MixedFederation
from fedrouter.cluster.launcher import stop_cluster
from fedrouter.cluster.processes import stop_groups
from fedrouter.coordinator.settings import rotate_signing_key
from fedrouter.formats.identifiers import get_short_decision_id
from tests.support.cluster import wait_until
from tests.support.postgres import run_postgres_server


@contextlib.contextmanager
def run_application(federation, release, python, records):
    """Run a firm's application on `python`, and afterwards add its calls to `records`."""
    nodes, directory = federation.cluster.routers, federation.directory
    arguments = [Path(__file__).with_name("application.py"), directory / f"rows/{FIRMS[0]}.parquet", nodes[0].token]
    command = [python, "-P", *arguments, *(node.url for node in nodes)]
    with (
        open(directory / f"{release}.jsonl", "w") as output,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output) as process,
    ):
        wait_until(lambda: Path(output.name).stat().st_size, TIMEOUT_SECONDS)
        yield
    assert process.returncode == 0, f"the application on release={release} has exit_status={process.returncode}"
    records += [record | {"release": release} for record in read_records(directory, f"{release}.jsonl")]


def read_records(directory, pattern):
    return [json.loads(line) for path in directory.glob(pattern) for line in path.read_text().splitlines()]


def start_nodes(federation):
    """Publish a table, start one node with a blend and two without, and return the models by falling traffic."""
    version = federation.run_round()
    federation.run_client(FIRMS[0], f"blend {FIRMS[0]} --output firm.blend")
    federation.cluster.get_process("router-0").argv += ["--blend", str(federation.directory / "firm.blend")]
    for node in federation.cluster.routers:
        federation.restart_process(node.name)
    federation.wait_for_version(version)
    models = federation.run_admin("table show")["models"]
    return [model["name"] for model in sorted(models, key=lambda model: -model["traffic_share"])]


def upgrade_coordinators(federation):
    processes = federation.cluster.get_processes("coordinator")
    stop_groups(processes)
    federation.run_command("admin", "coordinator backup --directory coordinator --output backup")
    federation.upgraded_names.add("admin")
    for process in processes:
        federation.upgrade_member(process.name)


def list_outdated_members(federation):
    """Return the outdated nodes that have polled within 5 s, and the outdated firms."""
    nodes, firms = federation.run_admin("node list"), federation.run_admin("firm list")
    names = {node["member_name"] for node in nodes if node["state"] == "outdated" and node["poll_age_seconds"] < 5}
    return names | {firm["name"] for firm in firms if firm["is_outdated"]}


def check_outdated_members(federation):
    expected_names = {*FIRMS, *(node.name for node in federation.cluster.routers)}
    wait_until(lambda: list_outdated_members(federation) == expected_names, TIMEOUT_SECONDS)
    federation.run_admin("round open")
    with pytest.raises(RuntimeError, match="upgrade fedrouter here"):
        federation.upload_logs(FIRMS[:1])
    assert federation.run_admin("round cancel")["upload_count"] == 0


def find_violations(federation, records, blocked_model, retired_model, retirement_version):
    rows = read_records(federation.directory, "router-*/feedback/*.jsonl")
    grades = {row["query_id"]: (row["quality"], row["cost"]) for row in rows}
    for record in records:
        models = record.get("models", ())
        if "error" in record:
            yield f"{record['kind']} on the {record['release']} release failed with {record['error']}"
        elif record["kind"] == "feedback" and grades.get(get_short_decision_id(record["decision_id"])) != (0.75, 0.004):
            yield "acknowledged feedback is missing"
        elif blocked_model in models or (retired_model in models and record["table_version"] >= retirement_version):
            yield "a decision names a blocked or retired model"
    replays = [federation.run_audit(node, "replay") for node in federation.cluster.routers]
    if sum(replay["replayed_count"] for replay in replays) < sum(record["kind"] == "decision" for record in records):
        yield "the audit logs lack decisions"
    yield from (f"an audit log has a gap with cause={gap['cause']}" for replay in replays for gap in replay["gaps"])


def run_upgrade(federation):
    """Return how often each violation occurred."""
    blocked_model, retired_model, repriced_model, *_ = start_nodes(federation)
    for node in federation.cluster.routers:
        federation.run_command(node.name, f"router block {blocked_model} --data-directory {node.name}")
    records = []
    with run_application(federation, "previous", federation.previous_python, records):
        federation.run_admin(f"model set-price {repriced_model} --factor 0.8")
        federation.wait_for_version(previous_version := federation.run_round())
        upgrade_coordinators(federation)
        retirement_version = federation.run_admin(f"model retire {retired_model}")["table_version"]
        check_outdated_members(federation)
        # An outdated node also resumes after a restart.
        federation.restart_process("router-2")
        federation.wait_for_version(previous_version)
        for name in (*(node.name for node in federation.cluster.routers), *FIRMS):
            federation.upgrade_member(name)
        federation.wait_for_version(retirement_version)
        with run_application(federation, "current", sys.executable, records):
            federation.wait_for_version(federation.run_round())
            assert not list_outdated_members(federation)
            federation.wait_for_version(rotate_signing_key(federation.directory / "coordinator"))
            federation.wait_for_version(federation.run_round())
    assert federation.run_admin("status")["restore_alarm"] is None
    report = federation.run_command("admin", "coordinator restore --backup backup --directory restored")
    assert report["round_count"] == 2
    print(json.dumps(collections.Counter(f"{record['kind']}_count" for record in records)))
    return collections.Counter(find_violations(federation, records, blocked_model, retired_model, retirement_version))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_checkout", type=Path)
    parser.add_argument("--store", choices=("sqlite", "postgresql"), default="sqlite")
    parser.add_argument("--output-directory", type=Path, help="a new directory that keeps the state and the logs")
    arguments = parser.parse_args()
    if not (previous_python := arguments.previous_checkout.absolute() / ".venv/bin/python").exists():
        parser.error(f"{previous_python} is missing; run `make install` in previous_checkout")
    with contextlib.ExitStack() as stack:
        temporary_directory, database_url = Path(stack.enter_context(tempfile.TemporaryDirectory())), None
        (directory := (arguments.output_directory or temporary_directory / "federation").absolute()).mkdir()
        if arguments.store == "postgresql":
            database_url = stack.enter_context(run_postgres_server(temporary_directory)).create_database()
        federation = MixedFederation(directory, str(previous_python))
        stack.callback(stop_cluster, directory)
        federation.create_members(database_url)
        violations = run_upgrade(federation)
    print(json.dumps({"violations": violations}))
    raise SystemExit(1 if violations else 0)


if __name__ == "__main__":
    main()
