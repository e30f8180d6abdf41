"""Runs a fedrouter command, and samples from /proc what its threads do. It needs Linux."""

import contextlib
import json
import os
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

import psutil

# A process has the first of these states that one of its threads has.
STATES = ("runnable", "disk", "network", "asleep")
FREEZE_SECONDS = 150


class SampledProcess:
    """After the exit, `samples` has a row for each interval.

    A row has the time, the state's index, the CPU seconds so far, the memory, and the milliseconds of one flush of
    `flush_path`. The sampler is another process, so it never holds the interpreter lock of a load generator.
    """

    def __init__(self, log_path, *arguments, interval_seconds=0.1, flush_path=""):
        self.log_path = log_path
        with log_path.open("wb") as log:
            command = [sys.executable, "-m", "fedrouter", *map(str, arguments)]
            self.process = psutil.Popen(command, stdout=log, stderr=subprocess.STDOUT)
        with log_path.with_suffix(".samples").open("wb") as output:
            command = [sys.executable, __file__, *map(str, (self.process.pid, interval_seconds, flush_path))]
            self._sampler = subprocess.Popen(command, stdout=output)

    def list_events(self, name):
        """Return the logged events of that name, with `time` in Unix seconds."""
        if self.process.poll() is not None:
            raise RuntimeError(f"the process has ended: {self.log_path.read_text()[-2000:]}")
        lines = self.log_path.read_text().splitlines(keepends=True)
        entries = (json.loads(line) for line in lines if f'"event":"{name}"' in line and line.endswith("\n"))
        return [{**entry, "time": datetime.fromisoformat(entry["time"]).timestamp()} for entry in entries]

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for process in (self._sampler, self.process):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.terminate()
            process.wait()
        path = self.log_path.with_suffix(".samples")
        self.samples = list(map(json.loads, path.read_text().splitlines()))
        path.unlink()


def freeze_processes(*commands):
    """Suspend the commands and their children for FREEZE_SECONDS. Then kill them, and exit."""
    processes = [process for c in commands for process in (c.process, *c.process.children(recursive=True))]
    for send_signal, seconds in ((psutil.Process.suspend, FREEZE_SECONDS), (psutil.Process.kill, 0)):
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                send_signal(process)
        time.sleep(seconds)
    sys.exit()


def read_thread_state(directory):
    state = (directory / "stat").read_text().rpartition(")")[2].split()[0]
    if state in "RD":
        return "RD".index(state)
    function = (directory / "wchan").read_text()
    return 2 if "poll" in function or function.startswith(("sk_", "wait_woken")) else 3


def measure_flush(path):
    """Overwrite one block, as the audit log does in its preallocated file."""
    with open(path, "r+b" if os.path.exists(path) else "wb", buffering=0) as file:
        start_time = time.monotonic()
        file.write(bytes(512))
        os.fdatasync(file.fileno())
    return round(1000 * (time.monotonic() - start_time), 1)


def print_samples(pid, interval_seconds, flush_path):
    cpu_seconds_by_pid = {}
    while True:
        state, size, directories = len(STATES) - 1, 0, [Path("/proc", pid)]
        for directory in directories:
            with contextlib.suppress(OSError, psutil.Error):
                process = psutil.Process(int(directory.name))
                cpu_seconds_by_pid[process.pid] = sum(process.cpu_times()[:2])
                size += process.memory_info().rss
                for thread in (directory / "task").iterdir():
                    state = min(state, read_thread_state(thread))
                    directories += (Path("/proc", child) for child in (thread / "children").read_text().split())
        sample = [round(time.time(), 2), state, round(sum(cpu_seconds_by_pid.values()), 2), size >> 20]
        print([*sample, measure_flush(flush_path) if flush_path else 0], flush=True)
        time.sleep(float(interval_seconds))


if __name__ == "__main__":
    print_samples(*sys.argv[1:])
