"""The supervisor replaces a worker without heartbeats, and only that worker."""

import signal
import subprocess
import sys
import time

import psutil
import pytest

from tests.support.cluster import wait_until

HEARTBEAT_TIMEOUT_SECONDS = 3
# SIGUSR1 blocks a worker's event loop, and leaves its other threads running.
PROGRAM = f"""
import asyncio, os, signal, time
from fedrouter.http.server.supervisor import supervise_workers

async def run_worker(heartbeat):
    heartbeat.start_in_event_loop()
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, time.sleep, 600)
    os.write(1, b"%d\\n" % os.getpid())
    await asyncio.Event().wait()

workers = dict.fromkeys("ab", lambda heartbeat: asyncio.run(run_worker(heartbeat)))
supervise_workers(workers, heartbeat_timeout_seconds={HEARTBEAT_TIMEOUT_SECONDS})
"""


@pytest.fixture
def processes():
    """The supervisor, then its two workers."""
    with subprocess.Popen([sys.executable, "-c", PROGRAM], stdout=subprocess.PIPE, start_new_session=True) as process:
        try:
            yield [psutil.Process(pid) for pid in (process.pid, *(int(process.stdout.readline()) for _ in range(2)))]
        finally:
            process.terminate()


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGUSR1], ids=["stopped", "blocked_event_loop"])
def test_worker_without_heartbeat_is_replaced(processes, number):
    supervisor, failed_worker, healthy_worker = processes
    failed_worker.send_signal(number)
    wait_until(lambda: not failed_worker.is_running() and len(supervisor.children()) == 2)
    assert healthy_worker in supervisor.children()


def test_pause_of_all_processes_replaces_no_worker(processes):
    for process in processes:
        process.suspend()
    time.sleep(HEARTBEAT_TIMEOUT_SECONDS + 2)
    for process in processes:
        process.resume()
    time.sleep(1.5)
    assert set(processes[0].children()) == set(processes[1:])


def test_stop_signal_that_another_thread_receives_is_not_lost():
    program = """
import signal, threading, time
from fedrouter.http.server.supervisor import supervise_workers

(thread := threading.Thread(target=time.sleep, args=(600,), daemon=True)).start()
supervise_workers({}, on_tick=lambda: signal.pthread_kill(thread.ident, signal.SIGTERM))
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=60)
