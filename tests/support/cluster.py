"""Helpers for tests that run real processes."""

import contextlib
import subprocess
import time

from fedrouter.cluster.info import INFO_FILE_NAME
from fedrouter.cluster.launcher import start_cluster, stop_cluster
from fedrouter.cluster.layout import FEDROUTER_COMMAND

DEFAULT_MODELS = ("small", "medium", "large")


def wait_until(predicate, timeout_seconds=60.0, interval_seconds=0.05):
    """Return the first true result of `predicate`, or raise TimeoutError."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate} is still false after timeout_seconds={timeout_seconds}")
        time.sleep(interval_seconds)
    return result


def run_command(*arguments, expected_status=0):
    """Run `fedrouter ARGUMENTS`, assert its exit status, and return the CompletedProcess."""
    result = subprocess.run([*FEDROUTER_COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=300)
    assert result.returncode == expected_status, result.stdout + result.stderr
    return result


@contextlib.contextmanager
def run_cluster(directory, models=DEFAULT_MODELS, **settings):
    """Yield the ClusterInfo of a running cluster, and stop the cluster afterwards."""
    try:
        yield start_cluster(directory, models, **settings)
    finally:
        if (directory / INFO_FILE_NAME).exists():
            stop_cluster(directory)
