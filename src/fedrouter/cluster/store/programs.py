"""Locates and runs the etcd and PostgreSQL programs."""

import contextlib
import os
import re
import shutil
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from fedrouter.cluster.info import ClusterError

SERVER_PATH_VARIABLE = "FEDROUTER_SERVER_PATH"
# Debian keeps the server programs of each major version off PATH.
_DEBIAN_POSTGRES_ROOT = Path("/usr/lib/postgresql")
# The target of scripts/install-servers.sh, in a source checkout.
_CHECKOUT_SERVER_DIRECTORY = Path(__file__).parents[4] / ".servers" / "bin"
_MIN_VERSIONS = {"postgres": (15,), "etcd": (3, 4)}


def find_program(name: str) -> Path:
    debian_directories = sorted(map(str, _DEBIAN_POSTGRES_ROOT.glob("[1-9][0-9]/bin")), reverse=True)
    directories = [os.environ.get(SERVER_PATH_VARIABLE), str(_CHECKOUT_SERVER_DIRECTORY), os.environ.get("PATH")]
    path = shutil.which(name, path=os.pathsep.join([*filter(None, directories), *debian_directories]))
    if path is None:
        raise ClusterError(
            f"the replicated store needs the program {name!r}: install PostgreSQL 15 or later and etcd 3.4 or later, "
            f"and list their directories in PATH or {SERVER_PATH_VARIABLE}"
        )
    return Path(path).resolve()


def read_program_version(path: Path) -> tuple[int, ...]:
    output = subprocess.run([path, "--version"], capture_output=True, text=True).stdout
    return tuple(map(int, re.findall(r"\d+", output)[:2]))


def check_program(name: str) -> None:
    """Raise ClusterError unless `postgres` or `etcd` is installed in a supported version."""
    path = find_program(name)
    version = read_program_version(path)
    if version < _MIN_VERSIONS[name]:
        found, expected = (".".join(map(str, numbers)) for numbers in (version, _MIN_VERSIONS[name]))
        raise ClusterError(
            f"{path} has version={found or 'unknown'}, expected {expected} or later; "
            f"list the directory of a newer one in {SERVER_PATH_VARIABLE}"
        )


def find_postgres_directory() -> Path:
    """Return the directory of the server, so that all PostgreSQL programs have its version."""
    return find_program("postgres").parent


def create_postgres_environment(variables: Mapping[str, str] | None = None) -> dict[str, str]:
    """Return an environment with untranslated messages, and without the caller's PostgreSQL and Patroni settings."""
    inherited = {name: value for name, value in os.environ.items() if not name.startswith(("PG", "PATRONI"))}
    return {**inherited, "LC_ALL": "C.UTF-8", **(variables or {})}


@contextlib.contextmanager
def run_child(
    arguments: Sequence[object], environment: Mapping[str, str] | None = None, stop_timeout_seconds: float = 5.0
) -> Iterator["subprocess.Popen[bytes]"]:
    """Run a child process for the duration of the block, then send SIGTERM and, after the timeout, SIGKILL."""
    child = subprocess.Popen(list(map(str, arguments)), stdin=subprocess.DEVNULL, stdout=2, env=environment)
    try:
        yield child
    finally:
        child.terminate()
        try:
            child.wait(stop_timeout_seconds)
        except subprocess.TimeoutExpired:
            child.kill()
            child.wait()
