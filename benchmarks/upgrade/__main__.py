"""Upgrades a federation one process at a time, during open rounds and under traffic from both releases' clients.

Two firms and one node stay on the previous release through a price change, a retirement and a key rotation, which
must be refused if that release is 0.2. Every receipt, decision and feedback is checked.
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

from benchmarks.upgrade.federation import FIRMS, MixedFederation
from fedrouter.cluster.launcher import stop_cluster
from fedrouter.coordinator.settings import rotate_signing_key
from fedrouter.errors import ConflictError
from fedrouter.formats.identifiers import get_short_decision_id
from tests.support.cluster import wait_until
from tests.support.postgres import run_postgres_server

ORDERS = {
    "coordinators-first": ("coordinator-0", "coordinator-1", "router-0", "firm-000", "router-1", "firm-001"),
    "members-first": ("firm-000", "router-0", "router-1", "coordinator-1", "firm-001", "coordinator-0"),
}


@contextlib.contextmanager
def run_applications(federation, records):
    """Run one application on each release, and afterwards add their calls to `records`."""
    nodes, directory = federation.cluster.routers, federation.directory
    arguments = [Path(__file__).with_name("application.py"), directory / f"rows/{FIRMS[0]}.parquet", nodes[0].token]
    pythons = {"previous": federation.previous_python, "current": sys.executable}
    with contextlib.ExitStack() as stack:
        processes = []
        for release, python in pythons.items():
            output = stack.enter_context(open(directory / f"{release}.jsonl", "w"))
            command = [python, "-P", *arguments, *(node.url for node in nodes)]
            processes.append(stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output)))
        yield
    for release, process in zip(pythons, processes, strict=True):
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


def try_key_rotation(federation):
    try:
        return rotate_signing_key(federation.directory / "coordinator")
    except ConflictError:
        return None


def check_mixed_key_rotation(federation):
    """Members of release 0.2 cannot verify a successor key. Later ones must follow it."""
    program = "import importlib.metadata; print(importlib.metadata.version('fedrouter'))"
    release = subprocess.check_output([federation.previous_python, "-P", "-c", program], text=True).strip()
    version = try_key_rotation(federation)
    assert (version is None) == release.startswith("0.2."), (
        f"the rotation gave version={version} beside release={release}"
    )
    if version is not None:
        federation.wait_for_version(version)
        federation.wait_for_version(federation.run_round())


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


def run_upgrade(federation, order):
    """Return how often each violation occurred."""
    blocked_model, retired_model, repriced_model, *_ = start_nodes(federation)
    for node in federation.cluster.routers:
        federation.run_command(node.name, f"router block {blocked_model} --data-directory {node.name}")
    records = []
    with run_applications(federation, records):
        for name in order:
            federation.wait_for_version(federation.run_round(name))
            print(json.dumps({"upgraded": name}), flush=True)
        federation.upgraded_names.add("admin")
        federation.run_admin("finish-upgrade")
        for prices in ("--input-price 1 --output-price 4", "--input-price 0.5 --output-price 3"):
            federation.run_admin(f"model set-price {repriced_model} {prices}")
        retirement_version = federation.run_admin(f"model retire {retired_model}")["table_version"]
        federation.wait_for_version(retirement_version)
        federation.wait_for_version(federation.run_round())
        check_mixed_key_rotation(federation)
        for name in ("router-2", *FIRMS[2:]):
            federation.upgrade_member(name)
        federation.wait_for_version(federation.run_round())
        wait_until(lambda: try_key_rotation(federation), interval_seconds=2)
        federation.wait_for_version(federation.run_round())
    print(json.dumps(collections.Counter(f"{record['kind']}_count" for record in records)))
    return collections.Counter(find_violations(federation, records, blocked_model, retired_model, retirement_version))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_checkout", type=Path)
    parser.add_argument("--order", choices=ORDERS, default="coordinators-first")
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
        violations = run_upgrade(federation, ORDERS[arguments.order])
    print(json.dumps({"violations": violations}))
    raise SystemExit(1 if violations else 0)


if __name__ == "__main__":
    main()
