"""Starts, finds and stops the process groups of a local cluster.

A recorded pid may have been recycled, so it never identifies a process by itself. The process must also carry the
marker that `spawn_process` puts in its environment, or have the recorded command line.
"""

import contextlib
import functools
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

import psutil

from fedrouter.cluster.info import ClusterError, ProcessInfo
from fedrouter.cluster.ports import is_port_free, is_port_listening

_MARKER_VARIABLE = "FEDROUTER_CLUSTER_PROCESS"
_LOG_TAIL_BYTES = 2000
STOP_TIMEOUT_SECONDS = 20.0


def poll_until(predicate: Callable[[], object], timeout_seconds: float, interval_seconds: float = 0.02) -> bool:
    """Return whether `predicate` became true within `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return True


def is_alive(process: psutil.Process) -> bool:
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def is_paused(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_STOPPED
    except psutil.NoSuchProcess:
        return False


def send_signal(processes: Sequence[psutil.Process], signal_number: int) -> None:
    """psutil compares creation times, so a pid that was recycled since the lookup receives nothing."""
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def find_group_members(info: ProcessInfo) -> list[psutil.Process]:
    """Return the live processes of `info`, including a copy that was started by hand from `info.argv`."""
    members = []
    for pid in psutil.pids():
        with contextlib.suppress(psutil.Error, OSError):
            process = psutil.Process(pid)
            has_marker = os.getpgid(pid) == info.pid and process.environ().get(_MARKER_VARIABLE) == info.log_path
            if (has_marker or process.cmdline() == info.argv) and is_alive(process):
                members.append(process)
    return members


def find_group_leader(info: ProcessInfo) -> psutil.Process | None:
    for process in find_group_members(info):
        with contextlib.suppress(ProcessLookupError):
            if os.getpgid(process.pid) == process.pid:
                return process
    return None


def kill_group(info: ProcessInfo) -> None:
    """Send SIGKILL until no member is left, which also covers a worker that is forked meanwhile."""

    def kill_members() -> bool:
        members = find_group_members(info)
        send_signal(members, signal.SIGKILL)
        return not members

    if not poll_until(kill_members, STOP_TIMEOUT_SECONDS):
        raise ClusterError(f"{info.name} with pid={info.pid} is still running after SIGKILL")


def stop_groups(infos: Sequence[ProcessInfo]) -> list[str]:
    """Stop the groups in parallel, gracefully if they react in time. Return the names of those that were running."""
    leaders = {info.name: leader for info in infos if (leader := find_group_leader(info))}
    send_signal(list(leaders.values()), signal.SIGTERM)
    # A paused process handles SIGTERM only after SIGCONT.
    send_signal([member for info in infos for member in find_group_members(info)], signal.SIGCONT)
    poll_until(lambda: not any(map(is_alive, leaders.values())), STOP_TIMEOUT_SECONDS)
    for info in infos:
        kill_group(info)
    return list(leaders)


def spawn_process(info: ProcessInfo) -> psutil.Process:
    """Start `info.argv` in a new session, after removing workers that outlived its leader. Sets `info.pid`."""
    kill_group(info)
    for port in info.ports:
        # A killed process keeps its sockets until its last thread has exited.
        if not poll_until(functools.partial(is_port_free, port), 3.0):
            raise ClusterError(f"cannot start {info.name}: port={port} is in use by another program")
    log_path = Path(info.log_path)
    log_path.parent.mkdir(exist_ok=True)
    with log_path.open("ab") as log_file:
        # A store that the caller uses belongs to another federation.
        environment = {name: value for name, value in os.environ.items() if name != "FEDROUTER_STORE_URL"}
        child = subprocess.Popen(
            info.argv,
            stdin=subprocess.DEVNULL,
            stdout=log_file,
            stderr=log_file,
            cwd=log_path.parent,
            env={**environment, _MARKER_VARIABLE: info.log_path},
            start_new_session=True,
        )
    info.pid = child.pid
    process = psutil.Process(child.pid)
    # Without a waiting parent, a killed process would remain a zombie for as long as the caller runs.
    threading.Thread(target=child.wait, name=f"wait-{info.name}", daemon=True).start()
    return process


def create_start_error(info: ProcessInfo, reason: str) -> ClusterError:
    with open(info.log_path, "rb") as log_file:
        log_file.seek(max(0, os.path.getsize(info.log_path) - _LOG_TAIL_BYTES))
        log_tail = log_file.read().decode(errors="replace").strip()
    return ClusterError(f"{info.name} {reason}; {info.log_path} ends with:\n{log_tail}")


def wait_until_listening(info: ProcessInfo, leader: psutil.Process, timeout_seconds: float) -> None:
    has_finished = poll_until(lambda: is_port_listening(info.ports[0]) or not is_alive(leader), timeout_seconds)
    if not is_alive(leader):
        raise create_start_error(info, "exited during start-up")
    if not has_finished:
        raise create_start_error(info, f"does not listen on port={info.ports[0]} after {timeout_seconds:g} s")
