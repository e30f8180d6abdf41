"""A local federation in which each process runs either the previous release or this one."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import httpx
import pyarrow.parquet

from fedrouter.cluster.info import ClusterSettings
from fedrouter.cluster.layout import create_layout
from fedrouter.cluster.processes import spawn_process, stop_groups, wait_until_listening
from tests.support.cluster import wait_until

FIRMS = ("firm-000", "firm-001", "firm-002", "firm-003")
DIMENSION = 64
FIRST_ROW_COUNT, ROUND_ROW_COUNT, MAX_ROUND_COUNT = 3000, 300, 20
TIMEOUT_SECONDS = 180


def run_command(python, directory, arguments):
    """Run `fedrouter` in the release that `python` has installed, and return its JSON output."""
    command = [python, "-m", "fedrouter", *arguments.split(), "--json"]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command} has exit_status={result.returncode}: {result.stdout} {result.stderr}")
    return json.loads(result.stdout)


class MixedFederation:
    """`upgraded_names` holds the processes, the firms and "admin" that run this release."""

    def __init__(self, directory, previous_python):
        self.directory, self.previous_python, self.upgraded_names = directory, previous_python, set()
        settings = ClusterSettings(
            models=(), router_count=3, coordinator_count=2, dimension=DIMENSION, embedding_space="default"
        )
        self.cluster = create_layout(directory, settings)
        self.cluster.save()
        self.row_count = 0

    def get_python(self, name):
        return sys.executable if name in self.upgraded_names else self.previous_python

    def run_command(self, name, arguments):
        return run_command(self.get_python(name), self.directory, arguments)

    def run_admin(self, arguments):
        return self.run_command("admin", f"admin --credentials coordinator/admin.json {arguments}")

    def run_client(self, firm, arguments):
        return self.run_command(firm, f"client {arguments} --credentials {firm}.json --state-directory {firm}-state")

    def run_audit(self, node, arguments):
        return self.run_command(
            "admin", f"audit {arguments} --credentials {node.credentials} --data-directory {node.name}"
        )

    def create_members(self, database_url):
        """Start the coordinators, and enrol the firms and the nodes."""
        arguments = f"--firms {len(FIRMS)} --rows {FIRST_ROW_COUNT + MAX_ROUND_COUNT * ROUND_ROW_COUNT}"
        world = self.run_command("admin", f"simulate --output-directory rows --dimension {DIMENSION} {arguments}")
        arguments = " ".join(f"--url {url}" for url in self.cluster.coordinator_urls)
        arguments += f" --dimension {DIMENSION} --models {','.join(world['models'])}"
        arguments += f" --database-url {database_url}" if database_url else ""
        self.run_command("admin", f"coordinator init --directory coordinator {arguments}")
        for process in self.cluster.get_processes("coordinator"):
            self.restart_process(process.name)
        for firm in FIRMS:
            self.run_admin(f"firm add {firm} --sample-weight {FIRST_ROW_COUNT} --output {firm}.json")
            (self.directory / firm).mkdir()
        for node in self.cluster.routers:
            self.run_admin(f"node add {node.name} --output {node.credentials}")

    def restart_process(self, name):
        process = self.cluster.get_process(name)
        stop_groups([process])
        process.argv[0] = self.get_python(name)
        leader = spawn_process(process)
        self.cluster.save()
        wait_until_listening(process, leader, TIMEOUT_SECONDS)

    def upgrade_member(self, name):
        self.upgraded_names.add(name)
        if name not in FIRMS:
            self.restart_process(name)

    def upload_logs(self, firms):
        """Return the digest of each firm's upload."""
        with ThreadPoolExecutor(2) as executor:
            results = executor.map(lambda firm: self.run_client(firm, f"upload {firm}"), firms)
            return {result["receipt"]["firm_id"]: result["receipt"]["upload_digest"] for result in results}

    def run_round(self):
        """Extend the logs and publish a table."""
        start_index, self.row_count = self.row_count, max(FIRST_ROW_COUNT, self.row_count + ROUND_ROW_COUNT)
        for firm in FIRMS:
            rows = pyarrow.parquet.read_table(self.directory / f"rows/{firm}.parquet")[start_index : self.row_count]
            pyarrow.parquet.write_table(rows, self.directory / f"{firm}/{start_index}.parquet")
        self.run_admin("round open")
        digests = self.upload_logs(FIRMS)
        version = self.run_admin("round close")["table_version"]
        manifest = {entry["firm_id"]: entry["upload_digest"] for entry in self.run_admin("round manifest")["uploads"]}
        assert manifest == digests, f"manifest={manifest}, expected {digests}"
        return version

    def wait_for_version(self, version):
        for node in self.cluster.routers:

            def has_version(node=node):
                reply = httpx.get(f"{node.url}/readyz", timeout=TIMEOUT_SECONDS, trust_env=False)
                return reply.json().get("table_version") == version

            wait_until(has_version, TIMEOUT_SECONDS, interval_seconds=0.2)
