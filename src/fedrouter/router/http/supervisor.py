"""Runs functions in forked processes, replaces those that die, and stops them together.

The supervisor starts no thread, so forking is safe, and a replacement starts with everything already imported.
"""

import contextlib
import gc
import logging
import os
import signal
import threading
import time
from collections.abc import Callable, Mapping
from typing import NoReturn

_MIN_RESTART_INTERVAL_SECONDS = 0.25
_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}

_logger = logging.getLogger(__name__)


def supervise_workers(
    workers: Mapping[str, Callable[[], None]],
    on_stop: Callable[[], None] = lambda: None,
    stop_timeout_seconds: float = 8.0,
) -> None:
    """Keep one process per named function running until SIGTERM or SIGINT; then call `on_stop` and end them.

    A worker receives SIGTERM when the supervisor stops or dies, and SIGKILL `stop_timeout_seconds` later.
    """
    signals = {*_STOP_SIGNALS, signal.SIGCHLD}
    # An ignored signal, as a parent may pass on, would never become pending.
    for number in signals:
        signal.signal(number, lambda *_: None)
    signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    lifeline = os.pipe()
    names_by_pid: dict[int, str] = {}
    start_times: dict[str, float] = {}
    gc.freeze()
    while True:
        for name in workers.keys() - names_by_pid.values():
            time.sleep(max(0.0, start_times.get(name, -1e9) + _MIN_RESTART_INTERVAL_SECONDS - time.monotonic()))
            start_times[name] = time.monotonic()
            pid = os.fork()
            if pid == 0:
                _run_worker(workers[name], lifeline, stop_timeout_seconds)
            names_by_pid[pid] = name
        if signal.sigwait(signals) in _STOP_SIGNALS:
            break
        for name, exit_code in _reap_workers(names_by_pid):
            _logger.error("worker exited and is replaced", extra={"worker": name, "exit_code": exit_code})
    on_stop()
    _signal_workers(names_by_pid, signal.SIGTERM)
    deadline = time.monotonic() + stop_timeout_seconds
    while names_by_pid:
        time.sleep(0.01)
        _reap_workers(names_by_pid)
        if time.monotonic() > deadline:
            _signal_workers(names_by_pid, signal.SIGKILL)


def _signal_workers(names_by_pid: Mapping[int, str], number: int) -> None:
    for pid in names_by_pid:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def _reap_workers(names_by_pid: dict[int, str]) -> list[tuple[str, int]]:
    statuses = [os.waitpid(pid, os.WNOHANG) for pid in names_by_pid]
    return [(names_by_pid.pop(pid), os.waitstatus_to_exitcode(status)) for pid, status in statuses if pid]


def _run_worker(function: Callable[[], None], lifeline: tuple[int, int], stop_timeout_seconds: float) -> NoReturn:
    exit_code = 1
    try:
        os.close(lifeline[1])
        threading.Thread(target=_watch_supervisor, args=(lifeline[0], stop_timeout_seconds), daemon=True).start()
        # A terminal sends SIGINT to the whole process group, and the supervisor decides how to stop.
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_SETMASK, set())
        function()
        exit_code = 0
    except Exception:
        _logger.exception("worker failed")
    finally:
        os._exit(exit_code)


def _watch_supervisor(descriptor: int, stop_timeout_seconds: float) -> None:
    """The read returns when the supervisor, which holds the pipe's only write end, has died."""
    os.read(descriptor, 1)
    os.kill(os.getpid(), signal.SIGTERM)
    time.sleep(stop_timeout_seconds)
    os._exit(1)
