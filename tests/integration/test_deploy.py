"""The files in deploy/ name only commands, options and metrics that exist."""

import contextlib
import importlib
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import httpx
import pytest
import typer.main
import yaml

from fedrouter.client.uploader import upload_log
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from fedrouter.simulation.world import create_world
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import find_free_port, run_coordinator
from tests.support.embedder import get_test_model_directory

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"


def list_commands():
    """Return the arguments after `fedrouter` of each systemd unit and Compose service."""
    commands = {}
    for path in sorted(DEPLOY_DIRECTORY.glob("systemd/*.service")):
        [line] = re.findall(r"^ExecStart=(.*) \$ARGUMENTS$", path.read_text().replace("\\\n", ""), re.MULTILINE)
        commands[path.name] = shlex.split(line)[1:]
    for name, service in yaml.safe_load((DEPLOY_DIRECTORY / "compose.yaml").read_text())["services"].items():
        if "entrypoint" in service:
            line = re.sub(r"\$\$\{\w+:\+(.*)\}", r"\1", service["command"][0])
            commands[name] = shlex.split(line.partition(" fedrouter ")[2].partition("&&")[0])
        elif "build" in service:
            commands[name] = service["command"]
    return commands


@pytest.mark.parametrize("name", list_commands())
def test_command_line_parses(name):
    group, *arguments = list_commands()[name]
    command = typer.main.get_command(importlib.import_module(f"fedrouter.cli.{group}").app)
    while hasattr(command, "commands"):
        command_name = next(argument for argument in arguments if argument in command.commands)
        command, arguments = command.commands[command_name], arguments[arguments.index(command_name) + 1 :]
    # Raises UsageError for an unknown or missing option.
    assert command.make_context(name, arguments).params


def test_client_unit_reads_a_text_log_without_a_home_directory(tmp_path, monkeypatch):
    unit = (DEPLOY_DIRECTORY / "systemd" / "fedrouter-client.service").read_text()
    arguments = DEPLOY_DIRECTORY.parent / "docs/examples/evaluations.csv", "--embedder", get_test_model_directory()
    monkeypatch.setenv("HOME", os.devnull)
    monkeypatch.delenv("XDG_CACHE_HOME", raising=False)
    for name, value in re.findall(r"^Environment=(XDG_\w+)=(.*)", unit, re.MULTILINE):
        monkeypatch.setenv(name, value.replace("%C", str(tmp_path)))
    assert "usable_row_count: 300" in run_command("client", "check", *arguments).stdout


def test_alerts_use_only_exported_series(create_cluster, tmp_path):
    world = create_world(firm_count=1)
    cluster = create_cluster(world.models)
    with contextlib.closing(AdminClient(load_credentials(cluster.admin_credentials))) as admin:
        credentials = admin.add_firm("firm-0", 500)
        admin.open_round()
        upload_log(world.get_log(0, row_count=2000), credentials, tmp_path / "state")
        assert admin.close_round().state == "published"
    rules = (DEPLOY_DIRECTORY / "prometheus" / "alerts.yml").read_text()
    # The label `code` takes the value `internal_error` only after such an error.
    expected_series = set(re.findall(r'fedrouter_\w+(?:\{state="\w+")?', rules))
    assert len(expected_series) > 10

    def fetch_missing_series():
        urls = (cluster.coordinator_urls[0], cluster.routers[0].url)
        text = "\n".join(httpx.get(f"{url}/metrics", timeout=60).text for url in urls)
        # This gauge has no sample until a model changes.
        text = text.replace("# TYPE fedrouter_coordinator_model_change", "fedrouter_coordinator_model_change")
        return {series for series in expected_series if not re.search(rf"^{re.escape(series)}[ {{}}]", text, re.M)}

    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not fetch_missing_series(), 30, interval_seconds=0.5)
    assert fetch_missing_series() == set()


def test_alerts_on_the_metrics_of_a_coordinator_worker_drop_its_label():
    """Each scrape reaches any worker, so a series with that label never lasts for an alert's `for`."""
    rules = (DEPLOY_DIRECTORY / "prometheus" / "alerts.yml").read_text()
    expressions = re.findall(r"expr: (.*fedrouter_coordinator_(?:store_|requests_).*)", rules)
    assert expressions
    assert all(re.match(r"\w+ (without \(worker\)|by \(instance\))", expression) for expression in expressions)


def test_interrupted_compose_steps_are_repeated(tmp_path):
    services = yaml.safe_load((DEPLOY_DIRECTORY / "compose.yaml").read_text())["services"]
    environment = os.environ | {"MODELS": "a,b", "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    url = f"http://127.0.0.1:{find_free_port()}"

    def run_service(name, retry_seconds=60):
        line = re.sub(r" /(data|credentials)", rf" {tmp_path}/\1", services[name]["command"][0]).replace("$$", "$")
        line = line.replace(" init ", f" init --url {url} ").replace(
            " admin ", f" admin --retry-seconds {retry_seconds} "
        )
        return subprocess.run(["sh", "-c", line], env=environment).returncode

    assert run_service("initialize") == 0
    (tmp_path / "data/settings.json").unlink()  # `init` writes it last.
    assert (run_service("initialize"), run_service("enroll", retry_seconds=0)) == (0, 75)
    assert (tmp_path / "data/settings.json").exists()
    with run_coordinator(tmp_path / "data") as coordinator:
        assert run_service("enroll") == 0
        assert coordinator.admin.is_token_valid(load_credentials(tmp_path / "credentials/node.json").token)
    assert (run_service("initialize"), run_service("enroll", retry_seconds=0)) == (0, 0)
