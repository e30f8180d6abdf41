"""The scheduling policy of a real background process follows whether it waits for the CPU."""

import os
import resource
import subprocess
import sys

import pytest

from fedrouter.http.server.background import BackgroundScheduler
from tests.support.cluster import wait_until

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="needs SCHED_IDLE")

SCRIPT = """
import os, sys, threading

def spin_after_input():
    os.read(0, 1)
    while True:
        pass

threading.Thread(target=spin_after_input).start()
print(flush=True)
"""


@pytest.fixture
def process():
    with subprocess.Popen([sys.executable, "-c", SCRIPT], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        yield process
        process.kill()


def count_tick(scheduler, process):
    """Return the policies of all threads afterwards."""
    scheduler.count_tick()
    return {os.sched_getscheduler(int(thread_id)) for thread_id in os.listdir(f"/proc/{process.pid}/task")}


def test_process_leaves_the_idle_policy_while_it_is_starved(process):
    if resource.getrlimit(resource.RLIMIT_NICE)[0] == 0 and subprocess.getoutput("nice -n -1 true"):
        pytest.skip("needs RLIMIT_NICE or CAP_SYS_NICE")
    scheduler = BackgroundScheduler(process.pid)
    wait_until(lambda: count_tick(scheduler, process) == {os.SCHED_IDLE})
    with subprocess.Popen([sys.executable, "-c", "while True: pass"]) as competitor:
        try:
            for thread_id in (competitor.pid, *os.listdir(f"/proc/{process.pid}/task")):
                os.sched_setaffinity(int(thread_id), [min(os.sched_getaffinity(0))])
            process.stdin.close()
            wait_until(lambda: count_tick(scheduler, process) == {os.SCHED_OTHER})
        finally:
            competitor.kill()


def test_process_that_could_not_leave_the_idle_policy_never_enters_it(process, monkeypatch):
    def refuse_higher_priority(which, pid, nice_value):
        if nice_value <= os.getpriority(which, pid):
            raise PermissionError

    monkeypatch.setattr(os, "setpriority", refuse_higher_priority)
    scheduler = BackgroundScheduler(process.pid)
    assert [count_tick(scheduler, process) for _ in range(100)] == [{os.SCHED_OTHER}] * 100
