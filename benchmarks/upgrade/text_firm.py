"""Upgrades the README's federation of one firm, with a text log and a gateway, by the changelog's steps.

The previous release's gateway must answer until its own upgrade, and its spend, grades and decisions must survive.
"""

import argparse
import contextlib
import functools
import json
import secrets
import subprocess
import sys
import tempfile
from pathlib import Path

import httpx

from benchmarks.upgrade.federation import TIMEOUT_SECONDS, run_command
from benchmarks.upgrade.stored_state import ADMIN
from fedrouter.cluster.launcher import stop_cluster
from fedrouter.cluster.ports import allocate_port, release_ports
from tests.support.cluster import wait_until

LOG_PATH = Path(__file__).parents[2] / "docs/examples/evaluations.csv"
QUESTIONS = {"small": "Write a reminder to sign the lease.", "large": "Is this limitation of liability enforceable?"}
CLIENTS = "Acme", "Beta"
UPLOAD = "client upload log --credentials firm.json --state-directory ledger"
NODE = "--credentials firm.json --data-directory gateway"


@contextlib.contextmanager
def run_server(python, directory, arguments):
    command = [python, "-m", "fedrouter", "gateway", *arguments.split()]
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline(), f"{command} has exited"
            yield
        finally:
            process.terminate()


def ask_questions(http):
    """Return the decision of each question for each client, by client."""
    wait_until(lambda: http.get("/readyz").is_success, TIMEOUT_SECONDS)
    decisions = {}
    for client in CLIENTS:
        for model, question in QUESTIONS.items():
            body = {"model": "auto", "messages": [{"role": "user", "content": question}]}
            body["fedrouter"] = {"client": client, "explore": False}
            decision = http.post("/v1/chat/completions", json=body).raise_for_status().json()["fedrouter"]
            assert decision["model"] == model, decision
            decisions.setdefault(client, []).append(decision)
    return decisions


def send_grade(http, decision):
    http.post("/v1/feedback", json={"decision_id": decision["decision_id"], "quality": 0.9}).raise_for_status()


def list_graded_clients(directory):
    lines = [line for path in directory.glob("gateway/feedback/*.jsonl") for line in path.read_text().splitlines()]
    return sorted(json.loads(line)["client"] for line in lines if line.strip())


def read_spend(run):
    rows = run("gateway report --data-directory gateway")["rows"]
    return sum(row["request_count"] for row in rows), round(sum(row["cost"] for row in rows), 9)


def check_upgrade(directory, previous_python, provider_port, port, http):
    run_old, run_new = (functools.partial(run_command, path, directory) for path in (previous_python, sys.executable))
    serve = f"serve --config gateway.toml {NODE} --port {port} --token-file token"
    upstream = '[upstreams.{}]\nbase_url = "http://127.0.0.1:{}/v1"\nmodel = "model-{}"\n'
    config = upstream.format("small", provider_port, "01") + upstream.format("large", provider_port, "14")
    (directory / "gateway.toml").write_text(config)
    (directory / "log").mkdir()
    (directory / "log/evaluations.csv").write_bytes(LOG_PATH.read_bytes())
    run_old("cluster up --directory cluster --routers 0 --embedder default --models small=0.15/0.60,large=2.50/10")
    run_old(f"{ADMIN} firm add acme --sample-weight 300 --output firm.json")
    run_old(f"{ADMIN} round open")
    run_old(UPLOAD)
    with run_server(previous_python, directory, serve):
        decisions = ask_questions(http)
        for client in CLIENTS:
            send_grade(http, decisions[client][0])
        old_space = run_old(f"{ADMIN} status")["embedding_space"]
        run_old("cluster down --directory cluster")
        run_old("coordinator backup --directory cluster/coordinator --output backup")
        ask_questions(http)
        run_new("cluster up --directory cluster")
        run_new(f"{ADMIN} round delete-uploads")
        ask_questions(http)
    spend = read_spend(run_old)
    with run_server(sys.executable, directory, serve):
        assert read_spend(run_new) == spend, spend
        for client in CLIENTS:
            send_grade(http, decisions[client][1])
        ask_questions(http)
        run_new(f"{ADMIN} round open")
        run_new(UPLOAD)
        version = run_new(f"{ADMIN} round close")["table_version"]
        assert run_new(f"{ADMIN} status")["embedding_space"] != old_space
        wait_until(lambda: http.get("/readyz").json()["table_version"] == version, TIMEOUT_SECONDS)
        for entries in ask_questions(http).values():
            send_grade(http, entries[0])
        (directory / "log/feedback").symlink_to(directory / "gateway/feedback")
        run_new(f"{ADMIN} round open")
        assert run_new(UPLOAD)["statistics"]["row_count"] == 300 + len(CLIENTS)
        assert list_graded_clients(directory) == sorted(3 * CLIENTS)
        run_new(f"client erase --state-directory ledger --client {CLIENTS[0]} --unattributed keep {NODE}")
        assert list_graded_clients(directory) == 3 * [CLIENTS[1]]
    assert run_new(f"audit replay {NODE}")["is_verified"]
    assert read_spend(run_new)[0] == 5 * len(CLIENTS) * len(QUESTIONS)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("previous_checkout", type=Path, help="of release 0.3.0 or later, after `make install`")
    previous_python = parser.parse_args().previous_checkout.absolute() / ".venv/bin/python"
    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as stack:
        directory, token = Path(name), secrets.token_hex()
        (directory / "token").write_text(token)
        provider_port, port = ports = [allocate_port(directory) for _ in range(2)]
        stack.callback(release_ports, ports, directory)
        stack.callback(lambda: (directory / "cluster/cluster.json").exists() and stop_cluster(directory / "cluster"))
        stack.enter_context(run_server(sys.executable, directory, f"simulate-models --port {provider_port}"))
        headers = {"authorization": f"Bearer {token}", "connection": "close"}
        http = httpx.Client(base_url=f"http://127.0.0.1:{port}", headers=headers, timeout=60, trust_env=False)
        check_upgrade(directory, previous_python, provider_port, port, stack.enter_context(http))
    print("all checks passed")


if __name__ == "__main__":
    main()
