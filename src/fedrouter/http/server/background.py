"""Lets a process use only idle CPU time, for as long as it gets enough. See journal/routing-latency.md.

With a nice value alone, a worker on the same core still waits a scheduler tick, 4 ms, for its turn. Under SCHED_IDLE
it does not, but a saturated core would leave the process 0.3% of its time. So the supervisor switches between the two.
"""

import contextlib
import os
import sys

_NICE_INCREMENT = 10
_MAX_NICE_VALUE = 19


def lower_priority() -> None:
    """Call this in the background process, before it starts a thread."""
    os.nice(_NICE_INCREMENT)


class BackgroundScheduler:
    """Does nothing unless Linux lets the process leave SCHED_IDLE, which needs RLIMIT_NICE or CAP_SYS_NICE."""

    def __init__(self, pid: int) -> None:
        self._pid = pid
        self._is_permitted: bool | None = None if sys.platform == "linux" else False
        self._is_idle = False
        self._last_usage = False, 0

    def count_tick(self) -> None:
        if self._is_permitted is False:
            return
        # The process or one of its threads may have exited.
        with contextlib.suppress(OSError):
            usages = [_read_usage(self._pid, thread_id) for thread_id in self._list_threads()]
            usage = any(is_runnable for is_runnable, _ in usages), sum(cpu_time for _, cpu_time in usages)
            if not usage[0] and not self._is_idle:
                # A process that sleeps has run, and so has lowered its priority.
                self._is_permitted = self._is_permitted or _can_restore_priority(self._pid)
                if self._is_permitted:
                    self._set_policy(os.SCHED_IDLE)
            elif usage[0] and usage == self._last_usage:
                # It has waited since the last tick, and has run for less than one unit of CPU time, 10 ms.
                self._set_policy(os.SCHED_OTHER)
            self._last_usage = usage

    def restore_priority(self) -> None:
        if self._is_idle:
            with contextlib.suppress(OSError):
                self._set_policy(os.SCHED_OTHER)

    def _set_policy(self, policy: int) -> None:
        self._is_idle = policy == os.SCHED_IDLE
        for thread_id in self._list_threads():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setscheduler(thread_id, policy, os.sched_param(0))

    def _list_threads(self) -> list[int]:
        return list(map(int, os.listdir(f"/proc/{self._pid}/task")))


def _can_restore_priority(pid: int) -> bool:
    """Returning to a nice value needs the same permission as leaving SCHED_IDLE at that value."""
    nice_value = os.getpriority(os.PRIO_PROCESS, pid)
    if nice_value == _MAX_NICE_VALUE:
        return False
    try:
        os.setpriority(os.PRIO_PROCESS, pid, nice_value + 1)
        os.setpriority(os.PRIO_PROCESS, pid, nice_value)
        # A sandbox may refuse these calls altogether.
        os.sched_setscheduler(pid, os.SCHED_IDLE, os.sched_param(0))
        os.sched_setscheduler(pid, os.SCHED_OTHER, os.sched_param(0))
    except OSError:
        return False
    return True


def _read_usage(pid: int, thread_id: int) -> tuple[bool, int]:
    """Return whether the thread is runnable, and its CPU time: the fields state, utime and stime of proc(5)."""
    with open(f"/proc/{pid}/task/{thread_id}/stat", "rb", buffering=0) as file:
        fields = file.read(512).rpartition(b") ")[2].split()
    return fields[0] == b"R", int(fields[11]) + int(fields[12])
