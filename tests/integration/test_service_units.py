"""Each shipped unit's own command works inside its sandbox, with a PostgreSQL that requires TLS.

A private mount namespace stands in for systemd. The account has user ID 0, so that it can read any checkout, but no
capability.
"""

import contextlib
import os
import re
import shlex
import signal
import subprocess
import sys
from pathlib import Path

import httpx
import pandas as pd
import pytest

from fedrouter.cluster.store.certificates import CertificateAuthority
from fedrouter.coordinator.admin_client import AdminClient
from fedrouter.formats.credentials import load_credentials
from tests.support.cluster import run_command, wait_until
from tests.support.coordinator import find_free_port
from tests.support.embedder import get_test_model_directory
from tests.support.postgres import run_postgres_server

pytestmark = [pytest.mark.replicated, pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")]

ROOT_DIRECTORY = Path(__file__).parents[2]
# A first start compiles the kernels.
TIMEOUT_SECONDS = 400


@contextlib.contextmanager
def run_tls_server(directory):
    """Yield a function that returns the URL of a new database."""
    directory.mkdir()
    authority, paths = CertificateAuthority(), (directory / "server.crt", directory / "server.key")
    for path, content in zip(paths, authority.issue_certificate("db", ["127.0.0.1"], is_client=False), strict=True):
        path.write_bytes(content)
        path.chmod(0o600)
    (ca_path := directory.parent / "ca.crt").write_bytes(authority.certificate)
    settings = ["ssl=on", f"ssl_cert_file={paths[0]}", f"ssl_key_file={paths[1]}"]
    with run_postgres_server(directory, extra_settings=settings) as server:
        yield lambda: f"{server.create_database()}?sslmode=verify-full&sslrootcert={ca_path}"


@contextlib.contextmanager
def run_unit(directory, name, **variables):
    """`directory` replaces the file system's root in the unit's paths. `variables` replace its environment files."""
    unit = (ROOT_DIRECTORY / f"deploy/systemd/fedrouter-{name}.service").read_text().replace("\\\n", "")
    assert {"ProtectSystem=strict", "ProtectHome=yes", "CapabilityBoundingSet="} <= set(unit.splitlines())
    parents = {"%S": directory / "state", "%C": directory / "cache", "%t": directory / "run"}
    replacements = parents | {"/etc/fedrouter": directory / "etc", "/opt/fedrouter/bin": Path(sys.executable).parent}
    for old, new in replacements.items():
        unit = unit.replace(old, str(new))

    def list_values(key):
        return " ".join(re.findall(rf"^{key}=(.*)", unit, re.MULTILINE)).split()

    writable_paths = [directory / "tmp" / name]
    for key, parent in zip(("StateDirectory", "CacheDirectory", "RuntimeDirectory"), parents.values(), strict=True):
        writable_paths += [parent / value for value in list_values(key)]
    for path in writable_paths:
        path.mkdir(0o700, parents=True, exist_ok=True)
    writable_paths += filter(Path.exists, (Path(value.removeprefix("-")) for value in list_values("ReadWritePaths")))
    steps = [f"mount --bind {directory}/passwd /etc/passwd", f"mount -t tmpfs -o ro,mode=0 none {directory}/home"]
    steps += [f"mount --bind {path} {path}" for path in writable_paths]
    steps += [f"mount -o remount,bind,ro $(findmnt -no TARGET -T {path})" for path in (directory, ROOT_DIRECTORY)]
    steps += [f"exec setpriv --bounding-set=-all --inh-caps=-all --no-new-privs {shlex.join(list_values('ExecStart'))}"]
    environment = {"PATH": os.environ["PATH"], "HOME": f"{directory}/home/fedrouter", "TMPDIR": str(writable_paths[0])}
    environment |= dict(value.split("=", 1) for value in list_values("Environment")) | variables
    script = " && ".join(steps).replace("'", "")
    with (directory / f"{name}.log").open("wb") as log:
        process = subprocess.Popen(
            ["unshare", "--mount", "sh", "-c", script], env=environment, stdout=log, stderr=log, start_new_session=True
        )
    try:
        yield
    finally:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        print(name, (directory / f"{name}.log").read_text()[-1500:])


def is_ready(port):
    with contextlib.suppress(httpx.TransportError):
        return httpx.get(f"http://127.0.0.1:{port}/readyz", trust_env=False).is_success


@pytest.mark.timeout(1200)
def test_units_serve_and_upload_before_and_after_an_erasure(tmp_path):
    for name in ("etc", "home", "state"):
        (tmp_path / name).mkdir()
    (tmp_path / "passwd").write_text(f"fedrouter:x:0:0::{tmp_path}/home/fedrouter:/bin/sh\n")
    frame = pd.read_csv(ROOT_DIRECTORY / "docs/examples/evaluations.csv")
    frame.assign(client=[f"client-{index // 10}" for index in frame.index]).to_csv(tmp_path / "log.csv", index=False)
    (tmp_path / "etc/gateway.toml").write_text('upstreams.small.base_url = "http://127.0.0.1:9/v1"')
    ports = {name: find_free_port() for name in ("coordinator", "router", "gateway")}
    arguments = {name: f"--port {port} --workers 1" for name, port in ports.items()}
    with contextlib.ExitStack() as stack:
        create_database = stack.enter_context(run_tls_server(tmp_path / "postgres"))
        directory, store_url = tmp_path / "state/fedrouter-coordinator", create_database()
        run_command(
            "coordinator", "init", "--directory", directory, "--models", "small,large", "--database-url",
            create_database(), "--embedder", get_test_model_directory(), "--url", f"http://127.0.0.1:{ports['coordinator']}",
        )  # fmt: skip
        stack.enter_context(run_unit(tmp_path, "coordinator", ARGUMENTS=arguments["coordinator"]))
        wait_until(lambda: is_ready(ports["coordinator"]), TIMEOUT_SECONDS)
        admin = stack.enter_context(AdminClient(load_credentials(directory / "admin.json")))
        admin.add_firm("firm", 100).save(tmp_path / "etc/firm.json")
        admin.add_node("node", "firm").save(tmp_path / "etc/node.json")
        for name in ("router", "gateway"):
            stack.enter_context(run_unit(tmp_path, name, ARGUMENTS=arguments[name], FEDROUTER_STORE_URL=store_url))
        variables = {"LOG_PATH": str(tmp_path / "log.csv"), "ARGUMENTS": "--poll-seconds 0.5"}
        stack.enter_context(run_unit(tmp_path, "client", FEDROUTER_STORE_URL=store_url, **variables))

        def run_round():
            report = admin.wait_for_round(admin.open_round(TIMEOUT_SECONDS).round_id, 2 * TIMEOUT_SECONDS)
            assert report.state == "published"

        run_round()
        wait_until(lambda: is_ready(ports["router"]) and is_ready(ports["gateway"]), TIMEOUT_SECONDS)
        options = "--store-url", store_url, "--credentials", tmp_path / "etc/firm.json"
        run_command("client", "erase", "--client", "client-7", *options)
        run_round()
    assert f"{tmp_path}/home/fedrouter/.cache" in (tmp_path / "client.log").read_text()
