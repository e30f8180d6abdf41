"""One PostgreSQL server on loopback: the firm store of a local cluster without `--replicated`."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from fedrouter.cluster.info import ClusterError
from fedrouter.cluster.ports import LOOPBACK_HOST
from fedrouter.cluster.store.configuration import APPLICATION_NAME
from fedrouter.cluster.store.postmaster import stop_server, stop_server_on_exit
from fedrouter.cluster.store.programs import create_postgres_environment, find_postgres_directory, run_child
from fedrouter.cluster.store.service import create_unprivileged_command
from fedrouter.formats.files import create_private_directory, sync_directory

_RESTART_DELAY_SECONDS = 0.5


def run_single_server(data_directory: Path, port: int, password_path: Path) -> None:
    """Serve until SIGTERM or SIGINT. An empty `data_directory` gets a new database, `postgres`."""
    data_path = create_private_directory(data_directory) / "pgdata"
    stop_server(data_path)
    prefix = create_unprivileged_command(data_path.parent) if os.geteuid() == 0 else []
    if not data_path.exists():
        _create_database(prefix, data_path, password_path)
    settings = [f"listen_addresses={LOOPBACK_HOST}", f"port={port}", "unix_socket_directories=", "max_connections=300"]
    command = [*prefix, find_postgres_directory() / "postgres", "-D", data_path, *(f"--{entry}" for entry in settings)]
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), stop_server_on_exit(data_path):
        # A start fails for as long as a killed server's backends are attached to its shared memory.
        while True:
            with run_child(command, create_postgres_environment()) as server:
                try:
                    server.wait()
                finally:
                    server.send_signal(signal.SIGINT)  # After SIGTERM, it would wait for its clients.
            time.sleep(_RESTART_DELAY_SECONDS)


def _create_database(prefix: list[str], data_path: Path, password_path: Path) -> None:
    shutil.rmtree(partial_path := data_path.with_suffix(".partial"), ignore_errors=True)
    options = ["--auth=scram-sha-256", f"--username={APPLICATION_NAME}", f"--pwfile={password_path}"]
    options += ["--encoding=UTF8", "--locale=C", f"--pgdata={partial_path}"]
    command = [*prefix, str(find_postgres_directory() / "initdb"), *options]
    if (status := subprocess.run(command, env=create_postgres_environment()).returncode) != 0:
        raise ClusterError(f"initdb failed with exit_status={status}")
    partial_path.rename(data_path)
    sync_directory(data_path.parent)
