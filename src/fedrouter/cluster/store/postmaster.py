"""Stops a PostgreSQL server together with its supervisor.

Patroni starts the server in a session of its own, which a signal to the supervisor's process group does not reach.
Run as `python -m`, this module waits in a third session for the end of its standard input, and then stops Patroni
and the server.
"""

import contextlib
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import psutil

from fedrouter.cluster.processes import is_alive, poll_until, send_signal

_STOP_TIMEOUT_SECONDS = 2.0


def find_server_processes(data_path: Path) -> list[psutil.Process]:
    """Return the server of `data_path` and its children. The pid in postmaster.pid may have been recycled."""
    processes = []
    for pid in psutil.pids():
        with contextlib.suppress(psutil.Error):
            process = psutil.Process(pid)
            arguments = process.cmdline()
            if str(data_path) in arguments and Path(arguments[0]).name == "postgres":
                processes += [process, *process.children()]
    return processes


def stop_server(data_path: Path) -> None:
    """Stop the server at once, without a checkpoint."""
    processes = find_server_processes(data_path)
    # SIGQUIT lets the server release its shared memory.
    for signal_numbers in ((signal.SIGQUIT, signal.SIGCONT), (signal.SIGKILL,)):
        for signal_number in signal_numbers:
            send_signal(processes, signal_number)
        poll_until(lambda: not any(map(is_alive, processes)), _STOP_TIMEOUT_SECONDS)


@contextlib.contextmanager
def stop_server_on_exit(data_path: Path, *patroni_pids: int) -> Iterator[None]:
    """Stop Patroni and the server at the end of the block, or when this process is killed inside it."""
    command = [sys.executable, "-P", "-m", __name__, str(data_path), *map(str, patroni_pids)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, start_new_session=True):
        yield


def main() -> None:
    data_path, patroni = Path(sys.argv[1]), []
    with contextlib.suppress(psutil.NoSuchProcess):
        patroni = [psutil.Process(int(pid)) for pid in sys.argv[2:]]
    sys.stdin.read()
    send_signal(patroni, signal.SIGKILL)
    stop_server(data_path)


if __name__ == "__main__":
    main()
