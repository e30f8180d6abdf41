"""Runs functions in forked processes, replaces those that die or hang, and stops them together.

The supervisor starts no thread, so forking is safe, and a replacement starts with everything already imported.
"""

import asyncio
import contextlib
import functools
import gc
import logging
import mmap
import os
import signal
import threading
import time
from collections.abc import Callable, Collection, Mapping
from typing import NoReturn

from fedrouter.http.server.background import BackgroundScheduler, lower_priority
from fedrouter.http.server.listeners import expand_descriptor_table

_MIN_RESTART_INTERVAL_SECONDS = 0.25
_STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT}
_HEARTBEAT_INTERVAL_SECONDS = 0.5
_TICK_SECONDS = 0.25

_logger = logging.getLogger(__name__)


class Heartbeat:
    """A byte in shared memory that the supervisor increments at each tick, and that a live worker clears.

    Counting ticks, not reading a clock, keeps a pause of the whole node or machine from killing its workers.
    """

    def __init__(self) -> None:
        self._mapping = mmap.mmap(-1, 1)

    def start_in_event_loop(self) -> None:
        """Report progress for as long as the running event loop calls its timers."""
        self.reset_ticks()
        asyncio.get_running_loop().call_later(_HEARTBEAT_INTERVAL_SECONDS, self.start_in_event_loop)

    def start_in_thread(self) -> None:
        """Report progress for as long as the process is scheduled and its interpreter lock is released."""

        def send_heartbeats() -> None:
            while True:
                self.reset_ticks()
                time.sleep(_HEARTBEAT_INTERVAL_SECONDS)

        threading.Thread(target=send_heartbeats, daemon=True).start()

    def reset_ticks(self) -> None:
        self._mapping[0] = 0

    def count_tick(self) -> int:
        """Return the number of ticks since the last heartbeat."""
        self._mapping[0] = tick_count = min(self._mapping[0] + 1, 255)
        return tick_count


Worker = Callable[[Heartbeat], None]


def supervise_workers(
    workers: Mapping[str, Worker],
    on_stop: Callable[[], None] = lambda: None,
    stop_timeout_seconds: float = 8.0,
    heartbeat_timeout_seconds: int = 15,
    background_names: Collection[str] = (),
    on_tick: Callable[[], None] = lambda: None,
) -> None:
    """Keep one process per named function running until SIGTERM or SIGINT; then call `on_stop` and end them.

    A worker receives SIGTERM when the supervisor stops or dies, and SIGKILL `stop_timeout_seconds` later. It must
    start its heartbeat, and is killed and replaced after `heartbeat_timeout_seconds` (at most 63) without one.
    The workers in `background_names` yield the CPU to the others. `on_tick` is called four times a second.
    """
    signals = {*_STOP_SIGNALS, signal.SIGCHLD, signal.SIGALRM}
    # An ignored signal, as a parent may pass on, would never become pending. The handler gets one that the kernel has
    # given to an earlier thread, which does not block it.
    handled_signals: set[int] = set()
    for number in signals:
        signal.signal(number, lambda number, _: handled_signals.add(number))
    signal.pthread_sigmask(signal.SIG_BLOCK, signals)
    lifeline = os.pipe()
    names_by_pid: dict[int, str] = {}
    start_times: dict[str, float] = {}
    heartbeats = {name: Heartbeat() for name in workers}
    schedulers: dict[str, BackgroundScheduler] = {}
    signal.setitimer(signal.ITIMER_REAL, _TICK_SECONDS, _TICK_SECONDS)
    gc.freeze()
    while True:
        for name in workers.keys() - names_by_pid.values():
            time.sleep(max(0.0, start_times.get(name, -1e9) + _MIN_RESTART_INTERVAL_SECONDS - time.monotonic()))
            start_times[name] = time.monotonic()
            heartbeats[name].reset_ticks()
            pid = os.fork()
            if pid == 0:
                if name in background_names:
                    lower_priority()
                _run_worker(functools.partial(workers[name], heartbeats[name]), lifeline, stop_timeout_seconds)
            names_by_pid[pid] = name
            if name in background_names:
                schedulers[name] = BackgroundScheduler(pid)
        received_signal = signal.sigwait(signals)
        if not {received_signal, *handled_signals}.isdisjoint(_STOP_SIGNALS):
            break
        if received_signal == signal.SIGALRM:
            on_tick()
            for pid, name in names_by_pid.items():
                if name in schedulers:
                    schedulers[name].count_tick()
                if heartbeats[name].count_tick() * _TICK_SECONDS > heartbeat_timeout_seconds:
                    _logger.error("worker sent no heartbeat and is killed", extra={"worker": name})
                    os.kill(pid, signal.SIGKILL)
        for name, exit_code in _reap_workers(names_by_pid):
            _logger.error("worker exited and is replaced", extra={"worker": name, "exit_code": exit_code})
    signal.setitimer(signal.ITIMER_REAL, 0)
    on_stop()
    for scheduler in schedulers.values():
        scheduler.restore_priority()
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
        expand_descriptor_table(lifeline[1])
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
