"""Runs a fedrouter command, and samples from /proc what its threads do. It needs Linux."""

import contextlib
import json
import subprocess
import threading
import time
from datetime import datetime
from pathlib import Path

import psutil

from benchmarks.federation.plan import FEDROUTER

INTERVAL_SECONDS = 0.05
# A process has the first of these states that one of its threads has.
STATES = ("runnable", "disk", "network", "asleep")


def read_thread_state(directory):
    state = (directory / "stat").read_text().rpartition(")")[2].split()[0]
    if state in "RD":
        return "RD".index(state)
    function = (directory / "wchan").read_text()
    return 2 if "poll" in function or function.startswith(("sk_", "wait_woken")) else 3


class SampledProcess:
    """`samples` has a row for each interval: the time, the state's index, the CPU seconds so far, and the memory."""

    def __init__(self, log_path, *arguments):
        self.log_path, self.samples, self._stop_event = log_path, [], threading.Event()
        with log_path.open("wb") as log:
            self.process = psutil.Popen([*FEDROUTER, *map(str, arguments)], stdout=log, stderr=subprocess.STDOUT)
        self._thread = threading.Thread(target=self._sample_until_stopped)
        self._thread.start()

    def list_events(self, name):
        """Return the logged events of that name, with `time` in Unix seconds."""
        if self.process.poll() is not None and not self._stop_event.is_set():
            raise RuntimeError(f"the process has ended: {self.log_path.read_text()[-2000:]}")
        lines = self.log_path.read_text().splitlines(keepends=True)
        entries = (json.loads(line) for line in lines if f'"event":"{name}"' in line and line.endswith("\n"))
        return [{**entry, "time": datetime.fromisoformat(entry["time"]).timestamp()} for entry in entries]

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self._stop_event.set()
        self._thread.join()
        self.process.terminate()
        self.process.wait()

    def _sample_until_stopped(self):
        cpu_seconds_by_pid = {}
        while not self._stop_event.wait(INTERVAL_SECONDS):
            state, size, directories = len(STATES) - 1, 0, [Path(f"/proc/{self.process.pid}")]
            for directory in directories:
                with contextlib.suppress(OSError, psutil.Error):
                    process = psutil.Process(int(directory.name))
                    cpu_seconds_by_pid[process.pid] = sum(process.cpu_times()[:2])
                    size += process.memory_info().rss
                    for thread in (directory / "task").iterdir():
                        state = min(state, read_thread_state(thread))
                        directories += (Path("/proc", pid) for pid in (thread / "children").read_text().split())
            cpu_seconds = round(sum(cpu_seconds_by_pid.values()), 2)
            self.samples.append((round(time.time(), 2), state, cpu_seconds, size >> 20))
